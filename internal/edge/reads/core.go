// Package reads is the side of an edge that serves readers, without I/O.
//
// The edge follows the end of the log once, for all the prefixes that its
// readers wait on (feed.go), so an idle reader costs only memory. A reader that
// is behind is served by scans, on other links and from every backup (scan.go).
// No answer says that a reader has caught up until a barrier has gone through
// the log (proof.go), since no replica can know that it is current. A client's
// first records wait for one too, or they might have been discarded long before.
// Whether a record has expired is judged here too, for every door (expiry.go).
// A gateway may also wait without reading, and be woken when it has a record (listener.go, stem.go, lead.go).
// However it waits, it is woken only as fast as the cluster can serve it (wakequeue.go, reserve.go, wakerate.go).
//
// A Core is not safe for concurrent use. Every method takes the time on the
// host's monotonic clock. The edge's own core has checked each reader's rights.
package reads

import (
	"cmp"
	"container/heap"
	"container/list"
	"fmt"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// MaxWait bounds how long a read waits for a record. It is less than the
// silence after which an edge closes a connection.
const MaxWait = 25 * time.Minute

// A Link names one connection to a replica.
type Link struct {
	ID      uint64 // from 1, and never used again
	Replica int
	Feed    bool // its frames are kept for long, so the host must not reuse their memory
}

// A Host is a Core's network. Its methods must neither block nor call the Core.
type Host interface {
	// Send sends frames, which it must not keep. The first call for a link dials it.
	Send(link Link, frames []byte)
	// Close ends a link. Whatever the host still reports of it is ignored.
	Close(link Link)
	// Barrier sends the primary a barrier, and later calls Confirmed.
	Barrier()
	// HandOver asks the log for permits, and later calls Permitted. It may keep the list.
	HandOver(list wire.HandOver)
}

// A Sink is a door's side of a Client. Its methods must neither block nor call the Core.
type Sink interface {
	// Deliver hands over an answer. The next comes only after Core.Taken.
	Deliver(*Answer)
	// Drop wants back an answer that takes too long, if need be by ending the connection.
	// The door still calls Taken and Close.
	Drop()
	// Acked returns how many bytes the client's connection has carried to it.
	Acked() uint64
}

// Config describes a Core.
type Config struct {
	Replicas int
	Seed     uint64
	// FeedBytes of recent records are kept for readers between two requests. 0 means 32 MiB.
	FeedBytes int
	// AnswerBytes is about the size of an answer, and half that of one to a reader
	// that is far behind. 0 means 1 MiB, which is the most.
	AnswerBytes int
	// WakeRate bounds the gateways that it wakes in a second, so that a simulation needs few. 0 leaves that to what the cluster can serve.
	WakeRate float64
}

// Stats describe a Core. The last seven are totals since it started.
type Stats struct {
	Readers   int    `json:"readers"`          // unanswered reads
	Watched   int    `json:"watched_prefixes"` // that the edge follows
	Listeners int    `json:"listeners"`        // registrations of gateways that wait to be woken
	Leads     int    `json:"leads"`            // those that a record may be brought to
	Unwoken   int    `json:"wake_ups_waiting"`
	WakeRate  int    `json:"wake_rate"`  // that it allows, a second
	HeldBytes int    `json:"read_bytes"` // for scans and answers not yet taken
	Scans     uint64 `json:"scans"`
	ReadAhead uint64 `json:"scans_ahead"`
	FeedBytes uint64 `json:"feed_bytes"`
	Barriers  uint64 `json:"barriers"`
	Woken     uint64 `json:"listeners_woken"`
	Brought   uint64 `json:"commands_brought"` // as wake-ups
	Dropped   uint64 `json:"readers_dropped"`
}

// A Core serves the readers of one edge.
type Core struct {
	config Config
	host   Host
	now    time.Duration
	stats  Stats

	replicas replicas
	proof    proof
	feed     feed
	scans    scans
	outage   linkOutage
	expiry   expiry
	permits  permits
	withheld wire.Withheld
	revoked  recentlyRevoked
	lastID   uint64 // of a link or a request on one

	generation uint8     // the group's latest: see split.go
	groups     *wire.Map // as of that generation

	board     Board
	stems     stems
	listeners listeners
	wakeQueue wakeQueue
	reserve   reserve
	uses      uses
	dialQueue wakeQueue // see dialrate.go
	dialRate  dialRate
	dialsNext bool // see sendWakeUps
	wakeRate  wakeRate

	timers   timers    // every reader
	blocked  []*reader // await a barrier, or the feed's reaching one
	laggards laggards
	queued   []*reader // await memory, in order
	held     int       // bytes: see Stats.HeldBytes
	leaving  int       // of those, in answers that have been dropped and not yet taken
	untaken  list.List // of *Answer, oldest first
	slow     slowRoom
	frames   []byte // scratch space
}

// New returns a core that knows of no replica until Tick.
func New(config Config, host Host) *Core {
	config.FeedBytes, config.AnswerBytes = cmp.Or(config.FeedBytes, 32<<20), cmp.Or(config.AnswerBytes, usualAnswer)
	c := &Core{config: config, host: host, wakeRate: newWakeRate(cmp.Or(config.WakeRate, math.Inf(1))), uses: firstUses}
	c.board.hasher, c.listeners.byPrefix.hasher = prefixHasher(config.Seed), prefixHasher(config.Seed)
	c.dialRate = dialRate{perSecond: firstDialRate, credit: dialBurst}
	c.replicas.shunned, c.replicas.mutes = make([]time.Duration, wire.MaxReplicas), make([]mute, wire.MaxReplicas)
	c.replicas.turn = int(config.Seed % uint64(config.Replicas))
	c.scans = scans{
		links: make([]Link, wire.MaxReplicas), load: make([]int, wire.MaxReplicas),
		heard: make([]time.Duration, wire.MaxReplicas), asked: map[uint64]*piece{},
	}
	return c
}

// A Client is one connection that reads.
type Client struct {
	sink    Sink
	reader  *reader // of its latest Fetch, until that has had its last answer
	answer  *Answer // not yet taken
	barrier uint64  // the first that counts for it
	fetchID uint64  // of its latest Fetch
	left    lastPlace
	closed  bool
	// doubted says that it may start at a new position, or was refused as truncated, and that no
	// replica has served it since. Only one can say what it skips: the feed does not know.
	doubted bool
	// unfetched says that a replica has waited for the archive's store on its behalf, and none has served it since.
	unfetched bool

	// Its records come from a source that has reached least, the commit number of barrier passed.
	passed             uint64
	least, lastDiscard wire.Commit
	began              time.Duration // when it came to need that barrier
}

// NewClient returns a client that has yet to ask for anything.
func NewClient(sink Sink) *Client { return &Client{sink: sink} }

// A Request is a read that the edge has permitted. The Core keeps its prefix.
type Request struct {
	wire.Fetch
	// Gateway says that the reader is a device, which is never given the payload of a record that has expired.
	Gateway bool
	// Plain says that its client knows neither headers, expiries nor places. NoNotices says that it could take
	// a notice for a command. Either way, a gateway gets nothing for a record that has expired.
	Plain, NoNotices bool
	// Listed is as in wire.Handing.
	Listed bool
	// MaxPacket, unless 0, is the size above which its door leaves a record out.
	MaxPacket int
	// Fresh holds back all records until a barrier sent after this request has returned,
	// even if it is not its client's first.
	Fresh bool
	// Placed says that it may start at a named position that was just made. Only a
	// replica that has applied that knows whether to say wire.Delivery.Released.
	Placed bool
	// Once says that its client will ask nothing else: see wire.Collect.
	Once bool
	// Merged says that its client reads every group, as they were at Generation. SplitAt is the commit number of that split.
	Merged  bool
	SplitAt wire.Commit
	// OneGroup says that it is a gateway's, and was permitted while the cluster had a single group.
	OneGroup bool
	// Revocations is what Cluster.Revocations would have been when it was permitted.
	Revocations uint64
}

// Refusal returns the answer that refuses the request.
func (r *Request) Refusal(result wire.Result) wire.Message {
	return &wire.Delivery{ID: r.ID, Result: result, Through: r.After}
}

// Ask starts a read. It replaces the client's last.
func (c *Core) Ask(now time.Duration, client *Client, request *Request) {
	defer c.begin(now)()
	if request.Once {
		c.collects(request.Reader, request.Prefix)
	}
	c.ask(client, request, now)
}

// ask counts records' lives from askedAt, which must not lie before the client sent its request.
func (c *Core) ask(client *Client, request *Request, askedAt time.Duration) {
	late := request.ID <= client.fetchID && client.fetchID != 0
	if client.closed || late {
		return
	}
	client.fetchID = request.ID
	c.withdraw(client)
	if client.reader != nil {
		c.end(client.reader)
	}
	// A new client's position may have been made on any connection.
	client.doubted = client.doubted || request.Placed || client.barrier == 0 && request.Made != 0
	client.left.complete(&request.Fetch)
	r := newReader(c.now, client, request)
	r.askedAt = askedAt
	if client.barrier == 0 || r.Fresh {
		client.barrier = c.proof.asked + 1
		client.passed, client.began = 0, c.now
		c.proof.wanted = true
	}
	client.reader = r
	heap.Push(&c.timers, r)
	c.step(r)
}

// Continue lets a client's Fetch be answered up to this ID.
func (c *Core) Continue(now time.Duration, client *Client, id uint64) {
	defer c.begin(now)()
	if r := client.reader; r != nil && id > r.allowed {
		r.allowed = id
		c.step(r)
	}
}

// Close ends a client's reads. It may be repeated.
func (c *Core) Close(now time.Duration, client *Client) {
	defer c.begin(now)()
	client.closed = true
	c.withdraw(client)
	if client.reader != nil {
		c.end(client.reader)
	}
}

// Frame takes a frame from a link, and keeps it. After an error the host closes
// the link and calls Down.
func (c *Core) Frame(now time.Duration, link Link, frame wire.Frame) error {
	if frame.Type() != wire.TypeDelivery {
		return nil // a new link first brings the replica's state
	}
	var m wire.Delivery
	if err := m.Decode(frame.Body()); err != nil {
		return err
	}
	defer c.begin(now)()
	c.outage.answered(link)
	switch link {
	case c.feed.link:
		return c.fed(&m, cap(frame))
	case c.scans.links[link.Replica]:
		p := c.scans.asked[m.ID]
		if p == nil || p.replica != link.Replica {
			return fmt.Errorf("%w: an answer to read %d, which was not asked for", wire.ErrMalformed, m.ID)
		}
		c.scanned(p, &m, frame)
	}
	return nil
}

// Down reports that a link has ended, or could not be made.
func (c *Core) Down(now time.Duration, link Link) {
	defer c.begin(now)()
	c.outage.failed(now, link)
	c.fail(link)
}

func (c *Core) fail(link Link) {
	var silence time.Duration
	switch link {
	case c.feed.link:
		if c.feed.asked != 0 {
			silence = c.now - c.feed.askedAt
		}
		c.replicas.linkFailed(c.now, link.Replica, silence)
		c.leaveFeedLink()
	case c.scans.links[link.Replica]:
		if c.scans.load[link.Replica] > 0 {
			silence = c.now - c.scans.heard[link.Replica]
		}
		c.replicas.linkFailed(c.now, link.Replica, silence)
		c.leaveScanLink(link.Replica)
	}
}

// Tick gives the edge's picture of the cluster, which the Core keeps. The host
// calls it many times a second.
func (c *Core) Tick(now time.Duration, cluster Cluster) {
	defer c.begin(now)()
	wasCutOff := c.replicas.CutOff
	wentBack := cluster.Commit < c.replicas.Commit
	resized := cluster.Lineup != c.replicas.Lineup
	c.replicas.observe(now, cluster)
	c.learnGeneration(cluster.Generation, cluster.Map)
	if resized {
		c.leaveLineup()
	}
	c.expiry.counted(now, &cluster)
	c.learnWithheld(&cluster)
	c.revoked.note(now, cluster.Revoked, cluster.Revocations)
	if wentBack {
		c.forgetHistory()
	}
	c.reviewStems()
	c.tendListeners(cluster.Revoked)
	c.releaseStandbys()
	c.wakeRate.review(now)
	c.dialRate.review(now)
	c.proof.wanted = c.proof.wanted || c.wakeQueue.count+c.reserve.count > 0 // the rate goes by its trips
	c.watchFeed()
	c.watchScans()
	if c.replicas.CutOff && !wasCutOff {
		c.stepAll(slices.Clone(c.timers))
	}
	for len(c.timers) > 0 && c.timers[0].due <= now {
		c.step(c.timers[0]) // which sets a later time, or ends it
	}
	c.judgeWaiting()
	c.giveUpOnPermits()
	c.dropStalled()
}

// leaveLineup ends the links to replicas that others have replaced, and forgets what was held against them.
func (c *Core) leaveLineup() {
	clear(c.replicas.shunned)
	clear(c.replicas.mutes)
	c.leaveFeedLink()
	for index, link := range slices.Clone(c.scans.links) {
		if link.ID != 0 {
			c.leaveScanLink(index)
		}
	}
}

// forgetHistory follows a log that has gone back. All that the edge knew of its end is void.
func (c *Core) forgetHistory() {
	c.proof.void = max(c.proof.void, c.proof.number)
	c.proof.number, c.proof.commit, c.proof.knew = 0, 0, 0
	c.restartFeed()
	for _, r := range c.timers {
		c.goBack(r)
	}
	c.stepAll(slices.Clone(c.timers))
}

// Stats describes the core.
func (c *Core) Stats() Stats {
	s := c.stats
	s.Readers, s.Watched, s.HeldBytes, s.Barriers = len(c.timers), c.feed.watching(), c.held+c.slow.bytes, c.proof.asked
	s.Leads = c.listeners.leads
	s.Listeners, s.Unwoken = c.listeners.count(), c.wakeQueue.count+c.reserve.count+c.dialQueue.count+len(c.listeners.held)
	if s.Woken > 0 { // the figures of all groups are added up
		s.WakeRate = int(c.wakeRate.perSecond)
	}
	return s
}

// begin starts an event, and returns what ends it.
func (c *Core) begin(now time.Duration) (finish func()) {
	c.now = now
	return c.finish
}

// finish starts whatever the event has made possible.
func (c *Core) finish() {
	c.sendWakeUps()
	c.askFeed()
	c.admitQueued()
	c.askBarrier()
	c.askPermits()
}

func (c *Core) newLink(replica int, feed bool) Link {
	c.lastID++
	return Link{ID: c.lastID, Replica: replica, Feed: feed}
}

// timers is a heap of readers by when they are next due.
type timers []*reader

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].due < t[j].due }

func (t timers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].timer, t[j].timer = i, j
}

func (t *timers) Push(x any) {
	r := x.(*reader)
	r.timer, *t = len(*t), append(*t, r)
}

func (t *timers) Pop() any {
	last := len(*t) - 1
	r := (*t)[last]
	(*t)[last], *t = nil, (*t)[:last]
	return r
}
