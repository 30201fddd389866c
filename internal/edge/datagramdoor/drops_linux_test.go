package datagramdoor

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
)

func TestADoorIsDroppingOnlyJustAfterItsSocketHasOverflowed(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	d := New([16]byte{}, [32]byte{}, hub.New(edge.Config{Replicas: 1}, slog.New(slog.DiscardHandler)))
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(err)
	must(d.adopt(conn))
	defer d.Close()
	gateway, err := net.DialUDP("udp", nil, conn.LocalAddr().(*net.UDPAddr))
	must(err)
	defer func() { must(gateway.Close()) }()
	datagram := make([]byte, 1000)
	send := func(count int) bool {
		for range count {
			_, err := gateway.Write(datagram)
			must(err)
		}
		d.countDrops()
		return d.Dropping()
	}
	if send(10) {
		t.Error("datagrams that only wait count as dropped")
	}
	if !send(4 * socketBuffer / len(datagram)) { // Linux grants up to twice what is asked
		t.Fatal("the overflow went unnoticed")
	}
	if d.drops.take(d.drops.at.Add(dropMemory-time.Millisecond), d.drops.count, overflows); !d.Dropping() {
		t.Error("it was forgotten too soon")
	}
	if d.drops.take(d.drops.at.Add(dropMemory), d.drops.count, overflows); d.Dropping() {
		t.Error("it was not forgotten")
	}
}

func TestADatagramWithAWrongChecksumIsNoSignOfOverload(t *testing.T) {
	var d drops
	now, overflowed := time.Now(), uint64(7)
	counter := func() uint64 { return overflowed }
	d.take(now, 7, counter)
	if d.take(now.Add(dropMemory), 8, counter); d.recent.Load() {
		t.Error("a drop without an overflow counts")
	}
	overflowed++
	if d.take(now.Add(dropMemory), 9, counter); !d.recent.Load() {
		t.Error("a later overflow does not")
	}
}
