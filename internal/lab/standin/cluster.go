package standin

import (
	"bytes"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
)

// DeniedPrefix begins the topics to which no credential has a right.
const DeniedPrefix = "denied/"

// A Cluster commits each frame as it comes. It is not safe for concurrent use.
type Cluster struct {
	Primary
	ID [16]byte
	// Full makes it answer as a cluster whose disk is full does.
	Full bool
	// Format4 makes it greet and answer pings as a cluster in that format does.
	Format4 bool

	began time.Duration
}

// NewCluster returns a cluster with the default limits as changed by adjust, which may be nil.
// Its clock is decades from any test machine's.
func NewCluster(adjust func(*broker.Limits)) *Cluster {
	c := &Cluster{ID: [16]byte{1}}
	c.clock = func() uint64 { return uint64((1000*time.Hour + c.Now).Milliseconds()) }
	c.start(adjust)
	return c
}

// Successor returns a cluster that begins now, from a copy of c's disks that was made before any write.
func (c *Cluster) Successor(now time.Duration) *Cluster { return c.goBack(now, c.last.Last+1<<20) }

// Rewound is like Successor, but its commit numbers are below c's.
func (c *Cluster) Rewound(now time.Duration) *Cluster { return c.goBack(now, 1) }

func (c *Cluster) goBack(now time.Duration, skip wire.Commit) *Cluster {
	next := NewCluster(nil)
	next.ID, next.Now, next.began, next.skip = c.ID, now, now, skip
	next.EndSession(now, "nobody")
	return next
}

// EndSession ends a credential's session, as an operator would.
func (c *Cluster) EndSession(now time.Duration, name string) {
	c.Now = now
	c.Control(broker.AppendEndSession(nil, name, 0))
}

func (c *Cluster) format() wire.Format {
	if c.Format4 {
		return wire.Format4
	}
	return c.Broker.Format()
}

// Greeting returns the first frame of a connection.
func (c *Cluster) Greeting() []byte {
	_, commit := c.Broker.Applied()
	return (&wire.Greeting{
		Format: c.format(), Cluster: c.ID, Commit: commit, Lease: uint32(c.Broker.Admission().Limits.Lease.Milliseconds()),
		Uptime: uint64((c.Now - c.began).Milliseconds()),
	}).Append(nil)
}

// Handle takes a frame from a credential and returns its answer, if it has one.
// It panics at a frame that an edge would refuse.
func (c *Cluster) Handle(now time.Duration, name string, frame wire.Frame) wire.Frame {
	c.Now = now
	cmd := wire.Command{Key: wire.KeyOf(name), Name: []byte(name), Body: frame.Body()}
	_, cmd.Heard = c.Broker.Applied()
	switch frame.Type() {
	case wire.TypePing:
		var m wire.Ping
		must(m.Decode(cmd.Body))
		_, commit := c.Broker.Applied()
		pong := wire.Pong{Token: m.Token, Commit: commit, Clock: c.clock()}
		if c.format() >= wire.Format5 {
			pong.ExpiryClock = pong.Clock
		}
		return pong.Append(nil)
	case wire.TypeFetch:
		var q logread.Query
		must(q.Decode(cmd.Body))
		must(c.Serve(&q))
		q.Answer.CaughtUp = q.Answer.Through >= q.Answer.Head
		return q.Answer.Append(nil)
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
	survey, err := wire.SurveyCommands(commands)
	must(err)
	var answers []byte
	if c.Full {
		answers = c.Broker.Peek(nil, commands)
	} else {
		parts := []broker.Part{{Size: len(commands)}}
		c.commit(commands, survey.Numbers, parts)
		answers = parts[0].Answers
	}
	answer, _, err := wire.NextAnswer(answers)
	must(err)
	if a := new(wire.Answer); c.Format4 && answer != nil && answer.Type() == wire.TypeAnswer {
		must(a.Decode(answer.Body()))
		a.AnswerTail = wire.AnswerTail{}
		return a.Append(nil)
	}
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
	for after := wire.Commit(0); ; {
		q := logread.Query{Fetch: wire.Fetch{After: after}}
		err := c.Broker.NewReader(&c.log).Serve(&q)
		must(err)
		for data := q.Answer.Data; len(data) > 0; {
			var r wire.Record
			data, err = r.NextStamped(data)
			must(err)
			records = append(records, r)
		}
		after = q.Answer.Through
		if after >= q.Answer.Head {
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
