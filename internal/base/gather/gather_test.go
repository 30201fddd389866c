package gather

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

const (
	limit = 2 * time.Second
	size  = 20
)

// trickle moves one byte in each half of the limit.
func trickle(move func([]byte) (int, error)) {
	for range size {
		time.Sleep(limit / 2)
		_, _ = move(make([]byte, 1))
	}
}

func TestReadFailsOnlyAfterSilence(t *testing.T) {
	for _, ahead := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			s := &Socket{Conn: near}
			if s.LimitSilence(limit); ahead {
				s.ReadAhead()
			}
			go trickle(far.Write)
			if _, err := io.ReadFull(s, make([]byte, size)); err != nil {
				t.Errorf("while bytes came: %v", err)
			}
			began := time.Now()
			if _, err := s.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) > limit {
				t.Errorf("after %v of silence: %v", time.Since(began), err)
			}
		})
	}
}

func TestWriteFailsOnlyIfNothingIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		s := &Socket{Conn: near, Patience: limit}
		go trickle(far.Read)
		if err := errors.Join(s.Gather(), s.Send(s, make([]byte, size))); err != nil {
			t.Errorf("while bytes were taken: %v", err)
		}
		if err := s.Send(s, make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("when none was: %v", err)
		}
	})
}
