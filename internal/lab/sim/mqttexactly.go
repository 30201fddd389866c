package sim

import (
	"slices"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An exactlyOnce is the state of a subscriber at QoS 2. The oracle judges what its program is handed.
type exactlyOnce struct {
	// atRelease says that the program gets a message at its PUBREL, as with Mosquitto, Paho for Python and MQTT.js, and not at its PUBLISH.
	atRelease bool
	repeated  map[uint16]bool   // the ids under which it has had a repeat, which Mosquitto's library would keep
	held      map[uint16]*write // the messages that await their PUBREL, by packet id
	sent      map[uint16]*write // what an edge last published under each id
	ordered   []string          // the filters of its first SUBSCRIBE, whose records must come in order
	latest    wire.Commit       // of those records
}

func (c *mqttClient) subscribeAtQoS2() {
	c.filters = pick(c.w.rand, []string{"a/#"}, []string{"a/0", "a/1"}, []string{"a/1", "a/+"})
	c.once = &exactlyOnce{atRelease: c.w.chance(0.7), held: map[uint16]*write{}, sent: map[uint16]*write{}, ordered: c.filters, repeated: map[uint16]bool{}}
}

// takeOnce requires that the client takes a message at QoS 2 for a repeat exactly if it is one.
func (c *mqttClient) takeOnce(p *mqttclient.Packet, wr *write) {
	held, isRepeat := c.once.held[p.ID]
	switch {
	case p.QoS != 2:
		c.w.failf("%s is sent record %d at QoS %d", c.identity.Name, wr.commit, p.QoS)
	case !isRepeat && c.once.repeated[p.ID]:
		c.w.failf("%s is sent record %d under an id for which it may have kept an earlier repeat", c.identity.Name, wr.commit)
	case isRepeat && held != wr:
		c.w.failf("%s takes record %d for a repeat of record %d", c.identity.Name, wr.commit, held.commit)
	case isRepeat:
		c.once.repeated[p.ID] = true
		c.w.count("mqtt: repeat at QoS 2 recognised", 1)
	case !c.once.atRelease:
		c.handToProgram(wr)
	}
	c.once.held[p.ID] = wr
	c.link.send(c.Ack(nil, mqtt.PubRec, p.ID))
}

// takeRelease answers a PUBREL, also one for an id that the client does not hold.
func (c *mqttClient) takeRelease(id uint16) {
	if wr := c.once.held[id]; wr != nil && c.once.atRelease {
		c.w.count("mqtt: record handed over at its PUBREL", 1)
		c.handToProgram(wr)
	}
	if c.once.held[id] == c.once.sent[id] {
		delete(c.once.sent, id) // the id is free for another record
	}
	delete(c.once.held, id)
	c.link.send(c.Ack(nil, mqtt.PubComp, id))
}

func (c *mqttClient) handToProgram(wr *write) {
	if c.got[wr.commit] {
		c.w.failf("the program of %s gets record %d twice at QoS 2", c.identity.Name, wr.commit)
	}
	c.got[wr.commit] = true
	if !slices.ContainsFunc(c.once.ordered, func(filter string) bool { return matches(filter, wr.Topic) }) {
		return
	}
	if wr.commit < c.once.latest {
		c.w.failf("the program of %s gets record %d after record %d", c.identity.Name, wr.commit, c.once.latest)
	}
	c.once.latest = wr.commit
}

// checkRelease requires that no PUBREL which an edge is writing would hand over an expired record.
func (c *mqttClient) checkRelease(p *mqttclient.Packet) {
	if p.Type == mqtt.Publish {
		c.once.sent[p.ID] = c.recordOf(p)
	}
	wr := c.once.sent[p.ID]
	if life := c.w.expiries.lives[wr]; p.Type == mqtt.PubRel && life != nil && life.ends+c.w.oracle.mayOutlive(wr) < c.w.now {
		c.w.failf("%s is sent the PUBREL of record %d, which has expired", c.identity.Name, wr.commit)
	}
}

// An mqttUnreleased is the last PUBLISH at QoS 2 that a connection has carried, until its PUBREL follows.
type mqttUnreleased struct {
	id     uint16
	record *write
}

// checkOneAtATime requires that a gateway which restarts would lose at most one record. The PUBREL of one that has an expiry may be withheld.
func (c *mqttClient) checkOneAtATime(p *mqttclient.Packet, last *mqttUnreleased) {
	switch {
	case p.Type == mqtt.PubRel && p.ID == last.id:
		*last = mqttUnreleased{}
	case p.Type != mqtt.Publish:
	case last.record != nil && last.id != p.ID && !c.mayBeWithheld(last.record):
		c.w.failf("%s is sent record %d before the PUBREL of record %d", c.identity.Name, c.recordOf(p).commit, last.record.commit)
	default:
		*last = mqttUnreleased{p.ID, c.recordOf(p)}
	}
}

// mayBeWithheld reports whether a record has an expiry, and may have expired or has gone.
func (c *mqttClient) mayBeWithheld(wr *write) bool {
	return c.w.oracle.mayHaveExpired(wr) || c.w.expiries.lives[wr] != nil && c.w.oracle.losses[wr].op != 0
}

// unreleased returns the oldest record whose PUBREL the client is owed, or 0.
func (c *mqttClient) unreleased() (oldest wire.Commit) {
	if c.once == nil {
		return 0
	}
	for _, wr := range c.once.held {
		if !c.mayBeWithheld(wr) && (oldest == 0 || wr.commit < oldest) {
			oldest = wr.commit
		}
	}
	return oldest
}

// giveUp follows the end of one of some filters. Order is no longer owed for a first filter that none of the others covers.
func (e *exactlyOnce) giveUp(ended string, filters []string) {
	e.ordered = slices.DeleteFunc(slices.Clone(e.ordered), func(first string) bool {
		return !slices.ContainsFunc(filters, func(other string) bool { return other != ended && matches(other, []byte(first)) })
	})
}
