package test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/edge/recall"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/seal"
)

// A bookWatcher is a listener's transport that notes, at each request's first reply, whether its edge could recall that request.
type bookWatcher struct {
	*actuator
	sentAt, answers sync.Map // by echo
}

type watchedAnswer struct {
	took  time.Duration
	saved bool
}

type watchedSocket struct {
	client.DatagramConn
	watcher *bookWatcher
}

func (s watchedSocket) SendTo(addr string, datagram []byte) error {
	s.watcher.sentAt.Store(seal.EchoOf(datagram), time.Now())
	return s.DatagramConn.SendTo(addr, datagram)
}

func (w *bookWatcher) OpenDatagrams(addr string, receive func([]byte)) (client.DatagramConn, error) {
	conn, err := w.actuator.OpenDatagrams(addr, func(datagram []byte) {
		echo := seal.EchoOf(datagram)
		if sentAt, ok := w.sentAt.Load(echo); ok {
			w.answers.LoadOrStore(echo, watchedAnswer{time.Since(sentAt.(time.Time)), w.lastSaved() == echo})
		}
		receive(datagram)
	})
	return watchedSocket{conn, w}, err
}

// lastSaved returns the echo of the newest registration that the edge could recall, or 0.
func (w *bookWatcher) lastSaved() (echo uint64) {
	former, _ := recall.NewBook(w.c.Config.EdgeDir(0)).Former(0)
	for _, l := range former {
		if len(l.Dismissal) > 0 {
			echo = seal.EchoOf(l.Dismissal)
		}
	}
	return echo
}

// A listener that has been answered opens no earlier dismissal. An edge waits half a second for a slow disk.
func TestAListenerByUDPIsAnsweredOnlyOnceItCanBeRecalled(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	w, control := &bookWatcher{actuator: c.newActuator("valve")}, c.client("control", 1)
	var err error
	w.commands, err = client.NewConsumer(client.ConsumerConfig{
		Edges: c.Gateways(), Transport: w, Prefix: "commands/valve/", Name: "commands", Wake: client.WakeByUDP, KeepAlive: 20 * time.Minute,
	})
	c.must(err)
	t.Cleanup(func() { _ = w.commands.Close() })
	var checked uint64
	for i := range 5 {
		w.order(control, fmt.Sprint(i))
		w.expect(fmt.Sprint(i))
		w.awaitSleep()
		c.eventually("the listener has registered again", func() error {
			echo := w.lastSaved()
			answer, answered := w.answers.Load(echo)
			if !answered || echo == checked {
				return errors.New("it has not")
			}
			if checked = echo; !answer.(watchedAnswer).saved && answer.(watchedAnswer).took < 500*time.Millisecond {
				t.Errorf("a registration was answered after %v, before it was saved", answer.(watchedAnswer).took)
			}
			return nil
		})
	}
}
