package replicaserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/blocklist"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
)

const (
	// revokedPerPulse bounds the revocations in one answer.
	revokedPerPulse = 1 << 20
	// datingWait bounds the wait for the entry that dates a quiet log.
	datingWait = 2 * time.Second
	maxTrouble = 500
)

// backupReports has what each expected backup last told this replica.
type backupReports struct{ sync.Map } // of admin.HeardBackup, by destination

func (r *backupReports) of(to string) admin.HeardBackup {
	stored, _ := r.Load(to)
	heard, _ := stored.(admin.HeardBackup)
	return heard
}

var _ admin.BackupBackend = backend{}

func (b backend) ServeTap(ctx context.Context, conn io.ReadWriter, allowed func() bool) {
	b.source.ServeTap(ctx, conn, allowed)
}

func (b backend) HearStatement(statement []byte) error { return b.hearStatement(statement) }

func (b backend) Pulse(ctx context.Context, q admin.PulseQuery) (p admin.Pulse, err error) {
	var known directory.Directory
	var full bool
	var notPrimary error
	b.enter(func() { p.Date, notPrimary = b.node.Date(), b.check(admin.Change{}) })
	_, err = b.query(func(state *broker.Broker) {
		known, full, p.Format = state.Shared().Directory, state.Admission().Full, state.Format()
	})
	if r := q.Report; notPrimary != nil && r != nil && known.Get(b.backupKey(r.To)).Value != "" {
		b.keepReport(*r)
	}
	if err = cmp.Or(notPrimary, err); err != nil {
		return p, operatorError(err)
	}
	if q.Forget != "" {
		if known.Get(b.backupKey(q.Forget)).Value == "" {
			return p, admin.ErrNotFound
		}
		b.backups.Delete(q.Forget)
		return p, b.expectBackup(ctx, known.Get(b.backupKey(q.Forget)), "", p.Date)
	}
	if r := q.Report; r != nil {
		fact := known.Get(b.backupKey(r.To))
		if fact.Key = b.backupKey(r.To); fact.Value == r.To || b.expectBackup(ctx, fact, r.To, p.Date) == nil {
			b.keepReport(*r)
			b.enter(func() { b.node.NoteBackedUp(r.To, r.Copied) })
		}
	}
	secretKey := replica.BackupSecrets.Key(strconv.Itoa(b.config.Group().Index))
	if known.Get(secretKey).Value == "" && !full { // the next query tries again
		_ = b.commitSoon(ctx, broker.AppendAdopt(nil, []directory.Fact{{Key: secretKey, Value: rand.Text(), Stamp: 1}}, nil))
	}
	if q.Offer != nil {
		p.Offered = b.takeOffer(ctx, q.Offer)
	}
	if q.Mark && !full {
		if err := b.commitSoon(ctx, broker.AppendConfigure(nil, broker.Limits{}, 0)); errors.Is(err, admin.ErrNotPrimary) {
			return p, err
		}
	}
	if err := b.confirmLead(ctx); err != nil {
		return p, err
	}
	b.enter(func() {
		b.node.HearFromBackup(q.Copied)
		p.Archives, p.GivenUp = b.node.ArchiveNeeds(), b.node.Archive().GivenUp() // of a state that is no later than the pulse's
		err = b.check(admin.Change{})
	})
	if err != nil {
		return p, operatorError(err)
	}
	if err := b.revokeAgain(ctx, q.Lapsed); err != nil {
		return p, err
	}
	if summary := b.revocations.list.Summary(); q.Copied != 0 {
		p.Has = summary[:]
	}
	_, err = b.query(func(state *broker.Broker) {
		if skips := state.Skips(); len(skips) > 0 {
			p.Skipped = skips[len(skips)-1].To
		}
		op, commit := state.Applied()
		p.Op, p.Commit, p.Leads, p.Lineup = uint64(op), commit, state.Leads(), int(state.Lineups().Current.Number)
		p.Given, p.Map = max(p.Lineup, int(state.Lineups().Given)), state.Splits().Map
		p.Format, p.Secret = state.Format(), state.Shared().Directory.Get(secretKey).Value
	})
	p.VolumeBytes = archived.VolumeBytes(int64(b.config.DiskBudget))
	p.History, p.Authorities = b.config.History(), b.config.Credential.Current().Anchors()
	if names := b.names.saved.Load(); names.Changed() != q.Names {
		p.Names = names.Bytes()
	}
	var has blocklist.Summary
	copy(has[:], q.Revoked)
	lacking := b.revocations.list.Beyond(&has)
	p.MoreRevoked = len(lacking) > revokedPerPulse
	for _, r := range lacking[:min(len(lacking), revokedPerPulse)] {
		p.Revoked = wire.AppendU64(append(p.Revoked, r.Key[:]...), r.IssuedBefore)
	}
	return p, err
}

// revokeAgain commits those revocations that the log has lost, as it does if every machine is put back to a snapshot.
func (b backend) revokeAgain(ctx context.Context, revocations []wire.Revocation) error {
	if len(revocations) > admin.MaxRevoke {
		return fmt.Errorf("%w: over %d revocations", admin.ErrInvalid, admin.MaxRevoke)
	}
	b.enter(func() {
		revocations = slices.DeleteFunc(revocations, func(r wire.Revocation) bool { return !b.carrier.courier.Wants(r) })
	})
	if len(revocations) == 0 {
		return nil
	}
	_, err := b.commit(ctx, func() error { return b.check(admin.Change{}) }, broker.AppendAdopt(nil, nil, revocations), len(revocations))
	return err
}

func (b backend) keepReport(r admin.Backup) {
	r.Trouble = r.Trouble[:min(len(r.Trouble), maxTrouble)]
	b.backups.Store(r.To, b.backups.of(r.To).Then(r, time.Now()))
}

// confirmLead fails unless the replica still leads. One that has been replaced would say that the group has committed nothing since.
func (b backend) confirmLead(ctx context.Context) error {
	var confirmed func() bool
	b.enter(func() { confirmed = b.node.AskIfLeading() })
	for end := time.Now().Add(datingWait); confirmed != nil && ctx.Err() == nil && time.Now().Before(end); {
		time.Sleep(2 * time.Millisecond)
		var leads bool
		b.enter(func() { leads = confirmed() })
		if leads {
			return nil
		}
	}
	return admin.ErrNotPrimary
}

// backupKeys returns the prefix of a cluster's own replica.BackupFacts. It may also have those of the one that it was restored from.
func backupKeys(cfg config.Replica) string {
	return replica.BackupFacts.Key(fmt.Sprint(cfg.Cluster, "/"))
}

func (b backend) backupKey(to string) string {
	return fmt.Sprintf("%s%016x", backupKeys(b.config), xxh3.HashString(to))
}

// expectBackup gives one of the replica.BackupFacts another value.
func (b backend) expectBackup(ctx context.Context, fact directory.Fact, to string, now time.Time) error {
	fact.Value, fact.Stamp = to, max(fact.Stamp+1, uint64(now.UnixMilli()))
	if err := fact.Validate(); err != nil {
		return err
	}
	return b.commitSoon(ctx, broker.AppendAdopt(nil, []directory.Fact{fact}, nil))
}

func (b backend) commitSoon(ctx context.Context, command []byte) error {
	ctx, cancel := context.WithTimeout(ctx, datingWait)
	defer cancel()
	_, err := b.commit(ctx, func() error {
		return b.check(admin.Change{})
	}, command, 1)
	return err
}

// describeBackups is for the primary.
func (b backend) describeBackups(s *admin.Status) {
	if !s.IsPrimary {
		return
	}
	var now time.Time
	var facts []directory.Fact
	b.enter(func() { now = b.node.Date() })
	if _, err := b.query(func(state *broker.Broker) {
		facts = replica.ExpectedBackups(state.Shared().Directory, backupKeys(b.config))
	}); err != nil {
		return
	}
	for _, f := range facts {
		report := b.backups.of(f.Value).At(time.Now(), now, time.UnixMilli(int64(f.Stamp)))
		report.To = f.Value
		s.Backups = append(s.Backups, report)
	}
}
