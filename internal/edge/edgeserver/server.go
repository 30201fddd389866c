// Package edgeserver runs an edge on real sockets: mutual TLS for the binary
// protocol and for HTTPS, and links to the replicas. The decisions are package
// edge's.
//
// One mutex guards the edge's core. Decrypting, checking, encrypting and every
// system call happen outside it.
package edgeserver

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	// DefaultMaxHandshakes bounds unfinished TLS handshakes.
	DefaultMaxHandshakes = 8192
	// reservedFiles is how many open files are kept from clients, for links,
	// reads and metrics; or a quarter of the limit, if that is less.
	reservedFiles = 768
	// ballast is heap that is never touched. Without it an edge with few
	// connections collects garbage hundreds of times a second.
	ballast = 16 << 20
)

// keepAlive finds a connection whose peer is gone within about five minutes.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 4 * time.Minute, Interval: 15 * time.Second, Count: 4}

// Options are the settings that are not in an edge's folder. All are optional.
type Options struct {
	Logger *slog.Logger
	// Listening is called with the listeners' addresses once they are bound.
	Listening func(binary, https net.Addr)

	// MaxConnections lowers the limit that follows from the open-file limit.
	MaxConnections int
	// MaxHandshakes replaces DefaultMaxHandshakes.
	MaxHandshakes int
}

// A server is a running edge.
type server struct {
	ctx     context.Context //nolint:containedctx // The server's lifetime, for work that the core starts.
	config  config.Edge
	log     *slog.Logger
	sparse  *sparseLog
	started time.Time

	linkTLS    *tls.Config
	door       *door
	links      []*link
	relay      *relay
	poller     *poller
	outlets    [outletCount]outlet
	bulkOutlet outlet
	// clients counts the goroutines that work for one connection or read.
	clients sync.WaitGroup

	mu         sync.Mutex
	core       *edge.Core
	streams    map[*stream]struct{}
	nextOutlet int
	stirred    []*outlet // have been given frames since mu was locked
}

// Run serves until ctx ends.
func Run(ctx context.Context, cfg config.Edge, options Options) error {
	defer runtime.KeepAlive(make([]byte, ballast))
	group, ctx := errgroup.WithContext(ctx)
	s, err := newServer(ctx, cfg, options)
	if err != nil {
		return err
	}
	defer s.poller.close()
	binary, err := listen(ctx, "binary", cfg.Listen.Binary)
	if err != nil {
		return err
	}
	defer func() { _ = binary.Close() }()
	https, err := listen(ctx, "HTTPS", cfg.Listen.HTTPS)
	if err != nil {
		return err
	}
	defer func() { _ = https.Close() }()
	s.log.Info("edge is listening", "binary", binary.Addr().String(), "https", https.Addr().String(),
		"max_connections", s.door.maxSockets)
	if options.Listening != nil {
		options.Listening(binary.Addr(), https.Addr())
	}

	start := func(run func(context.Context)) {
		group.Go(func() error { run(ctx); return nil })
	}
	for _, l := range s.links {
		start(l.run)
	}
	start(s.tick)
	group.Go(func() error { return s.poller.run(ctx) })
	group.Go(func() error { return s.serveStreams(ctx, binary) })
	group.Go(func() error { return s.serveHTTPS(ctx, https) })
	group.Go(func() error { return s.serveMetrics(ctx) })
	err = group.Wait()
	s.clients.Wait()
	s.relay.close()
	return err
}

func newServer(ctx context.Context, cfg config.Edge, options Options) (*server, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, fmt.Errorf("read the open-file limit: %w", err)
	}
	limit := int(min(files.Cur, 1<<24)) //nolint:gosec // Bounded.
	reserved := min(reservedFiles, limit/4)
	maxSockets := limit - reserved
	if options.MaxConnections > 0 {
		maxSockets = min(maxSockets, options.MaxConnections)
	}
	if options.MaxHandshakes == 0 {
		options.MaxHandshakes = DefaultMaxHandshakes
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}

	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	s := &server{
		ctx: ctx, config: cfg, log: options.Logger, sparse: newSparseLog(options.Logger), started: time.Now(),
		linkTLS:    cfg.Credential.ClientTLS(pki.RoleReplica),
		bulkOutlet: outlet{bulk: true}, poller: poller, streams: make(map[*stream]struct{}),
		core: edge.New(edge.Config{
			Cluster: cfg.Cluster, Replicas: len(cfg.Replicas),
			Seed: rand.Uint64(), //nolint:gosec // For jitter.
		}),
	}
	s.linkTLS.DynamicRecordSizingDisabled = true
	s.door = newDoor(maxSockets, options.MaxHandshakes, s.sparse)
	s.relay = newRelay(s, reserved*2/3)
	for index := range cfg.Replicas {
		s.links = append(s.links, newLink(s, index))
	}
	return s, nil
}

func listen(ctx context.Context, name, address string) (*net.TCPListener, error) {
	lc := net.ListenConfig{KeepAliveConfig: keepAlive}
	lc.SetMultipathTCP(false)
	l, err := lc.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s listener: %w", name, err)
	}
	context.AfterFunc(ctx, func() { _ = l.Close() })
	return l.(*net.TCPListener), nil
}

// clientTLS accepts every role, so that the wrong one can be told so in words.
func (s *server) clientTLS() *tls.Config {
	c := s.config.Credential.ServerTLS(pki.RoleGateway, pki.RoleConsumer, pki.RoleAdmin, pki.RoleEdge, pki.RoleReplica)
	c.SetSessionTicketKeys([][32]byte{s.config.TicketKey})
	c.DynamicRecordSizingDisabled = true
	return c
}

func identityOf(conn *tls.Conn) (edge.Identity, error) {
	id, err := pki.PeerIdentity(conn.ConnectionState())
	return edge.Identity{Name: id.Name, Role: edge.Role(id.Role), Topics: id.Topics, Priority: id.Priority, Issued: id.Issued}, err
}

// lock gives the caller the core, and the time to pass to it.
func (s *server) lock() time.Duration {
	s.mu.Lock()
	return time.Since(s.started)
}

// unlock gives the core back, and sends what it produced meanwhile.
func (s *server) unlock() {
	primary, _, due := s.core.Outbound()
	var frames delivery
	for _, o := range s.stirred {
		frames.add(o)
	}
	s.stirred = s.stirred[:0]
	s.mu.Unlock()

	if due {
		signal(s.links[primary].due)
	}
	frames.run(&s.clients)
}

func signal(due chan<- struct{}) {
	select {
	case due <- struct{}{}:
	default:
	}
}

// take takes a token if one is free.
func take(tokens chan<- struct{}) bool {
	select {
	case tokens <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s *server) tick(ctx context.Context) {
	ticker := time.NewTicker(edge.TickInterval)
	defer ticker.Stop()
	primary, view := -1, uint64(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := s.lock()
		s.core.Tick(now)
		stats := s.core.Stats(now)
		s.unlock()
		if stats.Primary == primary && stats.View == view {
			continue
		}
		if primary, view = stats.Primary, stats.View; primary < 0 {
			s.log.Warn("no primary", "last_view", view)
		} else {
			s.log.Info("following the primary", "primary", primary, "view", view)
		}
	}
}
