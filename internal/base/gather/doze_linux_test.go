package gather

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADozingSocketIsReadableOnceItIsWoken(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(err)
	defer l.Close()
	far, err := new(net.Dialer).DialContext(t.Context(), "tcp", l.Addr().String())
	check(err)
	near, err := l.Accept()
	check(err)
	defer near.Close()
	s := &Socket{Conn: near}
	check(s.Gather())

	s.Doze(true)
	_, err = far.Write([]byte("copy"))
	check(err)
	check(s.raw.Control(func(fd uintptr) {
		for queued := 0; queued == 0 && err == nil; {
			queued, err = unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		}
		if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); ready > 0 {
			t.Error("four bytes would have woken the reader")
		}
	}))
	_, err = io.ReadFull(s, make([]byte, 4))
	check(err)

	// The reader is asleep before each byte comes, or else soon after.
	read := make(chan error)
	go func() {
		for {
			_, err := s.Read(make([]byte, 1))
			if read <- err; err != nil {
				return
			}
		}
	}()
	for range 100 {
		_, err = far.Write([]byte{1})
		check(err)
		s.Doze(false)
		check(<-read)
		s.Doze(true)
	}
	if check(far.Close()); <-read == nil {
		t.Error("the end of the stream was read as a byte")
	}
}
