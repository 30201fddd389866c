package sim

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/logread"
)

// couriers has the courier of each run of a replica.
type couriers map[*replica.Node]replica.Courier

// startCouriers gives every run of the group's replicas a courier, as the server does.
func (w *World) startCouriers() {
	config := directory.Config{Group: w.index, Groups: w.plan.Group.Count, Period: pick(w.rand, 50*ms, 300*ms), PageBytes: pick(w.rand, 1, 60, 0)}
	w.self.every(25*ms, func() {
		for _, m := range w.machines {
			if m.dead || m.paused || m.node == nil {
				continue
			}
			courier, found := w.cluster.couriers[m.node]
			if !found {
				courier = replica.NewCourier(m.node, config, nil)
				w.cluster.couriers[m.node] = courier
			}
			for _, question := range courier.Tick(m.Now()) {
				courier.Send(carryFrame(question))
			}
		}
	})
}

// carryFrame does not sign the message, since no simulated edge forges one.
func carryFrame(m directory.Message) []byte {
	return (&wire.Carry{To: uint8(m.To), Signed: m.Append(nil)}).Append(nil)
}

// passOn passes a frame from one group to the primary of another, as package links does. It may also lose, repeat and delay it.
func (e *edgeHost) passOn(f wire.Frame) {
	var frame wire.Carry
	if err := frame.Decode(f.Body()); err != nil {
		e.w.failf("an edge refused a frame for another group: %v", err)
	}
	m, err := directory.DecodeMessage(frame.Signed)
	if err != nil {
		e.w.failf("a message between groups does not survive encoding: %v", err)
	}
	to := e.coreIn(e.w.cluster.groups[frame.To])
	if to.w.index != m.To {
		return // this edge has only one core
	}
	to.w.transmit(&to.w.plan.Clients, to.proc, func() {
		for i, l := range to.links {
			if state, serving := to.core.Uplink.Serving(to.proc.Now(), i); l != nil && !l.broken && serving && state.Primary {
				l.up.put(l.server, to.w.upTo(to.w.plan.Peers.Delay), func() { to.w.cluster.couriers.receive(l.node, m) })
			}
		}
	})
}

func (all couriers) receive(n *replica.Node, m directory.Message) {
	if courier, found := all[n]; found {
		if answer, ok := courier.Receive(m); ok {
			courier.Send(carryFrame(answer))
		}
	}
}

// orders is what operators have asked of the directory, and been told.
type orders struct {
	edges     map[string]string // by key: the value with which its creation was confirmed
	retired   map[string]bool
	revoked   map[string]uint64 // by name, as some group has confirmed
	receipts  int               // the last value asked for
	confirmed int               // the highest such value that was confirmed
	sent      int               // requests
	audited   []auditedRequest
}

// An auditedRequest is one that was committed, and what its operator was told.
type auditedRequest struct {
	group   *World
	number  int
	refused bool
}

// instruct sends the group one command of an operator, with its audit record. Copies come again, much later. confirmed is called for each that succeeds.
func (w *World) instruct(commands []byte, confirmed func()) {
	_, heard := w.oracle.reference.Applied()
	if heard == 0 {
		return
	}
	o := &w.cluster.orders
	o.sent++
	request := auditedRequest{group: w, number: o.sent}
	commands = broker.AppendAudit(broker.Knowing(heard, commands), "operator", 1, fmt.Appendf(nil, `{"request":%d}`, o.sent))
	for _, delay := range []time.Duration{0, w.while(), 3 * w.while()} {
		w.self.after(delay, func() {
			if m := w.primary(); m != nil && !w.healed {
				m.run(func() {
					m.node.Commit(commands, 2, func(_ wire.Commit, err error) {
						if request.refused = errors.Is(err, directory.ErrTaken) || errors.Is(err, directory.ErrOvertaken); err == nil || request.refused {
							o.audited = append(o.audited, request)
						}
						if err == nil {
							confirmed()
						}
					})
				})
			}
		})
	}
}

// firstReceipts is above every plan's limit, so no change to that limit takes a receipt from a gateway.
const firstReceipts = 1000

// changeLimit raises the limit on receipts in the first group alone. So a lower value than one that was confirmed is an older one.
func (c *cluster) changeLimit() {
	o := &c.orders
	o.receipts = max(o.receipts, firstReceipts) + 1
	value := o.receipts
	c.first().instruct(broker.AppendDecide(nil, broker.LimitChanges(broker.Limits{Receipts: value}, broker.FieldReceipts)), func() {
		o.confirmed = max(o.confirmed, value)
	})
}

// addEdges has two operators ask for an edge's id at once. The edges are not run.
func (c *cluster) addEdges() {
	w, o := c.first(), &c.orders
	key := directory.EdgeKey(100 + w.rand.IntN(4))
	for range 2 {
		value := fmt.Sprint(w.rand.Uint64())
		w.instruct(broker.AppendDecide(nil, []directory.Change{{Verb: directory.Create, Key: key, Value: value}}), func() {
			if given, taken := o.edges[key]; taken && given != value {
				w.failf("%s was given out twice", key)
			}
			o.edges[key] = value
			w.count("directory: edge added", 1)
		})
	}
}

func (c *cluster) removeEdge() {
	w := c.first()
	key := directory.EdgeKey(100 + w.rand.IntN(4))
	w.instruct(broker.AppendDecide(nil, []directory.Change{{Verb: directory.Retire, Key: key}}), func() { c.orders.retired[key] = true })
}

// revokeSomewhere stands for an operator who reaches only one group, which need not be the gateway's own.
func (c *cluster) revokeSomewhere() {
	r := c.first().rand
	c.revokeIn(pick(r, c.groups...), pick(r, pick(r, c.groups...).devices...).cred.name)
}

func (c *cluster) revokeIn(g *World, name string) {
	command, before := g.revocationOf(name)
	g.instruct(command, func() { c.orders.revoked[name] = max(c.orders.revoked[name], before) })
}

// unshared is empty once every group has logged the same facts and revocations.
func (c *cluster) unshared() string {
	first := c.first().oracle.reference.Shared()
	for _, g := range c.groups[1:] {
		if own := g.oracle.reference.Shared(); own.Directory.Sum() != first.Directory.Sum() || own.RevocationsSum != first.RevocationsSum {
			return fmt.Sprintf("group %d has %v and %d revocations, and the first has %v and %d", g.index,
				own.Directory.Facts(), len(g.oracle.reference.Revocations()), first.Directory.Facts(), len(c.first().oracle.reference.Revocations()))
		}
	}
	return ""
}

// auditDirectory requires that all which an operator was told of is in force in every group.
func (c *cluster) auditDirectory() {
	o := &c.orders
	for _, g := range c.groups {
		state := g.oracle.reference
		for name, before := range o.revoked {
			if g.oracle.revokedBefore(name) < before {
				g.failf("the revocation of %s was confirmed, and is not in force here", name)
			}
		}
		if got := state.Stats().Limits.Receipts; got < o.confirmed || o.confirmed > 0 && got != c.first().oracle.reference.Stats().Limits.Receipts {
			g.failf("a limit of %d receipts was confirmed, and this group has %d", o.confirmed, got)
		}
		for key, value := range o.edges {
			if f := state.Shared().Directory.Get(key); f.Value != value && !f.Retired() {
				g.failf("%s was added as %q, and is %+v here", key, value, f)
			}
		}
		for key := range o.retired {
			id, _ := directory.EdgeID(key)
			if !state.Shared().Directory.Get(key).Retired() || g.oracle.revokedBefore(fmt.Sprint("edge-", id)) != broker.ForGood {
				g.failf("%s was removed, and is not shut out here", key)
			}
			if ended := state.Tickets().Epoch; ended != 0 && len(c.first().moves) == 0 {
				g.failf("the ticket keys were ended at %d, though no edge was stolen and no replica has moved", ended)
			}
		}
	}
	for _, g := range c.groups {
		c.auditTrail(g)
	}
	for _, courier := range c.couriers {
		c.first().count("directory: fact carried", uint64(courier.Stats().Facts))
		c.first().count("directory: revocation carried", uint64(courier.Stats().Revocations))
	}
}

// auditTrail requires that a reader finds a record of each request that was answered, with that answer, on every replica.
func (c *cluster) auditTrail(g *World) {
	for _, m := range g.machines {
		var trail []byte
		read := false
		var asked *process
		query := func(state *broker.Broker) {
			trail = nil
			q := logread.Query{Fetch: wire.Fetch{Prefix: []byte(wire.AuditPrefix)}}
			for reader := state.NewReader(nil); q.After == 0 || q.After < q.Answer.Head; q.GoOn() {
				if err := reader.Serve(&q); err != nil || q.Answer.Result != wire.OK {
					g.failf("the audit trail of replica %d cannot be read: %v, %v", m.index, q.Answer.Result, err)
				}
				trail = append(trail, q.Answer.Data...)
			}
		}
		g.await(healLimit, func() string {
			if read {
				return ""
			}
			if asked != m.process && m.lacking() == "" { // a fault that was planned long ago may yet restart it
				asked = m.process
				m.node.Query(query, func() { read = true })
			}
			return fmt.Sprintf("replica %d answers no query", m.index)
		})
		for _, r := range c.orders.audited {
			if r.group == g && !bytes.Contains(trail, fmt.Appendf(nil, `"refused":%t,"request":%d}`, r.refused, r.number)) {
				g.failf("replica %d has no audit record of request %d, which was refused: %v", m.index, r.number, r.refused)
			}
			g.count("audit: record found", 1)
		}
	}
}
