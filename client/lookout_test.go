package client

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// holdingEdges are edges that hold a fetch until it has a record or its wait ends, and that can freeze.
type holdingEdges struct {
	*fake
	lock   sync.Mutex
	frozen map[string]bool
	away   bool     // the cluster is down
	order  []string // the edges of the connections that fetched, in order
	bytes  int      // as IP packets, each with its acknowledgement
}

type holdingConn struct {
	*holdingEdges
	addr     string
	receiver Receiver
	ctx      context.Context
	close    context.CancelFunc
	first    sync.Once
}

func (e *holdingEdges) is(state func() bool) bool {
	e.lock.Lock()
	defer e.lock.Unlock()
	return state()
}

func (e *holdingEdges) change(do func()) { e.is(func() bool { do(); return true }) }

func (e *holdingEdges) Dial(_ context.Context, addr string, r Receiver) (Conn, error) {
	c := &holdingConn{holdingEdges: e, addr: addr, receiver: r}
	c.ctx, c.close = context.WithCancel(e.t.Context())
	go func() {
		for ; e.is(func() bool { return e.away }) && c.ctx.Err() == nil; time.Sleep(time.Second) {
			c.deliver((&wire.Wait{Reason: "no primary"}).Append(nil))
		}
		var greeting []byte
		e.with(func() { greeting = e.cluster.Greeting() })
		c.deliver(greeting)
	}()
	return c, nil
}

func (c *holdingConn) count(frame []byte) {
	const record, headers = 22, 72 // of TLS; of IPv6 and TCP
	c.change(func() { c.bytes += len(frame) + record + 2*headers })
}

func (c *holdingConn) deliver(frame []byte) {
	if !c.is(func() bool { return c.frozen[c.addr] }) {
		c.count(frame)
		c.receiver.Frame(frame)
	}
}

func (c *holdingConn) Send(frame []byte) error {
	c.count(frame)
	var fetch wire.Fetch
	if f := wire.Frame(append([]byte{}, frame...)); f.Type() == wire.TypeFetch && fetch.Decode(f.Body()) == nil {
		c.first.Do(func() { c.change(func() { c.order = append(c.order, c.addr) }) })
		go c.hold(f, time.Now().Add(time.Duration(fetch.Wait)*time.Millisecond))
	}
	return nil
}

func (c *holdingConn) hold(fetch wire.Frame, until time.Time) {
	for c.ctx.Err() == nil {
		var answer wire.Frame
		var m wire.Delivery
		c.with(func() { answer = c.cluster.Handle(time.Since(c.born), "gw", fetch) })
		if m.Decode(answer.Body()) != nil || m.Count > 0 || time.Until(until) <= 0 {
			c.deliver(answer)
			return
		}
		select {
		case <-c.ctx.Done():
		case <-time.After(min(time.Second, time.Until(until))):
		}
	}
}

func (c *holdingConn) Close() error {
	c.close()
	return nil
}

// startListener starts a listener, and returns what it hears.
func startListener(t *testing.T, e *holdingEdges, edges ...string) <-chan time.Time {
	c, err := NewConsumer(ConsumerConfig{Edges: edges, Transport: e, KeepAlive: DefaultGatewayKeepAlive, OnTrouble: func(error) {}})
	check(t, err)
	t.Cleanup(func() { _ = c.Close(); time.Sleep(time.Second) })
	heard := make(chan time.Time, 16)
	go func() {
		for batch, err := c.Next(t.Context()); err == nil; batch, err = c.Next(t.Context()) {
			for range batch.Records {
				heard <- time.Now()
			}
		}
	}()
	return heard
}

func command(t *testing.T, operator *Client, heard <-chan time.Time) time.Duration {
	sent := time.Now()
	_, err := operator.Publish(t.Context(), "commands/gw", []byte("open"))
	check(t, err)
	return (<-heard).Sub(sent)
}

func TestAListenerWhoseEdgeFreezesHearsItsNextCommandWithinSeconds(t *testing.T) {
	for _, edges := range [][]string{{"a", "b"}, {"a", "b", "c", "d"}} {
		for _, quiet := range []time.Duration{100 * time.Millisecond, 3 * time.Second, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				e := &holdingEdges{fake: newFake(t, nil)}
				operator, heard := e.client(Config{}), startListener(t, e, edges...)
				time.Sleep(10 * time.Second)
				command(t, operator, heard)
				time.Sleep(quiet)
				e.change(func() { e.frozen = map[string]bool{e.order[0]: true} })
				if took := command(t, operator, heard); took > 20*time.Second {
					t.Errorf("with %d edges, %v after the last command, the next took %v", len(edges), quiet, took)
				}
			})
		}
	}
}

func TestAnIdleListenerCostsUnderNineMegabytesAMonth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hours = 6
		const tcpKeepAlives = hours * 15 * 2 * 72 // an edge's, every four minutes on the quieter connection
		e := &holdingEdges{fake: newFake(t, nil)}
		startListener(t, e, "a", "b", "c")
		time.Sleep(hours * time.Hour)
		e.change(func() {
			month := (e.bytes + tcpKeepAlives) * 30 * 24 / hours
			if t.Logf("%d bytes a month", month); month > 9e6 || len(e.order) != 2 {
				t.Errorf("want at most 9 MB on 2 connections; it had %d", len(e.order))
			}
		})
	})
}

func TestAListenerHearsACommandWithinSecondsOfALongOutage(t *testing.T) {
	for extra := range 8 {
		synctest.Test(t, func(t *testing.T) {
			e := &holdingEdges{fake: newFake(t, nil), away: true}
			operator, heard := e.client(Config{}), startListener(t, e, "a", "b", "c")
			time.Sleep(5*time.Minute + time.Duration(extra)*time.Second)
			e.change(func() { e.away = false })
			if took := command(t, operator, heard); took > 3*time.Second {
				t.Errorf("it took %v", took)
			}
		})
	}
}
