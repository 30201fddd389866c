package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The oracle for fleet commands holds what the control room is told against what the valves have seen:
//
//   - The log has one record for each recipient, however often a part is sent, and gains none after a cancellation.
//   - No payload reaches another gateway than its recipient, or one that was called expired or cancelled, before or afterwards.
//   - A recipient that is called delivered has had the payload, and one that has never been online is not said to.
//   - A valve passes a command without its payload only if that was cancelled, could expire, or was released.
//   - In the end every valve that has had a command is called delivered, if that is still live or the valve asked for it only once.

func (c *controlRoom) order(id []byte) *order {
	if at := slices.IndexFunc(c.orders, func(o *order) bool { return o.id == string(id) }); at >= 0 {
		return c.orders[at]
	}
	return nil
}

// learn follows a committed command that ends at an offset in its entry, and its answer.
func (c *controlRoom) learn(e vsr.Entry, end int, cmd *wire.Command, frame wire.Frame) {
	var m wire.FleetRequest
	var a wire.FleetAnswer
	c.permits += int(wire.Flag(cmd.Kind == wire.KindHandOver, 1))
	for i := 0; cmd.Kind == wire.KindHandOver && i < wire.HandOver(cmd.Body).Len(); i++ {
		h := wire.HandOver(cmd.Body).At(i)
		if r := c.copies[h.Commit]; r != nil && h.Reader == wire.ReaderOf(wire.KeyOf(r.valve.identity.Name)) {
			r.permits++
		}
	}
	if cmd.Kind != wire.KindFleet || m.Decode(cmd.Body) != nil || a.Decode(frame.Body()) != nil || c.order(m.ID) == nil {
		return
	}
	if len(m.SentBy) > 0 && string(m.SentBy) != string(cmd.Name) {
		if a.Result != wire.NotFound {
			c.w.failf("op %d is about a command of %s, who has sent none, and is answered %v", e.Op, m.SentBy, a.Result)
		}
		return
	}
	o, stored := c.order(m.ID), 0
	for _, r := range o.recipients {
		stored += int(wire.Flag(r.commit != 0, 1))
	}
	if o.closed = o.closed || m.Op == wire.FleetCancel; int(a.Stored) == stored {
		return
	}
	if m.Op != wire.FleetSend || o.closed || o.recipients[m.Part.First].commit != 0 {
		c.w.failf("op %d stores more of %s, which is cancelled or has that part", e.Op, o.id)
	}
	next := e.First()
	for commands, earlier := e.Body()[:end], new(wire.Command); len(commands) > 0; {
		rest, _ := earlier.Next(commands)
		survey, _ := wire.SurveyCommands(commands[:len(commands)-len(rest)]) // it refuses the primary's own, which use one number
		commands, next = rest, next+wire.Commit(max(1, survey.Numbers))
	}
	for i, r := range o.recipients[m.Part.First:][:m.Part.Count] {
		r.commit = next - wire.Commit(m.Part.Count) + wire.Commit(i)
		c.copies[r.commit], r.logTime = r, e.Time
		c.w.logf("%s for %s is record %d, with the expiry %d at clock %d", o.id, r.valve.identity.Name, r.commit, o.expiry, a.Clock)
	}
}

// has reports whether a commit number is that of a fleet command's record.
func (c *controlRoom) has(commit wire.Commit) bool { return c != nil && c.copies[commit] != nil }

// count returns how many of those a topic has, through a commit number.
func (c *controlRoom) count(topic string, through wire.Commit) (n uint64) {
	for commit, r := range c.all() {
		n += uint64(wire.Flag(commit <= through && r.topic() == topic, 1))
	}
	return n
}

// released reports whether one of them has gone that lies under a prefix, and after a commit number.
func (c *controlRoom) released(prefix string, after wire.Commit) bool {
	for commit, r := range c.all() {
		remains := func(left broker.Remaining) bool { return left.Topic == r.topic() && left.First <= commit }
		if commit > after && strings.HasPrefix(r.topic(), prefix) && !slices.ContainsFunc(c.w.oracle.reference.RemainingThrough(commit), remains) {
			return true
		}
	}
	return false
}

func (c *controlRoom) all() map[wire.Commit]*recipient {
	if c == nil {
		return nil
	}
	return c.copies
}

func (r *recipient) topic() string { return "commands/" + r.valve.identity.Name + "/shed" }

// withoutOrders checks the fleet commands among some records, and returns the other records.
func (c *controlRoom) withoutOrders(data []byte) (others []byte) {
	if c == nil {
		return data
	}
	for len(data) > 0 {
		var r wire.Record
		rest, err := r.NextStamped(data)
		if err != nil {
			return append(others, data...)
		}
		if c.copies[r.Commit] != nil {
			c.recipientOf(&r)
		} else {
			others = append(others, data[:len(data)-len(rest)]...)
		}
		data = rest
	}
	return others
}

func (c *controlRoom) recipientOf(record *wire.Record) *recipient {
	r := c.copies[record.Commit]
	if r == nil || string(record.Topic) != r.topic() || (string(record.Payload) == r.order.id) == record.Withheld() ||
		record.HasExtras() && (record.Expiry != r.order.expiry || !bytes.HasSuffix(record.Headers, []byte(r.order.id))) {
		c.w.failf("a reader got %+v, and the log has %+v there", record, r)
	}
	return r
}

// arrived looks at each frame that reaches a valve, whatever its client then does with it.
func (v *valve) arrived(frame wire.Frame) {
	var m wire.Delivery
	if frame.Type() != wire.TypeDelivery || m.Decode(frame.Body()) != nil {
		return
	}
	for data, record := m.Data, new(wire.Record); len(data) > 0; {
		data, _ = record.NextStamped(data)
		v.room.w.logf("%s receives record %d: %q, %+v", v.identity.Name, record.Commit, record.Payload, record.Judgement)
		switch r := v.room.recipientOf(record); {
		case len(record.Payload) == 0:
			v.room.w.count(fmt.Sprint("orders: a notice, cancelled: ", record.Cancelled), 1)
		case r.valve != v:
			v.room.w.failf("%s got the payload of %s for %s", v.identity.Name, r.order.id, r.valve.identity.Name)
		case r.told == wire.FateExpired || r.told == wire.FateCancelled:
			v.room.w.failf("%s got %s after its fate was given as %v", v.identity.Name, r.order.id, r.told)
		default:
			r.arrived = true
		}
	}
}

// check takes a batch at the moment at which the client hands it over.
func (v *valve) check(b *consumer.Batch, sinceFetch time.Duration) {
	c, w := v.room, v.room.w
	for data, record := b.Data, new(wire.Record); len(data) > 0; {
		data, _ = record.NextStamped(data)
		if record.Age(sinceFetch); record.Withheld() {
			continue
		}
		r, at := c.recipientOf(record), w.now
		if v.identity.Speaks < wire.Format5 {
			at -= sinceFetch // the promise ends at the edge
		}
		if r.had = true; r.order.expiry != 0 && r.order.expiredAt != 0 && at > r.order.expiredAt+w.oracle.orderSlack() {
			w.failf("%s was handed %s, %v after the log had passed its expiry", v.identity.Name, r.order.id, at-r.order.expiredAt)
		}
	}
	for _, o := range c.orders {
		for _, r := range o.recipients {
			if r.valve == v && b.After < r.commit && r.commit <= b.Through && !r.had && !o.cancelled && o.expiry == 0 && !r.exposed {
				w.failf("%s passed %s without its payload", v.identity.Name, o.id)
			}
		}
	}
}

// orderSlack is how far the cluster's clock may gain on an edge's while a payload is on its way.
func (o *oracle) orderSlack() time.Duration {
	if o.lostCounts > 0 && (o.stepped || o.blindGain != 0) {
		return longLife // across a total outage the cluster trusts wall clocks, which may be ahead
	}
	return o.w.plan.Peers.Delay + 2*ms + o.w.jumped
}

// learnLimits follows an entry, after which the cluster has some limits.
func (c *controlRoom) learnLimits(e vsr.Entry, limits *broker.Limits) {
	for _, r := range c.all() {
		if !r.exposed && c.w.oracle.overLimit(e, limits, &write{logTime: r.logTime}) {
			r.exposed = true
			for _, f := range c.w.consumers {
				f.expose(e.Last)
			}
		}
	}
}

func (c *controlRoom) checkAnswer(m *wire.FleetRequest, a *wire.FleetAnswer) {
	w, o := c.w, c.order(m.ID)
	for _, other := range c.orders {
		if other.expiredAt == 0 && a.Clock >= other.expiry {
			other.expiredAt = w.now
		}
	}
	if o == nil || m.List == 0 {
		return
	}
	if a.Result != wire.OK {
		return
	}
	counts := a.Counts
	for name, fate := range a.Recipients() {
		r := o.recipients[slices.IndexFunc(c.valves, func(v *valve) bool { return v.identity.Name == string(name) })]
		never := fate == wire.FateExpired || fate == wire.FateCancelled
		switch counts[fate]--; {
		case never && r.arrived, fate == wire.FateDelivered && !r.had, fate == wire.FateMayHaveHad && !r.valve.started,
			fate == wire.FateMissed && !r.exposed, fate == wire.FateCancelled && !o.cancelled, fate == wire.FateExpired && o.expiry == 0, fate == wire.FatePending && m.Op == wire.FleetCancel:
			w.failf("the fate of %s at %s is given as %v, and the truth is %+v", o.id, name, fate, *r)
		case fate != wire.FatePending:
			r.told = fate
		}
		w.count("orders: "+fate.String(), 1)
	}
	if unlisted := slices.Max(counts[:]); unlisted != a.Total-a.Stored || a.Total != valveCount {
		w.failf("%s is counted as %+v, and listed as %q", o.id, a.CommandState, a.Data)
	}
}

// settle waits until every request is answered.
func (c *controlRoom) settle() {
	c.w.await(healLimit, func() string {
		if len(c.requests) > 0 {
			return fmt.Sprintf("the control room has no answer to %+v", c.requests[0])
		}
		return ""
	})
}

func (c *controlRoom) listAll() {
	c.settle()
	for _, o := range c.orders {
		c.list(o)
	}
	c.settle()
}

// finish brings every valve online, and requires that all get past their commands.
func (c *controlRoom) finish() {
	if c == nil {
		return
	}
	c.listAll()
	for _, v := range c.valves {
		v.start()
	}
	c.awaitConfirmations()
	c.listAll()
	for _, o := range c.orders {
		for _, r := range o.recipients {
			if r.had && (!o.cancelled && o.expiry == 0 || r.permits == 1) && r.told != wire.FateDelivered && !r.exposed {
				c.w.failf("%s has confirmed %s, and its fate is given as %v", r.valve.identity.Name, o.id, r.told)
			}
		}
	}
	c.checkHeardInTime()
	c.stopped = true
	for _, v := range c.valves {
		v.stop()
	}
}

func (c *controlRoom) awaitConfirmations() {
	c.w.await(c.w.readLimit()+3*time.Second, func() string {
		for _, o := range c.orders {
			for _, r := range o.recipients {
				if v := r.valve; r.commit != 0 && (v.place.After < r.commit || v.owes || v.confirming != nil && !v.confirming.Done) {
					return fmt.Sprintf("%s has not confirmed %s", v.identity.Name, o.id)
				}
			}
		}
		return ""
	})
}
