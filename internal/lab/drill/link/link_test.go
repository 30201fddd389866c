package link

import (
	"bytes"
	"context"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// end stands for either end of a connection, and notes what reaches it.
type end struct {
	mu     sync.Mutex
	frames []byte // the first byte of each
	closed bool
	peer   client.Receiver
}

func (e *end) Dial(_ context.Context, _ string, r client.Receiver) (client.Conn, error) {
	e.peer = r
	return e, nil
}

func (e *end) Send(frame []byte) error { e.Frame(frame); return nil }
func (e *end) Close() error            { e.Closed(nil); return nil }

func (e *end) Frame(frame []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.closed {
		e.frames = append(e.frames, frame[0])
	}
}

func (e *end) Closed(error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.closed = true
}

func (e *end) state() (frames []byte, closed bool) {
	synctest.Wait()
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.frames, e.closed
}

func (e *end) expect(t *testing.T, frames string, closed bool) {
	t.Helper()
	if got, isClosed := e.state(); string(got) != frames || isClosed != closed {
		t.Errorf("got %q and closed %t, want %q and %t", got, isClosed, frames, closed)
	}
}

func connected(t *testing.T, keys string, test func(t *testing.T, l *Link, c client.Conn, gateway, edge *end)) {
	t.Helper()
	s, err := scenario.Parse([]byte("duration = 1\n[[group]]\nname = 'g'\ncount = 1\n" + keys))
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		l, gateway, edge := New(s, &Clock{Start: time.Now()}, 0, func([]byte) {}), new(end), new(end)
		l.Attach(edge)
		c, err := l.Dial(t.Context(), "", gateway)
		if err != nil {
			t.Fatal(err)
		}
		test(t, l, c, gateway, edge)
	})
}

func TestEachWayTakesHalfARoundTrip(t *testing.T) {
	connected(t, "rtt = 2", func(t *testing.T, _ *Link, c client.Conn, gateway, edge *end) {
		buffer := []byte("a")
		_ = c.Send(buffer)
		buffer[0] = 'b'
		edge.peer.Frame(buffer)
		edge.peer.Closed(io.EOF)
		time.Sleep(time.Second - 1)
		edge.expect(t, "", false)
		gateway.expect(t, "", false)
		time.Sleep(time.Second)
		edge.expect(t, "a", true)
		gateway.expect(t, "b", true)
	})
}

func TestMessagesAreLostDoubledAndReordered(t *testing.T) {
	connected(t, "rtt = [0, 1]\nloss = [0.5, 0]\nduplicate = 0.2", func(t *testing.T, l *Link, c client.Conn, gateway, edge *end) {
		const n = 10000
		for i := range n {
			_ = c.Send([]byte{byte(i * 256 / n)})
			edge.peer.Frame([]byte{0})
		}
		time.Sleep(time.Second)
		requests, _ := edge.state()
		replies, _ := gateway.state()
		if math.Abs(float64(len(requests))-0.6*n) > 200 || math.Abs(float64(len(replies))-1.2*n) > 200 || slices.IsSorted(requests) {
			t.Errorf("%d requests and %d replies arrived; in order: %t", len(requests), len(replies), slices.IsSorted(requests))
		}
		if traffic := l.Close(); traffic.Messages != 2*n {
			t.Errorf("counted %d messages", traffic.Messages)
		}
	})
}

func TestNeitherEndHearsOfSilence(t *testing.T) {
	connected(t, "rtt = 2", func(t *testing.T, l *Link, c client.Conn, gateway, edge *end) {
		_ = c.Send([]byte("a"))
		edge.peer.Frame([]byte("b"))
		l.Silence()
		_ = c.Send([]byte("c"))
		_ = c.Close()
		time.Sleep(time.Hour)
		edge.expect(t, "a", false)
		edge.peer.Closed(io.EOF)
		time.Sleep(time.Hour)
		edge.expect(t, "a", true)
		gateway.expect(t, "", false)
	})
}

func TestDisconnectDeliversRequestsUnderWay(t *testing.T) {
	connected(t, "rtt = 2", func(t *testing.T, l *Link, c client.Conn, gateway, edge *end) {
		_ = c.Send([]byte("a"))
		edge.peer.Frame([]byte("b"))
		l.Disconnect()
		gateway.expect(t, "", true)
		time.Sleep(time.Second)
		edge.expect(t, "a", true)
	})
}

func TestDialWaitsForTheLinkAndPaysForTheHandshake(t *testing.T) {
	connected(t, "rtt = 2", func(t *testing.T, l *Link, _ client.Conn, _, _ *end) {
		began := time.Now()
		l.SetDown(true)
		time.AfterFunc(time.Minute, func() { l.SetDown(false) })
		if _, err := l.Dial(t.Context(), "", new(end)); err != nil || time.Since(began) != 65*time.Second {
			t.Errorf("dialled after %v: %v", time.Since(began), err)
		}
	})
}

// stalled is an edge that reads nothing until resume is closed.
type stalled struct {
	end
	resume chan struct{}
}

func (s *stalled) Dial(context.Context, string, client.Receiver) (client.Conn, error) { return s, nil }

func (s *stalled) Send(frame []byte) error {
	<-s.resume
	return s.end.Send(frame)
}

func TestAStalledSocketHoldsOneGoroutineAndBoundedRequests(t *testing.T) {
	connected(t, "rtt = 2", func(t *testing.T, l *Link, _ client.Conn, gateway, _ *end) {
		edge := &stalled{resume: make(chan struct{})}
		l.Attach(edge)
		c, err := l.Dial(t.Context(), "", gateway)
		if err != nil {
			t.Fatal(err)
		}
		for _, first := range []byte("abcdef") {
			_ = c.Send(bytes.Repeat([]byte{first}, maxBacklog/4))
			time.Sleep(2 * time.Second)
		}
		stacks := make([]byte, 1<<20)
		if n := bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("created by corvale.example/harrowgate/internal/lab/drill/link.(*connOut)")); n != 1 {
			t.Errorf("%d goroutines wait for the socket", n)
		}
		_ = c.Close()
		close(edge.resume)
		edge.expect(t, "abcd", true)
	})
}
