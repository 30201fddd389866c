// Package resizing makes the operator's decisions about a resize: whether it may begin, which
// folders it needs, and what a repeated command means. The replicas do the rest: see package lineup.
package resizing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/layout"
)

// A Group is one that may be resized. The caller holds its folder's lock.
type Group struct {
	Cluster  config.Cluster // as admin.Serving gave it
	Client   *admin.Client
	Overview admin.Overview // which shows a primary
	Running  folders.Running
}

// A Wish is what an operator asks for.
type Wish struct {
	Size     int
	Hosts    []string // so many, or none for those that the group has or is getting
	CopyRate config.Size
	// OnlyCallOff makes it an error if the group's latest resize has happened.
	OnlyCallOff bool
	// Addresses, if set, chooses the new replicas' addresses when there are no Hosts.
	Addresses func(count int) ([]config.ReplicaAddresses, error)
}

// An Outcome says what came of a wish.
type Outcome struct {
	CalledOff *config.Lineup
	// Next is the cluster as it will be, or nil if the group stays as it is.
	Next *config.Cluster
}

func (w Wish) isMetBy(l config.Lineup) bool {
	return len(l.Replicas) == w.Size && (len(w.Hosts) == 0 || layout.SameHosts(w.Hosts, l.Hosts()))
}

func (g *Group) index() int { return g.Client.Group.Index }

func (g *Group) primary() *admin.Status { return &g.Overview.Replicas[*g.Overview.Primary].Status }

// Resize brings the group's plan in line with a wish. A wish for the present replicas calls any resize off. It may be repeated.
func (g *Group) Resize(ctx context.Context, w Wish) (out Outcome, err error) {
	present, logged, own := g.Cluster.Lineup(g.index()), g.primary().Lineups.Next, g.ownPlan()
	switch splits := g.primary().Splits; {
	case splits.Newborn != 0 || splits.Turn != nil && splits.Turn.Parent == g.index():
		return out, errors.New("the group is being split; let that finish, or call it off")
	case w.OnlyCallOff && logged == nil && own == nil && g.latestResizeServes():
		return out, fmt.Errorf("it is too late to call the resize off, since the replicas on %s have taken over: leave them running", strings.Join(present.Hosts(), ","))
	case w.isMetBy(present):
		out.CalledOff, err = g.callOff(ctx, own)
		return out, err
	case own != nil && w.isMetBy(*own):
		next := g.Cluster.WithLineup(g.index(), *own)
		return Outcome{Next: &next}, g.announce(ctx, *own)
	case logged != nil && own == nil:
		return out, fmt.Errorf("another operator is resizing the group, onto %s; let that finish, or call it off by resizing to %d",
			strings.Join(logged.Hosts(), ","), len(present.Replicas))
	}
	l, err := g.Design(w)
	if err != nil {
		return out, fmt.Errorf("nothing was changed: %w", err)
	}
	if out.CalledOff, err = g.callOff(ctx, own); err != nil {
		return out, err
	}
	next, err := folders.PlanLineup(g.Cluster, g.index(), l, w.CopyRate, g.Running)
	if err != nil {
		return out, fmt.Errorf("%w; it is safe to run this again", err)
	}
	out.Next = &next
	return out, g.announce(ctx, l)
}

// latestResizeServes reports whether the group has been resized, and every lineup that it has planned since has become another group.
func (g *Group) latestResizeServes() bool {
	log := g.primary().Lineups
	later := log.Given - log.Own
	for _, s := range g.Cluster.Splits {
		if s.Parent == g.index() && s.Lineup.Number > log.Own {
			later--
		}
	}
	first := 0
	if origin := g.Cluster.Map().SplitOf(g.index()); origin != nil {
		first = int(origin.Lineup.Number)
	}
	return log.Own > first && later <= 0
}

// ownPlan returns the lineup whose folders this operator has made, if that can still take over.
func (g *Group) ownPlan() *config.Lineup {
	own, log := g.Cluster.Planned(g.index()), g.primary().Lineups
	if own != nil && (log.Next == nil && own.Number > log.Given || log.Next != nil && log.Next.Text() == own.Text()) {
		return own
	}
	return nil
}

// Design returns the group's next lineup for a wish, or why there must be none.
func (g *Group) Design(w Wish) (l config.Lineup, err error) {
	l = config.Lineup{Number: g.primary().Lineups.Given + 1, Since: uint64(time.Now().UnixNano())}
	if earlier := g.Cluster.Planned(g.index()); earlier != nil {
		l.Number = max(l.Number, earlier.Number+1)
	}
	if earlier := g.Cluster.Splitting; earlier != nil && earlier.Parent == g.index() {
		l.Number = max(l.Number, earlier.Lineup.Number+1)
	}
	switch {
	case l.Number > config.MaxLineup:
		return l, fmt.Errorf("the group has had %d resizes and splits, which is the most", config.MaxLineup)
	case len(w.Hosts) > 0:
		l.Replicas, err = g.Cluster.FreeAddresses(w.Hosts), layout.CheckHosts(g.Cluster, w.Hosts)
	case w.Addresses != nil:
		l.Replicas, err = w.Addresses(w.Size)
	default:
		err = fmt.Errorf("list all %d hosts with --replicas, those that stay included", w.Size)
	}
	if err != nil {
		return l, err
	}
	return l, errors.Join(g.Cluster.WithLineup(g.index(), l).Validate(), g.checkSpace(l))
}

// checkSpace refuses a lineup whose copies of the log would fill the disks on which the group now runs.
func (g *Group) checkSpace(l config.Lineup) error {
	copies := map[string]int64{}
	for _, host := range l.Hosts() {
		copies[strings.ToLower(host)]++
	}
	for i, host := range g.Cluster.Lineup(g.index()).Hosts() {
		log := g.Overview.Replicas[i].Log
		if needed := copies[strings.ToLower(host)] * (log.Bytes + log.Bytes/4); needed > log.FreeBytes {
			return fmt.Errorf("%s has %v free, and needs %v for a second copy of the log until the resize is done; free some space, or choose another host",
				host, config.Size(log.FreeBytes).Rounded(), config.Size(needed).Rounded())
		}
	}
	return nil
}

// announce logs a plan whose folders have been made.
func (g *Group) announce(ctx context.Context, l config.Lineup) error {
	if _, err := g.Client.Commit(ctx, admin.Change{Resize: &admin.Resize{To: &l}}); err != nil && !g.hasTakenOver(ctx, l) {
		return fmt.Errorf("the folders are made, but the group has not accepted the resize (%w); run this again", err)
	}
	return nil
}

// callOff ends the plan that the log or the folder has, if any, and returns it.
func (g *Group) callOff(ctx context.Context, own *config.Lineup) (*config.Lineup, error) {
	l := cmp.Or(g.primary().Lineups.Next, own)
	if l != nil {
		if _, err := g.Client.Commit(ctx, admin.Change{Resize: &admin.Resize{CallOff: l.Number}}); err != nil && g.hasTakenOver(ctx, *l) {
			return nil, fmt.Errorf("it is too late to call the resize off, since the %d new replicas have taken over; run this again to resize from those", len(l.Replicas))
		} else if err != nil {
			return nil, fmt.Errorf("the resize may NOT be called off (%w); run this again", err)
		}
	}
	if g.Cluster.Planned(g.index()) == nil {
		return l, nil
	}
	return l, folders.ForgetPlan(&g.Cluster, g.index())
}

// hasTakenOver is asked after a change has failed, as one does that waits for the primary of a lineup which has ended.
func (g *Group) hasTakenOver(ctx context.Context, l config.Lineup) bool {
	return slices.ContainsFunc(survey(context.WithoutCancel(ctx), g.Cluster, g.index(), l).Replicas, func(r admin.Replica) bool {
		return r.Error == "" && !r.Opening && !r.Lineups.Waiting
	})
}

// Progress says what a resize of a group is waiting for, or "" if none is under way. The cluster is as admin.Serving gave it.
func Progress(ctx context.Context, c config.Cluster, group int, o admin.Overview) string {
	var known admin.Lineups
	for _, r := range o.Replicas {
		if r.Lineups.Successor != nil {
			return "the new replicas have just taken over"
		} else if r.IsPrimary {
			known = r.Lineups
		}
	}
	if own := c.Planned(group); known.Next == nil && own != nil && own.Number > known.Given && o.Primary != nil {
		return `"harrowgate resize" was interrupted, so run it again`
	}
	if known.Next == nil {
		return ""
	}
	return Awaited(ctx, c, group, *known.Next)
}

// Awaited says what the replicas of a new lineup are doing.
func Awaited(ctx context.Context, c config.Cluster, group int, l config.Lineup) (waiting string) {
	for _, r := range survey(ctx, c, group, l).Replicas {
		who := fmt.Sprintf("new replica %d, on %s,", r.Index, l.Hosts()[r.Index])
		switch {
		case r.Error != "":
			return who + " does not answer"
		case waiting == "" || !strings.HasPrefix(r.Waiting, "waiting"):
			waiting = who + " is " + cmp.Or(r.Waiting, "taking over")
		}
	}
	return waiting
}

// survey asks the replicas of any lineup of a group.
func survey(ctx context.Context, c config.Cluster, group int, l config.Lineup) admin.Overview {
	groups, err := admin.OpenGroups(c.WithLineup(group, l))
	if err != nil {
		return admin.Overview{Replicas: []admin.Replica{{Error: err.Error()}}}
	}
	defer groups.Close()
	return groups[group].Status(ctx)
}
