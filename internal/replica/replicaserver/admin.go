package replicaserver

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/base/least"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/session"
)

// backend is the replica as operators see it.
type backend struct{ *server }

var errStopping = fmt.Errorf("%w: the replica is stopping", admin.ErrNotServing)

// query runs ask between two entries, and returns the node's status at that
// point. The apply lane never waits for the disk, so this is always quick.
func (b backend) query(ask func(*broker.Broker)) (replica.Status, error) {
	answered := make(chan replica.Status, 1)
	b.enter(func() { b.node.Query(ask, func() { answered <- b.node.Status() }) })
	select {
	case status := <-answered:
		return status, nil
	case <-b.halted:
		return replica.Status{}, errStopping
	}
}

// served returns what ask finds, unless the replica may not answer yet.
func served[T any](b backend, ask func(*broker.Broker) T) (none T, _ error) {
	if status := b.status(); !status.Serving {
		return none, fmt.Errorf("%w: %s", admin.ErrNotServing, status.Reason)
	}
	var value T
	if _, err := b.query(func(state *broker.Broker) { value = ask(state) }); err != nil {
		return none, err
	}
	return value, nil
}

func (b backend) Revoked(id pki.Identity) bool {
	if b.Opening() {
		return id.IsRevokedIn(b.revocations.list.RevokedBefore)
	}
	return b.revocations.revoked(id)
}

func (b backend) Revocations(_ context.Context, names []string) (admin.Revoked, error) {
	return served(b, func(state *broker.Broker) (has admin.Revoked) {
		for _, name := range names {
			has.Before = append(has.Before, b.node.Revocations().RevokedBefore(wire.KeyOf(name)))
			if state.Unnamed(name) {
				has.Unnamed = append(has.Unnamed, name)
			}
		}
		return has
	})
}

func (b backend) Inspect(_ context.Context, name string) (admin.Credential, error) {
	found, err := b.inspect(name)
	if err != nil {
		return found, err
	}
	var owners *wire.Map
	b.enter(func() { owners = b.node.Splits().Map })
	if owners != nil && wire.Owner(owners, name) != b.config.Group().Index {
		return admin.Credential{}, fmt.Errorf("%w: a split has put %q in group %d", admin.ErrInvalid, name, wire.Owner(owners, name))
	}
	return found, nil
}

func (b backend) inspect(name string) (admin.Credential, error) {
	return served(b, func(state *broker.Broker) admin.Credential {
		found, admission := state.Inspect(name), state.Admission()
		c := admin.Credential{
			Commit: uint64(found.Commit), LastEnded: uint64(found.Latest), Horizon: uint64(found.Horizon), RevokedBefore: found.RevokedBefore,
			TableFull: admission.Room.Available <= 0, DiskFull: admission.Full, Receipts: []admin.Receipt{},
			LastTagCommit: uint64(found.LastTag.Commit), MQTT: found.MQTT, LostAfter: uint64(state.Lineage().History.End),
		}
		for _, s := range state.Skips() {
			if uint64(s.To) > c.Horizon {
				c.Skipped = append(c.Skipped, admin.Skip{From: uint64(s.From), To: uint64(s.To)})
			}
		}
		if !found.LastTag.Forgotten {
			c.LastTag = &found.LastTag.Tag
		}
		if s := found.Live; s != nil {
			c.Session = &admin.Session{
				Number: uint64(s.ID), Nonce: hex.EncodeToString(s.Nonce[:]), Window: s.Window, Yielded: s.Yielded,
				AppliedThrough: uint64(s.Watermark), IdleMS: s.Idle.Milliseconds(), Replies: []admin.Reply{},
			}
			for _, held := range s.Replies {
				c.Session.Replies = append(c.Session.Replies, describeReply(held.Number, held.Reply))
			}
		}
		for _, r := range found.Receipts {
			c.Receipts = append(c.Receipts, admin.Receipt{
				Session: uint64(r.Session), Nonce: hex.EncodeToString(r.Nonce[:]), AppliedThrough: uint64(r.Watermark), Refused: r.Refused,
			})
		}
		for i, reply := range found.Replies {
			newest := &c.Receipts[0]
			newest.Replies = append(newest.Replies, describeReply(wire.RequestNum(newest.AppliedThrough-uint64(len(found.Replies)-1-i)), reply))
		}
		return c
	})
}

func describeReply(request wire.RequestNum, r session.Reply) admin.Reply {
	reply := admin.Reply{Request: uint64(request), Refused: r.Refused, Commit: uint64(r.Commit)}
	if !r.Refused {
		reply.Offset = r.Value
	}
	return reply
}

func (b backend) Topics(_ context.Context, query admin.TopicQuery) ([]admin.Topic, error) {
	all, err := served(b, func(state *broker.Broker) iter.Seq[broker.Topic] { return state.Topics(query.Prefix) })
	if err != nil {
		return nil, err
	}
	later := func(yield func(admin.Topic) bool) {
		for t := range all {
			if t.Name > query.After && !yield(admin.Topic{Name: t.Name, Records: t.Records, LastCommit: uint64(t.Last), Deletable: t.Deletable}) {
				return
			}
		}
	}
	return append([]admin.Topic{}, least.Of(later, query.Limit, func(a, b admin.Topic) int { return strings.Compare(a.Name, b.Name) })...), nil
}

func (b backend) Consumers(_ context.Context, query admin.ConsumerQuery) ([]admin.Consumer, error) {
	page := broker.ConsumerPage{Wanted: query.Matches, Limit: admin.ConsumerPage}
	if c := query.After; c != nil {
		page.After = broker.Consumer{Name: c.Name, Owner: c.Owner, Gateway: c.Gateway}
		page.After.Share, _ = wire.ParseShare(c.Share) // none, if it is empty
	}
	list, err := served(b, func(state *broker.Broker) func() []broker.Consumer { return state.ConsumersIn(page) })
	if err != nil {
		return nil, err
	}
	found := list()
	consumers := make([]admin.Consumer, 0, len(found))
	for _, c := range found {
		consumers = append(consumers, admin.Consumer{
			Name: c.Name, Share: c.Share.String(), Prefix: c.Prefix, Filter: c.Filter, Untold: c.Untold, Position: uint64(c.Position), Lag: c.Lag,
			LagBytes: c.LagBytes, Owner: c.Owner, Gateway: c.Gateway, IdleMS: c.Idle.Milliseconds(), Truncated: c.Truncated, Made: uint64(c.Made),
		})
	}
	return consumers, nil
}

func (b backend) Commit(ctx context.Context, change admin.Change) (admin.Changed, error) {
	commands, count, err := b.directoryCommands(change)
	if err != nil {
		return admin.Changed{}, err
	} else if count == 0 {
		commands, count = commandsOf(change)
	}
	if change.Since != 0 {
		commands = broker.Knowing(wire.Commit(change.Since), commands)
	}
	if !change.ChangesNothing() {
		commands, count = b.audited(ctx, change, commands, count)
	}
	changed, err := b.commit(ctx, func() error { return b.check(change) }, commands, count)
	b.enter(func() { changed.Groups, _ = b.node.Splits().Map.LastSplit(b.config.Group().Index) })
	if err == nil && change.DeleteTopics != nil {
		err = b.awaitDeletions(ctx)
	}
	return changed, err
}

// commit logs commands if check passes, which it calls while it holds the node. It waits until they are applied.
func (s *server) commit(ctx context.Context, check func() error, commands []byte, count int) (admin.Changed, error) {
	var commit wire.Commit
	outcome := make(chan error, 1)
	s.enter(func() {
		if err := check(); err != nil {
			outcome <- err
			return
		}
		s.node.Commit(commands, count, func(at wire.Commit, err error) {
			commit = at
			outcome <- err
		})
	})
	select {
	case err := <-outcome:
		return admin.Changed{Commit: uint64(commit)}, operatorError(err)
	case <-ctx.Done():
		return admin.Changed{}, fmt.Errorf("%w: the change may yet be committed: %w", admin.ErrNotServing, ctx.Err())
	}
}

// awaitDeletions waits until the topics that operators have deleted are gone.
func (b backend) awaitDeletions(ctx context.Context) error {
	for deleting := true; ; time.Sleep(replica.TickInterval) {
		if _, err := b.query(func(state *broker.Broker) { deleting = state.Deleting() }); err != nil || !deleting {
			return err
		}
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("%w: the topics are still being deleted: %w", admin.ErrNotServing, err)
		}
	}
}

// check refuses a change before any of it is logged. The caller holds the node.
func (b backend) check(change admin.Change) error {
	if !b.node.Status().IsPrimary || b.node.Format() < wire.OldestFormat {
		return replica.ErrNotPrimary
	}
	if err := checkSplit(change.Split, b.config.Group().Index); err != nil {
		return err
	}
	if change.Command != nil && b.config.Group().Index != 0 {
		return fmt.Errorf("%w: only group 0 records a folder's commands", admin.ErrInvalid)
	}
	if err := b.checkHolders(change); err != nil {
		return err
	}
	now := b.node.Date()
	for _, r := range change.Revoke {
		if !change.Postdated && r.IssuedBefore > uint64(now.Add(broker.RevocationLead).UnixNano()) {
			return fmt.Errorf("%w: the cluster's time is %s; check this machine's clock", broker.ErrFutureRevocation, now.UTC().Format(time.RFC3339))
		}
	}
	return nil
}

func commandsOf(change admin.Change) (commands []byte, count int) {
	switch {
	case change.Configure != nil:
		limits, fields := limitsOf(change.Configure)
		return broker.AppendConfigure(nil, limits, fields), 1
	case change.EndSession != nil:
		return broker.AppendEndSession(nil, change.EndSession.Name, wire.SessionID(change.EndSession.Session)), 1
	case change.DeletedConsumer() != "":
		return broker.AppendDropConsumer(nil, change.DeletedConsumer(), change.Owner), 1
	case change.Followers != nil:
		return followCommand(change.Followers), 1
	case change.MakeName != nil:
		return broker.AppendRemake(nil, change.MakeName.InLog()), 1
	case change.FinishRestore != nil:
		return broker.AppendFinishRestore(nil, wire.Commit(change.FinishRestore.Began), change.FinishRestore.CancelCommands, change.FinishRestore.Reports...), 1
	case change.Command != nil && change.Command.Register != nil:
		return broker.AppendDecide(nil, change.Command.Decision()), 1
	case change.Split != nil:
		return splitCommand(change.Split), 1
	case change.Resize != nil:
		return resizeCommand(change.Resize), 1
	case change.DeleteTopics != nil:
		return broker.AppendDropTopics(nil, change.DeleteTopics.Prefix, change.DeleteTopics.Discard), 1
	}
	for _, r := range change.Revoke {
		if change.Postdated {
			commands = broker.AppendPostdatedRevoke(commands, r.Name, r.IssuedBefore)
		} else {
			commands = broker.AppendRevoke(commands, r.Name, r.IssuedBefore)
		}
	}
	return commands, len(change.Revoke)
}

func limitsOf(c *admin.Configure) (broker.Limits, broker.Fields) {
	var fields broker.Fields
	for field, set := range map[broker.Fields]bool{
		broker.FieldSessions: c.Sessions != nil, broker.FieldLease: c.LeaseMS != nil, broker.FieldReceipts: c.Receipts != nil,
		broker.FieldTopics: c.Topics != nil, broker.FieldMaxAge: c.MaxAgeMS != nil, broker.FieldMaxBytes: c.MaxBytes != nil,
	} {
		if set {
			fields |= field
		}
	}
	l, r := c.Apply(admin.Limits{}, admin.Retention{})
	return broker.Limits{
		Sessions: l.Sessions, Lease: time.Duration(l.LeaseMS) * time.Millisecond, Receipts: l.Receipts, Topics: l.Topics,
		MaxAge: time.Duration(r.MaxAgeMS) * time.Millisecond, MaxBytes: r.MaxBytes,
	}, fields
}

func (b backend) Handover(ctx context.Context, to int) (err error) {
	b.auditHandover(ctx, to)
	b.enter(func() { err = b.node.Handover(to) })
	return operatorError(err)
}

func operatorError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, replica.ErrNotPrimary):
		return admin.ErrNotPrimary
	case errors.Is(err, replica.ErrBusy):
		return fmt.Errorf("%w: %w", admin.ErrNotServing, err)
	case errors.Is(err, broker.ErrNoSession), errors.Is(err, broker.ErrNoConsumer):
		return fmt.Errorf("%w: %w", admin.ErrNotFound, err)
	default:
		return fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
}
