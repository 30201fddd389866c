package test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/lab/s3test"
	"corvale.example/harrowgate/internal/ops/config"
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

func TestAPromotionOfMixedVersionsLeavesOutNothingOnASlowLink(t *testing.T) {
	for _, old := range []string{"nodes", "promote"} {
		t.Run("old "+old, func(t *testing.T) {
			release, promote := buildRelease(t, releases.Format5), argv("promote --rehearsal")
			east, out := release.startAs(t, local.Options{Replicas: 3, Edges: 1}), filepath.Join(t.TempDir(), "west")
			west, stored, quick := standbyOnASlowLink(t, east, func(from string) *cluster {
				release.run(east.elsewhere(), "standby", "--from", from, "--out", out)
				if old == "nodes" {
					return release.launchStandby(t, out)
				}
				return east.launchSuccessor(out)
			})
			if old == "nodes" {
				west.commandFails(promote, "nothing was promoted", "upgrade the standby's nodes")
			} else if said, err := exec.CommandContext(t.Context(), release.binary, append(promote, "--dir", out)...).CombinedOutput(); err == nil || !strings.Contains(string(said), "still reading") {
				t.Fatalf("the release's promote ends with %v, and says %s", err, said)
			}
			if quick.Store(true); old == "nodes" {
				west.restartAsToday()
				west.awaitStandby("2020-01-01T00:00:00Z") // or the promotion would leave out a node that has yet to listen
			}
			west.eventually("it is promoted", func() error { _, err := west.tryCommand(promote...); return err })
			west.expectSorted("t", stored)
		})
	}
}

func TestAnOldStandbyOnASlowLinkLosesNothingThoughPromoteCannotReadTheStore(t *testing.T) {
	release := buildRelease(t, releases.Format5)
	east, out := release.startAs(t, local.Options{Replicas: 3, Edges: 1}), filepath.Join(t.TempDir(), "west")
	west, stored, _ := standbyOnASlowLink(t, east, func(from string) *cluster {
		release.run(east.elsewhere(), "standby", "--from", from, "--out", out)
		file := filepath.Join(out, config.StandbyFile)
		mark, err := os.ReadFile(file)
		east.must(err, os.WriteFile(file, []byte(strings.Replace(string(mark), "/grid?", "/unreachable?", 1)), 0o600)) // for the operator alone
		return release.launchStandby(t, out)
	})
	var shown error
	if _, err := west.tryCommand(argv("promote --rehearsal")...); err == nil {
		west.ready()
		shown = mentions(west.command(argv("consume t")), stored)
	}
	knownbug.Expect(t, shown)
}
