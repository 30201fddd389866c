package httpsdoor

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/acked"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reading"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/wire"
)

// nearby is how many commit numbers a picker reads through, at most, to spare a round trip.
const nearby = 512

var errVanished = &wire.Error{Code: wire.CodeBusy, Text: "a record was released while the call was being answered; repeat the call"}

// A picker reads the records with given commit numbers from one group, and skips the log between them.
type picker struct {
	*call
	relay    *reading.Relay
	reads    *reads.Client
	arrivals chan *reads.Answer
	fetch    wire.Fetch
	walks    bool                  // it goes on from the last answer's place until the fetch's end: see read
	wanted   []*question.Candidate // the rest, in commit order
	give     func(r *wire.Record, askedAt time.Time) error
}

// pick reads candidates, marks those that it finds, and gives their records to a function.
func (c *call) pick(wanted []*question.Candidate, give func(r *wire.Record, askedAt time.Time) error) (err error) {
	slices.SortFunc(wanted, func(a, b *question.Candidate) int { return cmp.Or(a.Group-b.Group, cmp.Compare(a.Commit, b.Commit)) })
	for len(wanted) > 0 && err == nil {
		c.group = wanted[0].Group
		count, _ := slices.BinarySearchFunc(wanted, c.group+1, func(c *question.Candidate, group int) int { return c.Group - group })
		p := &picker{call: c, relay: c.layout.Set[c.group].Relay, arrivals: make(chan *reads.Answer, 1), wanted: wanted[:count], give: give}
		err, wanted = p.run(), wanted[count:]
	}
	return err
}

// Deliver implements reads.Sink.
func (p *picker) Deliver(a *reads.Answer) { p.arrivals <- a }

// Drop implements reads.Sink.
func (p *picker) Drop() { p.hub.Workers.Go(p.hangUp) }

// Acked implements reads.Sink.
func (p *picker) Acked() uint64 { return acked.Bytes(p.raw) }

func (p *picker) run() (err error) {
	p.reads, p.fetch = reads.NewClient(p), wire.Fetch{Prefix: p.prefix(), Made: wire.MadeWhenever, Resumed: true, Onward: true}
	for len(p.wanted) > 0 && err == nil {
		p.aim()
		err = p.read()
	}
	if p.relay.Close(p.reads); len(p.arrivals) > 0 {
		p.relay.Taken(<-p.arrivals)
	}
	return err
}

// aim sets the bounds of the next fetch. A gateway's covers one record, since each fleet command that it reads counts as handed over.
func (p *picker) aim() {
	f := &p.fetch
	f.ID += 1 << 32
	if p.walks = p.walks && f.After < f.Until; p.walks {
		return
	}
	if f.View, f.After = 0, p.wanted[0].Commit-1; f.After < f.Until {
		return
	}
	f.Until = f.After + 1
	for i := 1; i < len(p.wanted) && p.identity.Role != edge.Gateway && p.wanted[i].Commit <= f.Until+nearby; i++ {
		f.Until = p.wanted[i].Commit
	}
	f.AtLeast = f.Until
}

// read makes one fetch.
func (p *picker) read() error {
	refusal, read, err := ask[wire.Delivery](p.call, (*edge.Request).SetFetch, &p.fetch)
	if err != nil {
		return err
	} else if read == nil {
		return pickRefused(refusal.Result)
	}
	askedAt := time.Now()
	read.Listed = p.readsAreReported()
	p.relay.Ask(p.reads, read)
	select {
	case <-p.r.Context().Done():
		return p.r.Context().Err()
	case a := <-p.arrivals:
		defer p.relay.Taken(a)
		// Among a salvaged disk's last entries a bare number is refused, though it is this history's. A place with a view is not.
		if a.Foreign && !p.walks {
			p.walks, p.fetch.View, p.fetch.After = true, a.View, a.Floor
			return nil
		}
		if a.Result == wire.Damaged {
			return damagedError(a.Data)
		} else if a.Result != wire.OK {
			return pickRefused(a.Result)
		}
		if p.walks {
			p.fetch.View, p.fetch.After = a.View, a.Through
		}
		return p.take(a, askedAt)
	}
}

// A damagedError has a replica's words for records that the archive cannot give.
type damagedError string

func (e damagedError) Error() string { return string(e) }

func pickRefused(result wire.Result) error {
	if result == wire.Forbidden {
		return &wire.Error{Code: wire.CodeForbidden, Text: "this credential may not read that prefix"}
	}
	return errNotCurrent
}

func (p *picker) take(a *reads.Answer, askedAt time.Time) (err error) {
	var r wire.Record
	for _, data := range a.Records() {
		for len(data) > 0 && err == nil {
			if data, err = r.NextStamped(data); err == nil {
				err = p.passThrough(r.Commit - 1)
			}
			if err == nil && len(p.wanted) > 0 && p.wanted[0].Commit == r.Commit {
				p.wanted[0].Found, p.wanted[0].Time = true, r.Time
				p.wanted, err = p.wanted[1:], p.give(&r, askedAt)
			}
		}
	}
	if p.conn != nil {
		h, _ := p.seat.Lock()
		h.Core.ReadsServed(p.conn, 1)
		h.Unlock()
	}
	return cmp.Or(err, p.passThrough(a.Through))
}

// passThrough gives up the candidates through a commit number, which the group has not served.
func (p *picker) passThrough(commit wire.Commit) error {
	for ; len(p.wanted) > 0 && p.wanted[0].Commit <= commit; p.wanted = p.wanted[1:] {
		if p.wanted[0].Found {
			return errVanished
		}
	}
	return nil
}
