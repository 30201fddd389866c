package standby

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/blocklist"
	"corvale.example/harrowgate/internal/replica/past"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	pollPeriod = time.Second
	// lastLook bounds the time for which a promotion waits for a silent store, which may be lost too.
	lastLook = 5 * time.Second
	// holdFor is how long a replica stays at one entry for a promotion that may have been given up.
	holdFor = time.Minute
)

// A mirror keeps a replica's folder up to date with the backup. One goroutine, in follow, does all its work.
type mirror struct {
	config   config.Replica
	mark     mark
	log      *slog.Logger
	standing *atomic.Pointer[Standing]

	orders     chan func()
	interrupt  atomic.Pointer[context.CancelFunc] // ends the present round
	heldUntil  time.Time
	settled    bool
	outpaced   bool         // see Standing
	served     bool         // see salvage.ErrServed
	toldGroups atomic.Int64 // see inquiry
	last       lastRound
	stock      *stocktaker
	extracts   *extracts
	pulse      pulse

	archive *backup.Archive
	rebuild *salvage.Rebuild // nil while the data folder is closed
	groups  config.GroupMap  // see Standing
	lineup  int
	quiet   time.Time // the Chain.End of the log that ends with the entry quietAt
	quietAt vsr.Header
	facts   int // the number of those that it has saved
	names   past.Names
	revoked *blocklist.List
}

func newMirror(replica config.Replica, log *slog.Logger, standing *atomic.Pointer[Standing]) (m *mirror, err error) {
	m = &mirror{config: replica, log: log, standing: standing, orders: make(chan func()), stock: newStocktaker(), extracts: newExtracts(replica, log)}
	m.last.ctx, m.last.abandon = context.WithCancel(context.Background())
	standing.Store(&Standing{})
	m.names, _ = past.ReadNames(replica.Dir) // the backup has them too
	if m.mark, err = readMark(replica.Dir); err == nil {
		m.revoked, _, err = blocklist.Open(replica.Folder())
	}
	return m, err
}

func (m *mirror) follow(ctx context.Context) error {
	context.AfterFunc(ctx, m.last.abandon)
	for tick := time.Tick(pollPeriod); ; {
		if time.Now().After(m.heldUntil) {
			round, cancel := context.WithCancel(ctx)
			m.interrupt.Store(&cancel)
			m.round(round, math.MaxUint64)
			cancel()
		}
		select {
		case <-ctx.Done():
			return m.close()
		case order := <-m.orders:
			order()
		case <-tick:
		}
	}
}

// obey has follow run an order, and then hold still. A round that is under way gets lastLook to end.
func (m *mirror) obey(ctx context.Context, order func(soon context.Context) error) error {
	soon, cancel := context.WithTimeout(ctx, lastLook)
	defer cancel()
	return m.obeyBy(ctx, soon, order)
}

// obeyBy is obey, with a round that may go on until soon ends.
func (m *mirror) obeyBy(ctx, soon context.Context, order func(soon context.Context) error) error {
	done := make(chan error, 1)
	for {
		select {
		case m.orders <- func() { done <- order(soon); m.heldUntil = time.Now().Add(holdFor) }:
			return <-done
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollPeriod / 10):
			if interrupt := m.interrupt.Load(); soon.Err() != nil && interrupt != nil {
				(*interrupt)()
			}
		}
	}
}

// round adds what the backup has gained, through an op at most.
func (m *mirror) round(ctx context.Context, last vsr.Op) {
	var trouble string
	if m.mark.Grafted == nil && !m.settled {
		err := m.advance(bucket.WithProgress(ctx, m.last.prolong), last)
		if errors.Is(err, salvage.ErrStartOver) {
			err = errors.Join(fmt.Errorf("%w, so it is made again", err), m.empty())
		} else if m.rebuild != nil && m.rebuild.Broken() {
			_ = m.close()
		}
		if m.outpaced = errors.Is(err, wire.ErrLaterRelease); err != nil {
			trouble = err.Error()
		}
	}
	if trouble != "" && trouble != m.standing.Load().Trouble {
		m.log.Warn("the standby cannot follow the backup", "error", trouble)
	}
	m.publish(trouble)
}

func (m *mirror) publish(trouble string) {
	s := Standing{Trouble: trouble, Outpaced: m.outpaced, Grafted: m.mark.Grafted, Names: m.names.Bytes(), Authorities: m.mark.Authorities}
	s.Map, s.Lineup, s.Outgrown, s.Incomplete = m.groups, m.lineup, m.outgrown(), m.groups.Count() > m.mark.Groups
	if s.Grafted != nil {
		s.Through = s.Grafted.Time
	} else if r := m.rebuild; r != nil && r.Ready() {
		s.Ready, s.Through, s.Head, s.Told = true, r.Through, r.Head(), r.Told()
		if m.quietAt == s.Head && m.quiet.After(s.Through) {
			s.Through = m.quiet
		}
		m.pulse.note(s.Through)
		m.stock.note(m.archive, r.Archiving())
		s.Locks = r.Archiving().Locks()
	}
	m.standing.Store(&s)
}

func (m *mirror) identity() store.Identity {
	return store.Identity{Cluster: m.config.History(), Replica: m.config.Index, Replicas: len(m.config.Peers)}
}

// open begins with the data folder, so that a replica can be promoted though the store is out of reach.
func (m *mirror) open() (err error) {
	if m.rebuild == nil {
		m.rebuild, err = salvage.OpenRebuild(vfs.OS(m.config.DataDir()), m.identity(), m.config.DiskBudget)
		if m.served = errors.Is(err, salvage.ErrServed); err == nil {
			err = m.recallGroups()
		}
		m.publish(m.standing.Load().Trouble)
	}
	if err != nil {
		return err
	}
	return m.openArchive()
}

func (m *mirror) openArchive() (err error) {
	if m.archive == nil {
		m.archive, err = openBackup(m.config.Dir, m.mark.From)
	}
	return err
}

// openBackup takes any key from a replica's folder.
func openBackup(dir, url string) (_ *backup.Archive, err error) {
	archive := new(backup.Archive)
	if archive.Keys, err = backup.ReadKeys(filepath.Join(dir, keyFile)); err == nil || errors.Is(err, fs.ErrNotExist) {
		archive.Store, err = bucket.Open(url)
	}
	if err != nil {
		return nil, err
	}
	return archive, nil
}

// recallGroups notes the splits that the replica's own log has, since the store may be out of reach.
func (m *mirror) recallGroups() (err error) {
	if groups, lineup := m.rebuild.Forks(); groups.Version() > len(m.groups.Splits) {
		m.lineup = max(m.lineup, lineup)
		m.groups, err = config.GroupMapOf(groups)
	}
	return err
}

func (m *mirror) advance(ctx context.Context, last vsr.Op) error {
	if err := m.open(); err != nil {
		return err
	}
	if err := m.useExtract(ctx); err != nil {
		return err
	}
	all, err := m.archive.Catalog(ctx)
	if err != nil {
		return err
	}
	group := m.config.Group().Index
	if all.Cluster != m.mark.Parent {
		return fmt.Errorf("%v now has a backup of another cluster", m.archive.Store)
	} else if group >= len(all.Groups) {
		return fmt.Errorf("the backup in %v no longer has a group %d", m.archive.Store, group)
	}
	if err := m.learn(ctx, m.archive, all); err != nil {
		return err
	}
	m.extracts.follow(m.archive, all, m.mark.Groups)
	plan, ok := all.Follow(group, m.rebuild.Head().Last)
	if !ok {
		return errors.New("the backup has yet to finish its first copy")
	}
	if err := m.copyLog(ctx, m.archive, plan, last); err != nil {
		return err
	}
	return m.rebuild.Mend(ctx, m.archive, plan.Chain)
}

// learn takes all but the log from a catalog.
func (m *mirror) learn(ctx context.Context, from *backup.Archive, all *catalog.Catalog) error {
	if err := errors.Join(m.learnGroups(all), m.learnAuthorities(all)); err != nil {
		return err
	}
	return m.saveFacts(ctx, from, all, m.config.Group().Index)
}

func (m *mirror) copyLog(ctx context.Context, from *backup.Archive, plan catalog.Plan, last vsr.Op) error {
	if err := m.rebuild.Advance(ctx, from, plan, last); err != nil {
		return err
	}
	if m.rebuild.Head().Sum == plan.Chain.HeadSum {
		m.quiet, m.quietAt = plan.Chain.End(), m.rebuild.Head()
	}
	return m.learnHistory(plan.Chain.History)
}

// useExtract copies the one of its own group that a promotion has brought, once that is whole, and then deletes it. So it does with a damaged one.
func (m *mirror) useExtract(ctx context.Context) error {
	group := m.config.Group().Index
	if !m.extracts.has(group) {
		return nil
	}
	from := &backup.Archive{Store: m.extracts.store(group), Keys: m.archive.Keys}
	e, err := backup.ReadExtract(ctx, from.Store)
	if e.Catalog == nil {
		return err
	}
	if !m.rebuild.Ready() || m.rebuild.Head().Last < e.Through() {
		if err = m.learn(ctx, from, e.Catalog); err == nil {
			err = m.copyLog(ctx, from, e.Plan(), math.MaxUint64)
		}
	}
	if errors.Is(err, salvage.ErrStartOver) {
		if err = errors.Join(m.empty(), m.open()); err == nil {
			err = m.copyLog(ctx, from, e.Plan(), math.MaxUint64)
		}
	}
	if err != nil && !backup.IsDamage(err) {
		return err
	}
	return errors.Join(err, m.extracts.drop(func(g int) bool { return g == group }, false))
}

func (m *mirror) learnHistory(history config.ID) error {
	if m.mark.History == history {
		return nil
	}
	m.mark.History = history
	return m.mark.save(m.config.Dir)
}

func (m *mirror) outgrown() bool { return m.lineup >= m.config.Credential.Lineup }

// learnGroups notes how many groups the old cluster and the standby have.
func (m *mirror) learnGroups(all *catalog.Catalog) (err error) {
	if m.lineup = all.Lineup; m.outgrown() {
		return errors.New("the old cluster has been resized or split too often since this standby was made; make a new one")
	}
	if all.Map != nil {
		m.groups, err = config.GroupMapOf(all.Map)
	}
	if told := int(m.toldGroups.Load()); err == nil && told > m.mark.Groups {
		m.mark.Groups = told
		err = m.mark.save(m.config.Dir)
	}
	return err
}

func (m *mirror) learnAuthorities(all *catalog.Catalog) error {
	if slices.Equal(m.mark.Authorities, all.Authorities) {
		return nil
	}
	m.mark.Authorities = all.Authorities
	return m.mark.save(m.config.Dir)
}

func (m *mirror) saveFacts(ctx context.Context, from *backup.Archive, all *catalog.Catalog, group int) error {
	if all.Groups[group].Facts == m.facts {
		return nil
	}
	facts, err := from.Facts(ctx, all, group)
	if err != nil {
		return err
	}
	m.revoked.Add(facts.Revoked)
	if err := errors.Join(m.revoked.Save(), facts.Names.Save(m.config.Dir)); err != nil {
		return err
	}
	m.facts, m.names = all.Groups[group].Facts, facts.Names
	return nil
}

func (m *mirror) close() (err error) {
	if m.rebuild != nil {
		err, m.rebuild = m.rebuild.Close(), nil
	}
	return err
}

// empty deletes the files of the data folder, which may be a mount point.
func (m *mirror) empty() error {
	_ = m.close()
	m.standing.Store(&Standing{})
	m.stock.forget()
	files, _ := os.ReadDir(m.config.DataDir())
	for _, file := range files {
		if !file.IsDir() {
			if err := os.Remove(filepath.Join(m.config.DataDir(), file.Name())); err != nil {
				return err
			}
		}
	}
	return vfs.OS(m.config.DataDir()).SyncDir()
}

func (m *mirror) inquire(ctx context.Context, order inquiry) error {
	if !order.Hold {
		if m.toldGroups.Store(int64(order.Groups)); len(order.Followed) == 0 {
			return nil
		}
		return m.extracts.drop(func(group int) bool { return slices.Contains(order.Followed, group) }, false)
	}
	return m.readTheRest(ctx)
}

// withdraw has the replica follow the backup again. Opening its folder then takes the seam off.
func (m *mirror) withdraw(ctx context.Context) error {
	if m.settled = false; m.mark.Grafted == nil {
		return nil
	}
	// A seam that bridges damage cannot come off. The whole copy goes with it, so it stays unless the store has another.
	if m.mark.Grafted.Holes != nil && !m.storeAnswers(ctx) {
		return nil
	}
	following := m.mark
	following.Grafted = nil
	if err := following.save(m.config.Dir); err != nil {
		return err
	}
	m.mark = following
	m.publish("")
	return nil
}

func (m *mirror) storeAnswers(ctx context.Context) bool {
	err := m.openArchive()
	if err == nil {
		_, err = m.archive.Catalog(ctx)
	}
	return err == nil
}

func (m *mirror) graft(ctx context.Context, order graftOrder) error {
	if order.Attempt == "" {
		return errors.New("this promote is of " + wire.TooOld + "; upgrade it, and run it again")
	}
	return m.obey(ctx, func(soon context.Context) error {
		if s := m.standing.Load(); s.Ready && s.Head.Op < order.After.Op {
			m.round(soon, order.After.Op)
		}
		if m.standing.Load().Head != order.After || m.rebuild == nil {
			return fmt.Errorf("its log does not end at entry %d", order.After.Op)
		}
		order.Seam.Parent, order.Seam.Random = m.mark.History, rand.NewPCG(order.Seed, 0).Uint64
		report, inForce, err := m.rebuild.Graft(order.Seam)
		err = errors.Join(err, report.ListWills(m.config.Dir, order.Seam.Group))
		m.revoked.Add(inForce)
		for _, r := range order.Seam.Revocations {
			m.revoked.Add([]wire.Revocation{{Key: wire.KeyOf(r.Name), IssuedBefore: r.Applied}})
		}
		grafted, restored := m.mark, salvage.Restored{Group: order.Seam.Group, Time: m.rebuild.Through, Report: report}
		grafted.Grafted = &Graft{restored, report.Began, report.Shared, report.Head, order.Attempt, folders.RevokedAmong(m.revoked, order.Members)}
		if err = errors.Join(err, m.close(), m.revoked.Save()); err == nil {
			err = grafted.save(m.config.Dir)
		}
		if m.standing.Store(&Standing{}); err == nil {
			m.mark = grafted
			m.publish("")
		}
		return err
	})
}

// settle leaves a data folder on which the replica can start.
func (m *mirror) settle(ctx context.Context, order startOrder) error {
	return m.obey(ctx, func(context.Context) error {
		holds := m.served || m.mark.Grafted != nil && m.mark.Grafted.SeamHead == order.Head
		if order.Holds && !holds {
			return errWithdrawn
		}
		m.revoked.Add(order.ShutOut.Revocations())
		if err := errors.Join(m.revoked.Save(), config.NoteRehearsal(m.config.Dir, m.config.Cluster, order.Rehearsal)); err != nil {
			return err
		}
		m.settled = true
		if err := m.extracts.drop(func(int) bool { return true }, true); err != nil || holds {
			return err
		}
		if err := m.empty(); err != nil || !order.Needed {
			return err
		}
		return store.FormatInView(vfs.OS(m.config.DataDir()), m.identity(), order.Head.View)
	})
}
