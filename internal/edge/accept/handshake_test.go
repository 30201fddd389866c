package accept

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
)

func TestAFinishingHandshakeDoesNotWaitBehindAStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(100, 100, func() bool { return false }, nil)
		d.processors = make(chan struct{}, 1)
		busy := &handshake{acceptor: d}
		busy.claim()
		var served []int
		for i, stage := range append(make([]int, 50), awaitingFinished) {
			go func() {
				h := &handshake{acceptor: d, stage: stage}
				if stage == awaitingFinished {
					h.claim()
				} else {
					_ = h.begin(fmt.Sprint(i))
				}
				served = append(served, stage)
				h.yield()
			}()
			synctest.Wait()
		}
		busy.yield()
		synctest.Wait()
		if place := slices.Index(served, awaitingFinished); len(served) != 51 || place != 1 {
			t.Errorf("it was served after %d of %d", place, len(served))
		}
	})
}

func TestAHelloWhoseClientHasGoneIsNotWorkedOn(t *testing.T) {
	l, err := Listen(t.Context(), "test", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	for _, gone := range []bool{false, true} {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		tcp, err := l.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		if _, err = io.WriteString(client, "hello"); gone {
			err = errors.Join(err, client.(*net.TCPConn).SetLinger(5), client.Close()) // it returns once the close has arrived
		}
		h := &handshake{acceptor: New(100, 100, func() bool { return false }, nil), socket: &Socket{TCPConn: tcp}}
		_, readErr := h.Read(make([]byte, 100))
		if beginErr := h.begin("device"); err != nil || readErr != nil || (beginErr != nil) != gone {
			t.Errorf("gone %v: %v, %v, %v", gone, err, readErr, beginErr)
		}
		_, _ = client.Close(), tcp.Close()
	}
}
