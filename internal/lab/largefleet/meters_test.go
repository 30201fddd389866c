package largefleet

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"strconv"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

var (
	gateways  = flag.Int("gateways", 10_000_000, "the size of the fleet")
	listening = flag.Float64("listening", 1, "the share of the gateways that follow commands, and have a position on them")
	commanded = flag.Float64("commanded", 0.1, "the share that have been sent a command, and so have a second topic")
	window    = flag.Int("window", 1, "that of each registration: 1 says that nothing follows its write, and the Go client sends 16 by default")
	burst     = flag.Int("burst", 1, "the writes that come with each registration in BenchmarkPeak; -window must allow them")
	seed      = flag.Uint64("seed", 1, "decides the order of the gateways")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// meters makes the commands that an edge would send for a part of the fleet.
type meters struct {
	ids     []uint32 // in the order in which they were installed
	visits  []uint32 // how often each has written
	classes [4]class
	random  *rand.Rand

	writes  int // made so far
	noise   []byte
	topic   []byte
	command wire.Command
	submit  wire.Submit
}

// A class is the meters that write equally often.
type class struct {
	order []uint32 // places in meters.ids
	turn  int
}

// newMeters returns one of several equal parts of the fleet.
func newMeters(part, parts int) *meters {
	m := &meters{random: rand.New(rand.NewPCG(*seed, uint64(part))), noise: make([]byte, 220)}
	var places []uint32
	for id := part; id < *gateways; id += parts {
		m.ids, places = append(m.ids, uint32(id)), append(places, uint32(len(places)))
	}
	for _, list := range [][]uint32{m.ids, places} {
		m.random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	}
	tenth := len(places) / 10
	m.classes = [4]class{{order: places[:tenth]}, {order: places[tenth : 2*tenth]}, {order: places[2*tenth : 4*tenth]}, {order: places[4*tenth:]}}
	m.visits, m.submit.Writes = make([]uint32, len(places)), make([]wire.Write, *burst)
	for i := range m.noise {
		m.noise[i] = byte(m.random.Uint32())
	}
	return m
}

func (m *meters) share(of float64) int { return int(float64(len(m.ids)) * of) }

// next draws the meter that writes next, as in the scenario ten-million: a tenth write
// every 15 s, a tenth every minute, a fifth every 5 minutes and the rest every 15.
func (m *meters) next() int {
	c := &m.classes[3]
	switch n := m.random.IntN(87); {
	case n < 60:
		c = &m.classes[0]
	case n < 75:
		c = &m.classes[1]
	case n < 81:
		c = &m.classes[2]
	}
	// No two rounds are alike, and a meter's turns are at least two thirds of one apart.
	n := len(c.order)
	i, back := c.turn%n, (c.turn+n-m.random.IntN(n/3+1))%n
	c.turn++
	c.order[i], c.order[back] = c.order[back], c.order[i]
	return int(c.order[back])
}

func (m *meters) appendName(dst []byte, before string, meter int, after string) []byte {
	return append(strconv.AppendInt(append(append(dst, before...), "meter-"...), 10_000_000+int64(m.ids[meter]), 10), after...)
}

func (m *meters) name(meter int) string { return string(m.appendName(nil, "", meter, "")) }

func (m *meters) prefix(meter int) string { return string(m.appendName(nil, "commands/", meter, "/")) }

func nonce(id, visit uint32) wire.Nonce {
	var writer [4]byte
	binary.LittleEndian.PutUint32(writer[:], uint32(flat.Mix(uint64(id), 0)))
	return wire.VoucherNonce(writer, wire.MaxVoucherDays, flat.Mix(uint64(id), *seed<<32+uint64(visit)))
}

// recordsBefore returns how many a meter has stored before a visit.
func recordsBefore(visit uint32) uint64 { return uint64(visit-1) * uint64(*burst) }

// appendReading appends a meter's registration with one tagged write. heard is a commit number since its last.
func (m *meters) appendReading(dst []byte, meter int, heard wire.Commit) []byte {
	m.topic = m.appendName(m.topic[:0], "meters/", meter, "/energy")
	return m.appendWrite(dst, meter, heard)
}

// appendCommand appends a write to a meter's topic for commands. It comes from the meter itself, which spares the benchmark a session.
func (m *meters) appendCommand(dst []byte, meter int, heard wire.Commit) []byte {
	m.topic = m.appendName(m.topic[:0], "commands/", meter, "/shed")
	return m.appendWrite(dst, meter, heard)
}

func (m *meters) appendWrite(dst []byte, meter int, heard wire.Commit) []byte {
	id, visit, s := m.ids[meter], m.visits[meter]+1, &m.submit
	m.visits[meter], m.writes = visit, m.writes+*burst
	s.Nonce, s.Finished, s.Since, s.Window, s.Tenure, s.First = nonce(id, visit), nonce(id, visit-1), heard, uint8(*window), wire.Yield, 1
	for i := range s.Writes {
		s.Writes[i] = wire.Write{Checksum: m.random.Uint64(), Topic: m.topic, Payload: m.noise[m.random.IntN(61):], Tag: recordsBefore(visit) + uint64(i) + 1}
	}
	m.from(meter, heard).Pack(s, m.command.Body[:0])
	return m.command.Append(dst)
}

func (m *meters) from(meter int, heard wire.Commit) *wire.Command {
	m.command = wire.Command{Gateway: true, Heard: heard, Name: m.appendName(m.command.Name[:0], "", meter, ""), Body: m.command.Body}
	return &m.command
}

// appendListen appends the command that makes a meter's position on its commands.
func (m *meters) appendListen(dst []byte, meter int, heard wire.Commit) []byte {
	return m.appendPosition(dst, meter, heard, wire.Position{Op: wire.PositionOpen, Made: wire.MadeWhenever})
}

// appendConfirm appends the command that advances it.
func (m *meters) appendConfirm(dst []byte, meter int, heard wire.Commit) []byte {
	return m.appendPosition(dst, meter, heard, wire.Position{Op: wire.PositionAdvance, Commit: heard})
}

// appendBriefConfirm appends an advance as an edge logs it, given the answer that opened the position.
func (m *meters) appendBriefConfirm(dst []byte, meter int, opened *wire.Positioned, through, heard wire.Commit) []byte {
	m.topic = m.appendName(m.topic[:0], "commands/", meter, "/")
	p := wire.Position{Op: wire.PositionAdvance, Commit: through, Name: []byte("commands"), Prefix: m.topic, Made: opened.Made, View: opened.Answered.View}
	c := m.from(meter, heard)
	c.Kind = wire.KindPosition
	c.PackAdvance(&p, c.Body[:0])
	return c.Append(dst)
}

func (m *meters) appendPosition(dst []byte, meter int, heard wire.Commit, p wire.Position) []byte {
	m.topic = m.appendName(m.topic[:0], "commands/", meter, "/")
	p.Name, p.Prefix = []byte("commands"), m.topic
	c := *m.from(meter, heard)
	c.Kind, c.Key, c.Body = wire.KindPosition, wire.KeyOf(string(c.Name)), wire.Frame(p.Append(make([]byte, 0, 128))).Body()
	return c.Append(dst)
}

// appendBilling appends an operation of the consumer that reads all the readings.
func appendBilling(dst []byte, op wire.PositionOp, through, heard wire.Commit) []byte {
	p := wire.Position{Op: op, Name: []byte("billing"), Prefix: []byte("meters/"), Commit: through}
	c := wire.Command{Kind: wire.KindPosition, Heard: heard, Key: wire.KeyOf("billing"), Name: p.Name, Body: wire.Frame(p.Append(nil)).Body()}
	return c.Append(dst)
}

// An action appends one meter's command.
type action func(m *meters, dst []byte, meter int, heard wire.Commit) []byte

// usualTraffic is the action that ignores the meter that it is given, and has the next one write.
func usualTraffic(m *meters, dst []byte, _ int, heard wire.Commit) []byte {
	return m.appendReading(dst, m.next(), heard)
}
