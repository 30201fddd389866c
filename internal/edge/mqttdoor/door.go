// Package mqttdoor is the edge's door for MQTT over TLS. It runs package mqttconn on
// real sockets: a poller reads them, and whoever gives a connection work does it.
package mqttdoor

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/mqttconn"
	"corvale.example/harrowgate/internal/edge/mqttlease"
	"corvale.example/harrowgate/internal/edge/polled"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Door serves MQTT clients.
type Door struct {
	groups   *groups.Live
	homes    []home // by group of groups.First
	samplers [wire.MaxGroups]sampler
	outlets  [wire.MaxGroups]outlet
	room     mqttconn.Room
	leniency mqttconn.Leniency
	refusals reasonCounts
	misses   misses
	lease    uint64 // see wire.MQTTRenewal.Lease
	age      steady.Stopwatch
	workers  sync.WaitGroup

	mu       sync.Mutex
	clients  map[*client]struct{}
	byName   map[string][]*client // by credential
	sessions map[sessionKey]*client
}

// A home serves the clients that write to one group, or to any that has split from it.
type home struct {
	hub    *hub.Hub // of the group that the edge started with
	poller *polled.Poller[*client]
	door   *Door
	keeper *mqttlease.Keeper
	// What was last seen of the group, for connections, which do not take the hub's lock.
	seen      [wire.MaxGroups]sighting // a split may move a client to any of these
	primaries atomic.Uint64
	full      atomic.Bool
	wentBack  atomic.Uint64

	connections map[wire.SessionID][]*client // guarded by the door's lock; each group has numbers of its own
}

// learn is called with the hub of that core locked.
func (h *home) learn(core *edge.Core, now time.Duration) {
	if core == h.hub.Core {
		h.full.Store(core.Uplink.Full())
		h.wentBack.Store(uint64(core.WentBack(now)))
	}
	if core == h.hub.Core || core.Uplink.Commit() != 0 {
		h.sight(core, now)
	}
}

// A sighting is what was last seen of a group that clients write to.
type sighting struct {
	heard        atomic.Bool
	expiryOffset atomic.Int64 // its expiry clock less the door's, in milliseconds
}

func (h *home) sight(core *edge.Core, now time.Duration) {
	seen := &h.seen[core.Group().Index]
	seen.expiryOffset.Store(int64(core.Uplink.ExpiryClock(now)) - h.door.now().Milliseconds())
	seen.heard.Store(core.Uplink.Format() != 0)
}

// ownGroup returns what was seen of the client's group. Just after a split that may be only the parent, from which the new group goes on.
func (c *client) ownGroup() *sighting {
	group, m := c.core().Group().Index, c.door.groups.Now().Map
	for !c.home.seen[group].heard.Load() && m.SplitOf(group) != nil {
		group = m.SplitOf(group).Parent
	}
	return &c.home.seen[group]
}

func (c *client) expiryClock(now time.Duration) uint64 {
	return uint64(c.ownGroup().expiryOffset.Load() + now.Milliseconds())
}

// watch keeps what is known of the groups up to date, until ctx ends.
func (h *home) watch(ctx context.Context) {
	timer := procs.NewTimer(0)
	defer timer.Stop()
	for {
		h.keepLease()
		timer.Reset(steady.UntilNext(50 * time.Millisecond))
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
	}
}

// Summon implements uplink.Summoner.
func (h *home) Summon(connections []wire.SessionID) {
	var summoned []*client
	h.door.mu.Lock()
	for _, connection := range connections {
		summoned = append(summoned, h.connections[connection]...)
	}
	h.door.mu.Unlock()
	for _, c := range summoned {
		c.post(c.logic.Summoned)
	}
}

// SummonsMissed implements uplink.Summoner.
func (h *home) SummonsMissed() { h.primaries.Add(1) }

type sessionKey struct {
	credential string
	role       edge.Role
	client     uint64
}

// New returns a door to an edge's groups, whose links must not be running yet.
func New(live *groups.Live, leniency mqttconn.Leniency) *Door {
	set := live.First.Set
	d := &Door{
		groups: live, leniency: leniency, homes: make([]home, len(set)),
		age: steady.NewStopwatch(), clients: map[*client]struct{}{}, byName: map[string][]*client{}, sessions: map[sessionKey]*client{},
	}
	d.room.Uploads, d.lease = set[0].Hub.Uploads, newLease()
	for i := range set {
		d.homes[i].hub, set[i].Hub.Core.Uplink.Summoner = set[i].Hub, &d.homes[i]
		d.homes[i].door, d.homes[i].connections = d, map[wire.SessionID][]*client{}
		d.homes[i].keeper = d.homes[i].newKeeper()
	}
	return d
}

func (d *Door) now() time.Duration { return d.age.Elapsed() }

// Connections returns how many clients the door has.
func (d *Door) Connections() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.clients)
}

// Serve takes clients from a listener until that is closed, and then ends their connections.
// It changes config so that TLS 1.2 is enough, as many devices' libraries need.
func (d *Door) Serve(ctx context.Context, acceptor *accept.Acceptor, l *net.TCPListener, config *tls.Config) error {
	// The pollers outlast ctx, so that each client can be told why it must go.
	polling, stopPolling := context.WithCancel(context.WithoutCancel(ctx))
	defer stopPolling()
	pollers, polling := errgroup.WithContext(polling)
	for i := range d.homes {
		poller, err := polled.NewPoller(func() polled.Intake[*client] { return new(turn) })
		if err != nil {
			return err
		}
		defer poller.Close()
		d.homes[i].poller = poller
		pollers.Go(func() error { return poller.Run(polling, &hub.Lag{Hub: d.homes[i].hub}) })
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(polling, stop)
	for i := range d.homes {
		pollers.Go(func() error { d.homes[i].watch(polling); return nil })
	}

	config.MinVersion, config.NextProtos = tls.VersionTLS12, []string{"mqtt", "http/1.1"}
	config.CipherSuites = []uint16{
		tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
	}
	acceptor.ServeEach(ctx, l, config, func() accept.Admit {
		since := d.sample()
		return func(conn *tls.Conn, socket *accept.Socket) { d.admit(conn, socket, since) }
	})
	d.stopKeepers()
	for _, c := range d.allClients() {
		time.AfterFunc(lingerTime, c.End)
		c.abort(mqtt.Errorf(mqtt.ShuttingDown, "this edge is stopping"))
	}
	d.workers.Wait()
	stopPolling()
	return pollers.Wait()
}

func (d *Door) allClients() []*client {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Keys(d.clients))
}

// admit takes over a connection whose handshake is done. since is by group.
func (d *Door) admit(conn *tls.Conn, socket *accept.Socket, since []wire.Commit) {
	identity, err := hub.Identify(conn)
	c := &client{door: d, identity: identity, tls: conn, accepted: socket, due: true, driven: true}
	if err == nil {
		c.socket, err = polled.Take(conn, socket, c.End)
	}
	if err != nil {
		d.homes[0].hub.Sparse.Warn("cannot take a connection", "error", err)
		_ = socket.Close()
		return
	}
	c.home = d.homeOf(&identity)
	c.seat.Place(c.home.hub, &c.identity)
	if len(identity.Follow) > 0 { // a split can move it at any time
		c.guest = d.groups.First.Set[0].Guest(identity, c)
	}
	config := mqttconn.Config{
		Name: identity.Name, Gateway: identity.Role == edge.Gateway, Room: &d.room, Lease: d.lease, Issued: identity.Issued, Precedents: identity.Precedents,
		Priority: identity.Priority, ReadAll: c.hasReadAll, PushedOut: func() { go c.post(func(now time.Duration) { c.logic.GiveWay(now) }) },
		Reads: identity.Reads(), Leniency: d.leniency,
		MayWrite: func(topic []byte) bool { return c.core().MayWrite(&c.identity, topic) },
		MayRead:  c.mayRead, IsCommand: c.isCommand,
		ExpiryClock: c.expiryClock, Primaries: c.home.primaries.Load,
		WentBack:  func() wire.Commit { return wire.Commit(d.homes[0].wentBack.Load()) },
		ReadsFull: d.homes[0].full.Load, Waits: func(hash uint64) bool { return d.mustWait(&c.identity, hash) },
	}
	if readable := identity.Readable(); len(readable) > 0 {
		config.ResponsePrefix = readable[0]
	}
	if !config.Gateway {
		config.Groups = func() *wire.Map { return d.groups.Now().Map }
	}
	rand.Read(config.Nonce[:])
	d.workers.Add(2) // until its logic is done, and its socket closed
	socket.Charge(identity.Name, c.End)
	d.mu.Lock()
	d.clients[c], d.byName[identity.Name] = struct{}{}, append(d.byName[identity.Name], c)
	d.mu.Unlock()

	h, now := c.seat.Lock()
	group := h.Core.Group().Index
	config.ReadsElsewhere, config.Since = group != 0, d.groups.Now().Extend(since)[group]
	config.Refusal = c.open(now)
	if config.Refusal != nil {
		socket.Dismiss()
	}
	c.logic = mqttconn.New(d.now(), config) // before the core can close it
	h.Unlock()
	c.home.poller.Add(c)
	drive(c)
}

// open has the core admit the client, or returns why its CONNECT must be refused. The hub is locked.
func (c *client) open(now time.Duration) *mqtt.Error {
	core := c.core()
	c.home.learn(core, now)
	conn, refusal := c.seat.Open(now, edge.MQTTTerms, c)
	if refusal != nil {
		return c.reasonOf(refusal, mqtt.Unavailable)
	}
	c.conn = conn
	return nil
}

// reasonOf translates the core's reason for refusing or ending a connection.
func (c *client) reasonOf(err *wire.Error, busy mqtt.Reason) *mqtt.Error {
	if err.Code == wire.CodeBusy {
		return &mqtt.Error{Reason: busy, Text: err.Text}
	}
	why := &mqtt.Error{Reason: mqtt.NotAuthorized, Text: err.Text}
	c.coreRefusal.Store(why)
	return why
}

// mustWait reports whether a CONNECT would replace a connection that is still storing.
func (d *Door) mustWait(identity *edge.Identity, hash uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.byName[identity.Name], func(other *client) bool {
		return other.identity.Role == identity.Role && other.storing.Load() && other.hash.Load() == hash
	})
}

// takeOver ends whichever of two connections of one client the cluster has fenced. One
// at another edge is summoned, and learns of that from its check.
func (d *Door) takeOver(c *client) {
	d.mu.Lock()
	c.home.connections[c.session] = append(c.home.connections[c.session], c)
	fenced := d.sessions[c.key]
	if fenced != nil && fenced.session > c.session {
		fenced = c
	} else {
		d.sessions[c.key] = c
	}
	d.mu.Unlock()
	if fenced != nil {
		fenced.post(func(now time.Duration) { fenced.logic.Replaced(now) })
	}
}

func (d *Door) forget(c *client) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.clients, c)
	if others := slices.DeleteFunc(c.home.connections[c.session], func(other *client) bool { return other == c }); len(others) > 0 {
		c.home.connections[c.session] = others
	} else {
		delete(c.home.connections, c.session)
	}
	name := c.identity.Name
	d.byName[name] = slices.DeleteFunc(d.byName[name], func(other *client) bool { return other == c })
	if len(d.byName[name]) == 0 {
		delete(d.byName, name)
	}
	if d.sessions[c.key] == c {
		delete(d.sessions, c.key)
	}
}
