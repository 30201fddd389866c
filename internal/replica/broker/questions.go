package broker

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// answerStep is how many gateways one call of Answer looks up, since applying waits for it.
const answerStep = 4096

// Answer adds to the answer to a valid question about gateways, in the log of a group, and reports whether
// that is complete. Entries may be applied between calls. The answer has the date of the last.
func (b *Broker) Answer(group int, q *question.Question, a *question.Answer) (complete bool, _ error) {
	if err := b.mayAnswer(group, q); err != nil {
		return false, err
	}
	if l := b.lineage; l.Began() != 0 || l.Frozen() {
		a.WentBack = new(time.Unix(0, int64(l.DoubtedUntil())).UTC())
		// A seam has its survivor's date. The lost time lasts until the first primary completes the seam's jump.
		if jumped := b.dates.LastJump().UTC(); l.Summary().Unfinished && jumped.After(*a.WentBack) {
			a.WentBack = &jumped
		}
	}
	if q.Tag != 0 {
		a.Tag = b.tags.Has(sessions{b}, q.Key(0), q.Tag, a.WentBack != nil)
		return true, nil
	}
	var lookups flat.Lookups
	from := len(a.Stored) / 4
	end := min(from+answerStep, q.Count())
	for i := from; i < end; i++ {
		if i%groupSize == 0 {
			for ahead := i; ahead < min(i+groupSize, end); ahead++ {
				lookups.Add(q.Key(ahead))
			}
			b.tags.Prefetch(&lookups)
		}
		a.Stored = le.AppendUint32(a.Stored, b.tags.LastStored(q.Key(i)))
	}
	a.Unlisted, a.Date = b.tags.Unlisted(), time.Unix(int64(b.dates.Second()), 0).UTC()
	a.Slow = new(b.dates.Calendar()).SlowSpells()
	return end == q.Count(), nil
}

// mayAnswer refuses a question to which the state could give a wrong answer.
func (b *Broker) mayAnswer(group int, q *question.Question) error {
	generation, _ := b.splits.Map.LastSplit(group)
	switch {
	case b.err != nil:
		return b.err
	case b.entry.Commit < q.AtLeast || generation < q.Generation:
		return question.ErrBehind
	case !b.entry.Format.Has(rule.DatedWriters):
		return question.ErrFormat
	case generation > q.Generation:
		return question.ErrSplit
	}
	return nil
}

// NewestRecords captures the topics for a question about a prefix. The capture is cheap, and
// any goroutine must then call list, once. That goes over every topic of the group.
func (b *Broker) NewestRecords(group int, q *question.Question) (list func(*question.Answer), _ error) {
	if err := b.mayAnswer(group, q); err != nil {
		return nil, err
	}
	topics := b.Topics(string(q.Prefix))
	return func(a *question.Answer) {
		count := 0
		for t := range topics {
			a.Topics = a.Topics.With([]byte(t.Name), t.Last)
			if count++; count > question.MaxTopics || len(a.Topics) > question.MaxTopicBytes {
				a.Topics, a.TooMany = nil, true
				return
			}
		}
	}, nil
}

// LastFall returns the question.Answer.Fell for a question about a time.
func (b *Broker) LastFall(group int, q *question.Question) (after wire.Commit, _ error) {
	calendar := b.dates.Calendar()
	return calendar.LastEraBefore(q.Before), b.mayAnswer(group, q)
}
