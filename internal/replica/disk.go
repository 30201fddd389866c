package replica

import (
	"bytes"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/budget"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Package budget decides how the disk is used. This file gives it the facts, and acts on what it says.

// Trimming waits while a checkpoint is written. So a full disk writes one of slowCheckpoint bytes only if trimming needs it.
const slowCheckpoint = 16 << 20

// diskUse is how the node's disk stands.
type diskUse struct {
	budget.Gauge
	report    budget.Report
	expected  int64 // the size at which the next checkpoints count
	unwritten int64 // commands that are queued or proposed, and not yet applied
	// usedWhenFull is what was used when the cluster last became full, or this process started.
	usedWhenFull int64
}

// watchDisk decides whether this replica's disk is full and, on the primary, whether the cluster's is.
func (n *Node) watchDisk() {
	b, now := &n.budget, n.host.Now()
	if !n.applied.Full || b.expected == 0 || n.applied.checkpointBytes < b.expected { // the reserve allows for what a full disk still takes
		b.expected = n.applied.checkpointBytes
	}
	n.disk.Expect(b.expected)
	b.Read(budget.Reading{
		Budget: n.config.DiskBudget, Used: n.disk.Used() + n.reads.Stats().IndexBytes,
		Checkpoints: n.disk.Checkpoints(), Unstored: n.vsr.Unstored(), Reserve: n.disk.Reserve(),
	})
	if check, due := b.BeginCheck(now); due {
		n.checkDisk(check)
	}
	n.vsr.SetRoom(n.backupRoom())
	n.disk.Economize(n.applied.Full || b.Space(0).IsTight())
	if b.usedWhenFull == 0 || !n.applied.Full && (n.term == nil || !n.term.full) {
		b.usedWhenFull = b.Used + b.Unstored
	}
	short := b.Full()
	if t := n.term; t != nil {
		n.watchCluster()
		n.fitRetention()
		n.countTime(now)
		// Backups' checkpoints are of the same state, and may fill their disks a little sooner.
		short = short || !t.full && t.refusing || t.full && b.CrowdedByCheckpoints()
	}
	b.report = b.Report(short)
	switch {
	case !b.WantsCheckpoint(now, n.applied.localFloor(), n.applied.commit, b.report.Shortage):
	case b.report.Shortage == budget.LogShortage && (n.vsr.Lends() || n.applied.checkpointBytes >= slowCheckpoint):
		n.vsr.Reclaim(n.applied.localFloor())
	case b.Full() || b.report.Shortage == budget.CheckpointShortage:
		// A new one frees space by itself: the state shrinks as records are released, and what was allocated for it is given back.
		n.vsr.Checkpoint()
	default:
		n.vsr.Reclaim(n.applied.localFloor())
	}
}

// backupRoom lets a backup of a full cluster pass its budget for a reader that waits for it, since that reader may be
// the one that holds the log. Such a cluster logs little. Where that cannot be, the backup fetches a checkpoint.
func (n *Node) backupRoom() vsr.Room {
	room, more := n.budget.BackupRoom(), budget.Reserve(n.config.DiskBudget)/8
	room.Awaited = room.Left < more && n.reads.WaitsForLog()
	if room.Awaited && n.applied.Full && !n.budget.Cramped() {
		room.Left = more
	}
	return room
}

func (n *Node) checkDisk(c budget.Check) {
	var free int64
	var err error
	c.Budget -= min(n.reads.Stats().IndexBytes, c.Budget/2) // the store does not count the index's files
	dispensable, inTheWay, gaveUp := n.vsr.OthersHoldTheLog(), n.budget.Cramped() && n.vsr.NeedsUnreadableSpace(), false
	n.host.Spawn(func() {
		// A disk that fails here fails the next append.
		if dispensable {
			_ = n.disk.PresumeReplaced(c.Budget, c.WantFree)
		}
		if inTheWay {
			gaveUp, _ = n.disk.GiveUpUnreadable()
		}
		_ = n.disk.MakeRoom(c.Budget, c.WantFree)
		_ = n.disk.HoldReserve(c.Pieces, c.PieceSize)
		free, err = n.disk.Free()
	}, func() {
		if n.budget.EndCheck(free, err); gaveUp {
			n.vsr.GaveUpUnreadable()
		}
	})
}

// watchCluster decides, on the primary, whether the cluster is full and whether any writes are refused.
func (n *Node) watchCluster() {
	t, was := n.term, n.term.refusing
	if full := n.budget.Full() || n.health.FullBackupsDenyQuorum(); full != t.full {
		t.full = full
		t.ration.Renew()
		n.enqueue(sender{numbers: 1}, broker.AppendFull(nil, full))
		n.term.sweep.hurryIf(full)
	}
	t.refusing = t.full || len(n.refusedHolders()) > 0
	n.term.sweep.hurryIf(t.refusing && !was)

	// Records that have been read must not keep anybody from writing, nor a backup from holding the log.
	// A full disk keeps none by itself. Otherwise the limit goes with the disk budget, which an operator may have changed.
	limits := n.config.Limits
	limits.KeepBytes = t.backups.bytesToKeep(limits.KeepBytes, n.budget.Spare())
	if t.refusing || n.health.ReleaseWouldMakeRoom() {
		limits.KeepBytes = 0
	}
	if !t.full && limits.KeepBytes != t.keepBytes {
		n.term.sweep.hurryIf(limits.KeepBytes == 0)
		t.keepBytes = limits.KeepBytes
		n.enqueue(sender{numbers: 1}, broker.AppendConfigure(nil, limits, broker.FieldKeepBytes))
	}
}

// SizeLimits returns the limit on the log's size that is in force, and the largest that keeps writes going within this replica's budget.
func (n *Node) SizeLimits() (inForce, largest int64) {
	return n.applied.keeping.Limit, capacity.LargestSizeLimit(n.config.DiskBudget, n.applied.checkpointBytes)
}

// fitRetention runs on the primary. It paces the sweep, and lowers a size limit that the checkpoints have outgrown. One that would not fit beside
// a small state either was not set for this disk, so it drops no more records than it says.
func (n *Node) fitRetention() {
	t, a := n.term, &n.applied
	var fit broker.Fit
	_, largest := n.SizeLimits()
	if limit := a.Limits.MaxBytes; limit > largest && limit <= capacity.MostSizeLimit(n.config.DiskBudget) && a.localFloor() == a.floor {
		fit = broker.Fit{Of: limit, Bytes: largest}
	}
	fit.Pass = n.sweepPace()
	if fit != t.fit && n.Format().Has(rule.FitToDisk) {
		t.fit = fit
		t.sweep.hurryIf(t.refusing)
		n.enqueue(sender{numbers: 1}, broker.AppendFit(nil, fit))
	}
}

// sweepPace returns broker.Fit.Pass. Quick passes cost every write, and gain nothing while unread records hold the log
// far behind the sweep, unless a size limit is about to drop those.
func (n *Node) sweepPace() int64 {
	t, k := n.term, &n.applied.keeping
	switch held := k.Behind(k.Through) - k.Behind(k.Swept); {
	case !n.hasManyTopics():
	case held < n.config.DiskBudget/8 || k.Limit > 0 && k.Behind(0) > k.Limit/8*7:
		return n.budget.Pace(t.fit.Pass, t.refusing)
	case t.refusing:
		return n.config.DiskBudget // which only lengthens the steps of empty entries
	}
	return 0
}

// standing returns, at the primary, how the disks that commits need would stand after so many more bytes.
func (n *Node) standing(more int64) budget.Standing {
	b := &n.budget
	s := budget.Standing{Space: b.Space(more), Leeway: b.Leeway(more), Full: n.term.full, Reserve: budget.Reserve(b.Budget), Now: n.host.Now()}
	if !s.Full {
		return s
	}
	backups := n.health.QuorumDisk()
	s.Overdraft, s.Leeway = max(s.Overdraft, backups.Overdraft+float64(more)/float64(s.Reserve)), max(s.Leeway, backups.Leeway)
	if !b.Full() {
		// Beats come late. So a primary that has room takes its backups to have begun a reserve like its own when the cluster became full.
		s.Overdraft = max(s.Overdraft, float64(b.Used+b.Unstored+more-b.usedWhenFull)/float64(s.Reserve))
	}
	return s
}

// rationsWrites reports whether the room for writes is so short that some may be refused.
// It is not while a limit on the log's size will free space in time.
func (n *Node) rationsWrites(s *budget.Standing) bool {
	most := n.applied.keeping.Limit
	return s.Full || s.Room <= 0 || s.IsTight() && (most == 0 || most+n.budget.Checkpoints >= s.Capacity)
}

func (n *Node) refusedHolders() []budget.Holder {
	if s := n.standing(0); n.rationsWrites(&s) {
		return n.term.ration.Holders(&s, n.applied.unreleased)
	}
	return nil
}

// takeWrites logs a batch of submits and closes, as far as the disk has room for its senders.
func (n *Node) takeWrites(from *Edge, b *wire.Batch, survey wire.Survey) error {
	// While writes are rationed, a batch does not overtake one that is being appraised.
	if s := n.standing(n.budget.unwritten); n.rationsWrites(&s) && (from.appraising > 0 || n.refusesAny(b, &s)) {
		return n.appraise(from, b)
	}
	n.log(from, b, survey, nil)
	return nil
}

func (n *Node) refusesAny(b *wire.Batch, s *budget.Standing) bool {
	var cmd wire.Command
	for commands := b.Commands; len(commands) > 0; {
		commands, _ = cmd.Next(commands) // Parse has checked them
		if !n.term.ration.AdmitsWrite(s, n.applied.unreleased, &cmd) {
			return true
		}
	}
	return false
}

// reach returns how near to the oldest record that holds the log a position must be, to count as freeing space.
func (c *Config) reach() int64 { return budget.Reserve(c.DiskBudget) / 8 }

// appraise asks the broker what each command of a batch is worth, and then logs those that are worth their room.
// A batch that finds the disk far from full is taken as writes would be, but for the commands that need no log.
func (n *Node) appraise(from *Edge, b *wire.Batch) error {
	t, kept, reach := n.term, *b, n.config.reach()
	if err := from.addPeek(b); err != nil {
		return err
	}
	kept.Commands = bytes.Clone(b.Commands)
	if !kept.Control {
		from.appraising++
	}
	s := n.standing(n.budget.unwritten)
	roomy := kept.Control && !t.refusing && s.IsRoomy()
	var worth []broker.Appraisal
	n.host.Run(vsr.LaneApply, func() {
		if roomy {
			worth = n.machine.broker.Screen(kept.Commands)
		} else {
			worth = n.machine.broker.Appraise(kept.Commands, reach)
		}
	}, func() {
		from.endPeek(&kept)
		if !kept.Control {
			from.appraising--
		}
		switch {
		case n.term != t: // the edge sends it again when it hears of the next view
		case roomy:
			// That cannot flood the link, since as many bytes have just left it.
			_ = n.divide(from, &kept, func(i int, _ *wire.Command) bool { return worth[i].Use != broker.NoUse })
			n.propose()
		default:
			n.logAdmitted(from, &kept, worth)
		}
	})
	return nil
}

func (n *Node) logAdmitted(from *Edge, b *wire.Batch, worth []broker.Appraisal) {
	t, s, shed := n.term, n.standing(n.budget.unwritten), false
	// That cannot flood the link, since as many bytes have just left it.
	_ = n.divide(from, b, func(i int, cmd *wire.Command) bool {
		a := &worth[i]
		if s.Overdraft >= budget.RoutineShare {
			n.makeWayFor(a.Behind)
		}
		if !b.Control && (!n.rationsWrites(&s) || t.ration.AdmitsWrite(&s, n.applied.unreleased, cmd)) {
			return true
		}
		if t.ration.Admits(&s, cmd, a) {
			t.sweep.notePassed(a, n.config.reach(), t.refusing)
			return true
		}
		if a.Waning != 0 && !t.full {
			n.enqueue(sender{numbers: 1}, keepAlive(cmd, a.Waning))
		}
		shed = shed || !b.Control
		return false
	})
	if shed {
		n.counts.Shed++
		from.shed = append(from.shed, b.ID)
	}
	n.propose()
}

// keepAlive returns the command that is logged in place of a request that is refused
// while leases still run. A client that waits for an answer sends none itself.
func keepAlive(refused *wire.Command, id wire.SessionID) []byte {
	cmd := wire.Command{
		Kind: wire.KindSubmit, Priority: refused.Priority, Gateway: refused.Gateway, Heard: refused.Heard,
		Key: wire.KeyOf(string(refused.Name)), Name: refused.Name, Body: (&wire.Submit{Session: id}).AppendBody(nil),
	}
	return cmd.Append(nil)
}
