package descriptor

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// A lost wake-up would leave Wait asleep for its hour.
func TestAPollerHearsEveryDatagramWheneverItComes(t *testing.T) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	sender, err := net.Dial("udp", conn.LocalAddr().String())
	must(t, err)
	defer func() { must(t, sender.Close()) }()
	socket, err := Take(conn)
	must(t, err)
	defer func() { must(t, socket.Close()) }()
	p, err := NewPoller[string](4)
	must(t, err)
	defer p.Close()
	must(t, p.Watch(socket, unix.EPOLLIN, "the socket"))
	ctx, stop := context.WithCancel(t.Context())
	release, err := p.InterruptWhen(ctx)
	must(t, err)
	defer release()

	if events, err := p.Wait(time.Millisecond); len(events) != 0 || err != nil {
		t.Fatalf("with nothing sent it reports %v, %v", events, err)
	}
	for i := range 500 {
		time.AfterFunc(time.Duration(i%7)*10*time.Microsecond, func() { _, _ = sender.Write([]byte{byte(i)}) })
		var events []Event[string]
		for len(events) == 0 {
			events, err = p.Wait(time.Hour)
			must(t, err)
		}
		got := make([]byte, 2)
		if n, err := socket.Receive(got); events[0].Owner != "the socket" || n != 1 || got[0] != byte(i) {
			t.Fatalf("datagram %d: %v, %v, %v", i, events, got[:n], err)
		}
	}
	time.AfterFunc(time.Millisecond, stop)
	for ctx.Err() == nil {
		_, err = p.Wait(time.Hour)
		must(t, err)
	}
}

func TestAnAlarmSleepsUntilItsTimeOrItsEnd(t *testing.T) {
	a, err := NewAlarm()
	must(t, err)
	began := time.Now()
	if a.Sleep(3 * time.Millisecond); time.Since(began) < 3*time.Millisecond {
		t.Errorf("it slept for %v", time.Since(began))
	}
	time.AfterFunc(time.Millisecond, a.Close)
	a.Sleep(time.Hour)
}
