package directory

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Log is a Carrier's view of its own group, as far as its replica has applied the log.
type Log interface {
	// Term returns a number that is drawn at random each time this replica begins to lead.
	// It is 0 while the replica does not lead, or the group's format has no directory.
	Term() uint64
	// Commit returns the last commit number that is applied.
	Commit() wire.Commit
	Directory() Directory
	// RevocationsSum is a checksum, which is the same in all groups that have the same revocations.
	RevocationsSum() uint64
	// RevocationsAfter lists those that were logged after a commit number, in order.
	RevocationsAfter(wire.Commit) iter.Seq2[wire.Commit, wire.Revocation]
	// Wants reports whether the group lacks a revocation, and takes it from another group.
	Wants(wire.Revocation) bool
	// Adopt logs what another group has. It calls done once, perhaps at once, and with nil only if all is applied.
	Adopt(facts []Fact, revocations []wire.Revocation, done func(error))
}

// Config describes a Carrier. The zero value of any field after Groups takes its default.
type Config struct {
	Group, Groups int // this one's index, and how many there are
	// Period is how often each other group is asked. 250 ms, and 50 ms more for each group.
	Period time.Duration
	// PageBytes of facts and revocations make an answer full. 48 KiB.
	PageBytes int
}

// A Carrier brings its group the facts and revocations that other groups have. While its replica leads, it
// asks each other group's primary for what that group has logged
// since the last answer, and logs what its own group lacks.
//
// Messages may be lost, repeated and delayed, but the host must prove who sent each. An answer depends only on
// its question, and a group that is down costs only one question in each period. Nothing waits for a Carrier.
// It is not safe for concurrent use.
type Carrier struct {
	config Config
	log    Log
	term   *term
	stats  Stats
}

// A term is what a Carrier knows while its replica leads. The next primary starts from
// nothing, which costs one question to each group that has the same as this one.
type term struct {
	id       uint64
	others   []other // by group
	adopting bool    // one answer at a time, or the same news would be logged once for each group
}

type other struct {
	taken Place
	askAt time.Duration
}

// Stats are a Carrier's totals.
type Stats struct {
	Facts, Revocations int   // that it has logged
	Err                error // of its last attempt to log some
}

// NewCarrier returns the carrier of one replica.
func NewCarrier(config Config, log Log) *Carrier {
	config.Period = cmp.Or(config.Period, time.Duration(5+config.Groups)*50*time.Millisecond)
	config.PageBytes = cmp.Or(config.PageBytes, 48<<10)
	return &Carrier{config: config, log: log}
}

// Grow says that the cluster has at least so many groups.
func (c *Carrier) Grow(groups int) {
	c.config.Groups = max(c.config.Groups, min(groups, wire.MaxGroups))
	if t := c.term; t != nil {
		t.others = append(t.others, make([]other, c.config.Groups-len(t.others))...)
	}
}

// Stats returns the totals.
func (c *Carrier) Stats() Stats { return c.stats }

// leading returns the present term, or nil.
func (c *Carrier) leading() *term {
	switch id := c.log.Term(); {
	case id == 0:
		c.term = nil
	case c.term == nil || c.term.id != id:
		c.term = &term{id: id, others: make([]other, c.config.Groups)}
	}
	return c.term
}

func (c *Carrier) sum() uint64 { return c.log.Directory().Sum() + c.log.RevocationsSum() }

// Tick returns the questions that are due. now is a monotonic time that is not negative.
func (c *Carrier) Tick(now time.Duration) (questions []Message) {
	t := c.leading()
	if t == nil || t.adopting {
		return nil
	}
	for group := range t.others {
		if o := &t.others[group]; group != c.config.Group && now >= o.askAt {
			o.askAt = now + c.config.Period
			questions = append(questions, Message{From: c.config.Group, To: group, Asker: t.id, Sum: c.sum(), Place: o.taken})
		}
	}
	return questions
}

// Receive takes a message, and returns the answer to it if there is one.
func (c *Carrier) Receive(m Message) (answer Message, ok bool) {
	t := c.leading()
	switch {
	case t == nil || m.To != c.config.Group || m.From == m.To || m.From >= len(t.others):
	case !m.Answer:
		return c.answer(t, m), true
	// An answer leaves out what its asker had. This log may not have that, if it has gone back in time since.
	case m.Asker == t.id && !t.adopting:
		c.adopt(t, m)
	}
	return Message{}, false
}

const revocationBytes = len(wire.Key{}) + 8

// answer returns the next page of what this group has logged, in commit order.
func (c *Carrier) answer(t *term, q Message) Message {
	a := Message{Answer: true, From: q.To, To: q.From, Asker: q.Asker, Place: Place{t.id, c.log.Commit()}}
	if q.Sum == c.sum() {
		return a
	}
	var after wire.Commit
	if q.Place.Term == t.id {
		after = q.Place.Through
	}
	endPage := func(last wire.Commit) { a.Place.Through, a.More = last, true }

	var size int
	for commit, r := range c.log.RevocationsAfter(after) {
		a.Revocations = append(a.Revocations, r)
		if size += revocationBytes; size >= c.config.PageBytes {
			endPage(commit)
			break
		}
	}
	facts := slices.DeleteFunc(slices.Clone(c.log.Directory().Facts()), func(f Fact) bool { return f.Commit <= after })
	slices.SortStableFunc(facts, func(a, b Fact) int { return cmp.Compare(a.Commit, b.Commit) })
	size = 0
	for _, f := range facts {
		if f.Commit > a.Place.Through {
			break
		}
		a.Facts = append(a.Facts, f)
		if size += len(f.Key) + len(f.Value); size >= c.config.PageBytes {
			endPage(f.Commit) // the other facts of the same decision still follow
		}
	}
	return a
}

// adopt logs what an answer has that this group lacks. The carrier moves past the answer only after that.
func (c *Carrier) adopt(t *term, a Message) {
	directory := c.log.Directory()
	facts := slices.DeleteFunc(slices.Clone(a.Facts), func(f Fact) bool { return !directory.Lacks(f) })
	revocations := slices.DeleteFunc(slices.Clone(a.Revocations), func(r wire.Revocation) bool { return !c.log.Wants(r) })
	if len(facts)+len(revocations) == 0 {
		t.others[a.From].take(a)
		return
	}
	t.adopting = true
	c.log.Adopt(facts, revocations, func(err error) {
		t.adopting, c.stats.Err = false, err
		if err == nil {
			t.others[a.From].take(a)
			c.stats.Facts, c.stats.Revocations = c.stats.Facts+len(facts), c.stats.Revocations+len(revocations)
		}
	})
}

// take moves on past an answer, unless it is a late copy of an earlier one.
func (o *other) take(a Message) {
	if a.Place.Term == o.taken.Term && a.Place.Through <= o.taken.Through {
		return
	}
	if o.taken = a.Place; a.More {
		o.askAt = 0
	}
}
