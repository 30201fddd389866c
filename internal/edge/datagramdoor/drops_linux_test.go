package datagramdoor

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
)

// tooMany datagrams of floodBytes overflow a socket. Linux grants up to twice the buffer that is asked.
const (
	floodBytes = 1000
	tooMany    = 4 * socketBuffer / floodBytes
)

// unreadDoor returns a door of one socket that nobody reads, and a way to send it datagrams.
func unreadDoor(t *testing.T) (_ *Door, send func(count int)) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	d := New([16]byte{}, [32]byte{}, hub.New(edge.Config{Replicas: 1}, slog.New(slog.DiscardHandler)))
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(err)
	must(d.adopt(conn))
	t.Cleanup(d.Close)
	gateway, err := net.DialUDP("udp", nil, conn.LocalAddr().(*net.UDPAddr))
	must(err)
	t.Cleanup(func() { must(gateway.Close()) })
	return d, func(count int) {
		for range count {
			_, err := gateway.Write(make([]byte, floodBytes))
			must(err)
		}
	}
}

func TestADoorIsDroppingOnlyJustAfterItsSocketHasOverflowed(t *testing.T) {
	d, send := unreadDoor(t)
	send(10)
	if d.countDrops(); d.Dropping() {
		t.Error("datagrams that only wait count as dropped")
	}
	send(tooMany)
	if d.countDrops(); !d.Dropping() {
		t.Fatal("the overflow went unnoticed")
	}
	if d.drops.take(d.drops.roseAt.Add(dropMemory-time.Millisecond), d.drops.count); !d.Dropping() {
		t.Error("it was forgotten too soon")
	}
	d.drops.inspect(d.sockets[0]) // which is still full
	if d.drops.take(d.drops.roseAt.Add(dropMemory), d.drops.count); d.Dropping() {
		t.Error("it was not forgotten")
	}
}

func TestAnOverflowCountsThoughItsBufferWasEmptiedBeforeTheNextCount(t *testing.T) {
	d, send := unreadDoor(t)
	send(tooMany)
	d.commands = new(Commands)
	r := d.newReader(d.sockets, func(in *intake) *intake { in.count = 0; return in })
	for behind := true; behind; {
		behind = r.turn(0) > 0
	}
	if d.countDrops(); !d.Dropping() {
		t.Error("the overflow went unnoticed")
	}
}

// Only root can send a wrong checksum, so the test raises the count as the kernel would.
func TestADatagramWithAWrongChecksumIsNoSignOfOverload(t *testing.T) {
	d, send := unreadDoor(t)
	_, sendElsewhere := unreadDoor(t)
	send(10)
	for _, others := range []int{0, tooMany} {
		sendElsewhere(others)
		d.drops.inspect(d.sockets[0])
		if d.drops.take(time.Now(), d.drops.count+1); d.Dropping() {
			t.Errorf("it counts after %d datagrams to another socket", others)
		}
	}
}

func TestAnEarlierOverflowDoesNotMakeAWrongChecksumCount(t *testing.T) {
	d, send := unreadDoor(t)
	send(tooMany)
	d.countDrops()
	later := d.drops.roseAt.Add(dropMemory)
	d.drops.take(later, d.drops.count) // no socket has been found crowded since
	if d.drops.take(later, d.drops.count+1); d.Dropping() {
		t.Error("the wrong checksum counts")
	}
	send(tooMany)
	if d.countDrops(); !d.Dropping() {
		t.Error("the next overflow went unnoticed")
	}
}

func TestWhatARestHasGatheredIsNoBacklog(t *testing.T) {
	for each, backlog := range map[int]bool{patientCount/4 - 3: false, 3 * batchSize: true} {
		d := newDoor()
		d.commands = new(Commands)
		for range 4 {
			gateway := openSocket(t, d)
			for range each {
				_, _ = gateway.Write([]byte("nonsense"))
			}
		}
		read := 0
		r := d.newReader(d.sockets, func(in *intake) *intake { read, in.count = read+in.count, 0; return in })
		if behind := r.turn(0) > 0; behind != backlog || !backlog && read != 4*each {
			t.Errorf("with %d datagrams at each of four sockets, a turn read %d, and was behind: %v", each, read, behind)
		}
		d.Close()
	}
}
