package consume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/recordline"
	"corvale.example/harrowgate/internal/proto/wire"
)

// spanPatience is how long consume waits for the cluster's date to pass --until.
const spanPatience = 3 * time.Second

var errSpanLacks = errors.New("the cluster has deleted records that may be of that time. Read a backup with --from, or give --skip-released for those that remain")

// A span is the time between --since and --until, and which groups have reached its end.
type span struct {
	since, until time.Time
	fell         []wire.Commit // see question.Settled
	passed       [wire.MaxGroups]bool
	commits      []string // as given, for a backup
	ofBackup     bool     // so it may begin where the backup does
}

var errSpanUntimed = errors.New("the records that release 0.1.0 stored have no times, and some may be of that time. " +
	"Read them without --until, or give --skip-released for those that have times")

// chooseTimes reads --since and --until, given the present date.
func (f *follower) chooseTimes(now time.Time) (err error) {
	if f.since != "" {
		if f.span.since, err = recordline.ParseSince(f.since, now); err != nil {
			return fmt.Errorf("--since: %w", err)
		}
		f.cfg.Since = f.span.since
	}
	if f.until == "" {
		return nil
	}
	switch f.span.until, err = recordline.ParseSince(f.until, now); {
	case err != nil:
		return fmt.Errorf("--until: %w", err)
	case f.since == "" && !f.span.ofBackup || !f.span.until.After(f.span.since):
		return errors.New("--until needs an earlier --since")
	case f.follow || f.cfg.Name != "" || f.after != "" && !f.span.ofBackup:
		return errors.New("--until does not go with --follow, --name or --after")
	}
	return nil
}

func isDuration(text string) bool {
	_, err := time.ParseDuration(text)
	return err == nil
}

// useClustersDate counts a time such as 90m back from the cluster's date, by which records are dated.
func (f *follower) useClustersDate(ctx context.Context, patient bool) error {
	for isDuration(f.since) || isDuration(f.until) {
		var answer struct {
			Time int64 `json:"time_ms"`
		}
		err := f.call(ctx, question.TimePath, "", intoJSON(&answer))
		switch _, refused := errors.AsType[*callRefusalError](err); {
		case err == nil:
			return f.chooseTimes(time.UnixMilli(answer.Time).Add(-time.Since(f.began)))
		case refused || !patient || ctx.Err() != nil:
			return fmt.Errorf("ask for the cluster's date: %w", err)
		}
		f.cfg.OnTrouble(err)
	}
	return nil
}

// awaitSpan returns once the cluster has committed every record of the span.
func (f *follower) awaitSpan(ctx context.Context) error {
	s := &f.span
	for !s.until.IsZero() {
		var settled question.Settled
		if err := f.call(ctx, question.SettledPath, "before="+s.until.UTC().Format(time.RFC3339Nano), intoJSON(&settled)); err != nil {
			return fmt.Errorf("the cluster has not confirmed that it has committed every record from before --until: %w", err)
		}
		left := s.until.Sub(settled.Through)
		if s.fell = settled.Fell; left <= 0 {
			break
		} else if left > spanPatience {
			return fmt.Errorf("--until is in the future by the cluster's date, which is about %s, so more records may come", settled.Through.Format(time.RFC3339))
		}
		time.Sleep(left)
	}
	return nil
}

// cutToSpan is span.cut for the batch that follows a place. A loss does not count if the span had ended by there.
func (f *follower) cutToSpan(ctx context.Context, batch *client.Batch, after client.Cursor) (done bool, err error) {
	if done, err = f.span.cut(batch, f.cfg.SkipReleased); err == nil {
		return done, nil
	}
	reached, _ := cursor.Parse(string(after)) // the client wrote it
	if group := batch.ServedBy; group < len(reached.Groups) && f.spanEndsBy(ctx, group, uint64(reached.Groups[group].After)) {
		f.span.passed[group] = true
		return f.span.cut(batch, false)
	}
	return false, err
}

// spanEndsBy reports whether a group is known to have logged nothing of the span after a commit number.
// A read from the span's end shows that: its first answer stops before any later record, also one that is discarded.
func (f *follower) spanEndsBy(ctx context.Context, group int, commit uint64) bool {
	config := f.cfg
	config.Since = f.span.until
	later, err := client.NewConsumer(config)
	if err != nil {
		return false
	}
	defer func() { _ = later.Close() }()
	ctx, cancel := context.WithTimeout(ctx, f.ReachWithin)
	defer cancel()
	for {
		switch batch, err := later.Next(ctx); {
		case err != nil:
			return false
		case batch.ServedBy == group:
			return f.span.endsBy(batch, commit)
		}
	}
}

// endsBy judges that first answer. Before the date's last fall, it may have begun at a record that was dated ahead.
func (s *span) endsBy(first client.Batch, commit uint64) bool {
	passed := first.Through
	if len(first.Records) > 0 {
		passed = first.Records[0].Commit - 1
	}
	return !first.Released && s.lastFall(first.ServedBy) <= passed && first.Through <= commit
}

// cut takes the records that are not in the span out of a batch, and reports whether every group has now passed its end.
func (s *span) cut(batch *client.Batch, mayLack bool) (done bool, _ error) {
	group := batch.ServedBy
	switch {
	case s.until.IsZero():
		return false, nil
	case s.passed[group]:
		batch.Records, batch.Expired, batch.Released = nil, nil, false
	case batch.Released && !mayLack:
		return false, errSpanLacks
	case !mayLack && len(batch.Records) > 0 && batch.Records[0].Time.IsZero():
		return false, errSpanUntimed
	}
	outside := func(r client.Record) bool {
		later := !r.Time.Before(s.until)
		s.passed[group] = s.passed[group] || later && r.Commit > s.lastFall(group)
		return later || r.Time.Before(s.since)
	}
	batch.Records, batch.Expired = slices.DeleteFunc(batch.Records, outside), slices.DeleteFunc(batch.Expired, outside)
	return !slices.Contains(s.passed[:max(1, batch.Groups)], false), nil
}

// lastFall returns a commit number after which a group's date does not fall back into the span.
func (s *span) lastFall(group int) uint64 {
	if group < len(s.fell) {
		return uint64(s.fell[group])
	}
	return uint64(slices.Max(s.fell)) // it has since been split from one of the others
}
