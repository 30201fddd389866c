package test

import (
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/lab/s3test"
)

// beStrict has a server take one write a second for each name, as Cloudflare R2 does, and answer one of the conditions that it is given in its own way.
func beStrict(server *s3test.Server, dislikes func(http.Header) bool, answer http.HandlerFunc) {
	var mu sync.Mutex
	written := map[string]time.Time{}
	server.Intercept(func(r *http.Request) bool { return r.Method == http.MethodPut }, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		tooSoon := time.Since(written[r.URL.Path]) < time.Second
		if !tooSoon {
			written[r.URL.Path] = time.Now()
		}
		mu.Unlock()
		switch {
		case tooSoon:
			s3test.Refusal(http.StatusTooManyRequests, "TooManyRequests")(w, r)
		case dislikes(r.Header):
			answer(w, r)
		default:
			server.ServeHTTP(w, r)
		}
	})
}

func TestTwoBackupsTakeTurnsInAStrictStoreWithoutConditions(t *testing.T) {
	c, server := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2}), s3test.New(t)
	beStrict(server, func(h http.Header) bool { return h.Get("If-Match")+h.Get("If-None-Match") != "" }, s3test.Refusal(http.StatusNotImplemented, "NotImplemented"))
	to, first := server.URL("grid"), c.storeWidely("first")
	end := c.background("backup", "--follow", "--to", to)
	c.awaitBackup(to)
	later := c.storeWidely("later")
	c.background("backup", "--follow", "--to", to)
	if end(0) == nil { // which only waits
		t.Error("the process that was taken over has not failed")
	}
	c.awaitBackup(to)
	c.restoreFrom(to).expectSorted("t", first, later)
}

func TestABackupInAStrictStoreGoesOnThroughTheSwitch(t *testing.T) {
	release, server := buildRelease(t, releases.Format7), s3test.New(t)
	c, to := release.startAs(t, local.Options{Replicas: 3, Edges: 1}), server.URL("grid")
	quoted := func(h http.Header) bool { return strings.HasPrefix(h.Get("If-Match"), `"`) } // Ceph 16 never matches that
	beStrict(server, quoted, s3test.Refusal(http.StatusPreconditionFailed, "PreconditionFailed"))
	before, end := c.store("before", 3), c.background("backup", "--follow", "--to", to)
	c.awaitBackup(to)
	byRelease := func(args ...string) (string, error) {
		said, err := exec.CommandContext(c.ctx(), release.binary, args...).CombinedOutput()
		return string(said), err
	}
	read, err := byRelease("consume", "t", "--from", to)
	c.must(err, mentions(read, before))

	c.upgradeWithAStop()
	after := c.store("after", 3)
	c.awaitBackup(to)
	c.must(end(syscall.SIGTERM))
	c.expectConsumed("t --from "+to, append(before, after...)...)
	server.Mend()
	for _, args := range [][]string{{"consume", "t", "--from", to}, {"backup", "--follow", "--to", to, "--dir", c.Dir}} {
		if said, err := byRelease(args...); err == nil || !strings.Contains(said, "so upgrade it") {
			t.Errorf("the release's %s gives %v: %s", args[0], err, said)
		}
	}
}
