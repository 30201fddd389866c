package httpsdoor

import (
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// A slowLink takes a response at 1,200 bytes a second, until its deadline.
type slowLink struct {
	net.Conn
	http.ResponseWriter
	deadline time.Time
	taken    int
}

func (l *slowLink) SetWriteDeadline(t time.Time) error {
	l.deadline = t
	return nil
}

func (l *slowLink) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / 1200)
	if time.Now().After(l.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	l.taken += len(p)
	return len(p), nil
}

func TestALongLineMayTakeASlowLinkLongerThanThePatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 350_000
		link := new(slowLink)
		from := &caller{door: &Door{Patience: 2 * time.Minute}, tls: tls.Server(link, nil), socket: new(gatherer)}
		l := listing{call: &call{caller: from, w: link}, lines: make([]byte, size)}
		if err := l.sendLines(); err != nil || link.taken != size {
			t.Errorf("it sent %d of %d bytes: %v", link.taken, size, err)
		}
	})
}
