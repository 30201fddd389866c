// Package mqttlease is an edge's side of telling the cluster which MQTT connections have ended, without I/O.
// It renews the edge's lease, reports connections that could not log their own end, and stores wills that are due.
package mqttlease

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	renewEvery = 2 * time.Second
	// retryPause follows a renewal that was not logged.
	retryPause = 250 * time.Millisecond
	// maxEnded bounds the reports that wait. Beyond it the edge gives up its lease, which ends all its watched connections.
	maxEnded = 1 << 19
	// While more than mostStoring wills await their answers, the edge asks for no others.
	mostStoring = 512
)

// Config describes a Keeper.
type Config struct {
	Lease uint64     // see wire.MQTTRenewal.Lease
	Root  *edge.Core // the Keeper serves its group, and any that has split from that
	// Lapsed is told that a group has ended this edge's watched connections below a number.
	Lapsed func(group *edge.Core, below wire.SessionID)
	// Refused is told of a gateway whose will the cluster has refused to store.
	Refused func(name string)
}

// A Keeper is guarded by the lock of its cores.
type Keeper struct {
	config   Config
	watched  int // connections
	groups   map[*edge.Core]*group
	stopping bool
}

type group struct {
	ended            []wire.MQTTEnded // to report
	due              []byte           // wire.MQTTDueWills to store
	resigns          bool
	since            wire.SessionID // as the last renewal was answered
	asking           bool           // a wire.MQTTRenewal awaits its answer
	storing          int            // wills that await theirs
	renewAt, retryAt time.Duration
}

// New returns a Keeper that has no connections.
func New(config Config) *Keeper { return &Keeper{config: config, groups: map[*edge.Core]*group{}} }

func (k *Keeper) group(core *edge.Core) *group {
	if k.groups[core] == nil {
		k.groups[core] = new(group)
	}
	return k.groups[core]
}

// Count changes the number of watched connections. The lease is renewed while there are any.
func (k *Keeper) Count(change int) { k.watched += change }

func (k *Keeper) homeOf(e *wire.MQTTEnded) *edge.Core {
	if !e.Gateway {
		return k.config.Root
	}
	return k.config.Root.HomeOf(&edge.Identity{Name: e.Name, Role: edge.Gateway})
}

// Report queues the end of a connection. One whose CONNECT is not known to be granted
// seldom exists, so it is left to the end of the lease if half of the queue is in use.
func (k *Keeper) Report(e *wire.MQTTEnded, granted bool) {
	switch g := k.group(k.homeOf(e)); {
	case k.stopping && !e.Goodbye, !granted && len(g.ended) >= maxEnded/2:
	case len(g.ended) >= maxEnded:
		g.resigns = true
	default:
		g.ended = append(g.ended, *e)
	}
}

// Stop gives up the lease, in an edge that is ending all its connections.
func (k *Keeper) Stop() {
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
	g := k.group(core)
	if core.Uplink.Format() < wire.Format5 || core.Uplink.Full() || core.Uplink.Ready(now) != nil {
		return false
	}
	k.storeWills(now, core, g)
	if !g.asking && now >= g.retryAt {
		k.send(now, core, g)
	}
	return g.asking || g.resigns || len(g.ended) > 0
}

func (k *Keeper) send(now time.Duration, core *edge.Core, g *group) {
	m := wire.MQTTRenewal{Asks: core.Uplink.HasDueWills() && g.storing <= mostStoring && !k.stopping, Ended: k.takeEnded(core, g)}
	m.Resigns = g.resigns && len(g.ended) == 0
	if m.Resigns || k.watched+len(g.ended) > 0 && now >= g.renewAt && !k.stopping {
		m.Lease = k.config.Lease
	}
	if m.Lease == 0 && !m.Asks && len(m.Ended) == 0 {
		return
	}
	g.asking = true
	core.Errand(now, &wire.Command{Kind: wire.KindMQTTLease, Body: m.Append(nil)}, func(answer wire.Message) {
		g.asking = false
		a, _ := answer.(*wire.Answer)
		if a == nil || a.Result != wire.OK {
			g.ended = append(g.ended, m.Ended...)
			if m.Lease != 0 || len(m.Ended) > 0 { // or else another edge has been given the wills
				g.retryAt = now + retryPause
			}
			return
		}
		g.due, g.resigns = slices.Clone(a.MQTT), g.resigns && !m.Resigns
		if a.Session == 0 {
			return
		}
		g.renewAt = now + renewEvery
		if a.Session != g.since {
			g.since = a.Session
			k.config.Lapsed(core, a.Session)
		}
	})
}

// takeEnded returns the next reports for a group, and passes on those of gateways that a split has moved.
func (k *Keeper) takeEnded(core *edge.Core, g *group) (own []wire.MQTTEnded) {
	count := min(len(g.ended), wire.MaxMQTTEnded)
	for _, e := range g.ended[:count] {
		if k.homeOf(&e) == core {
			own = append(own, e)
		} else {
			k.Report(&e, true)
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
