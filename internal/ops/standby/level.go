package standby

import (
	"context"
	"errors"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Replicas poll the store at different moments, so when that is lost, one is usually ahead.
// Promote carries the rest of its log to the others, so that they can all add the seam.

// An excerpt is a part of a replica's log.
type excerpt struct {
	Entries []vsr.Entry
	History config.ID // as in the replica's mark
}

var errNoCopy = errors.New("it has no whole copy that follows the backup")

// level gives the replicas that are behind a leader one excerpt each, and more until enough of them have its log, or none gains.
func level(ctx context.Context, leader *Node, replicas []*Node, enough int) {
	isBehind := func(n *Node) bool { return n != nil && n.Ready && n.Head.Op < leader.Head.Op }
	for behind := those(replicas, isBehind); len(behind) > 0; behind = those(behind, isBehind) {
		var carrying sync.WaitGroup
		for i, n := range behind {
			carrying.Go(func() {
				if !carry(ctx, leader, n) {
					behind[i] = nil
				}
			})
		}
		if carrying.Wait(); len(those(replicas, func(n *Node) bool { return n.Head == leader.Head })) >= enough {
			return
		}
	}
}

// carry reports whether a replica has gained by an excerpt. The other may have trimmed that part.
func carry(ctx context.Context, from, to *Node) (gained bool) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	var part excerpt
	var after Standing
	if from.ask(ctx, pathRead, to.Head.Op+1, &part) != nil || to.ask(ctx, pathExtend, part, &after) != nil {
		return false
	}
	gained, to.Standing = after.Head.Op > to.Head.Op, after
	return gained
}

func (m *mirror) read(ctx context.Context, first vsr.Op) (part excerpt, err error) {
	err = m.obey(ctx, func(context.Context) (err error) {
		if m.rebuild == nil || !m.rebuild.Ready() {
			return errNoCopy
		}
		part.History = m.mark.History
		part.Entries, err = m.rebuild.Read(first)
		return err
	})
	return part, err
}

func (m *mirror) extend(ctx context.Context, part excerpt) error {
	return m.obey(ctx, func(context.Context) error {
		if m.rebuild == nil || !m.rebuild.Ready() {
			return errNoCopy
		}
		defer m.publish(m.standing.Load().Trouble)
		err := m.rebuild.Extend(part.Entries)
		if err != nil || !slices.ContainsFunc(part.Entries, func(e vsr.Entry) bool { return e.Header == m.rebuild.Head() }) {
			return err
		}
		return errors.Join(m.learnHistory(part.History), m.recallGroups())
	})
}
