package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

const pathStart = "/v1/start"

// A startRequest names the run of each replica that is to vote, and has "" for each that is absent.
type startRequest struct {
	Runs []string `json:"runs"`
}

// FormatRun writes a run's boot id as [Status.Run] has it.
func FormatRun(boot uint64) string { return fmt.Sprintf("%016x", boot) }

func (s *server) start(ctx context.Context, c call[startRequest]) (none struct{}, err error) {
	runs := make([]uint64, len(c.body.Runs))
	var absent []int
	for i, run := range c.body.Runs {
		if run == "" {
			absent = append(absent, i)
		} else if runs[i], err = strconv.ParseUint(run, 16, 64); err != nil {
			return none, fmt.Errorf("%w: %q is not a run", ErrInvalid, run)
		}
	}
	if err = s.backend.StartWithout(ctx, runs); err == nil {
		s.log.Warn("operator gave leave to start without replicas", "operator", c.by, "absent", absent)
	}
	return none, err
}

// Absent reports whether the replica does not answer. A new machine that has yet to take over is not the replica.
func (r Replica) Absent() bool { return r.Error != "" || r.Arriving }

// ErrRunning refuses to start a group that has a primary.
var ErrRunning = errors.New("the cluster is running")

// CheckStartWithout says why a cluster in this state must not start without some replicas.
// Seen is the highest commit number that anyone else is known to have seen, and by is who that is.
func (o Overview) CheckStartWithout(absent []int, seen uint64, by string) error {
	if err := o.Refusal(); err != nil {
		return err // replicas that refuse the operator are not dead
	}
	if o.Primary != nil {
		return fmt.Errorf("%w: replica %d is its primary", ErrRunning, *o.Primary)
	}
	if err := o.checkPresent(absent); err != nil {
		return err
	}
	if first := o.stopFirst(absent); first != "" {
		return errors.New(first)
	}
	lacking, newest := o.Lacking(absent), uint64(0)
	for _, r := range o.Replicas {
		if !slices.Contains(absent, r.Index) {
			newest = max(newest, r.LastNumber)
		}
	}
	if remedy := o.Remedy(); len(lacking) >= o.majority() && remedy.Step == vsr.Replace {
		return fmt.Errorf("%s are absent, or have an empty or damaged disk, and this command counts fenced replicas too; instead, %s", ListReplicas(lacking), o.advise(remedy))
	} else if len(lacking) >= o.majority() {
		return fmt.Errorf("%s are absent, or have an empty or damaged disk, so every copy of an acknowledged write may be gone; %s",
			ListReplicas(lacking), cmp.Or(o.advise(remedy), "see \"harrowgate status\""))
	}
	if seen > newest {
		return fmt.Errorf("%s has seen commit %d, and the newest log of the running replicas ends at %d, so acknowledged writes would be lost; "+
			"bring back %s, or see \"harrowgate salvage\"", by, seen, newest, ListReplicas(absent))
	}
	return nil
}

// checkPresent requires that the absent replicas do not answer, have yet to open their disks or cannot vote, and that all others are ready to start.
func (o Overview) checkPresent(absent []int) error {
	for _, r := range o.Replicas {
		switch named := slices.Contains(absent, r.Index); {
		case named && !r.Absent() && !r.Opening && !o.hinders(r.Index, absent):
			return fmt.Errorf("replica %d is running (its status is %s), so the cluster need not start without it", r.Index, r.Status.Status)
		case named:
		case r.Error != "" && len(absent) == 0:
			return fmt.Errorf("replica %d does not answer (%s), and may have the newest disk; start it, or name it with --without", r.Index, r.Error)
		case r.Error != "":
			return fmt.Errorf("replica %d does not answer either (%s); start it, or name it too", r.Index, r.Error)
		case r.Carried() && o.DoubtsDisks() != "": // so the operator must confirm the disks, which seats it
		case r.Arriving:
			return fmt.Errorf("only the new machine of replica %d answers, which has yet to take over; start the old one, or name it too", r.Index)
		case r.Opening:
			return fmt.Errorf("replica %d is still %s; try again when it has finished, or name it with --without", r.Index, r.Waiting)
		}
	}
	return nil
}

// StartWithout gives the runs in an overview leave to start without the absent replicas. They start only if all
// of them accept it. A replica refuses until it has heard the others' latest state, so it is asked again while patience lasts.
func (c *Client) StartWithout(ctx context.Context, o Overview, absent []int, patience time.Duration) error {
	request := startRequest{make([]string, len(o.Replicas))}
	for _, r := range o.Replicas {
		if !slices.Contains(absent, r.Index) {
			request.Runs[r.Index] = r.Run
		}
	}
	accepted := map[int]bool{}
	for end := time.Now().Add(patience); ; {
		var errs []error
		for i := range o.Replicas {
			if accepted[i] || slices.Contains(absent, i) {
				continue
			}
			switch _, err := ask[struct{}](ctx, c.replicas, i, c.Timeout, pathStart, request); {
			case err == nil:
				accepted[i] = true
			case len(accepted) > 0 && strings.Contains(err.Error(), vsr.ErrHasPrimary.Error()) && c.Status(ctx).Primary != nil:
				// This one had its leave from an earlier try, so the start did not wait for it to be asked again.
			default:
				errs = append(errs, fmt.Errorf("replica %d refused: %w", i, err))
			}
		}
		if errs == nil || time.Now().After(end) || !pause(ctx) {
			return errors.Join(errs...)
		}
	}
}
