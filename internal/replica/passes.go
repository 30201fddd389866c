package replica

import (
	"bytes"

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

// A read is near if nearHops reads of the log, each of four full entries, would
// take it to the end. The store has that much in memory.
const nearHops = 4

type reads struct {
	waiting  []*read // for the log
	ready    [classes][]*read
	running  [classes]int
	convoys  []*convoy
	scanners []*scanner
	ahead    readAhead
	indexing
}

// position returns where a read's pass would start.
func (n *Node) position(r *read) wire.Commit {
	return min(max(r.After, n.applied.floor), n.applied.commit)
}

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
			batch, c := s.ready[class], &convoy{}
			if class != far {
				s.ready[class] = nil
			} else if batch, c = n.takeConvoy(); c == nil {
				break
			}
			n.pass(class, batch, c)
		}
	}
}

func (n *Node) pass(class class, batch []*read, c *convoy) {
	s := n.takeScanner()
	s.next, s.run = 0, 0
	n.reads.running[class]++
	n.host.Spawn(func() { s.serve(batch) }, func() {
		n.reads.running[class]--
		if class == far {
			n.halt(c)
		}
		if r := batch[0]; r.Until == 0 && r.Answer.Through < r.Answer.Head && s.run >= n.config.EntryBytes/2 {
			n.prefetch(s.next, min(aheadChunks*len(batch), convoyChunks))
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
