package sim

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// An archive is a cluster's store, its operator, and the backup process that fills it. The volumes and the rule of pruning are
// the product's. The process is a model, and is harsher than the real one: its catalog has no chain, so only claims keep an object.
type archive struct {
	w       *World // the first group
	store   *objectStore
	shape   volume.Shape
	bytes   int64 // of a volume
	cache   int   // bytes, at each replica
	catalog catalog.Catalog
	holds   []catalog.Hold // for copies of disks
	copiers []*copier      // by group

	wanted   bool          // the operator wants the archive on
	least    time.Duration // the least age that the operator wants
	stopped  time.Duration // the backup process does nothing before then
	botching time.Duration // until then it may make volumes that are wrong
	tags     uint64
}

// A copier is the process's part for one group.
type copier struct {
	w      *World
	pulsed wire.Commit
	needs  archived.Needs
	next   vsr.Op // the first entry of the open volume
	// A real process waits for its offers to be logged, for up to offerWait. Otherwise they could fill a tiny pipeline, and no write would get in.
	offers  int
	offered time.Duration
}

const offerWait = 2 * time.Second

// addArchive comes before a group starts.
func (w *World) addArchive() {
	w.plan.DiskBudget = max(w.plan.DiskBudget, 96<<10) // or checkpoints with a list of such tiny volumes could fill it
	if w.cluster.archive != nil {
		return
	}
	r := w.rand
	w.cluster.archive = &archive{
		w: w, store: newObjectStore(w), wanted: true, bytes: pick[int64](r, 1000, 3000, 6000), cache: pick(r, 64<<10, 1<<20), catalog: catalog.Catalog{NextChain: 1},
		// A page may take a seventh of the smaller cache, where a real one takes a four-thousandth.
		shape: volume.Shape{Block: pick(r, 1, 400, 2000), Leaf: pick(r, 1, 30, 1000), Object: pick(r, 100, 4000), Fanout: pick(r, 2, 4, 48)},
	}
}

// work starts the operator and the backup process.
func (a *archive) work() {
	w := a.w
	w.self.every(100*ms, a.configure)
	w.self.every(pick(w.rand, 40*ms, 150*ms), a.round)
	w.self.every(pick(w.rand, 100*ms, 700*ms), a.prune)
}

// misbehave is for a random run. On a large disk only the least age sends records to the archive.
func (a *archive) misbehave() {
	if a == nil {
		return
	}
	w := a.w
	if w.plan.DiskBudget >= 1<<20 || w.chance(0.5) {
		a.least = pick(w.rand, 2*time.Second, time.Hour)
	}
	if a.work(); w.plan.GivesUp {
		a.giveUpNowAndThen()
		a.relockNowAndThen()
	}
	w.self.every(pick(w.rand, 200*ms, 500*ms, 2*time.Second), func() {
		if w.healed {
			return
		}
		name := "consumers are away"
		switch choice := w.rand.IntN(len(storeFaults) + 8); choice - len(storeFaults) {
		case 0:
			name, a.stopped = "backup stops", w.now+w.while()
			for _, c := range a.copiers {
				c.next = 0 // and its open volumes are lost
			}
		case 1:
			name, a.botching = "backup makes wrong volumes", w.now+w.while()
		case 2:
			name, a.wanted = "archive is off", false
			w.self.after(w.while(), func() { a.wanted = true })
		case 3, 4, 5:
			for _, f := range w.consumers {
				f.proc.paused = true
				w.self.after(w.upTo(4*time.Second), func() {
					if f.proc.resume(); !w.healed && w.chance(0.2) { // just when it needs the store
						a.store.setBack()
					}
				})
			}
		case 6, 7:
			name = "volumes are relisted"
			a.relist(pick(w.rand, w.cluster.groups...))
		default:
			name = storeFaults[choice].name
			storeFaults[choice].inject(a.store)
		}
		w.logf("fault: %s", name)
		w.count("fault: "+name, 1)
	})
}

// archiveLocks are those that every replica has.
var archiveLocks = volume.Locks{{1}, {2}}

// relockNowAndThen has a group lock its labels anew, at times by a command that comes after its list has changed.
func (a *archive) relockNowAndThen() {
	w := a.w
	w.self.every(pick(w.rand, 300*ms, time.Second), func() {
		g := pick(w.rand, w.cluster.groups...)
		labels, _ := g.oracle.reference.Archiving().Relocked(archiveLocks, volume.Locks{pick(w.rand, archiveLocks...)})
		if w.healed || len(labels) == 0 || !g.oracle.reference.Format().Has(rule.LockedVolumes) {
			return
		}
		w.count("archive: labels locked", 1)
		command := broker.AppendRelock(nil, labels[:min(len(labels), 4)])
		if g.command(command); w.chance(0.2) {
			w.self.after(2*w.while(), func() { g.command(command) })
		}
	})
}

// configure repeats the operator's settings until the first group has them.
func (a *archive) configure() {
	w, url := a.w, ""
	if a.wanted {
		url = storeURL
	}
	if w.healed && slices.ContainsFunc(w.cluster.groups, func(g *World) bool { return g.plan.DiskBudget < 1<<20 }) { // so that the run can end with every disk empty
		a.least = 0
	}
	state := w.oracle.reference
	if shared := state.Shared(); state.Format().Has(rule.Archive) && (shared.Archive().Value != url || shared.MinAge() != a.least) {
		_, heard := state.Applied()
		w.command(broker.Knowing(heard, broker.AppendDecide(nil, []directory.Change{broker.ArchiveChange(url), broker.MinAgeChange(a.least)})))
	}
}

func (a *archive) round() {
	w := a.w
	for _, g := range w.cluster.groups[len(a.copiers):] {
		a.copiers = append(a.copiers, &copier{w: g})
	}
	for len(a.catalog.Groups) < max(1, w.plan.Group.Count) {
		a.catalog.Groups = append(a.catalog.Groups, catalog.Group{})
	}
	for _, c := range a.copiers {
		if w.now >= a.stopped && (c.offers == 0 || w.now > c.offered+offerWait) && a.pulse(c) {
			a.copy(c)
		}
	}
}

// pulse asks a group what it needs, and reports whether the catalog has that.
func (a *archive) pulse(c *copier) bool {
	m := c.w.primary()
	if m == nil || m.paused || a.w.now < max(a.store.hungUntil, a.store.downUntil) {
		return false
	}
	s := m.node.Status()
	if !s.IsPrimary || s.Number < c.pulsed { // a real one first confirms that it still leads
		return false
	}
	if a.catalog.Learn(0, c.w.oracle.reference.Splits().Map); c.w.index >= len(a.catalog.Groups) {
		return false
	}
	c.pulsed, c.needs = s.Number, m.node.ArchiveNeeds()[storeURL]
	a.catalog.Groups[c.w.index].Claim(s.Applied, c.needs.Claims)
	return true
}

// copy stores one volume that the group lacks, and those that the log has filled since.
func (a *archive) copy(c *copier) {
	if c.needs.Since == 0 {
		return
	}
	log := c.w.oracle.log
	if c.next == 0 {
		c.next = vsr.Op(len(log) + 1)
	}
	if gap := c.needs.Gap; gap != nil {
		first, last := gap.First, c.next-1
		if first == 0 {
			first = max(1, c.w.primary().node.Status().Keep)
		}
		if gap.Last != 0 {
			last = min(last, gap.Last)
		}
		if first <= last {
			a.upload(c, first, last, true)
			a.w.count("archive: gap copied again", 1)
		}
	}
	for last := c.next; last != 0; {
		if last = a.upload(c, c.next, vsr.Op(len(log)), false); last != 0 {
			c.next = last + 1
		}
	}
}

// upload stores and offers a volume from one op on, and returns its last. It returns 0 if that fails, or the volume would not be full and must be.
func (a *archive) upload(c *copier, first, last vsr.Op, partial bool) vsr.Op {
	w := a.w
	var entries []vsr.Entry
	// A real volume is a sixteenth of the budget. A long list of tiny ones would fill the disk with checkpoints.
	size, bytes := int64(0), max(a.bytes, int64(len(c.w.oracle.reference.Archiving().All()))*c.w.plan.DiskBudget/512)
	bytes = min(bytes, max(a.bytes, min(c.w.plan.DiskBudget/16, 12<<10)))
	for op := first; op <= last && size < bytes; op++ {
		entries = append(entries, c.w.oracle.log[op-1].entry)
		size += int64(c.w.oracle.log[op-1].entry.Size())
	}
	if size < bytes && !partial {
		return 0
	}
	var decoder volume.Decoder = broker.NewBareDecoder()
	if w.now < a.botching && w.chance(0.5) {
		entries = forged(entries)
	} else if w.now < a.botching {
		decoder = forgetfulDecoder{decoder}
	}
	label, err := a.bind(c.w.index, entries, decoder, a.store.put)
	if err != nil {
		return 0
	}
	offer := broker.AppendOffer(nil, c.needs.Since, c.w.index, label.Append(nil))
	if m := c.w.primary(); m != nil && (w.healed || w.chance(0.9)) {
		if w.now > c.offered+offerWait {
			c.offers = 0
		}
		c.offers, c.offered = c.offers+1, w.now
		m.run(func() { m.node.Commit(offer, 1, func(wire.Commit, error) { c.offers = max(0, c.offers-1) }) })
	}
	if !w.healed && w.chance(0.2) { // as from a process that was paused
		w.self.after(2*w.while(), func() { c.w.command(offer) })
	}
	return label.Last
}

// bind stores a volume.
func (a *archive) bind(group int, entries []vsr.Entry, decoder volume.Decoder, put func(*blocks.Writer) error) (volume.Label, error) {
	binder, shelf := new(volume.Binder), shelf{a, group, put}
	for rest := entries; len(rest) > 0; {
		piece := rest[:1+a.w.rand.IntN(len(rest))]
		o, _ := shelf.Begin(volume.Span{First: piece[0].Op, Last: piece[len(piece)-1].Op}, false)
		binder.Add(volume.Pack(o, piece, decoder, a.shape.Block))
		if err := put(o); err != nil {
			return volume.Label{}, err
		}
		rest = rest[len(piece):]
	}
	return binder.Bind(a.shape, shelf)
}

// relist has a group read some volumes' entries from those of a second backup, which has been verified. Those end at
// other entries, and that backup also has some of a history that was given up.
func (a *archive) relist(g *World) {
	w, state := a.w, g.oracle.reference.Archiving()
	proved := state.Proved()
	if len(proved) == 0 {
		return
	}
	proved = proved[w.rand.IntN(len(proved)):]
	proved = proved[:min(len(proved), 1+w.rand.IntN(4))]
	proved = slices.DeleteFunc(slices.Clone(proved), func(v archived.Volume) bool { return v.Group != proved[0].Group })
	first, last := max(proved[0].First, 4)-3, proved[len(proved)-1].Last
	var log []vsr.Entry
	for op := first; op <= min(last+3, vsr.Op(len(g.oracle.log))); op++ {
		log = append(log, g.oracle.log[op-1].entry)
	}
	var candidates []volume.Label
	put := func(o *blocks.Writer) error { a.store.objects[o.Name] = o.Bytes(); return nil }
	for _, entries := range [][]vsr.Entry{forged(log), append(log[:last+1-first:last+1-first], forged(log[last+1-first:])...)} {
		for some := range slices.Chunk(entries, len(entries)/(1+w.rand.IntN(len(proved)+1))+1) {
			label, _ := a.bind(proved[0].Group, some, broker.NewBareDecoder(), put)
			candidates = append(candidates, label)
		}
	}
	find := func(op vsr.Op) iter.Seq2[volume.Label, error] {
		return func(yield func(volume.Label, error) bool) {
			for _, l := range candidates {
				if l.First <= op && op <= l.Last && !yield(l, nil) {
					return
				}
			}
		}
	}
	for _, v := range proved {
		labels, err := volume.Cover(v.Label, state.Spent, find, &trueSource{store: a.store})
		if err != nil {
			g.failf("A2: the volume from op %d is not found in a second backup: %v", v.First, err)
		}
		command := broker.AppendRelist(nil, &archived.Relisting{Head: v.Head.Name, Last: v.Last, Store: storeURL, Labels: labels})
		if g.command(command); w.chance(0.2) {
			w.self.after(2*w.while(), func() { g.command(command) })
		}
	}
}

// forged returns a hash chain that differs from some entries only in a field that no row shows.
func forged(entries []vsr.Entry) (others []vsr.Entry) {
	for i, e := range entries {
		if e.Time++; i > 0 {
			e.Parent = others[i-1].Sum
		}
		others = append(others, vsr.Seal(e.Header, append([]byte(nil), e.Bytes...)))
	}
	return others
}

// A forgetfulDecoder leaves a topic out of an index.
type forgetfulDecoder struct{ volume.Decoder }

func (d forgetfulDecoder) Decode(writes []wire.Record, e *vsr.Entry, want func([]byte) bool, carried func(vsr.Op, []byte)) []wire.Record {
	return d.Decoder.Decode(writes, e, func(topic []byte) bool { return string(topic) != topics[0] && want(topic) }, carried)
}

// A shelf implements volume.Shelf.
type shelf struct {
	*archive
	group int
	put   func(*blocks.Writer) error
}

func (s shelf) Begin(of volume.Span, _ bool) (*blocks.Writer, error) {
	s.tags++
	o := blocks.Object{Name: catalog.Piece{First: of.First, Last: of.Last, Group: s.group, Tag: s.tags}.Name()}
	copy(o.Key[:], fmt.Sprint(s.tags))
	return blocks.NewWriter(o, nil), nil
}

func (s shelf) Put(o *blocks.Writer) error { return s.put(o) }

// hold keeps all that a copy of a group's disks may need. A disk that lags may need objects which have just been
// pruned, and its successor would rightly call them missing. So those come back, as if the hold had begun in time.
func (a *archive) hold(group int) {
	if a == nil {
		return
	}
	a.holds = append(a.holds, catalog.Hold{Claims: []archived.Claim{{Group: group, First: 1}}})
	for name, object := range a.store.pruned {
		if p, _ := catalog.ParsePiece(name); p.Group == group {
			a.store.objects[name] = object
		}
	}
}

func (a *archive) prune() {
	s := a.store
	if a.w.now < max(a.stopped, s.hungUntil, s.downUntil) {
		return
	}
	keeper := a.catalog.Keeper(a.holds...)
	for _, name := range s.names() {
		if keeper.IsGarbage(name) {
			a.checkUnneeded(name)
			s.pruned[name] = s.objects[name]
			delete(s.objects, name)
			a.w.count("archive: object pruned", 1)
		}
	}
}
