// Package replicaserver runs a replica as a process: its store, its lanes, and
// its connections to peers, edges and operators.
//
// One lock guards the node. Whichever goroutine has an event takes it, so a
// batch passes through no queue on its way from a socket into the log. Nothing
// waits for a disk or a socket while it holds the lock.
package replicaserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvaged"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/blocklist"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// handoverTimeout bounds how long a primary that is stopping waits for its successor.
	handoverTimeout = 500 * time.Millisecond
	// stopTimeout bounds the wait for work in progress, which a stalled disk never ends.
	stopTimeout = 5 * time.Second
	// reopenPause keeps read errors that come and go from making the replica spin.
	reopenPause = 250 * time.Millisecond
)

// Options are what a replica's folder does not say. All may be left zero.
type Options struct {
	Logger *slog.Logger
	// WhileMoving, if it is set, serves the peers' port until ctx ends, while the replica has yet to take over.
	WhileMoving func(ctx context.Context, peers net.Listener, progress func() Progress)

	// These let a drill come between the replica and the world.
	FS       vfs.FS
	Dial     func(ctx context.Context, network, address string) (net.Conn, error) // to peers
	WrapLink func(net.Listener) net.Listener                                      // from edges
	WrapPeer func(net.Listener) net.Listener                                      // from peers
}

type server struct {
	kafkaDoors kafkaDoors

	clocks clocks

	config    config.Replica
	options   Options
	log       *slog.Logger
	age       steady.Stopwatch
	process   uint64                    // drawn at random: see copies.go
	refused   atomic.Pointer[time.Time] // when a peer last took this process for a copy
	successor *config.Lineup            // if the replica has retired
	opening   opening                   // the node may be used only once it is over
	store     *store.Store              // nil until then

	mu      sync.Mutex // the node's lock
	node    *replica.Node
	posted  []*sendQueue // have been posted to since mu was locked
	copies  dormitory
	ticker  ticker
	urgency urgency

	lanes       [vsr.Lanes]*lane
	pool        *pool
	peers       []peer
	book        *config.Book // where they are
	salvaged    *salvaged.Book
	source      moving.Source
	following   followerConns
	revocations revocations
	carrier     *carrier
	healer      *healer
	past        pastKeeper
	names       namesKeeper
	backups     backupReports
	ticketKeys  seal.Ring // guarded by mu
	lockedKeys  lockedKeys
	links       atomic.Int64
	dropped     atomic.Uint64 // messages that found a peer's queue full
	warnings    *rate.Limiter

	archiveLocks archiveLocks

	running sync.WaitGroup
	halt    context.CancelCauseFunc
	halted  <-chan struct{}
}

// Run serves until ctx ends or the replica has to stop, and says why in that
// case. A primary hands its part over before it goes.
func Run(ctx context.Context, cfg config.Replica, options Options) error {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.FS == nil {
		options.FS = vfs.OS(cfg.DataDir())
	}
	if options.Dial == nil {
		options.Dial = dial.Context
	}
	for {
		err := runOnce(ctx, cfg, options)
		if !errors.Is(err, moving.ErrLeftBehind) && !errors.Is(err, errRetired) && !errors.Is(err, vsr.ErrReopen) {
			return err
		}
		options.Logger.Info("ended the replica's run", "because", err)
		if errors.Is(err, vsr.ErrReopen) {
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(reopenPause):
			}
		}
	}
}

// runOnce is one run of a node.
func runOnce(ctx context.Context, cfg config.Replica, options Options) error {
	if err := checkReplaced(cfg); errors.Is(err, ErrClusterReplaced) {
		return err
	}
	salvages, err := openSalvaged(cfg, options)
	if err != nil {
		return err
	}
	book, err := cfg.OpenBook()
	if err != nil {
		return err
	}
	revoked, sound, err := blocklist.Open(cfg.Folder())
	if err != nil {
		return err
	}
	revoked.Add(cfg.Made.ShutOut.Revocations())
	successor, err := cfg.Successor()
	if err != nil {
		return err
	}
	cfg.Folder().WarnOfSetAside(options.Logger.Warn)
	operators, err := listenEarly(ctx, cfg.Listen, options.FS)
	if err != nil {
		return err
	}
	s, timings := newServer(cfg, options), newLaneTimings()
	s.book, s.revocations.list, s.successor = book, revoked, successor
	s.salvaged = salvages
	life, halt := context.WithCancelCause(context.WithoutCancel(ctx))
	s.halt, s.halted = halt, life.Done()
	s.running.Go(func() { halt(admin.Serve(life, operators, cfg.Credential, backend{s}, s.log)) })
	s.running.Go(func() { halt(admin.ServeMetrics(life, cfg, backend{s}, s.log, timings)) })
	abandon := func(err error) error {
		halt(nil)
		s.await(stopTimeout)
		return err
	}
	if successor != nil {
		return abandon(s.signpost(ctx, successor))
	}
	disk, found, err := s.openStore(ctx)
	if err != nil {
		return abandon(err)
	}
	asked, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(life, stop)
	err = s.begin(asked, life, disk, found, sound, timings)
	if err == nil {
		<-asked.Done()
	}
	switch {
	case life.Err() != nil:
		err = context.Cause(life)
	case err == nil:
		s.handOver(life)
	case ctx.Err() != nil:
		err = nil // it was asked to stop before it served
	}
	halt(nil)
	if !s.await(stopTimeout) {
		return errors.Join(err, fmt.Errorf("the disk has not answered for %v, so the log was not closed", stopTimeout))
	}
	if closeErr := disk.Close(); err == nil {
		err = closeErr
	}
	s.log.Info("replica stopped")
	return err
}

func nodeConfig(cfg config.Replica) replica.Config {
	l, elapsed := cfg.Limits, steady.New(steady.Unslewed())
	var preferred *int
	if cfg.Group().Several() {
		preferred = new(0) // init and spread put these on different hosts
	}
	return replica.Config{
		Config:     vsr.Config{Index: cfg.Index, Replicas: len(cfg.Peers), Lineup: vsr.Lineup(cfg.Credential.Lineup), Silence: cfg.Silence()},
		DiskBudget: int64(cfg.DiskBudget), Wall: time.Now, Elapsed: elapsed.Now, Preferred: preferred, Group: cfg.Group().Index, OneOfSeveral: cfg.Group().Several(),
		Growth: l.Growth(), BackupKeys: backupKeys(cfg),
		Limits: broker.Limits{
			Sessions: l.Sessions, Lease: l.Lease.Duration, Receipts: l.Receipts, Topics: l.Topics,
			KeepBytes: int64(cfg.DiskBudget) / 4,
		},
	}
}

func newServer(cfg config.Replica, options Options) *server {
	s := &server{
		config: cfg, options: options, log: options.Logger, age: steady.NewStopwatch(), pool: newPool(),
		peers: newPeers(len(cfg.Peers)), warnings: rate.NewLimiter(1, 20),
	}
	s.process, s.clocks.machine = s.Random(), steady.Unslewed()
	s.revocations.unsaved = make(chan struct{}, 1)
	for i := range s.lanes {
		s.lanes[i] = newLane(vsr.Lane(i))
	}
	return s
}

// begin returns once the replica serves its ports, which it does until life ends. It gives up when asked ends.
func (s *server) begin(asked, life context.Context, disk *store.Store, found vsr.Recovered, blocklistSound bool, timings *prometheus.HistogramVec) (err error) {
	// The ports stay closed while it moves here, so that others turn at once to its old machine.
	mover, stopProbes := s.mover(disk, found), func() {}
	if mover != nil {
		if stopProbes, err = s.acceptProbes(asked); err != nil {
			return err
		}
		defer stopProbes()
		if found, err = mover.Copy(asked, found); err != nil {
			return err
		}
	}
	heir, late, err := s.heir(asked, disk, found)
	if heir != nil && !late {
		s.opening.forking.Store(true)
		found, err = heir.Copy(asked, found)
	}
	if err != nil {
		return err
	}
	if !blocklistSound {
		s.rebuildBlocklist(disk, found)
	}
	s.makeNode(life, disk, found)
	s.startWork(life, timings)
	if mover != nil {
		if err := mover.Follow(asked, fedNode{s}); err != nil {
			return err
		}
		s.log.Info("the old machine is shut out, and this one takes over")
	}
	stopProbes()
	if err := s.book.Settle(s.config.Index, s.config.Residence()); err != nil {
		return err
	}
	l, err := listen(asked, s.config.Listen, s.options.WrapLink)
	if err != nil {
		return err
	}
	if s.options.WrapPeer != nil {
		l.peer = s.options.WrapPeer(l.peer)
	}
	s.log.Info("replica started", "head", found.Head.Op, "checkpoint", found.Checkpoint.Op,
		"whole", found.Meta.Whole, "damaged", found.Damaged, "peer_address", l.peer.Addr().String())
	s.start(life, l)
	if heir != nil {
		s.running.Go(func() { s.awaitFork(life, heir) })
	}
	s.opening.over.Store(true)
	return nil
}

func (s *server) makeNode(life context.Context, disk *store.Store, found vsr.Recovered) {
	archive := &stores{life: life, server: s}
	s.store, s.source = disk, moving.Source{Index: s.config.Index, Replica: host{s}, Disk: disk, Clock: moving.SystemClock{}, Archive: archive.entries}
	node, memory := nodeConfig(s.config), newMemoryGauge(s.config.TableMemory)
	s.running.Go(func() { memory.watch(life) })
	node.OnCopy, node.TableMemory = s.openPast(), memory.bytes.Load
	node.Fetch, node.ArchiveCacheBytes = archive.fetch, archiveCacheBytes()
	s.openNames()
	s.node = replica.New(node, s, disk, found)
	s.revocations.node, s.carrier, s.healer = s.node, newCarrier(s), newHealer(s)
	s.node.Revocations().Recall(s.revocations.list.All())
	s.loadLockedKeys()
	s.loadArchiveLocks()
}

// startWork starts the goroutines by which the node stores and applies its log. They end with ctx.
func (s *server) startWork(ctx context.Context, timings *prometheus.HistogramVec) {
	for i, lane := range s.lanes {
		s.running.Go(func() { lane.run(ctx, s.enter, timings.WithLabelValues(laneNames[i])) })
	}
	// Decoding an entry takes about as long as applying it, and needs no order.
	s.running.Go(func() { s.lanes[vsr.LaneDecode].run(ctx, s.enter, timings.WithLabelValues(laneNames[vsr.LaneDecode])) })
	for range poolWorkers {
		s.running.Go(func() { s.pool.run(ctx, s.enter) })
	}
	s.running.Go(func() { s.tick(ctx) })
	s.running.Go(func() { s.saveBlocklist(ctx) })
}

// start starts the node's other goroutines. They end with ctx, which also closes l.
func (s *server) start(ctx context.Context, l listeners) {
	context.AfterFunc(ctx, l.close)
	for peer := range s.peers {
		for _, r := range s.peers[peer].routes {
			if peer != s.config.Index {
				s.running.Go(func() { s.keepDialling(ctx, r) })
			}
		}
	}
	s.running.Go(func() { s.narrate(ctx) })
	s.running.Go(func() { s.narrateRecovery(ctx) })
	s.running.Go(func() { s.saveLockedKeys(ctx) })
	s.running.Go(func() { s.keepArchiveLocked(ctx) })
	s.running.Go(func() { s.eraseKeys(ctx) })
	s.running.Go(func() { s.watchClocks(ctx) })
	s.running.Go(func() { s.watchRegister(ctx) })
	s.running.Go(func() { s.savePast(ctx) })
	s.running.Go(func() { s.watchStatement(ctx) })
	s.running.Go(func() { s.keepSalvaged(ctx) })
	s.running.Go(func() { s.saveNames(ctx) })
	s.running.Go(func() { s.mendLog(ctx) })
	s.running.Go(func() { s.dismissParents(ctx) })
	s.running.Go(func() { s.revokeLineups(ctx) })
	s.running.Go(func() { s.revokeFormerHolders(ctx) })
	s.running.Go(func() { s.announce(ctx) })
	s.running.Go(func() { s.carrier.run(ctx) })
	s.running.Go(func() { s.healer.run(ctx) })
	s.running.Go(func() { s.accept(ctx, l.peer, pki.RoleReplica, s.servePeer) })
	s.running.Go(func() { s.accept(ctx, l.link, pki.RoleEdge, s.serveLink) })
}

// enter runs an event on the node, and then sends what that produced.
func (s *server) enter(event func()) {
	var room [16]*sendQueue
	dispatch(s.locked(event, room[:0])...)
}

// locked runs an event, and appends the queues that it posted to.
func (s *server) locked(event func(), posted []*sendQueue) []*sendQueue {
	s.mu.Lock()
	defer s.mu.Unlock() // a panic's deferred calls enter too
	event()
	s.watchRevocations()
	s.watchPast()
	s.watchNames()
	s.ticker.watch(s.node)
	s.copies.set(s.node.CopiesCanWait())
	if err := s.node.Err(); err != nil {
		s.halt(err)
	}
	posted = append(posted, s.posted...)
	for _, o := range posted {
		o.posted = false
	}
	clear(s.posted)
	s.posted = s.posted[:0]
	return posted
}

func (s *server) status() (status replica.Status) {
	s.enter(func() { status = s.node.Status() })
	return status
}

// handOver returns once another replica leads, or none will. This one stays
// until then, since its vote may be needed.
func (s *server) handOver(ctx context.Context) {
	var err error
	s.enter(func() { err = s.node.Handover(admin.AnyReplica) })
	if err != nil {
		return
	}
	s.log.Info("handing over before stopping")
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	every(ctx, replica.TickInterval, func() {
		if primary := s.status().Primary; primary >= 0 && primary != s.config.Index {
			cancel()
		}
	})
}

func (s *server) await(timeout time.Duration) bool {
	done := make(chan struct{})
	go func() {
		s.running.Wait()
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}

// Now implements [vsr.Host].
func (s *server) Now() time.Duration { return s.age.Elapsed() }

// Random implements [vsr.Host].
func (s *server) Random() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// Run implements [vsr.Host].
func (s *server) Run(lane vsr.Lane, work, done func()) {
	s.lanes[lane].add(job{work, s.urgency.watch(lane, s.Now, done)})
}

// Spawn implements [replica.Host].
func (s *server) Spawn(work, done func()) { s.pool.add(job{work, done}) }
