package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	statusInterval = 50 * time.Millisecond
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

func (op *operator) probe(ctx context.Context) (*probe, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	changed, err := op.client.Commit(ctx, admin.NoChange())
	if err != nil {
		return nil, fmt.Errorf("the cluster commits nothing: %w", err)
	}
	primary, err := op.client.Primary(ctx)
	if err != nil {
		return nil, err
	}
	return &probe{op: primary.Op, commit: changed.Commit, at: time.Now()}, nil
}

// excepts reports whether a replica is not to be waited for: by its name, or because of its full disk.
func (s clusterStatus) excepts(except []string, r admin.Replica) bool {
	return slices.Contains(except, s.name(r.Index)) || r.NoRoom && slices.Contains(except, exceptDisk)
}

// missedBy names the replicas that have yet to sync and apply the probe.
func (p *probe) missedBy(s clusterStatus, except []string) (err error) {
	for _, r := range s.Replicas {
		switch name := s.name(r.Index); {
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
func (op *operator) awaitSound(ctx context.Context, awaited *awaitedPlans, except []string, end time.Time) (clusterStatus, error) {
	var p *probe
	for ; ; time.Sleep(statusInterval) {
		status := op.survey(ctx)
		if err := errors.Join(status.checkVersion(), op.checkPlans(awaited, status, except)); err != nil {
			return status, err
		}
		if status.Resizing != "" || status.Primary == nil {
			op.followResize(ctx)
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
			p, unsound = op.probe(ctx)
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
func (s clusterStatus) unsound(except []string) (err error) {
	if s.Primary == nil {
		return s.noPrimary()
	}
	for _, warning := range resizeWarnings(s) {
		err = errors.New(warning)
	}
	for _, r := range s.Replicas {
		switch name := s.name(r.Index); {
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
		err = errors.Join(err, fmt.Errorf("the log is at %s; to go on all the same, use --except %s", describeLog(log), exceptDisk))
	}
	for _, trouble := range s.unansweredWrites(except) {
		err = errors.Join(err, errors.New(trouble))
	}
	if down := slices.DeleteFunc(s.edgesDown(), func(name string) bool { return slices.Contains(except, name) }); len(down) > 0 {
		err = errors.Join(err, fmt.Errorf("not every edge is ready: %s; to go on without, use --except", strings.Join(down, ", ")))
	}
	return err
}

func (s clusterStatus) edgesDown() (names []string) {
	for _, e := range s.Edges {
		if e.Status == nil || !e.Ready {
			names = append(names, pki.EdgeName(e.Index))
		}
	}
	return names
}

func (s clusterStatus) describeStall(r admin.Replica) string {
	return fmt.Sprintf("the disk of %s has not finished a write in %v", s.name(r.Index), fromMillis(r.WritingMS).Round(time.Second/10))
}

// nodeNames reads nodes given by name or, for replicas, by index.
func (op *operator) nodeNames(given []string) (names []string, err error) {
	for _, name := range given {
		name = strings.TrimSpace(name)
		if name != "" && unicode.IsDigit(rune(name[0])) {
			place, err := op.replicaPlace(name)
			if err != nil {
				return nil, err
			}
			name = op.cluster.ReplicaName(place)
		}
		if name != exceptDisk && (name == pki.AdminName || !slices.Contains(op.cluster.Members(), name)) {
			return nil, fmt.Errorf("the cluster has no node %q; give one such as %s or edge-0", name, op.cluster.ReplicaName(2))
		}
		names = append(names, name)
	}
	return names, nil
}
