package salvage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/datadir"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
)

// A Restore makes a successor of a cluster from its backup.
type Restore struct {
	Old  config.Cluster
	From *backup.Archive
	Dir  string
	// Place gives the successor its hosts, once it is known how many groups that has. It may change their size.
	Place func(config.Cluster) (config.Cluster, error)
	// OlderAuthority goes on in spite of CheckAuthority.
	OlderAuthority bool
	// AfterFall says that the time to restore is one of after the cluster's date fell: see Catalog.PlansAfterFall.
	AfterFall bool
	// Seen is what was found of earlier salvages outside the old folder.
	Seen Trace
	// Leave, if set, tells the Witnesses where the new history begins. A rehearsal does not call it.
	Leave func(Trace)
	// Revoked makes up for damage to the old replicas' revocations.
	Revoked Replacement
	// WithoutMissing goes on in spite of a LackError. The successor then looks for those records where the old cluster had them.
	WithoutMissing bool
}

// Restored is what became of one group.
type Restored struct {
	Group int       `json:"group"`
	Time  time.Time `json:"time"` // of the last entry that it shares with the old cluster
	Report
	// Again says that the date reached the wanted time once more, after it had fallen.
	Again bool `json:"time_came_again,omitempty"`
	// MayRecur says that the date fell, and that the backup ends before it was back at the wanted time.
	MayRecur bool `json:"time_may_have_come_again,omitempty"`
}

// Run restores a time, or with the zero time all that the backup has. Each group's first replica gets its log.
// Only a successor that is to replace the old cluster has the authority's statement of that.
func (r Restore) Run(ctx context.Context, until time.Time, replace bool) (config.Cluster, []Restored, error) {
	from, shape, plans, err := r.survey(ctx, until, 0, replace)
	if err != nil {
		return shape, nil, err
	}
	if from.blocked, err = readBlocklists(from.replicaFolders(), r.Revoked); err != nil {
		return shape, nil, err
	}
	groups := make([]Restored, len(plans))
	var reserved reservation
	defer func() { reserved.release(ctx) }()
	if err := folders.DiscardDraft(r.Dir, func(killed config.ID) { backup.DeleteHolds(ctx, r.From.Store, killed.String()) }); err != nil {
		return shape, nil, err
	}
	successor, err := folders.CreateSuccessor(shape, r.Dir, from.newestAuthority(), func(c config.Cluster) error {
		reserved = r.reserve(ctx, c.ID, plans)
		err := from.furnish(c)
		for group := 0; group < len(plans) && err == nil; group++ {
			groups[group], err = from.restore(ctx, r, c, group, plans[group])
		}
		return err
	}, func(c config.Cluster) error {
		reserved.narrow(ctx, c.ID, groups)
		if err := errors.Join(OweHolds(c, groups...), folders.NoteRehearsal(c, !replace)); err != nil {
			return err
		}
		from.record(c, reportsOf(groups)...)
		return registry.Of(c).NoteBackup(r.From.Store.String())
	})
	return successor, groups, err
}

func reportsOf(groups []Restored) (reports []*Report) {
	for i := range groups {
		reports = append(reports, &groups[i].Report)
	}
	return reports
}

// survey reads the catalog and the newest facts, and returns what the successor is to look like.
// Its lineup leaves room for so many more resizes and splits of the old cluster.
func (r Restore) survey(ctx context.Context, until time.Time, room int, replace bool) (from source, shape config.Cluster, plans []catalog.Plan, _ error) {
	all, err := r.From.Catalog(ctx)
	if err != nil {
		return from, shape, nil, err
	}
	if all.Cluster != r.Old.ID.String() {
		return from, shape, nil, fmt.Errorf("the backup is of cluster %s, and %s is the folder of cluster %v", all.Cluster, r.Old.Dir, r.Old.ID)
	}
	if !r.OlderAuthority {
		err = CheckAuthority(r.Old, all.Authorities)
	}
	var facts []backup.Facts
	if err == nil {
		facts, err = allFacts(ctx, r.From, all)
	}
	if err == nil && r.AfterFall {
		if err = r.From.FindFalls(ctx, all); err == nil {
			plans, err = all.PlansAfterFall(until)
		}
	} else if err == nil {
		plans, err = r.From.Plans(ctx, all, until)
	}
	if err == nil {
		from, err = newSource(r.Old, config.Cluster{Dir: r.Dir}, facts, replace)
	}
	if err == nil {
		from.seen.Join(r.Seen)
		from.kin.readBackups(ctx, r.Old, r.From.Keys)
		from.leave = r.Leave
		for _, chain := range all.Chains {
			from.seen[chain.Group] = max(from.seen[chain.Group], chain.Commit)
		}
		shape, err = from.known().WithGroups(all.Map, len(plans))
	}
	if err != nil {
		return from, shape, nil, err
	}
	replicas := len(shape.Replicas)
	if shape, err = r.Place(shape); err == nil && (all.Lineup+room > 0 || len(shape.Replicas) != replicas) {
		for group := range plans { // a log never returns to an earlier lineup, and only a new one can have another size
			shape = shape.Renumbered(group, all.Lineup+room+1)
		}
	}
	return from, shape, plans, err
}

func allFacts(ctx context.Context, from *backup.Archive, all *catalog.Catalog) (facts []backup.Facts, err error) {
	facts = make([]backup.Facts, len(all.Groups))
	for group := 0; group < len(facts) && err == nil; group++ {
		facts[group], err = from.Facts(ctx, all, group)
	}
	return facts, err
}

// restore makes the data folders of one group.
func (s source) restore(ctx context.Context, r Restore, c config.Cluster, group int, plan catalog.Plan) (_ Restored, err error) {
	from := r.From
	s.place = c.Place(group, 0)
	if err := vfs.MakeDir(c.DataDir(s.place)); err != nil {
		return Restored{}, err
	}
	rebuild, err := OpenRebuild(vfs.OS(c.DataDir(s.place)), datadir.Identity(c, s.place), c.DiskBudget)
	if err != nil {
		return Restored{}, err
	}
	defer func() { err = errors.Join(err, rebuild.Close()) }()
	rebuild.Ease = 8
	if err := rebuild.Advance(ctx, from, plan, plan.Chain.Head); err != nil {
		return Restored{}, err
	}
	seam, found, err := s.seam(c, c, group, rebuild.Told())
	if err != nil {
		return Restored{}, err
	}
	if group == 0 && !plan.Until.IsZero() {
		later, err := s.laterFollowers(ctx, from, plan.Chain, rebuild.Head().Op)
		if err != nil {
			return Restored{}, err
		}
		seam.Follow = append(seam.Follow, later...)
	}
	var lacks backup.Lacks
	if seam.relist, lacks, err = r.relist(ctx, group, rebuild.Archiving()); err != nil {
		return Restored{}, err
	}
	seam.Parent = plan.Chain.History
	report, _, err := rebuild.Graft(seam)
	if err != nil {
		return Restored{}, err
	}
	report.Unheld, report.Unread, report.Unreadable, report.Unarchived = found.Unheld, found.Unread, found.Unreadable, lacks.String()
	report.ForeignNames = found.ForeignNames
	err = errors.Join(formatJustEnough(c, s.place, report.Head.View), s.writeBlocklists(c, &report), s.writeNames(c, group, &report), report.writeWills(c, group))
	return Restored{group, rebuild.Through, report, plan.Again, plan.MayRecur}, err
}

// StandbyRoom is how often a cluster can be resized or split before its standby must be made again.
const StandbyRoom = 9

// Standby makes a successor without data, and has fill add to its folders. Its replicas each run a [Rebuild], until a [Promotion].
func (r Restore) Standby(ctx context.Context, fill func(config.Cluster) error) (config.Cluster, error) {
	from, shape, _, err := r.survey(ctx, time.Time{}, StandbyRoom, false)
	if err != nil {
		return shape, err
	}
	from.kin.rehearsals = nil // it may be promoted in earnest
	return folders.CreateSuccessor(shape.WithEdgesApart(), r.Dir, from.newestAuthority(), func(c config.Cluster) error { return errors.Join(from.furnish(c), fill(c)) }, func(c config.Cluster) error {
		return registry.Of(c).NoteBackup(r.From.Store.String())
	})
}

// A Promotion does for a standby what Restore.Run does beside the data folders.
type Promotion struct {
	from      source
	successor config.Cluster
}

// ResumePromotion is for a standby whose folder Promote has brought up to date.
func ResumePromotion(ctx context.Context, old, successor config.Cluster, facts []backup.Facts, seen Trace, replace bool) (Promotion, error) {
	from, err := newSource(old, successor, facts, replace)
	from.seen.Join(seen)
	from.kin.readBackups(ctx, old, nil)
	from.trial = !replace
	return Promotion{from, successor}, err
}

// Promote brings a standby's folder up to date with the old cluster's.
func Promote(ctx context.Context, old, successor config.Cluster, facts []backup.Facts, seen Trace, replace bool) (Promotion, error) {
	p, err := ResumePromotion(ctx, old, successor, facts, seen, replace)
	from := p.from
	if err == nil {
		err = errors.Join(folders.Endow(old, successor), os.RemoveAll(folders.StatementPath(successor))) // of a try that was given up
	}
	if err == nil {
		err = folders.CopyAuthority(from.newestAuthority(), successor)
	}
	if err == nil {
		err = from.bequeath(successor)
	}
	return p, err
}

// Inherit adds to the successor's register what another copy of its folder has issued. Promote replaces that register.
func (p Promotion) Inherit(from config.Cluster) error { return inheritGrants(p.successor, from) }

// Join adds what other copies of the old folder have recorded, since any of them may be the newest in some file.
func (p Promotion) Join(others []config.Cluster) (err error) {
	for _, other := range others {
		err = errors.Join(err, inheritRevocations(p.successor, other), inheritGrants(p.successor, other), registry.Of(p.successor).InheritSignerFiles(registry.Of(other)))
	}
	return errors.Join(err, registry.Of(p.successor).DropDeletedFactories(registry.OfEach(append([]config.Cluster{p.from.old}, others...))))
}

// Seam returns that of a group, but for its Parent, given the standby's clocks. The report has what could not be read.
func (p Promotion) Seam(group int, told registry.RegisterMark, lags Lags) (Seam, Report, error) {
	p.from.lags = lags
	return p.from.seam(p.successor, p.successor, group, told)
}

// Record notes the successor in the old folder, and completes the reports. leave is as Restore.Leave.
func (p Promotion) Record(groups []Restored, leave func(Trace)) {
	p.from.leave = leave
	p.from.record(p.successor, reportsOf(groups)...)
}
