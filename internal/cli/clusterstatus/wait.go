package clusterstatus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	PollInterval = 50 * time.Millisecond
	// inStep is how soon every replica must have synced and applied a new entry.
	inStep = time.Second
	// probeTimeout bounds the commit of that entry.
	probeTimeout = 3 * time.Second
	// exceptDisk is given among the nodes not to wait for, so that a full disk is no obstacle.
	exceptDisk = "disk"
)

// A probe is an entry that changes nothing. Replicas that are idle look alike
// whether or not their disks and links work, so the wait gives them one to store.
type probe struct {
	op, commit uint64 // at or after the entry
	at         time.Time
	surveys    int // since it was committed
}

func takeProbe(ctx context.Context, op *cli.Operator) (*probe, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	changed, err := op.Client.Commit(ctx, admin.NoChange())
	if err != nil {
		return nil, fmt.Errorf("the cluster commits nothing: %w", err)
	}
	primary, err := op.Client.Primary(ctx)
	if err != nil {
		return nil, err
	}
	return &probe{op: primary.Op, commit: changed.Commit, at: time.Now()}, nil
}

// excepts reports whether a replica is not to be waited for: by its name, or because of its full disk.
func (s Report) excepts(except []string, r admin.Replica) bool {
	return slices.Contains(except, s.ReplicaName(r.Index)) || r.NoRoom && slices.Contains(except, exceptDisk)
}

// missedBy names the replicas that have yet to sync and apply the probe.
func (p *probe) missedBy(s Report, except []string) (err error) {
	for _, r := range s.Replicas {
		switch name := s.ReplicaName(r.Index); {
		case s.excepts(except, r):
		case r.Synced != nil && *r.Synced < p.op && r.Op >= p.op:
			err = errors.Join(err, fmt.Errorf("the disk of %s has not synced the newest entries", name))
		case r.Commit < p.commit || r.Op < p.op:
			err = errors.Join(err, fmt.Errorf("%s lags, by %d commit numbers", name, r.Lag))
		}
	}
	return err
}

// awaitSound waits until the cluster can spare a node, or until end. It
// returns its last survey and what is still wrong. The end never cuts a survey
// short, nor the first probe.
func awaitSound(ctx context.Context, op *cli.Operator, awaited *awaitedPlans, except []string, end time.Time) (Report, error) {
	var p *probe
	for ; ; time.Sleep(PollInterval) {
		status := Survey(ctx, op)
		if err := errors.Join(status.checkVersion(), checkPlans(op, awaited, status, except)); err != nil {
			return status, err
		}
		if status.Resizing != "" || status.Primary == nil {
			followResize(ctx, op)
		}
		late := time.Now().After(end)
		unsound := status.unsound(except)
		switch {
		case unsound != nil:
			p = nil
		case p != nil:
			unsound = p.missedBy(status, except)
			if unsound == nil {
				return status, nil
			}
			// A survey is slow while a node is frozen, so a probe is given two.
			p.surveys++
			if p.surveys < 2 || time.Since(p.at) < inStep {
				continue
			}
			p = nil
		default:
			p, unsound = takeProbe(ctx, op)
			if unsound == nil {
				continue
			}
		}
		if late || ctx.Err() != nil {
			return status, unsound
		}
	}
}

// unsound lists what one survey shows to be wrong with the nodes not excepted.
func (s Report) unsound(except []string) (err error) {
	if s.Primary == nil {
		return s.noPrimary()
	}
	for _, warning := range resizeWarnings(s) {
		err = errors.New(warning)
	}
	for _, r := range s.Replicas {
		switch name := s.ReplicaName(r.Index); {
		case r.Moving != "" && !slices.Contains(except, name): // a full disk is no excuse: its machine is stopped next
			err = errors.Join(err, fmt.Errorf("%s has yet to move: %s", name, r.Moving))
		case s.excepts(except, r):
		case r.Status.Status != admin.Normal:
			err = errors.Join(err, fmt.Errorf("not every replica is normal: %s is %s", name, r.Status.Status))
		case r.View != s.View:
			err = errors.Join(err, fmt.Errorf("%s is in view %d, and the primary in view %d", name, r.View, s.View))
		case r.UncheckedBytes > 0:
			err = errors.Join(err, errors.New(s.describeUnchecked(r)))
		case !r.Whole:
			err = errors.Join(err, fmt.Errorf("the disk of %s is not whole", name))
		case r.Stalled():
			err = errors.Join(err, errors.New(s.describeStall(r)))
		case r.Trouble != "" && (!r.DiskFull || !slices.Contains(except, exceptDisk)):
			err = errors.Join(err, fmt.Errorf("%s is not in step: %s", name, r.Describe()))
		}
	}
	if log := s.mostAdvanced().Log; log.Full && !slices.Contains(except, exceptDisk) {
		err = errors.Join(err, fmt.Errorf("the log is at %s; to go on all the same, use --except %s", DescribeLog(log), exceptDisk))
	}
	for _, trouble := range s.unansweredWrites(except) {
		err = errors.Join(err, errors.New(trouble))
	}
	if down := slices.DeleteFunc(s.edgesDown(), func(name string) bool { return slices.Contains(except, name) }); len(down) > 0 {
		err = errors.Join(err, fmt.Errorf("not every edge is ready: %s; to go on without, use --except", strings.Join(down, ", ")))
	}
	return errors.Join(err, s.checkStrays(except))
}

func (s Report) edgesDown() (names []string) {
	for _, e := range s.Edges {
		if e.Status == nil || !e.Ready {
			names = append(names, pki.EdgeName(e.Index))
		}
	}
	return names
}

func (s Report) describeStall(r admin.Replica) string {
	return fmt.Sprintf("the disk of %s has not finished a write in %v", s.ReplicaName(r.Index), cli.FromMillis(r.WritingMS).Round(time.Second/10))
}

// nodeNames reads nodes given by name or, for replicas, by index.
func nodeNames(op *cli.Operator, given []string) (names []string, err error) {
	for _, name := range given {
		name = strings.TrimSpace(name)
		if name != "" && unicode.IsDigit(rune(name[0])) {
			place, err := op.ReplicaPlace(name)
			if err != nil {
				return nil, err
			}
			name = op.Cluster.ReplicaName(place)
		}
		if name != exceptDisk && (name == pki.AdminName || !slices.Contains(folders.Members(op.Cluster), name)) {
			return nil, fmt.Errorf("the cluster has no node %q; give one such as %s or edge-0", name, op.Cluster.ReplicaName(2))
		}
		names = append(names, name)
	}
	return names, nil
}
