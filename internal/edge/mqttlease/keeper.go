// Package mqttlease is an edge's side of telling the cluster which MQTT connections have ended, without I/O.
// It renews the edge's lease, reports connections that could not log their own end, and stores wills that are due.
package mqttlease

import (
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// retryPause follows a renewal that was not logged.
	retryPause = 250 * time.Millisecond
	// maxEnded bounds the reports that wait. Beyond it the edge gives up its lease, which ends all its watched connections.
	maxEnded = 1 << 19
	// While more than mostStoring wills await their answers, the edge asks for no others.
	mostStoring = 512
)

// Config describes a Keeper.
type Config struct {
	Lease uint64 // see wire.MQTTRenewal.Lease
	// Lapsed is told that a group has ended this edge's watched connections below a number.
	Lapsed func(group *edge.Core, below wire.SessionID)
	// Refused is told of a gateway whose will the cluster has refused to store.
	Refused func(name string)
}

// A Keeper serves one group, and any that has split from it. It is safe for concurrent use, if each caller has locked the core that it passes.
type Keeper struct {
	config Config

	mu       sync.Mutex // also guards each group's ended and resigns. The rest of a group is guarded by its core's lock.
	watched  int        // connections
	groups   map[int]*group
	stopping bool
}

type group struct {
	ended            []wire.MQTTEnded // to report
	silent           []wire.MQTTEnded // likewise, of other edges: see call
	due              []byte           // wire.MQTTDueWills to store
	resigns          bool
	since            wire.SessionID // as the last renewal was answered
	asking           bool           // a wire.MQTTRenewal awaits its answer
	storing          int            // wills that await theirs
	renewAt, retryAt time.Duration
	callAt           time.Duration
}

// New returns a Keeper that has no connections.
func New(config Config) *Keeper { return &Keeper{config: config, groups: map[int]*group{}} }

func (k *Keeper) group(index int) *group {
	if k.groups[index] == nil {
		k.groups[index] = new(group)
	}
	return k.groups[index]
}

// Count changes the number of watched connections. The lease is renewed while there are any.
func (k *Keeper) Count(change int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.watched += change
}

// ownerOf returns the group that has a connection's session, as far as the core that served it knows.
func ownerOf(core *edge.Core, e *wire.MQTTEnded) int {
	if !e.Gateway || core.Map() == nil {
		return core.Group().Index
	}
	return wire.Owner(core.Map(), e.Name)
}

// Report queues the end of a connection. One whose CONNECT is not known to be granted
// seldom exists, so it is left to the end of the lease if half of the queue is in use.
func (k *Keeper) Report(from *edge.Core, e *wire.MQTTEnded, granted bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.report(from, e, granted)
}

func (k *Keeper) report(from *edge.Core, e *wire.MQTTEnded, granted bool) {
	switch g := k.group(ownerOf(from, e)); {
	case k.stopping && !e.Goodbye, !granted && len(g.ended) >= maxEnded/2:
	case len(g.ended) >= maxEnded:
		g.resigns = true
	default:
		g.ended = append(g.ended, *e)
	}
}

// Stop gives up the lease, in an edge that is ending all its connections.
func (k *Keeper) Stop() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.stopping {
		return
	}
	k.stopping = true
	for _, g := range k.groups {
		g.resigns = g.resigns || k.watched > 0 || len(g.ended) > 0
		g.ended = slices.DeleteFunc(g.ended, func(e wire.MQTTEnded) bool { return !e.Goodbye })
	}
}

// Tick does what is due in one group, and should be called about twenty times a second.
// It reports whether the Keeper has something to tell that group, and a prospect of doing so.
func (k *Keeper) Tick(now time.Duration, core *edge.Core) (busy bool) {
	k.mu.Lock()
	g := k.group(core.Group().Index)
	k.mu.Unlock()
	if core.Uplink.Ready(now) != nil {
		return false
	}
	if core.Uplink.Full() {
		k.call(now, core, g)
		return false
	}
	k.storeWills(now, core, g)
	if !g.asking && now >= g.retryAt {
		k.send(now, core, g)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return g.asking || g.resigns || len(g.ended) > 0
}

// renewal returns what a group is to be told next.
func (k *Keeper) renewal(now time.Duration, core *edge.Core, g *group) wire.MQTTRenewal {
	k.mu.Lock()
	defer k.mu.Unlock()
	m := wire.MQTTRenewal{Asks: core.Uplink.HasDueWills() && g.storing <= mostStoring && !k.stopping, Ended: k.takeEnded(core, g)}
	m.Resigns = g.resigns && len(g.ended) == 0
	if m.Resigns || k.watched+len(g.ended) > 0 && now >= g.renewAt && !k.stopping {
		m.Lease = k.config.Lease
	}
	return m
}

// settle follows the answer to a renewal, or the lack of one.
func (k *Keeper) settle(g *group, m *wire.MQTTRenewal, logged bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if logged {
		g.resigns = g.resigns && !m.Resigns
	} else {
		g.ended = append(g.ended, m.Ended...)
	}
}

func (k *Keeper) send(now time.Duration, core *edge.Core, g *group) {
	m := k.renewal(now, core, g)
	if m.Lease == 0 && !m.Asks && len(m.Ended) == 0 {
		return
	}
	g.asking = true
	core.Errand(now, &wire.Command{Kind: wire.KindMQTTLease, Body: m.Append(nil)}, func(answer wire.Message) {
		g.asking = false
		a, _ := answer.(*wire.Answer)
		logged := a != nil && a.Result == wire.OK
		k.settle(g, &m, logged)
		if !logged {
			if m.Lease != 0 || len(m.Ended) > 0 { // or else another edge has been given the wills
				g.retryAt = now + retryPause
			}
			return
		}
		g.due = slices.Clone(a.MQTT)
		if a.Session == 0 {
			return
		}
		g.renewAt = now + wire.MQTTRenewEvery
		if a.Session != g.since {
			g.since = a.Session
			k.config.Lapsed(core, a.Session)
		}
	})
}

// call stands in for send while the disk is full. It reports only consumers, whose shares other members may be waiting for.
func (k *Keeper) call(now time.Duration, core *edge.Core, g *group) {
	if g.asking || now < g.callAt {
		return
	}
	own, calls := k.takeConsumers(g)
	if !calls {
		return
	}
	m := wire.MQTTRenewal{Lease: k.config.Lease, Calls: true, Ended: slices.Concat(g.silent, own)}
	g.asking, g.callAt, g.silent = true, now+wire.MQTTRenewEvery, nil
	core.Errand(now, &wire.Command{Kind: wire.KindMQTTLease, Body: m.Append(nil)}, func(answer wire.Message) {
		g.asking = false
		a, _ := answer.(*wire.Answer)
		if a != nil && a.Result == wire.OK {
			return
		}
		k.settle(g, &wire.MQTTRenewal{Ended: own}, false)
		var told wire.MQTTRenewal
		if a != nil && told.Decode(a.MQTT) == nil {
			g.silent = told.Ended
		}
	})
}

// takeConsumers returns this edge's reports for the next call, and whether there is any reason to make one.
func (k *Keeper) takeConsumers(g *group) (own []wire.MQTTEnded, calls bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.watched+len(g.ended) == 0 || k.stopping {
		return nil, false
	}
	g.ended = slices.DeleteFunc(g.ended, func(e wire.MQTTEnded) bool {
		taken := !e.Gateway && len(g.silent)+len(own) < wire.MaxMQTTEndedWhenFull
		if taken {
			own = append(own, e)
		}
		return taken
	})
	return own, true
}

// takeEnded returns the next reports for a group, and passes on those of gateways that a split has moved.
func (k *Keeper) takeEnded(core *edge.Core, g *group) (own []wire.MQTTEnded) {
	count := min(len(g.ended), wire.MaxMQTTEnded)
	for _, e := range g.ended[:count] {
		if ownerOf(core, &e) == core.Group().Index {
			own = append(own, e)
		} else {
			k.report(core, &e, true)
		}
	}
	if g.ended = g.ended[count:]; len(g.ended) == 0 {
		g.ended = nil
	}
	return own
}

// storeWills submits the wills of the last answer. The cluster offers again any whose submit is lost.
func (k *Keeper) storeWills(now time.Duration, core *edge.Core, g *group) {
	list, _ := wire.DecodeMQTTDueWills(g.due)
	g.due = nil
	for _, due := range list {
		var will wire.MQTTWill
		if will.Decode(due.Will) != nil {
			continue
		}
		w := wire.Write{Topic: will.Topic, Payload: will.Payload, Extras: wire.Extras{Headers: will.Headers}}
		if will.Lasts != 0 {
			w.Expiry = core.Uplink.ExpiryClock(now) + will.Lasts
		}
		w.Checksum = w.Sum()
		part := wire.MQTTCommand{Number: 1, StoresWill: true, Client: due.Client}
		submit := wire.Submit{Session: due.Connection, First: wire.MQTTWillRequest, Writes: []wire.Write{w}, MQTT: part.Append(nil)}
		cmd := wire.Command{Gateway: true, Heard: max(1, core.Uplink.Heard()), Name: []byte(due.Name)}
		cmd.Pack(&submit, nil)
		g.storing++
		core.Errand(now, &cmd, func(answer wire.Message) {
			g.storing--
			if a, _ := answer.(*wire.Answer); a != nil && len(a.Replies) == 1 && a.Replies[0].Result == wire.Refused {
				k.config.Refused(due.Name)
			}
		})
	}
}
