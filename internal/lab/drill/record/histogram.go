package record

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// Forever is the latency of a write that was never acknowledged.
const Forever = time.Duration(math.MaxInt64)

const (
	fineBits   = 6 // 64 buckets to each doubling: within 1.6%
	coarseBits = 3 // within 12.5%
)

// Histogram counts durations. Histograms merge exactly, and the zero value is empty.
type Histogram struct {
	Coarse   bool          `json:",omitempty"`
	First    uint16        `json:",omitempty"` // the bucket of Counts[0]
	Counts   []uint64      `json:",omitempty"`
	Max      time.Duration `json:",omitempty"` // of the finite ones
	Infinite uint64        `json:",omitempty"`
}

func (h *Histogram) precision() int {
	if h.Coarse {
		return coarseBits
	}
	return fineBits
}

// Add counts d, which may be Forever.
func (h *Histogram) Add(d time.Duration) { h.AddMany(d, 1) }

// AddMany counts d n times.
func (h *Histogram) AddMany(d time.Duration, n uint64) {
	if d == Forever {
		h.Infinite += n
		return
	}
	micros := uint64(max(0, d.Microseconds()))
	shift := max(0, bits.Len64(micros)-h.precision()-1)
	h.count(shift<<h.precision()+int(micros>>shift), n)
	h.Max = max(h.Max, d)
}

func (h *Histogram) count(bucket int, n uint64) {
	if len(h.Counts) == 0 {
		h.First = uint16(bucket)
	}
	if short := int(h.First) - bucket; short > 0 {
		h.Counts, h.First = slices.Insert(h.Counts, 0, make([]uint64, short)...), uint16(bucket)
	}
	*Grow(&h.Counts, bucket-int(h.First)) += n
}

// Merge adds o, which must be as coarse as h.
func (h *Histogram) Merge(o *Histogram) {
	for i, n := range o.Counts {
		h.count(int(o.First)+i, n)
	}
	h.Max = max(h.Max, o.Max)
	h.Infinite += o.Infinite
}

// Total is the number of durations counted.
func (h *Histogram) Total() uint64 {
	total := h.Infinite
	for _, n := range h.Counts {
		total += n
	}
	return total
}

// Quantile is the duration that a share q of all are within, rounded up to its bucket's end.
// It is 0 for an empty histogram.
func (h *Histogram) Quantile(q float64) time.Duration {
	rank := uint64(math.Ceil(q * float64(h.Total())))
	for i, n := range h.Counts {
		if rank <= n {
			bucket := int(h.First) + i
			shift := max(0, bucket>>h.precision()-1)
			end := int64(bucket-shift<<h.precision()+1) << shift
			return min(time.Duration(end)*time.Microsecond, h.Max)
		}
		rank -= n
	}
	if h.Infinite > 0 {
		return Forever
	}
	return 0
}
