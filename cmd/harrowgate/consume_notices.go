package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"corvale.example/harrowgate/client"
)

// lossPeriod is how often consume repeats that records are gone, while batch after batch says so.
const lossPeriod = time.Second

// losses has, for each group that is being read among lost records, when the person was last told.
type losses map[int]time.Time

// note takes a batch, and reports whether the person must be told of a loss.
func (l losses) note(batch *client.Batch, now time.Time) (tell bool) {
	tell = batch.Released && now.Sub(l[batch.Group]) >= lossPeriod
	if tell {
		l[batch.Group] = now
	}
	if !batch.Released || batch.CaughtUp {
		delete(l, batch.Group)
	}
	return tell
}

// tellExpired says that a gateway was not given a command.
func tellExpired(stderr io.Writer, r *client.Record) {
	fmt.Fprintf(stderr, "harrowgate: the command at commit %d on %q expired at %s, and is left out\n", r.Commit, r.Topic, r.Expires.UTC().Format(time.RFC3339))
}

// silences is when each group last gave a batch. Its clock runs only while consume
// waits for one, since a slow output is not the groups' fault.
type silences struct {
	waited time.Duration
	last   map[int]time.Duration
}

// note takes a batch, and reports whether only groups that have been silent for too long are awaited.
func (s *silences) note(batch *client.Batch, timeout time.Duration) (stopped bool) {
	s.last[batch.Group] = s.waited
	return len(batch.Awaited) > 0 && !slices.ContainsFunc(batch.Awaited, func(group int) bool {
		return s.waited-s.last[group] < timeout
	})
}

func releasedNotice(batch *client.Batch) string {
	if batch.MayHaveMissed {
		return "harrowgate: this reader may have missed some: retention or an operator has released earlier records, perhaps of this prefix; reading those that remain"
	}
	return "harrowgate: retention or an operator has released earlier records of this prefix; reading those that remain"
}
