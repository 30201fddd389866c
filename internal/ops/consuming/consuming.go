// Package consuming has what the commands that read records share: when to tell a person of a loss, and when to give up on a group.
package consuming

import (
	"context"
	"errors"
	"slices"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/wire"
)

// lossPeriod is how often a person is told that records are gone, while batch after batch says so.
const lossPeriod = time.Second

// Losses has, for each group that is being read among lost records, when the person was last told.
type Losses [wire.MaxGroups]time.Time

// Notice takes a batch, and returns what the person must be told of a loss, if anything.
func (l *Losses) Notice(batch *client.Batch, now time.Time) (notice string) {
	if batch.Released && now.Sub(l[batch.ServedBy]) >= lossPeriod {
		l[batch.ServedBy], notice = now, "retention or an operator has released earlier records of this prefix, or a restore has cancelled or withheld its commands; reading those that remain"
		if batch.MayHaveMissed {
			notice = "this reader may have missed some: retention or an operator has released earlier records, perhaps of this prefix; reading those that remain"
		}
	}
	if !batch.Released || batch.CaughtUp {
		l[batch.ServedBy] = time.Time{}
	}
	return notice
}

// Silences is when each group last gave a batch. Its clock runs only while the command
// waits for one, since a slow output is not the groups' fault.
type Silences struct {
	waited time.Duration
	last   [wire.MaxGroups]time.Duration
}

// Wait counts time that was spent waiting for a batch.
func (s *Silences) Wait(d time.Duration) { s.waited += d }

// Hear notes that a group has given a batch.
func (s *Silences) Hear(group int) { s.last[group] = s.waited }

// Stopped reports whether only groups that have been silent for too long are awaited.
func (s *Silences) Stopped(consumer *client.Consumer, awaited []int, timeout time.Duration) bool {
	return len(awaited) > 0 && !slices.ContainsFunc(awaited, func(group int) bool {
		return s.waited-s.last[group] < timeout || slices.Contains(consumer.Receiving(timeout), group)
	})
}

// UnlessSilent makes a call of a consumer's with a timeout, and repeats it for as long as answers are arriving.
func UnlessSilent(ctx context.Context, consumer *client.Consumer, timeout time.Duration, call func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		err := call(attempt)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || len(consumer.Receiving(timeout)) == 0 {
			return err
		}
	}
}
