// Package salvage takes a cluster, or one of its groups, back in time. It is the only code that does.
//
// It begins from one replica's data folder or from a backup. That survivor may lack acknowledged writes. The new history
// has that log byte for byte, so every record keeps its identity. Further entries follow,
// called the seam. The seam skips the commit numbers that the parent may have used,
// forgets every session, and adds the newest revocations, holds and names that are known.
// The group then serves, but releases no record and delivers no waiting command until an operator finishes the restore.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/datadir"
	"corvale.example/harrowgate/internal/ops/edges"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/spares"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/past"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Report says what was saved.
type Report struct {
	Floor   uint64 `json:"floor"`   // records at or below this commit number were already released
	Through uint64 `json:"through"` // the last commit number that the successor shares with the old cluster
	// EarlierThrough is the same for the histories of earlier salvages, if that is lower.
	EarlierThrough *uint64 `json:"earlier_through,omitempty"`
	// Unrecorded says why the old folder has no record of this salvage, which a later one needs.
	Unrecorded string `json:"unrecorded,omitempty"`
	// Last is the survivor's last commit number. It did not know those after Through to be committed.
	Last uint64 `json:"last"`
	// Cursor, of a cluster of one group, is for a reader that has passed Through. It skips no record of the new history.
	Cursor    string `json:"cursor,omitempty"`
	Resumes   uint64 `json:"resumes"` // new commit numbers are above this one
	Damaged   bool   `json:"damaged"` // the survivor had lost part of what it once held
	Topics    int    `json:"topics"`
	Consumers int    `json:"consumers"`
	Sessions  int    `json:"sessions_ended"`
	// Retention comes into force when the restore is finished.
	Retention admin.Retention `json:"retention"`
	// Revocations counts those of the old folder, which the successor has whether or not the survivor did.
	Revocations int `json:"revocations"`
	// Postponed names the others, which no cluster has accepted and which are dated in the future. They stay pending.
	Postponed []string `json:"revocations_pending,omitempty"`
	// Unheld names the followers whose lines of the register are damaged. They have only the holds that the survivor had.
	Unheld []string `json:"unheld,omitempty"`
	// Unread lists the folders of earlier salvages whose registers could not be read. The same goes for their followers, and their revocations may be missing.
	Unread []string `json:"folders_unread,omitempty"`
	// Rehearsed names the credentials that were revoked only in a rehearsal. The successor accepts them.
	Rehearsed []string `json:"revoked_in_rehearsals,omitempty"`
	// NamesUnknown says that no source shows which names and limits the lost time made.
	NamesUnknown bool `json:"names_unknown,omitempty"`
	// Unreadable lists the survivor's files that could not be read whole.
	Unreadable []Unreadable `json:"unreadable,omitempty"`
	// ForeignNames lists the names.bin files that were left out, because they are another cluster's, such as a rehearsal's.
	ForeignNames []string `json:"foreign_names,omitempty"`
	// SplitCalledOff says that a split of the group was planned, and that nothing showed it to have happened.
	SplitCalledOff bool `json:"split_called_off,omitempty"`
	// Unasked says that another group did not answer, so the edges will use this one only once they have heard from all.
	Unasked bool `json:"awaits_other_groups,omitempty"`
	// BeforeSplit says that the group came from a split, and that its data ends before that.
	BeforeSplit bool `json:"before_split,omitempty"`
	// SwitchedTo is the successor's format, if that is later than the survivor's.
	SwitchedTo wire.Format `json:"switched_to_format,omitempty"`
	// Unserved is set if readers will not get all of the survivor's records.
	Unserved *Unserved `json:"unserved,omitempty"`
	// DroppedWills counts the wills of MQTT clients that will never be stored. WillsFile, in the successor's folder, lists them.
	DroppedWills int    `json:"wills_dropped,omitempty"`
	WillsFile    string `json:"wills_file,omitempty"`
	// Holes is set if entries were missing between Floor and Through.
	Holes *Holes `json:"holes,omitempty"`
	// Archive lists the stores that have its older records, which were not copied.
	Archive []SharedArchive `json:"archive,omitempty"`
	// LockedOut lists those of them whose volumes its replicas cannot read yet, since the old ticket key was not at hand.
	LockedOut []string `json:"archive_locked,omitempty"`
	// Unarchived describes the first of those that the backup lacks, if it was made from one.
	Unarchived string `json:"backup_lacks,omitempty"`

	Began  uint64     `json:"-"` // the end of the skipped numbers
	Shared wire.Place `json:"-"` // Through, with its view
	Head   vsr.Header `json:"-"` // the successor's last entry

	callsOff   vsr.Lineup // of the split, with SplitCalledOff
	wills      []droppedWill
	logged     []directory.Fact  // the directory in the survivor's log
	inForce    []wire.Revocation // in the successor's log
	rolledBack wire.Skips        // the numbers that the survivor's own history has skipped
}

// A Survivor is one replica's data folder, and what the old nodes that still answer have said.
type Survivor struct {
	Place     int // of the replica, among all the cluster's
	Data      string
	Seen      wire.Commit     // the highest number of its group that any of them knows
	Listeners folders.Running // where they listen
	Leave     func(Trace)     // as in Restore
	Revoked   Replacement     // likewise
	Lags      Lags            // of the other groups' primaries
	Splits    []admin.Splits  // what the replicas that answer know of those
	// NoSplit is the operator's word that a split which was planned for the group has not happened.
	NoSplit bool
}

// Run makes a successor of old in dir, from a survivor, which it only reads. The same replica of the successor gets the log.
// Only a successor that is to replace old has the authority's statement of that.
func Run(old config.Cluster, survivor Survivor, dir string, replace bool) (successor config.Cluster, report Report, err error) {
	if _, err := os.Stat(survivor.Data); err != nil {
		return successor, report, err
	}
	split := survivor.splitInDoubt(old)
	old.Splitting = nil // its folders are of the old cluster
	from, err := newSource(old, config.Cluster{Dir: dir}, nil, replace)
	if err != nil {
		return successor, report, err
	}
	from.split = split
	from.place, from.data, from.seen[0], from.leave = survivor.Place, survivor.Data, survivor.Seen, survivor.Leave
	if from.blocked, err = readBlocklists(from.replicaFolders(), survivor.Revoked); err != nil {
		return successor, report, err
	}
	from.kin.readBackups(context.Background(), old, nil)
	fill := func(c config.Cluster) (err error) {
		if err := from.furnish(c); err != nil {
			return err
		}
		if report, err = from.fill(c, c, nil); err != nil {
			return err
		}
		logged := edges.Known(config.Cluster{Dir: c.Dir}, admin.Directory{Facts: report.logged}) // no names.bin may be left to tell of them
		return errors.Join(tellOfParent(c, logged.BinaryAddresses()...), from.writeBlocklists(c, &report), from.writeNames(c, 0, &report), report.writeWills(c, 0))
	}
	last := func(c config.Cluster) error {
		if err := errors.Join(OweHolds(c, Restored{Report: report}), folders.NoteRehearsal(c, !replace)); err != nil {
			return err
		}
		from.record(c, &report)
		return folders.Adopt(&c, survivor.Listeners)
	}
	successor, err = folders.CreateSuccessor(from.known(), dir, from.newestAuthority(), fill, last)
	if lineup, later := errors.AsType[laterLineupError](err); later {
		successor, err = folders.CreateSuccessor(from.known().Renumbered(0, int(lineup)+1), dir, from.newestAuthority(), fill, last)
	}
	return successor, report, err
}

// newSource needs only the successor's folder, and its id if it has one yet.
func newSource(old, successor config.Cluster, backedUp []backup.Facts, replace bool) (s source, err error) {
	s = source{old: old, backedUp: backedUp, replace: replace, seen: Trace{}}
	s.kin, err = findKin(old, successor.Dir, successor.ID, replace)
	return s, err
}

// earlier returns the earlier successors whose revocations and registers the new one takes over. A real one takes no rehearsal's.
func (s source) earlier() []config.Cluster {
	if s.replace {
		return s.kin.real
	}
	return slices.Concat(s.kin.real, s.kin.rehearsals)
}

// known returns the old cluster's file, with the edges that have been added and removed from other folders, and the replicas that have been rebuilt on spares.
func (s source) known() config.Cluster {
	directory := admin.Directory{Facts: s.rememberedFacts()}
	return spares.WithSeats(edges.Known(s.old, directory), directory)
}

// FollowSeats gives a cluster's replicas the spares on which the survivor knows them to have been rebuilt, and returns their places.
func (s Survivor) FollowSeats(c *config.Cluster) (places []int) {
	filed := c.Replicas
	*c = spares.WithSeats(*c, admin.Directory{Facts: source{old: *c, place: s.Place, data: s.Data}.rememberedFacts()})
	for place := range filed {
		if c.Replicas[place] != filed[place] {
			places = append(places, place)
			delete(s.Listeners.Replicas, place)
		}
	}
	return places
}

// furnish is bequeath for a folder that has just been made. It also tells the new edges where the old ones are.
func (s source) furnish(successor config.Cluster) error {
	return errors.Join(s.bequeath(successor), tellOfParent(successor))
}

// tellOfParent has a successor's edges visit the addresses that its folder has noted, and these.
func tellOfParent(successor config.Cluster, addresses ...string) error {
	err := folders.NoteParentEdges(successor, addresses)
	for place := range successor.Edges {
		err = errors.Join(err, folders.TellOfParent(successor, place))
	}
	return err
}

// bequeath gives a successor's folder the revocations and the edges' addresses of the old folders, and the statement if it is to replace their clusters.
func (s source) bequeath(successor config.Cluster) error {
	err := errors.Join(registry.Of(s.old).CopyRevocations(registry.Of(successor)), folders.BequeathVisitors(s.old, successor), folders.NoteEarlierSuccessors(successor, s.earlierSuccessors()))
	for _, c := range append([]config.Cluster{s.known()}, s.kin.real...) {
		err = errors.Join(err, folders.NoteParentEdges(successor, folders.EdgesEver(c)))
	}
	for _, e := range s.earlier() {
		err = errors.Join(err, inheritRevocations(successor, e))
	}
	if err == nil && s.replace {
		err = s.stateReplacement(successor)
	}
	return err
}

// record notes a successor in the old folder and with the Witnesses, and completes the report of each of its groups. The first says what failed.
func (s source) record(successor config.Cluster, reports ...*Report) {
	first, place := reports[0], cursor.Cursor{Cluster: new([16]byte(successor.ID))}
	for _, e := range s.earlier() {
		if errors.Join(inheritGrants(successor, e), registry.Of(successor).InheritSignerFiles(registry.Of(e))) != nil {
			first.Unread = append(first.Unread, e.Dir)
		}
	}
	first.Unread = slices.Compact(slices.Sorted(slices.Values(append(first.Unread, s.kin.unread...))))
	first.Rehearsed = s.kin.revokedInRehearsals(successor)
	folder, err := filepath.Abs(successor.Dir)
	trace := Trace{}
	for group, report := range reports {
		trace[group] = wire.Commit(report.Began)
		record := registry.Salvage{Group: group, First: report.Began, Shared: report.Through, Cluster: &successor.ID}
		if group == 0 {
			if record.Folder = folder; s.replace {
				record.Successor = &successor.ID
			}
		}
		if place.Groups = append(place.Groups, report.Shared); err == nil && !s.trial {
			err = s.note(record)
		}
	}
	if first.Cursor = place.String(); err != nil {
		first.Unrecorded = err.Error() // the old folder may be a backup that cannot be written
	}
	s.leaveTrace(trace)
}

// leaveTrace comes before the step that makes the new history usable, so that a killed command leaves no history without a trace.
func (s source) leaveTrace(t Trace) {
	if s.replace && s.leave != nil {
		s.leave(t)
	}
}

// note adds a record to the folders of all the clusters that the successor replaces, since the next salvage may begin from any.
func (s source) note(record registry.Salvage) error {
	err := registry.Of(s.old).RecordSalvage(record)
	for i := 0; i < len(s.kin.real) && s.replace; i++ {
		err = errors.Join(err, registry.Of(s.kin.real[i]).RecordSalvage(s.kin.indirect(record)))
	}
	return err
}

// stateReplacement has a successor replace the old cluster, whatever that has replaced, and its earlier successors but for rehearsals.
func (s source) stateReplacement(successor config.Cluster) error {
	authority, err := s.old.Authority()
	if err != nil {
		return err
	}
	replaced, err := folders.Replaces(s.old)
	if err != nil {
		return err
	}
	for _, earlier := range s.kin.salvages {
		if id := earlier.Successor; id != nil && !slices.Contains(replaced, [16]byte(*id)) {
			replaced = append(replaced, *id)
		}
	}
	if err := folders.State(successor, authority, append(replaced, s.old.ID)); err != nil || s.newestAuthority().ID == s.old.ID {
		return err
	}
	return folders.IssueOlderVisitors(successor, authority)
}

// RunGroup is Run for one of several groups, which gets a new history and new folders within the cluster's own.
// The other groups go on as they are, and have these names if any could say. If those are current, no others are wanted.
func RunGroup(c *config.Cluster, survivor Survivor, names []broker.Name, current bool) (report Report, err error) {
	if _, err := os.Stat(survivor.Data); err != nil {
		return report, err
	}
	group, _ := c.Seat(survivor.Place)
	from, err := newSource(*c, *c, nil, true)
	if err = errors.Join(err, survivor.Lags.Check()); err != nil {
		return report, err
	}
	from.lags, from.split = survivor.Lags, survivor.splitInDoubt(*c)
	// Any group that has not answered may know of a split, or have its plan.
	unasked := len(survivor.Lags) < c.GroupCount()-1 && !survivor.NoSplit
	from.place, from.data, from.seen[group.Index], from.leave = survivor.Place, survivor.Data, survivor.Seen, survivor.Leave
	if from.blocked, err = readBlocklists(from.replicaFolders(), survivor.Revoked); err != nil {
		return report, err
	}
	calledOff, err := registry.Of(*c).LastCalledOff(group.Index)
	if err != nil {
		return report, err
	}
	withNames := func(seam *Seam) {
		seam.calledOff = vsr.Lineup(calledOff)
		if seam.Names, seam.Unasked = names, unasked; current {
			seam.Remembered = past.Names{} // its other names have been deleted since
		}
	}
	fill := func(next config.Cluster) (err error) {
		if report, err = from.fill(next, *c, withNames); err != nil {
			return err
		}
		report.Unserved = unserved(c.Map(), group.Index, from.kin.salvagesOf(group.Index), report.Last)
		if err := registry.Of(*c).RecordSalvage(registry.Salvage{Group: group.Index, First: report.Began, Shared: report.Through}); err != nil {
			return err
		}
		if report.SplitCalledOff {
			if err := registry.Of(*c).RecordCallOff(group.Index, int(report.callsOff)); err != nil {
				return err
			}
		}
		from.leaveTrace(Trace{group.Index: wire.Commit(report.Began)})
		salvaged, _ := c.Seat(from.place)
		owing := OweHolds(*c, Restored{Group: group.Index, Report: report})
		return errors.Join(owing, from.writeBlocklists(*c, &report), report.writeWills(*c, salvaged.Index)) // the replicas keep their folders
	}
	err = folders.RemakeGroup(c, group.Index, fill)
	if lineup, later := errors.AsType[laterLineupError](err); later {
		*c = c.Renumbered(group.Index, int(lineup)+1)
		err = folders.RemakeGroup(c, group.Index, fill)
	}
	if report.NamesUnknown, report.Unasked = !current, unasked; err == nil {
		err = errors.Join(tellEdgesOfCallOffs(*c), folders.Adopt(c, survivor.Listeners))
	}
	return report, err
}

// A source is what a salvage reads.
type source struct {
	old      config.Cluster
	kin      kin
	place    int            // of the survivor
	data     string         // the survivor's data folder, unless the log comes from a backup
	backedUp []backup.Facts // of each group, if it does
	blocked  blocklists     // of the old replicas' folders
	seen     Trace          // what the backup, a running node or the Witnesses know
	leave    func(Trace)    // tells the Witnesses
	lags     Lags           // of the nodes that will go on running
	split    splitInDoubt
	replace  bool // it is no rehearsal
	trial    bool // no client will use the successor, so later ones need not know of it
}

// fill makes the data folders of the survivor's group in a successor, with the revocations that a folder has recorded.
// amend, if it is not nil, may change the seam.
func (s source) fill(successor, recorder config.Cluster, amend func(*Seam)) (report Report, err error) {
	old, place, data := s.old, s.place, s.data
	lock, err := vfs.OS(data).Lock()
	if err != nil {
		return report, fmt.Errorf("%s: %w", data, err)
	}
	defer lock.Close()
	group, _ := old.Seat(place)
	if later := s.remembered(group.Index).splits; later.Version() > old.Map().Version() {
		return report, LaterMapError{later}
	}
	seam, found, err := s.seam(successor, recorder, group.Index, registry.RegisterMark{})
	if err != nil {
		return report, err
	}
	if seam.Stores, seam.callsOff = openStore, s.split.lineup; amend != nil {
		amend(&seam)
	}
	// Opening a folder changes it, so a copy is opened.
	scratch := filepath.Join(successor.ReplicaDir(place), "survivor")
	unreadable, err := rescueFolder(os.DirFS(data), scratch)
	if err != nil {
		return report, fmt.Errorf("copying %s: %w", data, err)
	}
	if report, err = carryOver(scratch, datadir.Identity(old, place), successor, place, seam); err != nil {
		return report, fmt.Errorf("salvage from %s: %w", data, err)
	}
	if report.SplitCalledOff && !s.split.denied { // only now, since the survivor may know that it has happened
		return report, errSplitUnknown
	}
	report.Unheld, report.Unread, report.Unreadable = found.Unheld, found.Unread, slices.Concat(unreadable, found.Unreadable)
	report.Damaged, report.ForeignNames = report.Damaged || len(unreadable) > 0, found.ForeignNames
	return report, errors.Join(os.RemoveAll(scratch), formatJustEnough(successor, place, report.Head.View))
}

// seam returns that of one group, whose log is known to have the register through a mark. Its report has what could not be read.
func (s source) seam(successor, recorder config.Cluster, group int, told registry.RegisterMark) (seam Seam, found Report, err error) {
	seam = Seam{
		ID: successor.History(group), Group: group, Lineup: vsr.Lineup(successor.Lineup(group).Number), Replicas: successor.SizeOf(group),
		Facts: s.rememberedFacts(), Map: successor.Map(), Random: rand.Uint64, Now: time.Now().Add(-s.lags.ahead()), Unchecked: len(s.lags) == 0,
	}
	if seam.Revocations, err = registry.Of(recorder).Revocations(); err != nil {
		return seam, found, err
	}
	seam.OldLocks = s.archiveLocks()
	if key, lost := folders.TicketKey(recorder); lost == nil { // or else the report says what stays locked
		seam.Lock = key.ArchiveLock()
	}
	remembered := s.remembered(group)
	seam.Remembered, found.Unreadable, found.ForeignNames = remembered.Names, remembered.unreadable, remembered.foreign
	seam.Earlier, seam.Seen = s.kin.salvagesOf(group), max(s.kin.highest(group), remembered.Commit, s.seen[group])
	if s.backedUp != nil {
		for place := range successor.Edges {
			seam.Edges = append(seam.Edges, successor.EdgeID(place))
		}
	}
	if group == 0 { // which has all that gateways follow
		found.Unheld, found.Unread, err = followers(s.old, s.earlier(), told, &seam)
	}
	return seam, found, err
}

// formatJustEnough formats the fewest other folders with which the cluster
// starts. So it does not start, blank, if the salvaged folder goes astray.
func formatJustEnough(c config.Cluster, place int, view vsr.View) (err error) {
	group, index := c.Seat(place)
	for i := 1; i <= c.SizeOf(group.Index)/2; i++ {
		other := c.Place(group.Index, (index+i)%c.SizeOf(group.Index))
		err = errors.Join(err, store.FormatInView(vfs.OS(c.DataDir(other)), datadir.Identity(c, other), view))
	}
	return err
}

func carryOver(from string, id store.Identity, c config.Cluster, place int, seam Seam) (report Report, err error) {
	options := store.Options{SegmentSize: store.SegmentSizeFor(int64(c.DiskBudget))}
	source, found, err := store.Open(vfs.OS(from), id, options)
	if history, other := store.OtherCluster(err); other && c.GroupCount() > 1 && config.SameGroup(history, id.Cluster) {
		id.Cluster = history // the group has been salvaged before
		source, found, err = store.Open(vfs.OS(from), id, options)
	}
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	seam.Parent = id.Cluster
	if found.Head.Op == 0 {
		return report, errors.New("it holds no usable checkpoint or log")
	}
	if had := found.Meta.Replicas; had != 0 && had != c.SizeOf(seam.Group) && seam.Lineup == 0 && found.Meta.View.Lineup() == 0 {
		return report, fmt.Errorf("it is of a group of %d replicas, and %s lists %d; undo any edit of that file", had, config.ClusterFile, c.SizeOf(seam.Group))
	}
	if err := datadir.Format(c, place); err != nil {
		return report, err
	}
	target, _, err := store.Open(vfs.OS(c.DataDir(place)), datadir.Identity(c, place), options)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	return Transplant(source, found, target, seam)
}
