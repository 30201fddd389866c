package replica

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/coldlog"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// A census reads about censusBytes of the log and as many of parcels. If there is more, it reads an equal share of every part.
	censusBytes = 64 << 20
	// One step counts about censusStep bytes of records, for which applying waits.
	censusStep = 64 << 10
)

// A census finds out for whom a size limit spares the records that hold the log. It has one step under way at a time.
type census struct {
	broker.Keeping // as it began
	holdings       broker.Holdings
	most           int64 // censusBytes
	random         uint64
	sampled        bool          // it has not read everything
	patience       time.Duration // left for the archive's store, after which it passes over what that has not supplied
	resume         time.Duration
	busy           bool

	parcel      int         // the next to read
	after, next wire.Commit // what is left of the part of the log that it is reading
	left        int64       // bytes to read of that part; what one part reads too much, the next reads less
	weight      float64     // how many bytes each of those stands for
}

func newCensus(k *broker.Keeping, random uint64) *census {
	return &census{Keeping: *k, most: censusBytes, random: random, patience: sparingPatience, after: k.Through, next: k.Through}
}

func (c *census) end() wire.Commit { return min(c.Spared, c.Swept) }

func (c *census) done() bool { return c.parcel >= len(c.Parcels) && c.after >= c.end() }

// read returns the next records, and how many bytes each of theirs stands for. After an error it stays where it is.
func (c *census) read(reader *logread.Reader) (records []byte, weight float64, err error) {
	if c.parcel < len(c.Parcels) {
		stride := min(int(1+c.Bytes/c.most), len(c.Parcels)-c.parcel)
		r, err := reader.ParcelRemains(c.Parcels[c.parcel+int(c.random%uint64(stride)):][:1])
		if err != nil {
			return nil, 0, err
		}
		var size int
		for _, p := range c.Parcels[c.parcel:][:stride] {
			size += p.Bytes
		}
		c.parcel, c.sampled = c.parcel+stride, c.sampled || stride > 1
		return r.Records, float64(size) / float64(max(1, r.Examined)), nil
	}
	if c.after == c.next {
		c.beginPart()
	}
	if c.left <= 0 {
		c.after = c.next
		return nil, 0, nil
	}
	r, err := reader.LogRemains(c.after, c.next, censusStep, 2*vsr.MaxBody, int(min(c.left, maxKeepStep)))
	if err != nil {
		return nil, 0, err
	}
	c.after, c.left = r.Through, c.left-int64(r.Examined)
	return r.Records, c.weight, nil
}

// beginPart chooses what to read of the log up to the next mark. The first part is read from its start, since that holds the log.
func (c *census) beginPart() {
	c.next = min(c.MarkAfter(c.after), c.end())
	size, whole := c.Behind(c.after)-c.Behind(c.next), c.Behind(c.Through)-c.Behind(c.end())
	if whole <= c.most {
		c.left, c.weight = math.MaxInt64, 1
		return
	}
	share := float64(c.most) / float64(whole)
	c.left, c.weight, c.sampled = c.left+1+int64(share*float64(size)), 1/share, true
	if c.after > c.Through {
		c.after += wire.Commit(c.random % (1 + uint64((1-share)*float64(c.next-c.after-1))))
	}
}

// skip passes over what read has failed on.
func (c *census) skip() {
	if c.parcel < len(c.Parcels) {
		c.parcel++
	} else {
		c.after = c.next
	}
}

// count takes the primary's census a step further, and on from there until it is done or has to wait for the archive.
func (n *Node) count(c *census) {
	t := n.term
	log := coldlog.NewLog(n.archivist.cache, n.applied.archive.List, n.machine.broker.NewDecoder(), n.disk, nil)
	reader := n.machine.broker.NewReader(log)
	var records []byte
	var weight float64
	var err error
	c.busy = true
	n.host.Spawn(func() { records, weight, err = c.read(reader) }, func() {
		n.archivist.cache.Supply(log, nil)
		if err != nil && log.Lacks() && c.patience > 0 {
			c.busy, c.patience, c.resume = false, c.patience-tidyPause, n.host.Now()+tidyPause
			return
		} else if err != nil {
			c.skip()
		}
		n.Query(func(b *broker.Broker) { b.CountSpared(&c.holdings, records, c.Spared, weight) }, func() {
			if c.busy = false; n.term == t && !c.done() {
				n.count(c)
			}
		})
	})
}
