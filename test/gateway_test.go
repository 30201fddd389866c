package test

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// gateway speaks the binary protocol frame by frame, so that a test decides
// every number, retry and loss itself.
type gateway struct {
	*cluster
	credential *pki.Credential
	conn       *tls.Conn
	since      wire.Commit // from the latest greeting
	session    wire.SessionID
	// The highest commit number in any reply so far, and when the latest message was sent.
	replied, sentAfter wire.Commit
}

func (c *cluster) gateway(name string, topics ...string) *gateway {
	c.t.Helper()
	g := &gateway{cluster: c, credential: c.issue(name, pki.RoleGateway, topics...)}
	g.connect(0)
	c.t.Cleanup(func() { _ = g.conn.Close() })
	return g
}

// connect drops the connection, with any answer on its way, and makes another.
func (g *gateway) connect(edge int) { g.connectSpeaking(edge, nil) }

// connectSpeaking is connect with ALPN protocols.
func (g *gateway) connectSpeaking(edge int, protocols []string) {
	g.t.Helper()
	config := g.credential.ClientTLS(pki.RoleEdge)
	config.NextProtos = protocols
	// An edge turns newcomers away while it hears from no primary.
	g.eventually(g.credential.Name+" is greeted", func() error {
		if g.conn != nil {
			_ = g.conn.NetConn().Close()
		}
		conn, err := tls.Dial("tcp", g.Gateways()[edge], config)
		g.must(err)
		g.conn = conn
		var greeting wire.Greeting
		if err = g.receive(localtest.Patience, wire.TypeGreeting, greeting.Decode); !errors.Is(err, errNoPrimary) {
			g.must(err)
		}
		g.since = greeting.Commit
		return err
	})
}

var errNoPrimary = errors.New("no primary")

// receive requires the next frame to be of one type. It skips the pongs that an
// edge sends unasked while a large frame is arriving.
func (g *gateway) receive(within time.Duration, want wire.Type, decode func([]byte) error) error {
	if err := g.conn.SetReadDeadline(time.Now().Add(within)); err != nil {
		return err
	}
	for {
		frame, err := wire.ReadFrame(g.conn, nil, wire.MaxFrame)
		if err != nil {
			return fmt.Errorf("%s: %w", g.credential.Name, err)
		}
		var pong wire.Pong
		var why wire.Error
		switch got := frame.Type(); {
		case got == want:
			return decode(frame.Body())
		case got == wire.TypePong && pong.Decode(frame.Body()) == nil && pong.Token == math.MaxInt64:
		case got == wire.TypeError && why.Decode(frame.Body()) == nil && why.Code == wire.CodeBusy && strings.HasPrefix(why.Text, "no primary"):
			return fmt.Errorf("%s: %w: %q", g.credential.Name, errNoPrimary, why.Text)
		default:
			return fmt.Errorf("%s got a frame of type %d, not %d: %q", g.credential.Name, got, want, frame.Body())
		}
	}
}

type message interface{ Append([]byte) []byte }

func (g *gateway) send(m message) {
	g.t.Helper()
	g.sentAfter = g.replied
	_, err := g.conn.Write(m.Append(nil))
	g.must(err)
}

func (g *gateway) answer() (a wire.Answer) {
	g.t.Helper()
	g.must(g.receive(localtest.Patience, wire.TypeAnswer, a.Decode))
	for _, r := range a.Replies {
		g.replied = max(g.replied, r.Commit)
	}
	return a
}

func (g *gateway) ask(m message) wire.Answer {
	g.t.Helper()
	g.send(m)
	return g.answer()
}

// insist repeats a message for as long as the answer is to retry later.
func (g *gateway) insist(m message) wire.Answer {
	g.t.Helper()
	return g.settle(m, g.ask(m))
}

func (g *gateway) settle(m message, a wire.Answer) wire.Answer {
	g.t.Helper()
	g.eventually(g.credential.Name+" gets a final answer", func() error {
		if !postponed(a) {
			return nil
		}
		last := a
		a = g.ask(m)
		return fmt.Errorf("%+v", last)
	})
	return a
}

func postponed(a wire.Answer) bool {
	return a.Result == wire.RetryLater || len(a.Replies) > 0 && a.Replies[len(a.Replies)-1].Result == wire.RetryLater
}

// expectUndecided requires silence for a while, or an answer to retry later.
func (g *gateway) expectUndecided(d time.Duration) {
	g.t.Helper()
	var a wire.Answer
	if err := g.receive(d, wire.TypeAnswer, a.Decode); !errors.Is(err, os.ErrDeadlineExceeded) {
		g.must(err)
		if !postponed(a) {
			g.t.Fatalf("%s was answered %+v, when nothing could be decided", g.credential.Name, a)
		}
	}
}

func (g *gateway) registration(window uint8) *wire.Submit {
	s := &wire.Submit{Since: g.since, Window: window}
	_, _ = rand.Read(s.Nonce[:])
	return s
}

func (g *gateway) register(window uint8) *gateway {
	g.t.Helper()
	a := g.insist(g.registration(window))
	g.expectResult(a, wire.Registered)
	g.session = a.Session
	return g
}

// writes numbers the payloads from first, on the topic that is the gateway's name.
func (g *gateway) writes(first wire.RequestNum, payloads ...string) *wire.Submit {
	s := &wire.Submit{Session: g.session, First: first}
	for _, payload := range payloads {
		w := wire.Write{Topic: []byte(g.credential.Name), Payload: []byte(payload)}
		w.Checksum = wire.Checksum(w.Topic, w.Payload)
		s.Writes = append(s.Writes, w)
	}
	return s
}

func (g *gateway) keepAlive() {
	g.t.Helper()
	g.expectResult(g.insist(g.writes(0)), wire.OK)
}

// write sends one request and requires its result.
func (g *gateway) write(n uint64, payload string, want wire.Result) wire.Reply {
	g.t.Helper()
	return g.expectReplies(g.insist(g.writes(wire.RequestNum(n), payload)), want)[0]
}

// retry sends a request that may have run before, and requires that it has run now.
func (g *gateway) retry(n uint64, payload string) wire.Reply {
	g.t.Helper()
	a := g.insist(g.writes(wire.RequestNum(n), payload))
	if len(a.Replies) == 1 && a.Replies[0].Result == wire.Replayed {
		return a.Replies[0]
	}
	return g.expectReplies(a, wire.Applied)[0]
}

func (g *gateway) expectResult(a wire.Answer, want wire.Result) {
	g.t.Helper()
	if a.Result != want {
		g.t.Fatalf("%s was answered %+v, want %v", g.credential.Name, a, want)
	}
}

func (g *gateway) expectReplies(a wire.Answer, want ...wire.Result) []wire.Reply {
	g.t.Helper()
	var got []wire.Result
	for i, r := range a.Replies {
		// A stall of the machine can bring an election while a write is in flight. The edge
		// then repeats it unasked, and may be told that it has run.
		repeat := r.Result == wire.Replayed || r.Result == wire.AlreadyApplied
		if repeat && i < len(want) && want[i] == wire.Applied && r.Commit > g.sentAfter && g.edgeHasResubmitted() {
			r.Result = wire.Applied
		}
		got = append(got, r.Result)
	}
	if !slices.Equal(got, want) {
		g.t.Fatalf("%s was answered %+v, want %v", g.credential.Name, a, want)
	}
	return a.Replies
}

func (c *cluster) edgeHasResubmitted() bool {
	return slices.ContainsFunc(admin.AskEdges[edge.Stats](c.ctx(), c.Admin, "/v1/admin/status"),
		func(a admin.Answer[edge.Stats]) bool { return a.Value.Resubmitted > 0 })
}

func (g *gateway) expectSameReply(got, original wire.Reply) {
	g.t.Helper()
	if got.Commit == 0 || got.Commit != original.Commit || got.Offset != original.Offset {
		g.t.Fatalf("%s got %+v, and the original reply was %+v", g.credential.Name, got, original)
	}
}

// awaitApplied waits until a replica has applied the gateway's request n, and returns its reply.
func (g *gateway) awaitApplied(replica int, n uint64) (reply wire.Reply) {
	g.t.Helper()
	g.eventually("the write is committed", func() error {
		seen := g.Admin.Inspect(g.t.Context(), g.credential.Name)[replica]
		if s := seen.Value.Session; s != nil && s.AppliedThrough == n {
			last := s.Replies[len(s.Replies)-1]
			reply = wire.Reply{Commit: wire.Commit(last.Commit), Offset: last.Offset}
			return nil
		}
		return fmt.Errorf("replica %d has %+v", replica, seen)
	})
	return reply
}
