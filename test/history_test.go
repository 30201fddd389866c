package test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	racersPerSession = 3
	racePause        = 15 * time.Millisecond
	raceTimeout      = time.Second
)

// history records HTTPS clients that share sessions and one topic, and race for
// the same request numbers with different payloads.
type history struct {
	cluster  *cluster
	sessions [raceSessions]raceSession
	began    time.Time
	stop     context.CancelFunc
	racing   errgroup.Group

	mu    sync.Mutex
	calls []porcupine.Operation
}

type raceSession struct {
	http   *http.Client
	number uint64
	known  uint64 // highest request seen to succeed; guarded by history.mu
}

type httpAnswer struct {
	Result                  string
	Session, Commit, Offset uint64
}

func (s *raceSession) call(method, url, body string) (a httpAnswer, err error) {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return a, err
	}
	response, err := s.http.Do(request)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&a)
	return a, err
}

func (c *cluster) startHistory(seed uint64) *history {
	h := &history{cluster: c, began: time.Now()}
	var ctx context.Context
	ctx, h.stop = context.WithCancel(c.t.Context())
	c.t.Cleanup(func() { h.stop(); c.must(h.racing.Wait()) })
	for i := range h.sessions {
		s := &h.sessions[i]
		transport := &http.Transport{TLSClientConfig: c.issue(fmt.Sprint("racer-", i), pki.RoleGateway).ClientTLS(pki.RoleEdge)}
		c.t.Cleanup(transport.CloseIdleConnections)
		s.http = &http.Client{Transport: transport, Timeout: raceTimeout}
		registration := fmt.Sprintf(`{"nonce": "%x", "window": %d}`, rand.Text()[:16], raceWindow)
		c.eventually("a racer has a session", func() error {
			a, err := s.call(http.MethodPost, c.HTTP()[0]+"/v1/sessions", registration)
			if s.number = a.Session; a.Result != "registered" {
				return errors.Join(err, fmt.Errorf("answered %+v", a))
			}
			return nil
		})
		for racer := range racersPerSession {
			rng := mathrand.New(mathrand.NewPCG(seed, uint64(i*racersPerSession+racer)))
			h.racing.Go(func() error {
				for ; ctx.Err() == nil; time.Sleep(racePause) {
					h.put(rng.IntN(len(c.Edges)), h.draw(rng, i))
				}
				return nil
			})
		}
	}
	return h
}

// draw mostly picks the next request number, else an old one or one far ahead.
func (h *history) draw(rng *mathrand.Rand, session int) put {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := put{session: session, n: h.sessions[session].known + 1, payload: "ab"[rng.IntN(2)]}
	switch rng.IntN(10) {
	case 0, 1, 2:
		p.n -= min(p.n-1, rng.Uint64N(raceWindow+3))
	case 3:
		p.n += 1 << 30
	}
	return p
}

func (h *history) put(edge int, p put) {
	s := &h.sessions[p.session]
	url := fmt.Sprintf("%s/v1/sessions/%d/requests/%d?topic=race", h.cluster.HTTP()[edge], s.number, p.n)
	called := time.Since(h.began)
	a, err := s.call(http.MethodPut, url, string(p.payload))
	returned := time.Since(h.began)
	if err != nil || a.Result == "retry_later" {
		a = httpAnswer{}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.calls = append(h.calls, porcupine.Operation{Input: p, Call: int64(called), Output: a, Return: int64(returned)})
	if a.succeeded() {
		s.known = max(s.known, p.n)
	}
}

// finish ends the race and checks it. All faults must have been undone.
func (h *history) finish() (calls int) {
	c := h.cluster
	c.t.Helper()
	h.stop()
	c.must(h.racing.Wait())
	// Settle each session's last request, so that every write that ran was seen.
	for i := range h.sessions {
		last := h.sessions[i].known + 1
		c.eventually("the last request is settled", func() error {
			h.put(0, put{session: i, n: last, payload: 'a'})
			h.put(0, put{session: i, n: last, payload: 'b'})
			if h.sessions[i].known < last {
				return fmt.Errorf("it was answered %+v", h.calls[len(h.calls)-1].Output)
			}
			return nil
		})
	}
	c.must(checkHistory(h.calls))
	return len(h.calls)
}
