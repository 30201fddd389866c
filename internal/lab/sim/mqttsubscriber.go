package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// mqttFilters overlap, and lie in mqttPrefix. The last reads all of that, and matches no topic.
var mqttFilters = []string{"a/#", "a/+", "a/0", "a/1", "a/+/none"}

const mqttPrefix = "a/"

// matches is the oracle's own idea of those filters.
func matches(filter string, topic []byte) bool {
	return filter == string(topic) || (filter == "a/#" || filter == "a/+") && bytes.HasPrefix(topic, []byte(mqttPrefix))
}

// An mqttSubscriber is the part of an mqttClient that gets records.
type mqttSubscriber struct {
	filters []string             // that it wants
	givenUp []string             // that its session may still have
	holds   bool                 // the cluster is told that it follows mqttPrefix
	got     map[wire.Commit]bool // nil in a client that does not subscribe
	// gotHere is what its connection has brought, or nil once that has ended a subscription.
	gotHere map[wire.Commit]bool
	gotLast map[wire.Commit]bool // what has come since finishMQTT began to wait
}

func (c *mqttClient) becomeSubscriber() {
	c.Version, c.identity.Follow, c.got = mqtt.V5, []string{mqttPrefix}, map[wire.Commit]bool{}
}

// tellOfHold tells the cluster what the subscriber was issued to follow. It leaves the register's mark as it is.
func (c *mqttClient) tellOfHold() {
	c.holds = true
	c.w.command(broker.AppendFollow(nil, math.MaxUint64, broker.RegisterMark{}, []broker.Follower{{Name: c.identity.Name, Issued: 1, Prefixes: c.identity.Follow}}))
}

// changeFilters now and then adds a filter or gives one up. In the end the subscriber reads all of its prefix, or the disk could stay full.
func (c *mqttClient) changeFilters() {
	w := c.w
	switch filter := pick(w.rand, mqttFilters...); {
	case c.got == nil || w.oracle.reference.Format() < wire.Format5:
	case w.healed:
		if !slices.Contains(c.filters, "a/#") {
			c.setFilters(append(c.filters, "a/#"))
		}
	case !c.holds && w.chance(0.02):
		c.tellOfHold()
	case !w.chance(0.1):
	case !slices.Contains(c.filters, filter):
		c.setFilters(append(c.filters, filter))
	case len(c.filters) > 1:
		if w.count("mqtt: filter given up", 1); c.once != nil {
			c.once.giveUp(filter, c.filters)
		}
		c.setFilters(slices.DeleteFunc(slices.Clone(c.filters), func(other string) bool { return other == filter }))
	}
}

func (c *mqttClient) setFilters(filters []string) {
	c.givenUp = slices.DeleteFunc(slices.Concat(c.givenUp, c.filters), func(filter string) bool { return slices.Contains(filters, filter) })
	if c.filters = filters; c.open {
		c.subscribe()
	}
}

// subscribe brings the session's subscriptions up to date.
func (c *mqttClient) subscribe() {
	if c.dashboard != nil {
		c.askForRetained()
	}
	if c.latest != nil {
		c.link.send(c.Subscribe(1, 1, membersFilter))
	}
	if c.got == nil || c.latest != nil {
		return
	}
	if c.once != nil {
		c.link.send(c.Subscribe(60000, 2|mqtt.OptionNoRetained, c.filters...))
	}
	for i, filter := range c.givenUp {
		c.gotHere = nil
		c.link.send(c.Unsubscribe(61000+uint16(i), filter))
	}
	if c.once != nil {
		return
	}
	for i, filter := range c.filters {
		c.link.send(c.Subscribe(60000+uint16(i), 1|mqtt.OptionNoRetained, filter))
	}
}

// recordOf finds the record of a message by its commit number.
func (c *mqttClient) recordOf(p *mqttclient.Packet) *write {
	value, _ := p.Properties.User("harrowgate-commit")
	commit, _ := strconv.ParseUint(string(value), 10, 64)
	found := c.w.oracle.between([]byte(p.Topic), wire.Commit(commit-1), wire.Commit(commit))
	if len(found) != 1 || !bytes.Equal(found[0].Payload, p.Payload) {
		c.w.failf("%s was sent a record %d that did not take effect", c.identity.Name, commit)
	}
	return found[0]
}

// checkHandedOver requires that packets which an edge is writing have no expired record, and say which records will expire.
func (c *mqttClient) checkHandedOver(packets []byte, last *mqttUnreleased) {
	w := c.w
	for p, rest, whole := c.Next(packets); whole; p, rest, whole = c.Next(rest) {
		if c.once != nil {
			c.checkRelease(&p)
			c.checkOneAtATime(&p, last)
		}
		if p.Type != mqtt.Publish || c.identity.Role == edge.Consumer && !p.Retain { // a consumer is sent expired records from the log
			continue
		}
		wr, says := c.recordOf(&p), time.Duration(0)
		for f := range p.Properties.All() {
			if f.ID == mqtt.MessageExpiry {
				says = time.Duration(f.Number) * time.Second
			}
		}
		life := w.expiries.lives[wr]
		if (life != nil) != (says != 0) {
			w.failf("%s is told that record %d lasts for %v, and its life is %+v", c.identity.Name, wr.commit, says, life)
		}
		if life == nil {
			continue
		}
		w.count("mqtt: handed over in time", 1)
		if left := life.ends + w.oracle.mayOutlive(wr) - w.now; left < 0 || says > max(left, time.Second) {
			w.failf("%s is sent record %d to last for %v, and it has %v left", c.identity.Name, wr.commit, says, left)
		}
	}
}

// take checks a message that has arrived.
func (c *mqttClient) take(p *mqttclient.Packet) {
	w, name := c.w, c.identity.Name
	wr := c.recordOf(p)
	commit := wr.commit
	switch {
	case c.gotHere[commit]:
		w.failf("%s was sent record %d twice on one connection", name, commit)
	case c.got[commit] && !p.Dup:
		w.failf("%s was sent record %d again without DUP", name, commit)
	}
	for _, publisher := range w.mqtt {
		if m := publisher.records[commit]; m != nil && !bytes.HasPrefix(p.Properties, m.properties) {
			w.failf("%s was sent record %d with the properties %q, and it was published with %q", name, commit, p.Properties, m.properties)
		}
	}
	w.count("mqtt: record delivered", 1)
	if c.gotHere != nil {
		c.gotHere[commit] = true
	}
	if c.gotLast != nil {
		c.gotLast[commit] = true
	}
	if c.once != nil {
		c.takeOnce(p, wr)
		return
	}
	c.got[commit] = true
	c.link.send(c.Ack(nil, mqtt.PubAck, p.ID))
}

// finishMQTT requires that the subscriber gets every record that it is owed, without standing still, and then ends the clients but the members.
// It has two round trips for each record where other readers have one, since its edge checks the session before it sends an answer on.
func (w *World) finishMQTT() {
	w.finishWills()
	w.finishRetained()
	for _, c := range w.mqtt {
		c.gotLast = map[wire.Commit]bool{}
	}
	var awaited mqttWait
	since, looked := w.now, w.now
	w.await(2*w.readLimit()-comebackLimit, func() string {
		passed := w.now - looked
		looked = w.now
		for _, c := range w.mqtt {
			wr := c.firstMissed()
			switch {
			case wr == nil && c.unreleased() != 0:
				return fmt.Sprintf("%s has had no PUBREL for record %d", c.identity.Name, c.unreleased())
			case wr == nil:
				continue
			case c.waitFor(wr) != awaited:
				awaited, since = c.waitFor(wr), w.now
			case c.once != nil && w.isFullForAnotherReader():
				since += passed // a full disk puts off the commits of QoS 2, unless they would free it
			case w.now-since > comebackLimit:
				w.failf("%s has waited %v for record %d", c.identity.Name, w.now-since, wr.commit)
			}
			return fmt.Sprintf("%s has not been sent record %d", c.identity.Name, wr.commit)
		}
		return ""
	})
	w.mqttFinished = true
	w.closeMQTT(func(c *mqttClient) bool { return c.latest == nil }) // members' positions may still be on their way, and hold a small disk
}

func (w *World) closeMQTT(which func(*mqttClient) bool) {
	for _, c := range w.mqtt {
		if which(c) {
			c.closed()
		}
	}
}

// isFullForAnotherReader reports whether the log says that the disks are full, and no position of MQTT is the one that holds its oldest record.
func (w *World) isFullForAnotherReader() bool {
	positions := w.oracle.reference.Consumers()()
	if len(positions) == 0 || !w.oracle.reference.Stats().Full {
		return false
	}
	oldest := slices.MinFunc(positions, func(a, b broker.Consumer) int { return cmp.Compare(a.Position, b.Position) }).Position
	return !slices.ContainsFunc(positions, func(p broker.Consumer) bool { return p.Position == oldest && isMQTTPosition(p.Name) })
}

// An mqttWait is how far a subscriber has come towards a record. Older ones rightly come first, even if it is not owed them
// or had them on an earlier connection. Each counts once, so neither repeats nor later records can hide a stall.
type mqttWait struct {
	record *write
	older  int // records in gotLast
}

func (c *mqttClient) waitFor(wr *write) mqttWait {
	wait := mqttWait{record: wr}
	for commit := range c.gotLast {
		if commit < wr.commit {
			wait.older++
		}
	}
	return wait
}

// firstMissed returns the oldest record that a subscriber lacks, if there is one.
func (c *mqttClient) firstMissed() (first *write) {
	for _, filter := range c.filters {
		if wr := c.missed(filter, 0, c.w.oracle.lastRecord()); wr != nil && c.got != nil && (first == nil || wr.commit < first.commit) {
			first = wr
		}
	}
	return first
}

// missed returns a record of a filter that a subscriber lacks and the cluster had no right to release, if there is one.
func (c *mqttClient) missed(filter string, after, through wire.Commit) *write {
	for _, wr := range c.w.oracle.between([]byte(mqttPrefix), after, through) {
		if matches(filter, wr.Topic) && !c.got[wr.commit] && !wr.read && !c.w.oracle.mayHaveExpired(wr) {
			return wr
		}
	}
	return nil
}

// filterOf returns the filter of one of the subscriber's positions.
func filterOf(position string) string { return positionFilters[position] }

// positionFilters is made once, since the oracle consults it for each position and unread record of every entry.
var positionFilters = func() map[string]string {
	filters := map[string]string{}
	for _, filter := range mqttFilters {
		filters[wire.MQTTSharedPosition(filter)] = filter
		filters[wire.MQTTSessionPositionOf(mqttClientHash, filter).Name()] = filter
	}
	for _, position := range sharePositions {
		filters[position] = mqtt.Unshared(membersFilter)
	}
	return filters
}()

func isMQTTPosition(name string) bool { return filterOf(name) != "" }

// countsFor reports whether a position holds or releases a record. A subscription's does so only for what its filter
// matches. One that has been retired holds nothing, but may have released what it had passed in the same entry.
func countsFor(position *broker.Consumer, wr *write) bool {
	if filter := filterOf(position.Name); filter != "" {
		return matches(filter, wr.Topic) && (!position.Retired || position.Position >= wr.commit)
	}
	return bytes.HasPrefix(wr.Topic, []byte(position.Prefix))
}

// checkSubscriber follows an entry, and requires that a subscription's position has passed only what its client has.
func (o *oracle) checkSubscriber(position *broker.Consumer) {
	if share := slices.Index(sharePositions, position.Name); share >= 0 {
		o.checkShare(position, share)
		return
	}
	if wr := o.w.mqtt[1].missed(filterOf(position.Name), o.positions[position.Name], position.Position); wr != nil {
		o.w.failf("the position %q passed record %d, which its client has not had", position.Name, wr.commit)
	}
}
