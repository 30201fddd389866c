package sim

import (
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/edge/kafkagroups"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file is a Kafka consumer group, on the real coordinator and the real rules for offsets. Its members take
// their records from the oracle, since other readers test the reading itself. Its oracle is in kafkaoracle.go.

const kafkaShares = 3

var (
	kafkaTopic    = wire.KafkaTopic{Name: "a", Prefix: "a/", Shares: kafkaShares}
	kafkaKey      = kafkagroups.Key{Credential: "kafka", Group: "kafka"}
	kafkaPosition = kafka.PositionName(kafkaKey.Group, kafkaTopic.Name)
)

type kafkaGroup struct {
	kafkaHistory
	w            *World
	dice         *rand.Rand
	coordinators map[*process]*kafkagroups.Coordinator // by run of an edge
	edge         int                                   // that most members take for their coordinator
	stopped      bool
}

// A kafkaMember has one request under way at a time. It gives that up after a second.
type kafkaMember struct {
	*kafkaGroup
	coordinator *edgeHost
	id          string
	generation  int32
	places      map[uint16]wire.Commit // in the shares that it was assigned; nil until it knows them
	jumped      bool                   // it has passed records without fetching them, as a client does that has lost its place
	request     int
	giveUpAt    time.Duration
}

// newKafkaGroup returns one without members.
func (w *World) newKafkaGroup(seed uint64) *kafkaGroup {
	g := &kafkaGroup{w: w, dice: rand.New(rand.NewPCG(seed, 0x6b61_666b_61)), coordinators: map[*process]*kafkagroups.Coordinator{}}
	g.generations, g.fetched, w.kafka = map[string]int32{}, map[wire.Commit]bool{}, g
	return g
}

func (w *World) addKafkaGroup(seed uint64) {
	g := w.newKafkaGroup(seed)
	for range 1 + g.dice.IntN(3) {
		w.self.every(20*ms, (&kafkaMember{kafkaGroup: g, giveUpAt: pick(g.dice, 0, 0, time.Second)}).act)
	}
}

func (g *kafkaGroup) chance(p float64) bool { return !g.w.healed && g.dice.Float64() < p }

func (g *kafkaGroup) coordinatorAt(e *edgeHost) *kafkagroups.Coordinator {
	if proc := e.proc; g.coordinators[proc] == nil {
		g.coordinators[proc] = kafkagroups.New(g.dice.Uint64)
		proc.every(100*ms, func() { g.coordinators[proc].Tick(proc.Now()) })
	}
	return g.coordinators[e.proc]
}

// ask has an edge serve a request. What the edge passes to reply then runs in the member, unless it is lost or comes too late.
func (m *kafkaMember) ask(e *edgeHost, serve func(reply func(func()))) {
	m.request, m.giveUpAt = m.request+1, m.w.now+time.Second
	if m.w.healed {
		m.giveUpAt += 5 * time.Second
	}
	request, weather := m.request, m.w.plan.Clients
	weather.Duplicate = 0
	m.w.transmit(&weather, e.proc, func() {
		serve(func(then func()) {
			m.w.transmit(&weather, m.w.self, func() {
				if m.request == request {
					m.giveUpAt = 0
					then()
				}
			})
		})
	})
}

// send has an edge send a command. A copy may follow much later.
func (g *kafkaGroup) send(e *edgeHost, m *wire.KafkaRequest, done func(*wire.KafkaAnswer)) {
	cmd := wire.Command{Kind: wire.KindKafka, Heard: e.core.Uplink.Heard(), Key: wire.KeyOf(kafkaKey.Credential), Name: []byte(kafkaKey.Credential), Body: m.AppendBody(nil)}
	proc := e.proc
	send := func(done func(*wire.KafkaAnswer)) {
		if !g.stopped && cmd.Heard != 0 && e.core.Uplink.Format() >= wire.Format5 {
			e.core.Errand(proc.Now(), &cmd, func(a wire.Message) { proc.after(0, func() { done(a.(*wire.KafkaAnswer)) }) })
			e.flush()
		}
	}
	if send(done); g.chance(0.2) {
		proc.after(pick(g.dice, 30*ms, 300*ms, 2*time.Second), func() { send(func(*wire.KafkaAnswer) {}) })
	}
}

func (m *kafkaMember) act() {
	if m.stopped || m.w.now < m.giveUpAt {
		return
	}
	if e := m.w.edges[m.edge]; m.chance(0.002) || e.core.Uplink.Ready(e.proc.Now()) != nil {
		m.edge = m.dice.IntN(len(m.w.edges))
	}
	switch roll := m.dice.IntN(6); {
	case m.places == nil || m.chance(0.002) || m.w.healed && (m.jumped || m.coordinator != m.w.edges[m.edge]):
		m.join()
	case roll == 0 || len(m.places) == 0:
		e, id, generation := m.coordinator, m.id, m.generation
		m.ask(e, func(reply func(func())) {
			code := m.coordinatorAt(e).Heartbeat(e.proc.Now(), kafkaKey, id, generation)
			reply(func() { m.passes(code) })
		})
	case roll < 3:
		m.commit()
	default:
		m.fetch()
	}
}

// passes reports whether a request has succeeded. If not, the member joins again.
func (m *kafkaMember) passes(code kafka.Code) bool {
	if code != 0 && code != kafka.CoordinatorLoadInProgress {
		m.places = nil
	}
	if code == kafka.UnknownMemberID {
		m.id = ""
	}
	return code == 0
}

func (m *kafkaMember) join() {
	e := m.w.edges[m.edge]
	if m.chance(0.5) { // edges can disagree on who coordinates
		e = pick(m.dice, m.w.edges...)
	}
	m.coordinator, m.places, m.jumped = e, nil, false
	request := &kmsg.JoinGroupRequest{
		Group: kafkaKey.Group, MemberID: m.id, ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
		SessionTimeoutMillis: 1000, RebalanceTimeoutMillis: 300,
	}
	if m.w.healed {
		request.SessionTimeoutMillis, request.RebalanceTimeoutMillis = 4000, 4000
	}
	m.ask(e, func(reply func(func())) {
		m.coordinatorAt(e).Join(e.proc.Now(), kafkaKey.Credential, kafkagroups.Client{}, request, func(r kmsg.Response) {
			joined := r.(*kmsg.JoinGroupResponse)
			m.learnGeneration(joined)
			reply(func() {
				if m.passes(joined.ErrorCode) {
					m.sync(joined)
				}
			})
		})
	})
}

func (m *kafkaMember) sync(joined *kmsg.JoinGroupResponse) {
	m.id, m.generation = joined.MemberID, joined.Generation
	e, request := m.coordinator, &kmsg.SyncGroupRequest{Group: kafkaKey.Group, MemberID: m.id, Generation: m.generation}
	for i, member := range joined.Members {
		given := kmsg.SyncGroupRequestGroupAssignment{MemberID: member.MemberID, MemberAssignment: []byte{byte(m.generation)}}
		for share := i; share < kafkaShares; share += len(joined.Members) {
			given.MemberAssignment = append(given.MemberAssignment, byte(share))
		}
		request.GroupAssignment = append(request.GroupAssignment, given)
	}
	m.ask(e, func(reply func(func())) {
		m.coordinatorAt(e).Sync(e.proc.Now(), kafkaKey.Credential, request, func(r kmsg.Response) {
			reply(func() {
				if synced := r.(*kmsg.SyncGroupResponse); m.passes(synced.ErrorCode) {
					m.readOffsets(m.checkAssignment(synced.MemberAssignment))
				}
			})
		})
	})
}

// claim has the coordinator send a request about the offsets.
func (m *kafkaMember) claim(op wire.KafkaOp, items []wire.KafkaItem, then func(*wire.KafkaAnswer)) {
	e, id, generation := m.coordinator, m.id, m.generation
	m.ask(e, func(reply func(func())) {
		c := m.coordinatorAt(e)
		if op == wire.KafkaCommit {
			code := c.MayCommit(e.proc.Now(), kafkaKey, id, generation)
			if m.checkAdmission(id, generation, code); code != 0 {
				reply(func() { m.passes(code) })
				return
			}
		}
		request, _ := c.Request(e.proc.Now(), kafkaKey, op, kafkaTopic, 0)
		request.Items = items
		request.Client = kafka.ClientHash(id)
		m.send(e, &request, func(a *wire.KafkaAnswer) {
			code := c.Answered(kafkaKey, &request, 0, a.Result)
			reply(func() {
				if m.passes(code) {
					then(a)
				}
			})
		})
	})
}

func (m *kafkaMember) readOffsets(shares []byte) {
	m.claim(wire.KafkaOffsets, nil, func(a *wire.KafkaAnswer) {
		m.places = map[uint16]wire.Commit{}
		for _, share := range shares {
			m.places[uint16(share)] = a.Items[share].After
		}
	})
}

func (m *kafkaMember) items() (items []wire.KafkaItem) {
	for share := range uint16(kafkaShares) {
		if place, own := m.places[share]; own {
			items = append(items, wire.KafkaItem{Share: share, Through: place})
		}
	}
	return items
}

func (m *kafkaMember) commit() {
	items := m.items()
	for i, item := range items {
		if had := m.recordsOf(item.Share, 0, item.Through); len(had) > 0 && m.chance(0.1) { // KafkaJS seeks by committing
			items[i].Through = pick(m.dice, had...).commit - 1
			m.places[item.Share] = items[i].Through
		}
	}
	m.claim(wire.KafkaCommit, items, func(a *wire.KafkaAnswer) {
		for i, item := range a.Items[:len(items)] {
			switch {
			case item.Result == wire.Invalid && m.mayBeGone(items[i].Through):
				m.places = nil
			case item.Result != wire.OK && !m.jumped:
				m.w.failf("a Kafka client that had fetched everything was told %v when it committed", item.Result)
			case item.Result != wire.OK && m.chance(0.3):
				m.places = nil
			}
		}
	})
}

func (m *kafkaMember) fetch() {
	_, head := m.w.oracle.reference.Applied()
	request := wire.KafkaRequest{Op: wire.KafkaFetched, Shares: kafkaShares, Prefix: kafkaTopic.Prefix}
	for _, item := range m.items() {
		item.After, item.Through = item.Through, head
		if m.chance(0.03) {
			item.After, m.jumped = max(item.After, head-wire.Commit(m.dice.IntN(2))), true
		} else if had := m.recordsOf(item.Share, 0, item.After); len(had) > 0 && m.chance(0.03) {
			item.After = pick(m.dice, had...).commit - 1
		}
		records := m.recordsOf(item.Share, item.After, head)
		if most := 1 + m.dice.IntN(8); len(records) > most && !m.w.healed {
			records, item.Through = records[:most], records[most-1].commit
		}
		if len(records) > 0 {
			item.Last = records[len(records)-1].commit
		}
		request.Items = append(request.Items, item)
	}
	e := pick(m.dice, m.w.edges...)
	if m.w.healed && e == m.w.enduring.cutEdge { // a real one gives up its partitions after 3 s
		e = m.w.edges[m.edge]
	}
	m.ask(e, func(reply func(func())) {
		m.send(e, &request, func(a *wire.KafkaAnswer) {
			reply(func() {
				for i := 0; a.Result == wire.OK && i < len(request.Items); i++ {
					item := request.Items[i]
					if m.places[item.Share] = max(item.After, item.Last); m.chance(0.2) { // few clients commit beyond their last record
						m.places[item.Share] = item.Through
					}
				}
			})
		})
	})
}
