package consume

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A recordSet has a bit for each record. It takes under a byte for each commit number of a dense stretch.
type recordSet map[recordWord]uint64

type recordWord struct {
	writer int
	word   wire.Commit
}

func (s recordSet) add(writer int, commit wire.Commit) {
	s[recordWord{writer, commit / 64}] |= 1 << (commit % 64)
}

func (s recordSet) has(writer int, commit wire.Commit) bool {
	return s[recordWord{writer, commit / 64}]>>(commit%64)&1 == 1
}

// readRemaining returns the records of a replay that the cluster still gives. A discard, or a limit that spares some topics, leaves those among the lost ones.
func (f *follower) readRemaining(cmd *cobra.Command, prefix string, within []commitSpan) (recordSet, error) {
	if err := f.configure(cmd, []string{prefix}); err != nil {
		return nil, err
	}
	config := f.cfg
	config.Cursor, config.SkipReleased = new(client.Cursor), true
	consumer, err := client.NewConsumer(config)
	if err != nil {
		return nil, err
	}
	defer func() { _ = consumer.Close() }()
	remaining, ahead := recordSet{}, slices.Clone(within)
	for {
		batch, err := f.next(cmd.Context(), consumer, false, time.Time{})
		if err != nil {
			return nil, fmt.Errorf("ask the cluster which records remain: %w", err)
		}
		for i := range batch.Records {
			remaining.add(batch.Group, wire.Commit(batch.Records[i].Commit))
		}
		ahead = slices.DeleteFunc(ahead, func(s commitSpan) bool { // after a later split, other groups serve some of a span
			return s.group == batch.ServedBy && s.last <= wire.Commit(batch.Through) && batch.Groups <= s.of
		})
		if batch.CaughtUp || len(within) > 0 && len(ahead) == 0 {
			return remaining, nil
		}
	}
}
