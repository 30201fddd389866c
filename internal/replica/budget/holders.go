package budget

import (
	"cmp"
	"slices"

	"corvale.example/harrowgate/internal/replica/broker"
)

// A Holder is a credential whose writes are refused before anybody else's,
// because they take up much of the log that cannot be released.
type Holder struct {
	Name  string
	Bytes int64 // an estimate
}

// holders is a count of the broker's samples of the log.
type holders struct {
	counted []broker.Sample
	byName  map[string]broker.Sample // with the sum of their bytes
	total   int64
}

// count does nothing for the samples that it counted last.
func (h *holders) count(samples []broker.Sample) {
	if len(samples) == len(h.counted) && (len(samples) == 0 || &samples[0] == &h.counted[0]) {
		return
	}
	*h = holders{counted: samples, byName: make(map[string]broker.Sample)}
	for _, s := range samples {
		h.total += s.Bytes
		s.Bytes += h.byName[s.Name].Bytes
		h.byName[s.Name] = s
	}
}

// tooMuch reports whether a credential is among those to refuse first. The less room is left, the less a
// credential may hold: a quarter of that room. It may always hold a 128th of the disk, which spares those
// that the samples hit by chance, and a priority credential may hold a quarter.
func (h *holders) tooMuch(held broker.Sample, s Space) bool {
	least := s.Capacity / 128
	if held.Priority {
		least = s.Capacity / 4
	}
	return h.total > s.Capacity/4 && held.Bytes > max(s.Room/4, least)
}

func (h *holders) refused(s Space) (list []Holder) {
	for name, held := range h.byName {
		if h.tooMuch(held, s) {
			list = append(list, Holder{name, held.Bytes})
		}
	}
	slices.SortFunc(list, func(a, b Holder) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name)) })
	return list
}
