package fetches

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A pacedHost allows a pass each time that the test says so.
type pacedHost struct {
	now     time.Duration
	allowed bool
}

func (h *pacedHost) Now() time.Duration       { return h.now }
func (h *pacedHost) Spawn(_, _ func())        { h.allowed = false }
func (h *pacedHost) Affords() bool            { return h.allowed }
func (h *pacedHost) Spend(int, time.Duration) {}

// Ten readers each give up after 2 s and ask again, as an edge's do. The allowance covers one pass a second.
func TestScarcePassesServeReadsThatAreStillAwaited(t *testing.T) {
	const step, givesUp = 200 * time.Millisecond, 2 * time.Second
	h, link := new(pacedHost), &Link{Send: func([]byte) {}}
	s := &Scheduler{host: h, config: Config{Allowance: h}, applied: Applied{Commit: 1 << 30}}
	wasted, served := 0, 0
	for ; h.now < time.Minute; h.now += step {
		r := &read{link: link, began: h.now, ready: h.now}
		r.Fetch = wire.Fetch{Until: 1000}
		s.ready[far], s.scanners, s.running[far] = append(s.ready[far], r), []*scanner{{}}, 0
		queued := slices.Clone(s.ready[far])
		h.allowed = h.now%time.Second == 0
		s.startPasses()
		for _, r := range queued {
			if r.Answer.Result != wire.RetryLater && !slices.Contains(s.ready[far], r) {
				served++
				wasted += int(wire.Flag(h.now-r.began >= givesUp, 1))
			}
		}
	}
	if served != 60 || wasted > 0 || len(s.ready[far]) > 20 {
		t.Errorf("%d of %d passes were for readers that had given up, and %d reads still wait", wasted, served, len(s.ready[far]))
	}
}

// A longLog has each commit number in an entry of its own, and reads one at a time.
type longLog struct{ Disk }

func (longLog) Locate(c wire.Commit) vsr.Op     { return vsr.Op(c) }
func (longLog) Reach(from vsr.Op, _ int) vsr.Op { return from + 1 }

func TestAFeedThatIsFarBehindDoesNotWaitForTheAllowance(t *testing.T) {
	h := new(pacedHost)
	s := &Scheduler{host: h, disk: longLog{}, config: Config{Allowance: h}, applied: Applied{Op: 1 << 30, Commit: 1 << 30}, scanners: []*scanner{{}}}
	for _, kind := range []wire.Type{wire.TypeTail, wire.TypeTail, wire.TypeFetch} {
		s.queueRead(&read{kind: kind})
	}
	if s.startPasses(); s.running != [classes]int{lateFeeds: 1} || len(s.ready[lateFeeds]) > 0 {
		t.Errorf("the passes by class are %v, and %d feeds wait", s.running, len(s.ready[lateFeeds]))
	}
}
