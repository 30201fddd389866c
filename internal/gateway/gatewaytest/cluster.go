// Package gatewaytest stands in for a whole cluster in tests of clients. It is
// the real broker over a log in memory, with no replication and no network.
package gatewaytest

import (
	"bytes"
	"fmt"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// DeniedPrefix begins the topics to which no credential has a right.
const DeniedPrefix = "denied/"

// A Cluster commits each frame as it comes. It is not safe for concurrent use.
type Cluster struct {
	ID     [16]byte
	Broker *broker.Broker
	// Full makes it answer as a cluster whose disk is full does.
	Full bool

	log log
}

type log []vsr.Entry

func (l *log) Read(from vsr.Op, _ int) ([]vsr.Entry, error) { return (*l)[from-1:], nil }

func (l *log) Locate(number uint64) vsr.Op {
	return vsr.Op(sort.Search(len(*l), func(i int) bool { return (*l)[i].Last >= number }) + 1)
}

// New returns a cluster with the default limits as changed by adjust, which may be nil.
func New(adjust func(*broker.Limits)) *Cluster {
	limits := broker.DefaultLimits()
	if adjust != nil {
		adjust(&limits)
	}
	c := &Cluster{ID: [16]byte{1}, Broker: broker.New()}
	c.Commit(0, broker.AppendInitialLimits(nil, limits), 1)
	return c
}

// Commit applies commands that use so many commit numbers, and returns their answers.
func (c *Cluster) Commit(now time.Duration, commands []byte, numbers int) []byte {
	op, last := c.Broker.Applied()
	header := vsr.Header{Op: op + 1, Time: now, Last: last + uint64(numbers), Numbers: uint32(numbers), Kind: vsr.KindBatch}
	header.Format, header.Clock = uint8(wire.LatestFormat), clock(now)
	entry := vsr.Seal(header, append(make([]byte, vsr.HeaderSize, vsr.HeaderSize+len(commands)), commands...))
	c.log = append(c.log, entry)
	parts := []broker.Part{{Size: len(commands)}}
	c.Broker.Apply(entry, parts)
	return parts[0].Answers
}

// clock is the cluster's wall clock, which is decades from any test machine's.
func clock(now time.Duration) uint64 { return uint64((1000*time.Hour + now).Milliseconds()) }

// EndSession ends a credential's session, as an operator would.
func (c *Cluster) EndSession(now time.Duration, name string) {
	c.Commit(now, broker.AppendEndSession(nil, name, 0), 1)
}

// Greeting returns the first frame of a connection.
func (c *Cluster) Greeting() []byte {
	_, commit := c.Broker.Applied()
	return (&wire.Greeting{Format: c.Broker.Format(), Cluster: c.ID, Commit: commit, Lease: uint32(c.Broker.Admission().Limits.Lease.Milliseconds())}).Append(nil)
}

// Handle takes a frame from a credential and returns its answer, if it has one.
// It panics at a frame that an edge would refuse.
func (c *Cluster) Handle(now time.Duration, name string, frame wire.Frame) wire.Frame {
	cmd := wire.Command{Key: wire.KeyOf(name), Name: []byte(name), Body: frame.Body()}
	_, cmd.Heard = c.Broker.Applied()
	switch frame.Type() {
	case wire.TypePing:
		var m wire.Ping
		must(m.Decode(cmd.Body))
		_, commit := c.Broker.Applied()
		return (&wire.Pong{Token: m.Token, Commit: commit, Clock: clock(now)}).Append(nil)
	case wire.TypeFetch:
		var q logread.Query
		must(q.Decode(cmd.Body))
		must(c.Broker.NewReader(&c.log).Serve(&q))
		q.Answer.CaughtUp = q.Answer.Through >= q.Answer.Head
		return q.Answer.Seal(q.Frame)
	case wire.TypeContinue:
		return nil
	case wire.TypeSubmit:
		var m wire.Submit
		must(m.Decode(cmd.Body))
		cmd.Denied = denied(frame)
		cmd.Pack(&m, nil)
	case wire.TypeClose:
		cmd.Kind = wire.KindClose
	case wire.TypePosition:
		cmd.Kind = wire.KindPosition
	default:
		panic(fmt.Sprintf("a client sent a frame of type %d", frame.Type()))
	}
	commands := cmd.Append(nil)
	numbers, err := wire.CheckCommands(commands)
	must(err)
	var answers []byte
	if c.Full {
		answers = c.Broker.Peek(nil, commands)
	} else {
		answers = c.Commit(now, commands, numbers)
	}
	answer, _, err := wire.NextAnswer(answers)
	must(err)
	return answer
}

func denied(frame wire.Frame) (bits uint16) {
	_, err := wire.FrameSize(frame, wire.MaxClientFrame)
	must(err)
	var m wire.Submit
	must(m.Decode(frame.Body()))
	must(m.Verify())
	for i, w := range m.Writes {
		if bytes.HasPrefix(w.Topic, []byte(DeniedPrefix)) {
			bits |= 1 << i
		}
	}
	return bits
}

// Records returns every write that took effect, in commit order.
func (c *Cluster) Records() (records []wire.Record) {
	for after := uint64(0); ; {
		frame, head, err := c.Broker.NewReader(&c.log).Read(nil, &wire.Read{After: after})
		must(err)
		for data := frame[wire.RecordsHeadSize:]; len(data) > 0; {
			var r wire.Record
			data, err = r.Next(data)
			must(err)
			records = append(records, r)
		}
		if after = head.Through; after >= head.Head {
			return records
		}
	}
}

// Payloads returns the payloads of Records.
func (c *Cluster) Payloads() (payloads []string) {
	for _, r := range c.Records() {
		payloads = append(payloads, string(r.Payload))
	}
	return payloads
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
