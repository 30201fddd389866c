package broker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A mixture gives a primary all the commands of format 3 in random order, sensible or not.
type mixture struct {
	*primary
	*rand.Rand
	t        *testing.T
	clients  []*mqttEdge
	written  []wire.Record // only their commits and topics
	discards bool          // the operator may give up unread records
}

func pick[T any](m *mixture, list ...T) T { return list[m.IntN(len(list))] }

func (m *mixture) maybe() bool { return m.IntN(2) == 0 }

func (m *mixture) gateway() string { return pick(m, "gw0", "gw1") }

func (m *mixture) step() {
	switch m.IntN(12) {
	case 0, 1:
		topic := pick(m, trialTopics...)
		m.noteWrites(m.answered(m.t, m.visitNow(m.gateway(), newWrite(topic, ""))), topic)
	case 2, 3, 4, 5:
		m.run(m.position())
	case 6:
		m.connect()
	case 7:
		m.mqttCommand()
	case 8:
		m.commitEntry(m.operatorCommand())
	default:
		m.pass(pick(m, time.Millisecond, time.Second, time.Hour))
	}
}

// run also has the command answered in each way that does without the log.
func (m *mixture) run(cmd *wire.Command) {
	commands := cmd.Append(nil)
	if worth, screened := m.Appraise(commands, 100)[0].Use, m.Screen(commands)[0].Use; (worth == NoUse) != (screened == NoUse) {
		panic(fmt.Sprintf("a command of kind %d has use %d when it is appraised, and %d when it is screened", cmd.Kind, worth, screened))
	}
	m.Peek(m.Probe(nil, commands), commands)
	m.commitEntry(commands)
}

func (m *mixture) noteWrites(a wire.Answer, topic string) {
	for _, reply := range a.Replies {
		if reply.Result == wire.Applied {
			m.written = append(m.written, wire.Record{Commit: reply.Commit, Topic: []byte(topic)})
		}
	}
}

func (m *mixture) position() *wire.Command {
	who, n := pick(m, "reader", "reader", m.gateway()), m.IntN(len(trialPrefixes))
	p := wire.Position{
		Op:   pick(m, wire.PositionOpen, wire.PositionOpen, wire.PositionAdvance, wire.PositionAdvance, wire.PositionDelete, wire.PositionSettle),
		Name: fmt.Append(nil, "name", n), Prefix: []byte(trialPrefixes[n]), Made: wire.MadeWhenever,
		Commit: pick(m, 0, m.entry.Commit, m.entry.Commit, wire.Commit(m.Uint64N(uint64(m.entry.Commit)+2))),
	}
	if m.IntN(4) == 0 {
		p.Name = []byte(wire.MQTTPosition(new(wire.KeyOf(who)), 1, "#"))
	}
	if m.maybe() {
		count := pick[uint16](m, 1, 2, 2, 2)
		p.Claim, p.Late = claimOf(uint16(m.IntN(int(count))), count, pick[uint64](m, 1, 1, 2)), m.IntN(8) == 0
	}
	cmd := command(who, wire.KindPosition, p.Append(nil))
	cmd.Heard, cmd.Gateway = m.entry.Commit, who != "reader"
	return cmd
}

func (m *mixture) connect() {
	e := m.dial(m.t, pick(m, "reader", m.gateway()), wire.MQTTCommand{Client: pick(m, 1, m.Uint64N(20)), Clean: m.maybe(), Persistent: m.maybe()})
	if a := m.answered(m.t, e.connect); a.Result == wire.Registered {
		e.session, m.clients = a.Session, append(m.clients[max(0, len(m.clients)-3):], e)
	}
}

func (m *mixture) mqttCommand() {
	if len(m.clients) == 0 {
		return
	}
	part := wire.MQTTCommand{Released: []uint16{uint16(m.IntN(3))}, IDs: []uint16{uint16(m.IntN(3))}, Subscribes: m.maybe(), Ends: m.IntN(6) == 0}
	if m.maybe() {
		part.Subscriptions = []wire.MQTTSubscription{{Filter: "#"}}
	}
	cmd := pick(m, m.clients...).next(part)
	m.noteWrites(m.answered(m.t, cmd), "t")
	m.run(cmd) // a repeat
}

func (m *mixture) operatorCommand() []byte {
	prefix, issued := pick(m, trialPrefixes...), uint64(m.entry.Commit)
	return m.operatorNow(pick(m,
		AppendDropTopics(nil, prefix, false), AppendDropTopics(nil, prefix, m.discards),
		AppendDropConsumer(nil, fmt.Sprint("name", m.IntN(len(trialPrefixes))), pick(m, "", m.gateway())),
		AppendFollow(nil, 0, RegisterMark{}, []Follower{{Name: m.gateway(), Issued: issued, Prefixes: []string{prefix}[:m.IntN(2)]}}),
		AppendRevoke(nil, m.gateway(), issued), AppendFull(nil, m.IntN(4) == 0),
	))
}

// read returns whether a read after a commit number gives just the records that were written,
// and whether it warns of a loss.
func (m *mixture) read(prefix string, after wire.Commit) (whole, warned bool) {
	var got, want []wire.Commit
	for _, r := range m.written {
		if r.Commit > after && strings.HasPrefix(string(r.Topic), prefix) {
			want = append(want, r.Commit)
		}
	}
	records, result := readAll(m.t, m.NewReader(&m.log), wire.Fetch{Prefix: []byte(prefix), After: after})
	for _, r := range records {
		got = append(got, r.Commit)
	}
	return slices.Equal(got, want), result != wire.OK
}

func TestAnyMixtureOfCommandsLosesNothingInSilenceAndSurvivesARestart(t *testing.T) {
	for seed := range uint64(20) {
		m := &mixture{primary: newPrimary2(func(l *Limits) { l.KeepBytes, l.Receipts = 0, 4 }), Rand: rand.New(rand.NewPCG(seed, 0)), t: t, discards: seed%2 == 0}
		m.head.Format = uint8(wire.Format3)
		backup, applied := New(), 0
		for step := range 300 {
			m.step()
			for ; applied < len(m.log.entries); applied++ {
				backup.Apply(m.log.entries[applied], nil)
			}
			if step%10 == 0 {
				requireSameState(t, m.Broker, backup)
				restart(t, backup)
			}
			prefix, after := pick(m, trialPrefixes...), 1+wire.Commit(m.Uint64N(uint64(m.entry.Commit)))
			if whole, warned := m.read(prefix, after); !whole && !warned {
				t.Fatalf("seed %d, step %d: a read of %q after %d is wrong, and says nothing", seed, step, prefix, after)
			}
			if c := m.probe().CheckNoneTruncated(); c != nil && !m.discards {
				t.Fatalf("seed %d, step %d: nothing was discarded, and records were released ahead of %+v", seed, step, c)
			}
		}
	}
}
