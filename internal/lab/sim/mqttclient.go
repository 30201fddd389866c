package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An mqttClient has a persistent session, and behaves as real ones do: as a publisher it ignores Session
// Present and the receive maximum, uses a packet id again as soon as it may, and gives up
// on a connection that is slow. As a subscriber it heeds Session Present.
type mqttClient struct {
	w *World
	mqttclient.Codec
	identity edge.Identity
	device   *device // stands for it in the oracle's records
	template *write  // its payloads begin with that write's index

	qos       uint8
	identical bool // so are all its payloads
	shuffles  bool // what it sends again
	eager     bool // it sends before the CONNACK
	stays     bool // a story has it keep its connection, and make no other
	window    int
	omitsDUP  bool // when it sends a message again, as Paho for Python can
	// tags says that its messages have properties and a tag, once the cluster takes those. It then also
	// publishes again after its PUBREL, as Paho for Python can.
	tags bool

	messages    []*mqttMessage // all that it has published
	outstanding []*mqttMessage
	stored      int // records
	received    int // messages that have been acknowledged
	lastStored  int
	records     map[wire.Commit]*mqttMessage // unless they are identical

	link    *mqttLink
	open    bool // it may send
	granted bool
	heard   time.Duration
	pinged  time.Duration

	keepAlive uint16
	will      *willModel // nil in a client that sets none
	clientID  string
	latest    map[string]wire.Commit // by gateway, in a member of a shared subscription; otherwise nil
	gone      map[wire.Commit]bool   // the records that had gone when a member first got a later one of their gateway
	once      *exactlyOnce           // nil unless it subscribes at QoS 2
	awayUntil time.Duration
	retains   bool       // its messages have RETAIN
	dashboard *dashboard // nil in a gateway

	mqttSubscriber
}

type mqttMessage struct {
	number       int
	id           uint16
	received     bool // it has had its PUBACK or PUBREC
	sent, stored int
	tagged       bool
	properties   mqtt.PropertyList // that are to be stored
	lasts        time.Duration     // its Message Expiry Interval, if it has one
}

const mqttClientID = "device"

var mqttClientHash = xxh3.HashString(mqttClientID)

// startMQTT adds the MQTT clients. The second also subscribes.
func (w *World) startMQTT() {
	for i := range w.mqttClients {
		c := w.addMQTTClient()
		c.Version, c.qos, c.window = pick(w.rand, mqtt.V311, mqtt.V5), pick[uint8](w.rand, 2, 2, 2, 1), pick(w.rand, 1, 4, 20, 40)
		c.shuffles, c.eager, c.identical = w.chance(0.3), w.chance(0.5), c.qos == 2 && w.chance(0.5)
		if i == 1 && !w.plan.Group.Several() { // with several groups a gateway may follow only commands
			c.becomeSubscriber()
			if w.chance(0.3) {
				c.subscribeAtQoS2()
			}
		}
		c.omitsDUP, c.tags = w.chance(0.3), c.Version == mqtt.V5 && !c.identical && w.chance(0.5)
		w.self.every(pick(w.rand, 30*ms, 100*ms, 300*ms), c.tick)
	}
	if w.mqttClients > 0 && w.chance(0.5) {
		w.self.every(100*ms, w.addWillClient().comeAndGo)
	}
	if w.mqttClients > 0 && !w.plan.Group.Several() && w.chance(0.5) {
		w.mqtt[0].retains, w.mqtt[len(w.mqtt)-1].retains = w.chance(0.5), true
		w.addDashboard()
		w.addMembers(pick(w.rand, 0, 2, 3))
	}
}

// addMQTTClient returns one that does nothing by itself.
func (w *World) addMQTTClient() *mqttClient {
	c := &mqttClient{w: w, Codec: mqttclient.Codec{Version: mqtt.V5}, identity: edge.Identity{Name: w.gatewayName(fmt.Sprint("mqtt", len(w.mqtt))), Role: edge.Gateway}, qos: 2, keepAlive: 60, clientID: mqttClientID}
	c.records, c.filters = map[wire.Commit]*mqttMessage{}, []string{"a/+"}
	c.device = &device{w: w, cred: &credential{name: c.identity.Name}}
	c.template = w.oracle.newWrite(c.device, "a/0")
	w.mqtt = append(w.mqtt, c)
	return c
}

func (c *mqttClient) tick() {
	w := c.w
	awaits := !c.granted || len(c.outstanding) > 0
	switch {
	case w.mqttFinished:
	case c.link == nil:
		c.link, c.heard = w.dialMQTT(c), w.now
	case c.link.server.dead, !w.healed && (awaits && w.now-c.heard > 500*ms || w.chance(0.05)):
		c.closed()
	default:
		c.ping()
	}
	c.changeFilters()
	if w.healed {
		return
	}
	if !c.identical && w.chance(0.01) {
		w.count("mqtt: client lost its state", 1)
		c.closed()
		c.outstanding = nil
	}
	count := min(c.window-len(c.outstanding), pick(w.rand, 0, 1, 1, 3, 30))
	if w.plan.DiskBudget > 1<<20 && !c.tags && w.chance(0.003) { // a session remembers too few tags for such a burst
		w.count("mqtt: burst beyond what is read ahead", 1)
		count = 400
	}
	for ; count > 0 && (w.plan.DiskBudget > 1<<20 || len(c.messages) < 100); count-- {
		c.publish()
	}
}

func (c *mqttClient) ping() {
	if c.granted && c.w.now-c.pinged > time.Second {
		c.pinged = c.w.now
		c.link.send(mqttclient.Ping)
	}
}

func (c *mqttClient) publish() {
	m := &mqttMessage{number: len(c.messages), id: 1}
	for slices.ContainsFunc(c.outstanding, func(other *mqttMessage) bool { return other.id == m.id }) {
		m.id++
	}
	if m.tagged = c.tags; m.tagged {
		m.properties = mqttclient.Codec{}.WithUser("number", strconv.Itoa(m.number)).With(mqtt.Field{ID: mqtt.CorrelationData, Value: []byte{0, byte(m.number)}}).Properties
	}
	// Only listeners and the MQTT subscriber expect to lack a record that has expired.
	if m.tagged && c.w.expiries.dice != nil && !slices.ContainsFunc(c.w.consumers, func(f *follower) bool { return f.identity.Role == edge.Gateway }) {
		m.lasts = pick(c.w.expiries.dice, 0, time.Second, 2*time.Second, longLife)
	}
	c.messages, c.outstanding = append(c.messages, m), append(c.outstanding, m)
	if c.open {
		c.send(m)
	}
}

func (c *mqttClient) send(m *mqttMessage) {
	if m.received {
		c.link.send(c.Ack(nil, mqtt.PubRel, m.id))
		return
	}
	payload := slices.Clone(c.template.Payload[:4])
	if !c.identical {
		payload = binary.LittleEndian.AppendUint32(payload, uint32(m.number))
	}
	m.sent++
	codec := mqttclient.Codec{Version: c.Version, Properties: m.properties}
	if m.tagged {
		codec = codec.WithUser("harrowgate-tag", strconv.Itoa(m.number+1))
	}
	if m.lasts != 0 {
		codec = codec.With(mqtt.Field{ID: mqtt.MessageExpiry, Number: uint32(m.lasts / time.Second)})
	}
	packet := codec.Publish(nil, c.qos, m.id, "a/0", payload)
	if c.retains {
		mqttclient.MarkRetained(packet)
	}
	if m.sent > 1 && !c.omitsDUP {
		mqttclient.MarkRepeat(packet)
	}
	c.link.send(packet)
}

func (c *mqttClient) opened() {
	c.link.send(c.Connect(c.clientID, c.dashboard == nil, c.keepAlive))
	c.gotHere = map[wire.Commit]bool{}
	if c.eager {
		c.resume()
	}
}

func (c *mqttClient) resume() {
	c.open = true
	again := slices.Clone(c.outstanding)
	if c.shuffles {
		c.w.rand.Shuffle(len(again), func(i, j int) { again[i], again[j] = again[j], again[i] })
	}
	for _, m := range again {
		if m.tagged && m.received && c.w.chance(0.5) {
			c.w.count("mqtt: published again after its PUBREL", 1)
			m.received = false
			c.received--
		}
		c.send(m)
	}
	c.subscribe()
}

func (c *mqttClient) closed() {
	if c.link != nil {
		c.link.leave()
	}
	c.link, c.open, c.granted = nil, false, false
}

func (c *mqttClient) receive(packets []byte) {
	c.heard = c.w.now
	for p, rest, whole := c.Next(packets); whole && c.link != nil; p, rest, whole = c.Next(rest) {
		switch {
		case p.Failed():
			c.closed()
		case p.Type == mqtt.ConnAck:
			if c.granted = true; !p.Present && c.once != nil {
				clear(c.once.held)
			}
			if !c.open {
				c.resume()
			}
		case p.Type == mqtt.Publish && c.dashboard != nil:
			c.checkRetained(&p)
		case p.Type == mqtt.Publish && c.latest != nil:
			c.takeAsMember(&p)
		case p.Type == mqtt.PubRel:
			c.takeRelease(p.ID)
		case p.Type == mqtt.Publish:
			c.take(&p)
		case p.Type == mqtt.PubAck || p.Type == mqtt.PubRec || p.Type == mqtt.PubComp:
			c.acknowledged(&p)
		}
	}
}

func (c *mqttClient) acknowledged(p *mqttclient.Packet) {
	i := slices.IndexFunc(c.outstanding, func(m *mqttMessage) bool { return m.id == p.ID })
	if i < 0 || c.outstanding[i].received != (p.Type == mqtt.PubComp) {
		c.w.failf("%s got a packet of type %d for id %d, which it was not owed", c.identity.Name, p.Type, p.ID)
	}
	m := c.outstanding[i]
	if !m.received {
		m.received = true
		c.received++
	}
	if c.received > c.stored || !c.identical && m.stored == 0 {
		c.w.failf("%s was told that message %d is stored, and it is not", c.identity.Name, m.number)
	}
	if p.Type == mqtt.PubRec {
		c.send(m)
	} else {
		c.w.count("mqtt: message finished", 1)
		c.outstanding = slices.Delete(c.outstanding, i, i+1)
	}
}

func (c *mqttClient) lacking() string {
	switch {
	case len(c.outstanding) > 0:
		return fmt.Sprintf("%s has %d messages unfinished", c.identity.Name, len(c.outstanding))
	case c.identical && c.stored != len(c.messages):
		c.w.failf("%s published %d messages, and %d are stored", c.identity.Name, len(c.messages), c.stored)
	}
	return ""
}
