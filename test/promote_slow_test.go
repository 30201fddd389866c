package test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/s3test"
)

// A slowStart gives the bytes of an answer one at a time, until the link is quick.
type slowStart struct {
	http.ResponseWriter
	quick *atomic.Bool
}

func (s *slowStart) Write(data []byte) (int, error) {
	rest := data
	for ; !s.quick.Load() && len(rest) > 0; rest = rest[1:] {
		_, _ = s.ResponseWriter.Write(rest[:1])
		if err := http.NewResponseController(s.ResponseWriter).Flush(); err != nil {
			return 0, err
		}
		time.Sleep(500 * time.Millisecond)
	}
	_, err := s.ResponseWriter.Write(rest)
	return len(data), err
}

// standbyOnASlowLink returns one that lacks some records of the backup until its link is quick.
func standbyOnASlowLink(t *testing.T, east *cluster, launch func(from string) *cluster) (west *cluster, stored []string, quick *atomic.Bool) {
	server := s3test.New(t)
	to := server.URL("grid")
	end := east.background("backup", "--follow", "--to", to)
	began := east.awaitBackup(to)
	west = launch(to)
	west.awaitStandby(began)
	for _, replica := range west.Replicas {
		west.must(replica.Pause())
	}
	stored = east.store("east", 3)
	east.awaitBackup(to)
	east.must(end(syscall.SIGTERM))
	quick = new(atomic.Bool)
	server.Intercept(func(r *http.Request) bool { return r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/log") },
		func(w http.ResponseWriter, r *http.Request) { server.ServeHTTP(&slowStart{w, quick}, r) })
	for _, replica := range west.Replicas {
		west.must(replica.Resume())
	}
	return west, stored, quick
}

func TestAPromotionWaitsForTheRestOfTheBackupOnASlowLink(t *testing.T) {
	east := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	west, stored, quick := standbyOnASlowLink(t, east, func(from string) *cluster { return east.warmStandby(from) })
	time.AfterFunc(15*time.Second, func() { quick.Store(true) }) // three times the wait for a silent store
	west.command(argv("promote --rehearsal"))
	west.expectSorted("t", stored)
}
