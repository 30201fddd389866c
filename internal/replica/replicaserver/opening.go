package replicaserver

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// progressEvery is the distance between the log lines of a replica that is still starting.
const progressEvery = 2 * time.Second

// An opening is the time before the node exists, in which the store loads the checkpoint and checks
// the newer log. That can take minutes if it must check all of the log, so operators are answered meanwhile.
type opening struct {
	over           atomic.Bool
	forking        atomic.Bool // its lineup may have yet to take over
	checked, total atomic.Int64
	spaceless      atomic.Int32           // how many writes wait for space
	moving         atomic.Pointer[string] // what a replica that is moving here is doing
	gains          atomic.Uint64          // see moving.Follower.Gained
	leftover       atomic.Pointer[moving.Leftover]
}

func (o *opening) describe() string {
	if o.spaceless.Load() > 0 {
		return "its file system is full, and it cannot start until some space is freed"
	}
	if doing := o.moving.Load(); doing != nil {
		return *doing
	}
	return fmt.Sprintf("checking its log: %v of %v", config.Size(o.checked.Load()).Rounded(), config.Size(o.total.Load()).Rounded())
}

// openStore checks the data folder, and logs how far that has got.
func (s *server) openStore(ctx context.Context) (*store.Store, vsr.Recovered, error) {
	s.log.Info("checking the data folder", "folder", s.options.FS.Path())
	telling, done := context.WithCancel(ctx)
	defer done()
	s.running.Go(func() {
		every(telling, progressEvery, func() {
			if s.opening.spaceless.Load() == 0 {
				s.log.Info("still checking the log", "checked_bytes", s.opening.checked.Load(), "total_bytes", s.opening.total.Load())
			}
		})
	})
	return store.Open(s.options.FS, store.Identity{Cluster: s.config.History(), Replica: s.config.Index}, store.Options{
		SegmentSize: store.SegmentSizeFor(int64(s.config.DiskBudget)),
		CheckLater:  true, Load: replica.Preload,
		Patient:  func(fs vfs.FS) vfs.FS { return waitForSpace(ctx, fs, s.log, &s.opening.spaceless) },
		NewPacer: func() store.Pacer { return s.newPacer(ctx) },
		Checked: func(bytes, total int64) {
			s.opening.checked.Add(bytes)
			s.opening.total.Store(total)
		},
	})
}

// narrateRecovery logs the progress of a replica that has yet to serve.
func (s *server) narrateRecovery(ctx context.Context) {
	var last replica.Status
	every(ctx, progressEvery, func() {
		now := s.status()
		if !now.Serving && (now.Applied != last.Applied || now.Head != last.Head || now.Reason != last.Reason) {
			s.log.Info("still recovering", "applied_op", now.Applied, "head", now.Head, "reason", now.Reason)
		}
		last = now
	})
}

// Opening implements [admin.Backend].
func (b backend) Opening() bool { return !b.opening.over.Load() }

func (b backend) openingStatus() admin.Status {
	s := admin.Status{
		Index: b.config.Index, Status: admin.Recovering, Opening: true, Waiting: b.opening.describe(),
		Arriving: b.config.Residence().Since > b.book.Residence(b.config.Index).Since,
		Listen:   b.config.Listen, Log: admin.Log{Budget: int64(b.config.DiskBudget)},
		Lineups: admin.Lineups{Own: int(b.lineup()), Waiting: b.opening.forking.Load()},
	}
	if l := b.opening.leftover.Load(); l != nil && l.Intact() {
		s.OnCopy, s.OfEarlierStay, s.Whole, s.LastNumber = true, true, true, uint64(l.Head.Last)
	}
	if b.successor != nil {
		s.Opening, s.Arriving = false, false
		describeRetired(&s, b.successor)
	}
	return s
}

// StartWithout implements [admin.Backend].
func (b backend) StartWithout(ctx context.Context, runs []uint64) (err error) {
	var named vsr.Runs
	if len(runs) != len(b.config.Peers) {
		return fmt.Errorf("%w: %d replicas are listed, and the cluster has %d", admin.ErrInvalid, len(runs), len(b.config.Peers))
	}
	copy(named[:], runs)
	if b.enter(func() { err = b.node.StartWithout(named) }); err == nil {
		b.auditStart(ctx, "start_without", absentFrom(runs))
	}
	return operatorError(err)
}

// TakePlace implements [admin.Backend].
func (b backend) TakePlace() error {
	if b.revocations.list.RevokedBefore(admin.MovesOf(b.config.Credential.Name)) > b.config.Residence().Since {
		return fmt.Errorf("%w: this move was called off, so run \"harrowgate replace\"", admin.ErrInvalid)
	}
	if l := b.opening.leftover.Load(); l == nil || !l.Claim() {
		return fmt.Errorf("%w: it has no whole disk from before its move", admin.ErrInvalid)
	}
	return nil
}
