package backup_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/madelog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A metered group has real records, and may have an archive, which it keeps as a replica would.
type metered struct {
	*group
	made     *madelog.Log
	settings backup.Settings
	copier   *backup.Copier

	archive string // its URL
	origin  string
	floor   vsr.Op   // the first entry with an unread record
	lists   []listed // every state of the archive
}

type listed struct {
	op vsr.Op
	archived.List
}

func newMetered(t *testing.T, seed int) *metered {
	w := newWorld(t, seed)
	w.groups, w.store.changed = w.groups[:1], nil
	m := &metered{group: w.groups[0], made: madelog.New(uint64(seed)), floor: 1, lists: []listed{{}}, settings: backup.Settings{Roots: 1}}
	m.unmarked = true
	return m
}

func (m *metered) list() archived.List { return m.lists[len(m.lists)-1].List }

func (m *metered) setList(l archived.List) {
	m.write(1)
	m.lists = append(m.lists, listed{m.head(), l})
}

// write logs entries whose verdicts come up to a few dozen entries later. The replicas keep only what the archive lacks.
func (m *metered) write(entries int) {
	for late := 0; entries > 0; entries-- {
		var topics []string
		for range m.w.rng.IntN(6) {
			topics = append(topics, fmt.Sprintf("m/%d/", m.w.rng.IntN(1+m.w.rng.IntN(400))))
		}
		if late--; m.w.rng.IntN(100) == 0 {
			late = m.w.rng.IntN(40)
		}
		m.w.now = m.w.now.Add(time.Duration(m.w.rng.IntN(300)) * time.Millisecond)
		m.made.Now = m.w.now
		m.made.Write(late <= 0, topics...)
	}
	keep := m.floor
	if proved := m.list().Proved(); len(proved) > 0 {
		keep = proved[len(proved)-1].Last
	}
	for _, e := range m.made.Entries[m.head():] {
		m.log, m.needs = append(m.log, e), append(m.needs, max(keep, m.needs[len(m.needs)-1]))
	}
}

func (m *metered) Pulse(ctx context.Context, q admin.PulseQuery) (admin.Pulse, [16]byte, error) {
	spent := m.log[m.floor-1].Last
	for _, text := range cmp.Or(q.Offer, new(admin.Offer)).Labels {
		label, _ := volume.ReadLabel(text)
		l, _ := m.list().Offer(archived.Volume{Label: label, Store: q.Offer.Store}, spent)
		m.setList(l)
	}
	m.write(1)
	p, history, err := m.group.Pulse(ctx, q)
	p.VolumeBytes, p.Offered = 20_000, q.Offer != nil
	if first, gap := m.floor, m.list().Gap(spent); m.archive != "" {
		if all := m.list().All(); len(all) > 0 {
			first = min(first, all[0].First)
		}
		p.Archives = map[string]archived.Needs{m.archive: {Claims: []archived.Claim{{First: first}}, Proved: archived.ClaimsOf(m.list().Proved(), ""), Since: 1, Gap: &gap, Origin: m.origin}}
	}
	return p, history, err
}

func (m *metered) Tap() backup.Tap { return m }

func (m *metered) State(ctx context.Context) (moving.State, error) {
	state, err := m.group.State(ctx)
	state.Archived = archived.ClaimsOf(m.list().Proved(), "")
	return state, err
}

func (m *metered) Checkpoint(ctx context.Context, take func(vsr.Chunk) error) (moving.State, error) {
	if _, err := m.group.Checkpoint(ctx, take); err != nil {
		return moving.State{}, err
	}
	return m.State(ctx)
}

// round runs all of a backup's tasks, in a new process if there is none.
func (m *metered) round() error {
	ctx, w := context.Background(), m.w
	if w.writer == nil {
		w.writer = w.newWriter(w.store, m.settings)
		w.writer.SetPieceBytes(6000)
		w.writer.SetShape(volume.Shape{Block: 1500, Leaf: 100, Object: 1000, Fanout: 4})
		m.copier = w.writer.Copier(0, m, true)
	}
	return errors.Join(runTasks(m.copier, m.copier.DueBase, m.copier.DueVolumes), w.writer.Tidy(ctx, w.now))
}

// runTasks runs a round, and then those of some tasks that are due.
func runTasks(c *backup.Copier, tasks ...func(context.Context) func() error) error {
	ctx := context.Background()
	_, err := c.Round(ctx)
	for _, due := range tasks {
		if err == nil {
			if task := due(ctx); task != nil {
				err = task()
			}
		}
	}
	return err
}

// read proves a volume as a replica would: with its label, and no other key.
func (m *metered) read(v *archived.Volume) error {
	for p := volume.NewProof(v.Label, broker.NewBareDecoder()); len(p.Next(1)) > 0; {
		r := volume.Range(p.Next(1))
		name, offset, length := r.Where()
		stored, err := (&memory{objects: m.w.store.objects}).GetRange(context.Background(), name, offset, length)
		c, err := r.Open(0, stored, err)
		if err == nil {
			err = p.Take(c)
		}
		if err != nil {
			return err
		}
	}
	if v.Sum != m.log[v.Last].Sum {
		return errors.New("it is of another log")
	}
	return nil
}

func (m *metered) proveAll() {
	spent := m.log[m.floor-1].Last
	for v := m.list().Next(spent); v != nil; v = m.list().Next(spent) {
		l, _ := m.list().Settle(v.Head.Name, m.read(v) == nil, spent)
		m.setList(l)
	}
}

func replayed(t *testing.T, a *backup.Archive, prefix string, since, until time.Time) (lines []string) {
	err := a.Replay(t.Context(), prefix, since, until, func(b backup.Batch) error {
		for _, r := range b.Records {
			lines = append(lines, fmt.Sprintf("%d %s %d %x", r.Commit, r.Topic, r.Offset, r.Payload))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return lines
}

func TestAReplayOfOneMeterReadsLittleAndGivesTheSameRecords(t *testing.T) {
	key, _ := age.GenerateX25519Identity()
	for seed := range 4 {
		m := newMetered(t, seed)
		m.settings.Keep, m.settings.Recipients = time.Hour, []string{key.Recipient().String()}[:seed%2]
		began := m.w.now
		for round := range 60 {
			if m.write(m.w.rng.IntN(100)); round == 57 {
				m.w.now = m.w.now.Add(time.Hour / 2)
				m.write(1)
				m.checkpoint = m.head()
			} else if round%20 == 10 { // which leaves a stretch without a volume
				m.w.writer = nil
			}
			if err := m.round(); err != nil {
				t.Fatal(err)
			}
		}
		plain, spoilt := maps.Clone(m.w.store.objects), maps.Clone(m.w.store.objects)
		for name := range plain {
			if isIndex := strings.HasPrefix(name, catalog.VolumePrefix) || strings.HasPrefix(name, catalog.PagesPrefix); isIndex {
				if delete(plain, name); m.w.rng.IntN(3) == 0 {
					spoilt[name] = spoilt[name][:len(spoilt[name])/2]
				}
			}
		}
		open := func(objects map[string][]byte) *backup.Archive {
			return &backup.Archive{Store: &memory{objects: objects}, Keys: []age.Identity{key}}
		}
		scanning, indexed, records := open(plain), open(m.w.store.objects), 0
		for i := range 20 {
			prefix, since, until := fmt.Sprintf("m/%d/", 20*i), time.Time{}, time.Time{}
			if i%2 == 1 {
				since = began.Add(time.Duration(1+m.w.rng.IntN(200)) * time.Second)
				until = since.Add(time.Duration(m.w.rng.IntN(200)) * time.Second)
			}
			want := replayed(t, scanning, prefix, since, until)
			for _, a := range []*backup.Archive{indexed, open(spoilt)} {
				if got := replayed(t, a, prefix, since, until); !slices.Equal(got, want) {
					t.Fatalf("seed %d: %s from %v until %v has %d records, and the index gives %d", seed, prefix, since, until, len(want), len(got))
				}
			}
			records += len(want)
		}
		if records < 100 || indexed.BytesRead() > scanning.BytesRead()/2 {
			t.Errorf("seed %d: %d records take %d bytes, and %d without the index", seed, records, indexed.BytesRead(), scanning.BytesRead())
		}
	}
}

// checkKept requires every proved volume of the live state, and of each state that the stored catalog can restore.
func (m *metered) checkKept() error {
	all, err := m.w.archive().Catalog(context.Background())
	if err != nil {
		return nil // the store is away
	}
	wanted := m.list().Proved()
	for i, l := range m.lists[:len(m.lists)-1] {
		restorable := func(ch catalog.Chain) bool {
			return len(ch.Bases) > 0 && ch.Bases[0].Ready < m.lists[i+1].op && l.op <= ch.Head
		}
		for _, v := range l.Proved() {
			if !slices.Contains(wanted, v) && slices.ContainsFunc(all.Chains, restorable) {
				wanted = append(wanted, v)
			}
		}
	}
	for i := range wanted {
		if err := m.read(&wanted[i]); err != nil {
			return fmt.Errorf("the volume of entries %d to %d: %w", wanted[i].First, wanted[i].Last, err)
		}
	}
	return nil
}

func TestKeepNeverDeletesWhatAStateNeedsAndEveryGapIsFilled(t *testing.T) {
	key, _ := age.GenerateX25519Identity()
	for seed := range max(1, *seeds/3) {
		m := newMetered(t, seed)
		w := m.w
		m.settings.Keep, m.settings.Recipients = 10*time.Second, []string{key.Recipient().String()}[:seed%2]
		w.store.fate = func() fate {
			return []fate{answered, refused, unanswered, delayed, throttled}[max(0, w.rng.IntN(300)-295)]
		}
		for round := range 50 {
			m.write(w.rng.IntN(60))
			switch m.checkpoint = m.head(); w.rng.IntN(12) {
			case 0:
				w.writer = nil
			case 1: // the reader comes back for a while
				m.floor += vsr.Op(w.rng.IntN(int(m.head()-m.floor))) / 2
				m.setList(m.list().Release(m.log[m.floor-1].Last))
			case 2: // the chain is found damaged, so another begins
				if w.writer != nil && len(w.writer.Catalog().Chains) > 0 {
					ch := w.writer.Catalog().Newest(0)
					w.reportDamage(catalog.Damage{Chain: ch.Number, First: ch.Head, Last: ch.Head, By: catalog.ByReading})
				}
			}
			if round == 5 {
				m.archive = w.store.String()
			}
			_ = m.round()
			w.store.deliver(func() bool { return w.rng.IntN(4) == 0 })
			m.proveAll()
			if err := m.checkKept(); err != nil {
				t.Fatalf("seed %d, round %d: %v", seed, round, err)
			}
		}
		w.store.fate = nil
		for range 30 {
			_ = m.round()
			m.proveAll()
		}
		if proved := m.list().Proved(); len(proved) == 0 || proved[len(proved)-1].Last+250 < m.head() {
			t.Fatalf("seed %d: of entries %d to %d the archive lacks %+v", seed, m.floor, m.head(), m.list().Gap(0))
		}
		m.expectOnlyHeldObjectsStay()
	}
}

func (w *world) reportDamage(d catalog.Damage) {
	w.store.objects[catalog.DamageName] = backup.DamageReport(d)
	_ = w.writer.ReadReport(context.Background())
}

// expectOnlyHeldObjectsStay has the reader read everything, while another cluster holds one volume.
func (m *metered) expectOnlyHeldObjectsStay() {
	w, held := m.w, m.list().Proved()[len(m.list().Proved())/2]
	hold, err := backup.PutHold(w.t.Context(), w.store, 0, catalog.Hold{Cluster: "other", Claims: []archived.Claim{{First: held.First, Last: held.Last}}})
	old := maps.Clone(w.store.objects)
	pass := func() {
		for range 8 {
			m.write(150)
			m.checkpoint, err = m.head(), errors.Join(err, m.round())
			m.floor = m.checkpoint
			m.setList(m.list().Release(m.log[m.floor-1].Last))
		}
	}
	pass()
	if err = errors.Join(err, m.read(&held)); err != nil {
		w.t.Fatal(err)
	}
	sound := maps.Clone(w.store.objects)
	maps.DeleteFunc(w.store.objects, func(name string, _ []byte) bool { // a stretch that was copied again has two volumes
		p, _ := catalog.ParsePiece(name)
		return p.Prefix == catalog.VolumePrefix && p.First <= held.First && held.First <= p.Last
	})
	for _, lost := range []bool{true, false} {
		if _, whole, err := w.writer.ListArchive(w.t.Context()); whole == lost || err != nil {
			w.t.Fatalf("the held volume is lost: %v, and the archive is called whole: %v, %v", lost, whole, err)
		}
		maps.Copy(w.store.objects, sound)
	}
	for _, holds := range []bool{true, false} {
		for name := range w.store.objects {
			if p, ok := catalog.ParsePiece(name); ok && old[name] != nil && (!holds || p.Last < held.First || p.First > held.Last+400) {
				w.t.Fatalf("%s is never deleted", name)
			}
		}
		delete(w.store.objects, hold)
		pass()
	}
}
