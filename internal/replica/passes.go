package replica

import (
	"bytes"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// A pass goes over a stretch of the log once, for all the reads that lie in it.
// Reads are of three classes, each with passes of its own, so that none at the
// end of the log waits for one that is behind.
type class int

const (
	feeds class = iota // edges that follow the end of the log
	near               // other reads that are about as near
	far
	classes
)

// maxPasses is how many passes of each class run at once.
var maxPasses = [classes]int{feeds: 1, near: 1, far: 3}

// SpawnedJobs is the most jobs that a Node has with Host.Spawn at a time. A
// host that runs them all at once keeps the classes of reads apart.
const SpawnedJobs = 5 + maxLoading + 3

const (
	// A read is near if nearHops reads of the log, each of four full
	// entries, would take it to the end. The store has that much in memory.
	nearHops = 4
	// passNumbers is about how many commit numbers a shared pass covers.
	passNumbers = 1 << 17
	// A read that is behind waits for others that are further behind by up to
	// 1/convoyShare of its own distance, so that from then on they share passes.
	// It waits no longer than convoyPatience.
	convoyShare    = 4
	convoyPatience = 300 * time.Millisecond
	maxConvoy      = 4096
)

type reads struct {
	waiting  []*read // for the log
	ready    [classes][]*read
	running  [classes]int
	scanners []*scanner
	ahead    readAhead
	indexing
}

// position returns where a read's pass would start.
func (n *Node) position(r *read) uint64 { return min(max(r.After, n.applied.floor), n.applied.commit) }

func (n *Node) isNear(r *read) bool {
	op := n.disk.Locate(n.position(r) + 1)
	for hop := 0; hop < nearHops && op != 0 && op < n.applied.op; hop++ {
		op = n.disk.Reach(op, 4*n.config.EntryBytes)
	}
	return op >= n.applied.op
}

func (n *Node) queueRead(r *read) {
	class := far
	if n.isNear(r) {
		if class = near; r.kind == wire.TypeTail {
			class = feeds
		}
	}
	n.reads.ready[class] = append(n.reads.ready[class], r)
}

func (n *Node) startPasses() {
	s := &n.reads
	for class := range classes {
		for len(s.ready[class]) > 0 && s.running[class] < maxPasses[class] {
			var batch []*read
			if class == far {
				batch = n.takeConvoy()
			} else {
				batch, s.ready[class] = s.ready[class], nil
			}
			n.pass(class, batch)
		}
	}
}

// takeConvoy takes the read that has waited longest, and those that lie near it.
func (n *Node) takeConvoy() (convoy []*read) {
	ready := n.reads.ready[far]
	oldest := ready[0]
	for _, r := range ready {
		if r.ready < oldest.ready {
			oldest = r
		}
	}
	// One stretch of a reader's many gains nothing from company, nor does a feed;
	// and where a time lies is not yet known.
	alone := func(r *read) bool { return r.Until != 0 || r.Set != nil || r.Since != 0 }
	at := n.position(oldest)
	reach := (n.applied.commit - at) / convoyShare
	low, high := at-min(at, reach), at+max(reach, passNumbers)
	if n.host.Now()-oldest.ready > convoyPatience {
		low = at
	}
	n.reads.ready[far] = slices.DeleteFunc(ready, func(r *read) bool {
		joins := r == oldest || !alone(oldest) && !alone(r) && low <= n.position(r) && n.position(r) <= high && len(convoy) < maxConvoy
		if joins {
			convoy = append(convoy, r)
		}
		return joins
	})
	return convoy
}

func (n *Node) pass(class class, batch []*read) {
	s := n.takeScanner()
	s.next, s.run = 0, 0
	n.reads.running[class]++
	n.host.Spawn(func() { s.serve(batch) }, func() {
		n.reads.running[class]--
		if r := batch[0]; r.Until == 0 && r.Answer.Through < r.Answer.Head && s.run >= n.config.EntryBytes/2 {
			n.prefetch(s.next, aheadChunks)
		}
		n.reads.scanners = append(n.reads.scanners, s)
		for _, r := range batch {
			if r.edge.send != nil {
				n.passed(r)
			}
		}
		n.startPasses()
	})
}

func (s *scanner) serve(batch []*read) {
	queries := make([]*logread.Query, len(batch))
	for i, r := range batch {
		queries[i] = &r.Query
	}
	// Only a read that comes alone is likely to fill a large buffer.
	var buf *[]byte
	if len(batch) == 1 && batch[0].room() >= largeFrame {
		buf = frames.Get()
		batch[0].Frame = *buf
	}
	_ = s.reader.Serve(queries...) // an error comes with frames that say retry_later
	for _, r := range batch {
		r.encode()
	}
	if r := batch[0]; buf != nil && len(r.Frame) < largeFrame {
		*buf, r.Frame = r.Frame, bytes.Clone(r.Frame)
		frames.Put(buf)
	}
}

func (n *Node) takeScanner() *scanner {
	last := len(n.reads.scanners) - 1
	if last < 0 {
		s := &scanner{ahead: &n.reads.ahead}
		s.reader = logread.New(n.machine.broker.NewDecoder(), s, n.reads.index)
		return s
	}
	s := n.reads.scanners[last]
	n.reads.scanners = n.reads.scanners[:last]
	return s
}
