// Package mqttconn is the logic of one MQTT connection at an edge, without I/O. It turns
// a client's packets into requests for the edge's core, and the answers into packets.
//
// Whatever must outlive the connection is in the cluster: the session's held packet ids
// and subscriptions (package broker), and a named position for each subscription. A
// connection has one command at a time on its way through the log, and what arrives
// meanwhile goes into the next. Records and acknowledgements pass only once the cluster has
// said that the connection still has its session (check.go).
//
// After each call on a Conn the host calls Poll, and does what that returns. A Conn
// is not safe for concurrent use. Times are on the host's monotonic clock.
package mqttconn

import (
	"cmp"
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Never is the deadline of a Conn that waits for nothing.
const Never = time.Duration(math.MaxInt64)

// MaxPacket is the size of the largest packet that a client may send.
const MaxPacket = wire.MaxPayload + 512

const (
	// connectPatience is how long a client has to send its CONNECT, and the cluster to grant it.
	connectPatience = 20 * time.Second
	// answerPatience is how long a request may go unanswered. Then the client is sent away,
	// since another edge may still reach the cluster.
	answerPatience = 15 * time.Second
	// retryPause follows a read or a position that was told to retry later.
	retryPause = 200 * time.Millisecond
	// probeEvery is the longest time between two probes.
	probeEvery = 5 * time.Second
	// While maxUnsent bytes of answers wait for the host, no more is read.
	maxUnsent = 16 << 10
)

// Config describes a Conn.
type Config struct {
	// Name is the credential's, and Gateway says that it has that role.
	Name    string
	Gateway bool
	// MayWrite and MayRead tell the credential's rights to a topic and to a prefix.
	MayWrite, MayRead func([]byte) bool
	// Reads says that it may read some prefix. ResponsePrefix is one of those, for its response topics, or empty.
	Reads          bool
	ResponsePrefix string
	// IsCommand reports whether all the topics of a prefix are for commands, which are never retained.
	IsCommand func([]byte) bool
	// ReadsElsewhere says that it reads another group than the one that it writes to.
	ReadsElsewhere bool
	// Groups returns the cluster's groups, for a consumer. It is nil for a client that reads only the first.
	Groups func() *wire.Map
	// Since is a commit number from before the edge answered the TLS handshake. Any later
	// connection of the same client is then logged above it, and so fences this one.
	Since wire.Commit
	Nonce wire.Nonce
	// Lease names this run of the edge: see wire.MQTTRenewal. Issued is when the certificate was.
	Lease, Issued uint64
	Precedents    wire.Precedents // of that certificate
	// ReadsFull reports whether the disk of the group that it reads is full.
	ReadsFull func() bool
	// WentBack, if set, returns wire.Delivery.WentBack without a read, or the highest number while no replica of that group serves.
	WentBack func() wire.Commit
	// ExpiryClock returns the time by which the group that it writes to judges expiries: see wire.Extras.Expiry.
	ExpiryClock func(now time.Duration) uint64
	// Primaries counts the times that the edge has begun to follow a primary of that group: see Conn.Summoned.
	Primaries func() uint64
	// Waits reports whether the CONNECT of a client, by the hash of its identifier, should wait
	// for another connection at this edge that is Storing. It is asked again and again.
	Waits func(client uint64) bool
	// Refusal, if set, answers the CONNECT.
	Refusal *mqtt.Error
	// Room is shared by all of an edge's connections.
	Room *Room
	Leniency
	// Priority is the credential's.
	Priority bool
	// ReadAll, if set, reports after Closed whether the other end of the socket had read every Effects.Write before it closed.
	ReadAll func() bool
	// PushedOut tells the host to call GiveWay. It is called from any goroutine, and must not wait.
	PushedOut func()
}

// Leniency is what an edge's operator allows, to let in devices that would be stuck. Each can hide a loss, so each
// is off by default. See journal/bugs/mqtt-311-bad-message-blocks-client.md and mqtt-session-and-goodbye-can-be-forgotten.md.
type Leniency struct {
	// SkipRefused serves the messages that follow a refused one in MQTT 3.1.1.
	SkipRefused bool
	// EvictSubscribers lets a gateway's new persistent session end an extra one that has subscriptions.
	EvictSubscribers bool
}

// Effects is what the host must do, in this order. It may keep all that is in it.
type Effects struct {
	// Notes are refusals and losses, for the log.
	Notes []Note
	// Missed counts what a subscriber has not been sent, for the metrics.
	Missed [len(MissNames)]int
	// Submit and Positions go to the edge's core. Each gets one answer.
	Submit    *wire.Submit
	Positions []Position
	// Fetches do too. Those with the same Reader replace one another.
	Fetches []Fetch
	// Queries go to their groups' primaries, and are answered through Queried.
	Queries []Query
	// Groups is how many groups the connection knew of when it made those requests, or 0 without Config.Groups.
	Groups int
	// Stopped lists the readers that have ended.
	Stopped []uint32
	// Connected is set once, when the session has been granted. The host should end any
	// other connection of this credential that has the same Client.
	Connected bool
	// Watched changes the count of the connections for which the edge must renew its lease.
	Watched int
	// Write goes to the client.
	Write []byte
	// Break, unless it is 0, is where in Write a new TLS record must begin.
	Break int
	// Expires is when the first command that Write hands over does, or 0.
	Expires time.Duration
	// HangUp closes the socket. Requests may follow until Done.
	HangUp, Done bool
	// Wake is when Poll must be called again.
	Wake time.Duration
}

// A Note says what was done, in words that never vary, and why.
type Note struct {
	What     string
	Why      *mqtt.Error
	Topic    string // of a message that is refused
	Loss     bool   // messages or records are gone, and this may be the only sign of it
	ByClient bool   // the refusal is not the edge's
}

// A Miss is a reason why a subscriber lacks something.
type Miss uint8

const (
	missedGone     Miss = iota // a stretch of records was deleted first
	missedTooLarge             // a record was above its Maximum Packet Size
	missedExpiry               // a consumer got an expired record in MQTT 3.1.1, which cannot mark it
)

// MissNames has a name for each Miss.
var MissNames = [...]string{missedGone: "gone", missedTooLarge: "too_large", missedExpiry: "expiry_unmarked"}

// A Fetch is a read for one subscription.
type Fetch struct {
	Reader uint32
	Group  int
	wire.Fetch
	MaxPacket int // the largest that the client takes, or 0
}

// A Conn is one connection. It reads the client's packets, holds the session, and puts one command at a time into the log.
// Its publisher has what the client sends to the cluster, and its subscriber what the cluster sends to the client.
type Conn struct {
	env
	connState
	publisher  publisher
	subscriber subscriber

	counted int           // bytes, in config.Room
	heard   time.Duration // when the last packet came, or reading went on
	probed  time.Duration // see probe
	paused  bool          // the host was last told not to read

	arriving
	greeting
	watching
	handOver
	commands
	checks
	departure
}

// New returns a connection whose TLS handshake has just ended.
func New(now time.Duration, config Config) *Conn {
	c := &Conn{env: env{config: config, now: now}, heard: now, greeting: greeting{began: now}}
	c.subscriber = subscriber{env: &c.env, conn: &c.connState, checks: &c.checks, owner: c}
	c.publisher = publisher{env: &c.env, conn: &c.connState, owner: c, deliveries: &c.subscriber}
	return c
}

// Client returns a hash of the client identifier, once the CONNECT has come.
func (c *Conn) Client() uint64 { return c.client }

// Session returns the commit number of the CONNECT, or 0 until that is granted.
func (c *Conn) Session() wire.SessionID { return c.session }

// WantsBytes reports whether the host should read from the client. Once the connection
// takes no more packets, what it reads is ignored.
func (c *Conn) WantsBytes() bool {
	return c.deaf || len(c.out.Write) < maxUnsent && c.subscriber.changesHaveRoom() && c.publisher.inboxHasRoom()
}

// Receive takes bytes from the client, and keeps none of them.
func (c *Conn) Receive(now time.Duration, data []byte) {
	c.now, c.heard = now, now
	if c.deaf || c.done {
		return
	}
	err := c.gather(data)
	if err == nil {
		err = c.countBytes()
	}
	if err != nil {
		c.end(err)
	}
}

// Delivered takes the answer to one of Effects.Fetches, with its records in runs, and keeps none of it.
func (c *Conn) Delivered(now time.Duration, m *wire.Delivery, records ...[]byte) {
	c.now = now
	c.subscriber.takeDelivery(m, records...)
}

// Positioned takes the answer to one of Effects.Positions.
func (c *Conn) Positioned(now time.Duration, m *wire.Positioned) {
	c.now = now
	c.subscriber.takePositioned(m)
}

// Queried takes the answer to one of Effects.Queries, or nil if there was none, and the expiry clock of its group. It keeps none of the answer.
func (c *Conn) Queried(now time.Duration, id uint64, a *wire.Answer, expiryClock uint64) {
	c.now = now
	c.subscriber.takeRetained(id, a, expiryClock)
}

// HasUnsent reports whether records that a reader was delivered have yet to be given to Effects.Write.
func (c *Conn) HasUnsent(reader uint32) bool {
	return c.subscriber.hasUnsent(reader)
}

// GiveBack forgets a reader's unsent records, since others need the memory. They wait for the client's
// PUBACKs or for a check, and are read again once that wait is over.
func (c *Conn) GiveBack(reader uint32) {
	c.subscriber.giveBack(reader)
}

func (c *Conn) takePackets(data []byte) (rest []byte, err *mqtt.Error) {
	for !c.deaf {
		size, err := mqtt.Size(data, MaxPacket)
		if err != nil || size == 0 || size > len(data) {
			return data, err
		}
		var p mqtt.Packet
		err = p.Decode(data[:size], c.writer.Version)
		if c.writer.Version == 0 {
			c.writer.Version = p.Version
		}
		if err == nil {
			err = c.takePacket(&p)
		}
		if err != nil {
			return nil, err
		}
		data = data[size:]
	}
	return nil, nil
}

func (c *Conn) takePacket(p *mqtt.Packet) *mqtt.Error {
	if c.greeted == (p.Type == mqtt.Connect) {
		return mqtt.Errorf(mqtt.ProtocolError, "a connection begins with its only CONNECT")
	}
	if c.ending && p.Type != mqtt.Disconnect && (p.Type != mqtt.Publish || p.QoS > 0) {
		return nil // the client sends it again on its next connection
	}
	c.spoke = c.session != 0
	switch p.Type {
	case mqtt.Connect:
		return c.connect(p)
	case mqtt.Publish:
		return c.publisher.publish(p)
	case mqtt.PubRel:
		c.publisher.takePubRel(p.ID)
	case mqtt.PubAck, mqtt.PubRec, mqtt.PubComp:
		c.subscriber.takeAcknowledgement(p)
	case mqtt.Subscribe, mqtt.Unsubscribe:
		return c.subscriber.queueChange(p)
	case mqtt.PingReq:
		c.pings++
		c.makeUpForSummons()
	case mqtt.Disconnect:
		c.persistent = c.persistent && (!p.HasSessionExpiry || p.SessionExpiry > 0)
		c.setExpiry(p)
		c.goodbye = p.Reason == mqtt.Success
		c.justLeft = c.goodbye && !c.ending
		c.end(nil)
	default:
		return mqtt.Errorf(mqtt.ProtocolError, "a client may not send a packet of type %d", p.Type)
	}
	return nil
}

// Poll returns what is due.
func (c *Conn) Poll(now time.Duration) Effects {
	c.now, c.out.Wake = now, Never
	if c.done {
		return Effects{Done: true, Wake: Never}
	}
	c.justLeft = c.subscriber.finishAtGoodbye(c.justLeft)
	c.out.Groups = c.subscriber.followSplits()
	c.watchClient()
	c.probe()
	if !c.ending || c.now < c.drainedBy {
		c.subscriber.work()
		c.stayInUse()
		c.publisher.refuseAtLimit()
		c.sendCommand()
		c.reopen()
	}
	for ; c.pings > 0 && c.session != 0; c.pings-- {
		c.out.Write = c.writer.PingResp(c.out.Write)
	}
	if c.hungUp {
		c.out.Write = nil
	}
	if c.ending {
		c.finish()
	}
	_ = c.countBytes() // only Receive adds to them
	out := c.out
	c.out = Effects{}
	c.paused = !c.WantsBytes()
	return out
}

// watchClient ends a connection that is silent for longer than it has promised.
func (c *Conn) watchClient() {
	if c.paused {
		c.heard = c.now
	}
	switch {
	case c.ending:
	case c.session == 0 && c.wakeAt(c.began+connectPatience):
		c.abort(mqtt.Errorf(mqtt.Unavailable, "no session was made in %v", connectPatience))
	case c.session != 0 && c.publisher.closesToRefuse():
		c.dismiss(nil)
	case c.session != 0 && c.keepAlive > 0 && c.wakeAt(c.heard+c.keepAlive*3/2):
		c.publisher.dropUnacknowledged()
		c.end(mqtt.Errorf(mqtt.Silent, "nothing came for one and a half times the keep-alive of %v", c.keepAlive))
	}
}

// probe sends PINGRESPs to a client that is not read because its messages are put off. They
// answer the pings that lie behind those, and the write fails if the client has gone.
func (c *Conn) probe() {
	every := min(cmp.Or(c.keepAlive/2, probeEvery), probeEvery)
	switch {
	case c.ending || c.WantsBytes() || !c.command.hasMessagesPutOff():
		c.probed = c.now
	case c.wakeAt(c.probed + every):
		c.probed = c.now
		c.pings++
	}
}
