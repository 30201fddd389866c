package datagrams

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge/ration"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Claim decides a reply's place in a ReplyQueue. The zero value is that of a reply to a read.
type Claim struct {
	Cohort uint64 // see edge.Conn.Cohort
	// Repeats says that the gateway can do without this reply, if it gets the first answer to its writes.
	// That was made, at this edge or another, Age before the request came. With wire.TypeHeld or
	// retry_later it is yet to be made, and such a reply is of most use before its gateway has timed out.
	Repeats bool
	Age     time.Duration
}

// The cluster's commit number is noted in each commitStep, for longer than a first answer can be on its way.
const (
	commitStep  = 50 * time.Millisecond
	commitSteps = int(2 * longestLife / commitStep)
)

// recentCommits tells when a write ran.
type recentCommits struct {
	noted   []wire.Commit // the oldest first
	notedAt time.Duration
}

func (r *recentCommits) note(now time.Duration, commit wire.Commit) {
	if len(r.noted) == 0 || now-r.notedAt >= commitStep {
		r.noted, r.notedAt = append(r.noted[max(0, len(r.noted)+1-commitSteps):], commit), now
	}
}

// ranAt returns about when, or for an older write the time of the first note.
func (r *recentCommits) ranAt(commit wire.Commit) time.Duration {
	earlier, _ := slices.BinarySearch(r.noted, commit)
	return r.notedAt - time.Duration(len(r.noted)-earlier)*commitStep
}

// claim returns that of a reply to a request.
func (d *Desk) claim(k *asker, m wire.Message) (c Claim) {
	if k.conn != nil && k.conn.ID() == k.visit {
		c.Cohort = k.conn.Cohort()
	}
	switch m := m.(type) {
	case word:
		c.Repeats = wire.Type(m) == wire.TypeHeld
	case *wire.Answer:
		c.Repeats = m.Result == wire.RetryLater
		if len(m.Replies) > 0 && !slices.ContainsFunc(m.Replies, isFirst) {
			c.Repeats, c.Age = true, k.arrived-d.recent.ranAt(m.Replies[0].Commit)
			if d.answers.Lost++; c.Cohort != 0 {
				k.conn.CountReplies(-1) // it goes when there is room to spare
			}
		} else if len(m.Replies) > 0 {
			d.answers.Passed++
		}
	}
	return c
}

// Answers is ration.Machine.Answers for this desk.
func (d *Desk) Answers() ration.Packets { return d.answers }

func isFirst(r wire.Reply) bool { return r.Result != wire.Replayed && r.Result != wire.AlreadyApplied }
