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

// After a fetch that took slowFetch, as one from the archive does, a call keeps up to maxPickers under way.
// The answers that wait for their turn are cut off after earlyBytes.
const slowFetch, maxPickers, earlyBytes = 20 * time.Millisecond, 8, 32 << 10

// maxRepeats bounds how often a picker asks again for records that the store has yet to give.
const maxRepeats = 2

var errVanished = &wire.Error{Code: wire.CodeBusy, Text: "a record was released while the call was being answered; repeat the call"}

// A picker reads the records with some nearby commit numbers from one group.
type picker struct {
	*call
	relay    *reading.Relay
	reads    *reads.Client
	arrivals chan *reads.Answer
	fetch    wire.Fetch
	askedAt  time.Time
	slow     bool
	repeats  int
	walks    bool                  // it goes on from the last answer's place until the fetch's end: see read
	wanted   []*question.Candidate // the rest, in commit order
	give     func(r *wire.Record, askedAt time.Time) error
}

// pick reads candidates, marks those that it finds, and gives their records to a function.
func (c *call) pick(wanted []*question.Candidate, give func(r *wire.Record, askedAt time.Time) error) error {
	slices.SortFunc(wanted, func(a, b *question.Candidate) int { return cmp.Or(a.Group-b.Group, cmp.Compare(a.Commit, b.Commit)) })
	var ahead []*picker
	defer func() {
		for _, p := range ahead {
			p.close()
		}
	}()
	for width := 1; len(wanted)+len(ahead) > 0; ahead = ahead[1:] {
		for len(wanted) > 0 && len(ahead) < width {
			p := c.newPicker(wanted, give)
			if len(ahead) > 0 {
				p.fetch.MaxBytes = earlyBytes
			}
			wanted, ahead = wanted[len(p.wanted):], append(ahead, p)
			if err := p.ask(); err != nil {
				return err
			}
		}
		if err := ahead[0].finish(); err != nil {
			return err
		}
		if ahead[0].close(); ahead[0].slow && c.identity.Role != edge.Gateway {
			width = maxPickers
		}
	}
	return nil
}

// newPicker takes the first of some candidates. A gateway's takes one, since each fleet command that it reads counts as handed over.
func (c *call) newPicker(wanted []*question.Candidate, give func(r *wire.Record, askedAt time.Time) error) *picker {
	count := 1
	for count < len(wanted) && c.identity.Role != edge.Gateway && wanted[count].Group == wanted[0].Group && wanted[count].Commit <= wanted[count-1].Commit+nearby {
		count++
	}
	p := &picker{call: c, relay: c.layout.Set[wanted[0].Group].Relay, arrivals: make(chan *reads.Answer, 1), wanted: wanted[:count], give: give}
	until := wanted[count-1].Commit
	p.reads, p.fetch = reads.NewClient(p), wire.Fetch{Prefix: c.prefix(), Until: until, AtLeast: until, Made: wire.MadeWhenever, Resumed: true, Onward: true}
	return p
}

// Deliver implements reads.Sink.
func (p *picker) Deliver(a *reads.Answer) { p.arrivals <- a }

// Drop implements reads.Sink.
func (p *picker) Drop() { p.hub.Workers.Go(p.hangUp) }

// Acked implements reads.Sink.
func (p *picker) Acked() uint64 { return acked.Bytes(p.raw) }

// finish takes the answer to the fetch that is under way, and makes any others.
func (p *picker) finish() (err error) {
	for p.fetch.MaxBytes = 0; err == nil; {
		if err = p.read(); err != nil || len(p.wanted) == 0 {
			break
		}
		err = p.ask()
	}
	return err
}

func (p *picker) close() {
	if p.relay.Close(p.reads); len(p.arrivals) > 0 {
		p.relay.Taken(<-p.arrivals)
	}
}

// ask begins a fetch.
func (p *picker) ask() error {
	f := &p.fetch
	if f.ID, p.group = f.ID+1<<32, p.wanted[0].Group; !p.walks {
		f.After = p.wanted[0].Commit - 1
	}
	refusal, read, err := ask[wire.Delivery](p.call, (*edge.Request).SetFetch, f)
	if err != nil {
		return err
	} else if read == nil {
		return pickRefused(refusal.Result)
	}
	p.askedAt, read.Listed = time.Now(), p.readsAreReported()
	p.relay.Ask(p.reads, read)
	return nil
}

// read takes its answer.
func (p *picker) read() error {
	began := time.Now()
	select {
	case <-p.r.Context().Done():
		return p.r.Context().Err()
	case a := <-p.arrivals:
		defer p.relay.Taken(a)
		p.group, p.slow = p.wanted[0].Group, p.slow || time.Since(began) >= slowFetch
		// Among a salvaged disk's last entries a bare number is refused, though it is this history's. A place with a view is not.
		if a.Foreign && !p.walks {
			p.walks, p.fetch.View, p.fetch.After = true, a.View, a.Floor
			return nil
		}
		switch {
		case a.Result == wire.RetryLater && a.Archived && p.repeats < maxRepeats:
			p.repeats++
			return nil
		case a.Result == wire.Damaged:
			return damagedError(a.Data)
		case a.Result != wire.OK:
			return pickRefused(a.Result)
		}
		if p.walks {
			p.fetch.View, p.fetch.After = a.View, a.Through
		}
		return p.take(a)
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

func (p *picker) take(a *reads.Answer) (err error) {
	var r wire.Record
	for _, data := range a.Records() {
		for len(data) > 0 && err == nil {
			if data, err = r.NextStamped(data); err == nil {
				err = p.passThrough(r.Commit - 1)
			}
			if err == nil && len(p.wanted) > 0 && p.wanted[0].Commit == r.Commit {
				p.wanted[0].Found, p.wanted[0].Time = true, r.Time
				p.wanted, err = p.wanted[1:], p.give(&r, p.askedAt)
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
