package replicaserver

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/past"
	"corvale.example/harrowgate/internal/replica/views"
)

// describeHistory adds to a status what the replica knows of going back in time.
func describeHistory(s *admin.Status, node *replica.Status, table views.Table) {
	s.Unasked = node.Lineage.Unasked
	s.OnCopy, s.RestoreUnfinished = node.OnCopy, node.Lineage.Unfinished || s.Register == admin.UnsureRegister
	s.History = historyOf(node.Lineage.History, table)
	if lost := node.Lost; lost.Seen != 0 {
		s.LostHistory = &admin.LostHistory{SharedThrough: uint64(lost.Shared), Seen: uint64(lost.Seen)}
	}
	if p := node.PutBack; p.Seen != 0 {
		s.PutBack = &admin.LostHistory{SharedThrough: uint64(p.Shared), Seen: uint64(p.Seen)}
		s.Status, s.Waiting = admin.PutBack, "it has stopped, because its disk may be an old one"
	}
}

func historyOf(h broker.History, table views.Table) *admin.History {
	if h.Began == 0 {
		return nil
	}
	return &admin.History{ID: h.ID, Parent: h.Parent, Shared: uint64(h.Shared), End: uint64(h.End), Began: uint64(h.Began), Tail: viewsBetween(table, h.Shared, h.End)}
}

func viewsBetween(table views.Table, after, end wire.Commit) (list []admin.ViewEnd) {
	for after < end {
		span := table.At(after + 1)
		after = min(span.Last, end)
		list = append(list, admin.ViewEnd{View: uint64(span.ID), Through: uint64(after)})
	}
	return list
}

func (b backend) Views(context.Context) ([]admin.ViewEnd, error) {
	table, err := served(b, (*broker.Broker).Views)
	earlier := table.At(0).Last
	return append([]admin.ViewEnd{{Through: uint64(earlier)}}, viewsBetween(table, earlier, ^wire.Commit(0))...), err
}

func (b backend) ReviewRestore(ctx context.Context, kinds admin.TopicKinds) (admin.RestoreReview, error) {
	found := broker.RestoreReview{Commands: wire.PrefixesOf(kinds.Commands), Reports: wire.PrefixesOf(kinds.Reports)}
	for from, more := 0, true; more; more = from != 0 { // in steps, since writes wait for each
		var err error
		if from, err = served(b, func(state *broker.Broker) int { return state.ReviewRestore(&found, from) }); err != nil {
			return admin.RestoreReview{}, err
		}
		if err := ctx.Err(); err != nil {
			return admin.RestoreReview{}, fmt.Errorf("%w: %w", admin.ErrNotServing, err)
		}
	}
	review := admin.RestoreReview{Followers: found.Followers, FollowerCount: found.Held, Waiting: admin.TopicList(found.Waiting), Uncertain: admin.TopicList(found.Uncertain)}
	newer, err := served(b, func(state *broker.Broker) []broker.MadeName {
		names, _ := state.Names()
		history := state.Lineage().History
		return slices.DeleteFunc(names, func(n broker.MadeName) bool { return history.Began == 0 || n.Made <= history.End })
	})
	slices.SortFunc(newer, func(a, b broker.MadeName) int { return strings.Compare(a.Name.Name, b.Name.Name) })
	for _, n := range newer {
		review.Names = append(review.Names, admin.NameOf(n.Name))
	}
	slices.Sort(review.Followers)
	slices.Sort(review.Waiting.First)
	slices.Sort(review.Uncertain.First)
	return review, err
}

func (b backend) ConfirmDisks(ctx context.Context) error {
	if err := b.markOriginal(); err != nil {
		return err
	}
	outcome := make(chan error, 1)
	b.enter(func() { b.node.ConfirmDisks(func(err error) { outcome <- err }) })
	select {
	case err := <-outcome:
		if err == nil {
			b.auditStart(ctx, "disks_are_current", true)
		}
		return operatorError(err)
	case <-ctx.Done():
		return fmt.Errorf("%w: the confirmation may yet be committed: %w", admin.ErrNotServing, ctx.Err())
	}
}

// LostNames reads the file again, since an operator may have just put it there.
func (b backend) LostNames(context.Context) (admin.LostNames, error) {
	saved, err := past.ReadNamesFile(filepath.Join(b.config.Dir, past.NamesFile))
	if err != nil {
		return admin.LostNames{}, fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	return served(b, func(state *broker.Broker) admin.LostNames {
		if !saved.IsOf(b.config.History(), state.Lineage().History.Parent) {
			saved = saved.AsHearsay()
		}
		return lostNames(saved, state)
	})
}

func (b backend) Skips(context.Context) (wire.Skips, error) {
	return served(b, (*broker.Broker).Skips)
}

func lostNames(file past.Names, state *broker.Broker) admin.LostNames {
	saved := past.Merge(file.Lists()[0])
	lost, history := admin.LostNames{Commit: uint64(saved.Commit), LeftOut: uint64(saved.LeftOut), Doubted: file.Doubted}, state.Lineage().History
	earlier := slices.DeleteFunc(file.Unfinished, func(n past.Names) bool { return n.History == history.ID })
	for _, n := range past.Merge(earlier...).MadeAfter(history.Shared) {
		if !state.ChangedAfter(n.Name, 0) {
			lost.Unfinished = append(lost.Unfinished, admin.NameOf(n))
		}
	}
	// The log has skipped the number if version 0.4.0 found the restore, or if an earlier one was left unfinished.
	if newer := history.Began != 0 && saved.Commit > history.Shared; !newer && !state.Skips().Holds(saved.Commit) {
		return lost
	}
	for _, n := range saved.List {
		if !state.ChangedAfter(n.Name.Name, saved.Commit) {
			lost.Names = append(lost.Names, admin.NameOf(n.Name))
		}
	}
	return lost
}
