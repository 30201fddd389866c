package httpsdoor

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
)

type countingSocket struct {
	io.ReadCloser
	sent   []byte
	writes int
	err    error
}

func (s *countingSocket) Write(p []byte) (int, error) {
	if s.writes++; s.err != nil {
		return 0, s.err
	}
	s.sent = append(s.sent, p...)
	return len(p), nil
}

func TestGatheredRecordsLeaveTogetherAndInOrder(t *testing.T) {
	for _, c := range []struct{ total, record, writes int }{
		{0, 1, 0}, {linesPiece, 16 << 10, 1}, {gatherBytes + 1, 1 << 10, 2}, {gatherBytes + 2, gatherBytes + 1, 2},
	} {
		socket, data := new(countingSocket), make([]byte, c.total)
		rand.Read(data)
		g := gatherer{ReadWriteCloser: socket}
		g.hold()
		for record := range slices.Chunk(data, c.record) {
			if n, err := g.Write(record); n != len(record) || err != nil {
				t.Fatal(n, err)
			}
		}
		if err := g.release(); err != nil || socket.writes != c.writes || !bytes.Equal(socket.sent, data) {
			t.Errorf("%+v: %d bytes left in %d writes, with error %v", c, len(socket.sent), socket.writes, err)
		}
	}
}

func TestNothingFollowsGatheredRecordsThatWereLost(t *testing.T) {
	socket := &countingSocket{err: os.ErrDeadlineExceeded}
	g := gatherer{ReadWriteCloser: socket}
	g.hold()
	_, _ = g.Write([]byte("lost"))
	if err := g.release(); !errors.Is(err, socket.err) {
		t.Errorf("release returned %v", err)
	}
	socket.err = nil
	if _, err := g.Write([]byte("later")); err == nil || len(socket.sent) > 0 {
		t.Errorf("it then sent %q, with error %v", socket.sent, err)
	}
}
