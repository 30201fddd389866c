package consumer

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	recordSize = 100
	quickLink  = 50 << 20 // bytes a second
	linkStep   = 10 * time.Millisecond
)

// A race is a consumer of a growing log, whose edges' links carry what rate says.
type race struct {
	config   Config
	backlog  int // records at the start
	written  int // records a second
	rate     func(edge int, now time.Duration) int
	duration time.Duration
}

type raceResult struct {
	longestWait  time.Duration // of a record that was written during the race
	moves        int
	sent, useful int // bytes
}

func (r race) run(t *testing.T) (result raceResult) {
	t.Helper()
	r.config.KeepAlive, r.config.Random = 2*time.Second, func() uint64 { return 0 }
	c := New(r.config)
	c.Start()
	var (
		edge, left = -1, 0
		fetch      wire.Fetch
		answer     *wire.Delivery
		taken      wire.Commit
	)
	for now := linkStep; now < r.duration; now += linkStep {
		head := wire.Commit(r.backlog + int(now*time.Duration(r.written)/time.Second))
		effects, _ := c.Poll(now)
		if effects[0].HangUp != nil {
			fetch, answer = wire.Fetch{}, nil
			result.moves++
		}
		if effects[0].Dial {
			edge = (edge + 1) % r.config.Edges
			c.Receive(now, 0, (&wire.Greeting{Commit: 1}).Append(nil))
		}
		for _, frame := range effects[0].Frames {
			if f := wire.Frame(frame); f.Type() == wire.TypeFetch {
				if err := fetch.Decode(f.Body()); err != nil {
					t.Fatal(err)
				}
			}
		}
		if answer == nil && fetch.ID != 0 {
			through := min(head, fetch.After+1<<20/recordSize)
			left = int(through-fetch.After) * recordSize
			answer = &wire.Delivery{ID: fetch.ID, Result: wire.OK, CaughtUp: through == head, Through: through, Head: head, Count: uint32(through - fetch.After), Data: make([]byte, left)}
			if fetch.ID, fetch.After = fetch.ID+1, through; answer.CaughtUp {
				fetch.ID = 0
			}
		}
		if carried := min(left, r.rate(edge, now)/int(time.Second/linkStep)); answer != nil && carried > 0 {
			result.sent += carried
			if left -= carried; left > 0 {
				c.Arriving(now, 0)
			} else {
				c.Receive(now, 0, answer.Append(nil))
				answer = nil
			}
		}
		if b, ok, err := c.Take(now); err != nil || ok && b.After != taken {
			t.Fatalf("after %d came a batch that follows %d, and the error %v", taken, b.After, err)
		} else if ok {
			taken, result.useful = b.Through, result.useful+len(b.Data)
		}
		if r.backlog == 0 {
			result.longestWait = max(result.longestWait, time.Duration(head-taken)*time.Second/time.Duration(r.written))
		}
	}
	return result
}

// firstEdge has the link of the first edge carry what rate says, from the fifth second on.
func firstEdge(rate func(since time.Duration) int) func(int, time.Duration) int {
	return func(edge int, now time.Duration) int {
		if edge == 0 && now >= 5*time.Second {
			return rate(now - 5*time.Second)
		}
		return quickLink
	}
}

func steady(rate int) func(time.Duration) int { return func(time.Duration) int { return rate } }

func TestALossyEdgeCostsLittleMoreThanALostOne(t *testing.T) {
	r := race{config: Config{Edges: 3}, written: 1000, rate: firstEdge(steady(0)), duration: 40 * time.Second}
	clean := r.run(t).longestWait
	for name, rate := range map[string]func(time.Duration) int{
		"a trickle":          steady(2000),
		"half of the writes": steady(50_000),
		"nearly all of them": steady(90_000),
		"a short stall, and then a long one": func(since time.Duration) int {
			if since/(100*time.Millisecond) == 6 {
				return 1_000_000
			}
			return 0
		},
	} {
		r.rate = firstEdge(rate)
		got := r.run(t)
		if got.longestWait > clean+time.Second || got.moves != 1 {
			t.Errorf("with %s a record waited %v, against %v with a clean cut, and the consumer moved %d times", name, got.longestWait, clean, got.moves)
		}
	}
}

// Either cannot tell the edge's losses from its own link's.
func TestAGatewayAndAConsumerThatFoundAllEdgesSlowLeaveALossyEdge(t *testing.T) {
	gateway := race{config: Config{Edges: 3, Gateway: true}, backlog: 1000, duration: 20 * time.Second, rate: func(edge int, _ time.Duration) int {
		return []int{2000, quickLink, quickLink}[edge]
	}}
	stayer := race{config: Config{Edges: 3}, backlog: 1000, duration: 20 * time.Second, rate: func(edge int, now time.Duration) int {
		if edge == 0 || now < 5*time.Second {
			return 2000
		}
		return quickLink
	}}
	for name, r := range map[string]race{"gateway": gateway, "consumer": stayer} {
		t.Run(name, func(t *testing.T) {
			var shown error
			if got := r.run(t); got.useful < r.backlog*recordSize {
				shown = fmt.Errorf("after 20 s beside two sound edges it has done %+v", got)
			}
			knownbug.Expect(t, shown)
		})
	}
}

func TestABacklogIsNotReadThroughATrickle(t *testing.T) {
	r := race{config: Config{Edges: 3}, backlog: 100_000, duration: 3 * time.Second, rate: func(edge int, _ time.Duration) int {
		if edge < 2 {
			return 20_000
		}
		return quickLink
	}}
	if got := r.run(t); got.useful != r.backlog*recordSize {
		t.Errorf("behind two slow edges it did %+v", got)
	}
}

func TestAConsumerWhoseOwnLinkIsSlowSeldomMoves(t *testing.T) {
	for name, c := range map[string]struct {
		config      Config
		rate, moves int
	}{
		"a narrow link":       {Config{Edges: 3}, 20_000, 21},
		"a gateway's":         {Config{Edges: 3, Gateway: true}, 20_000, 0},
		"one edge":            {Config{Edges: 1}, 20_000, 0},
		"a wide link, filled": {Config{Edges: 3}, 2 << 20, 0},
	} {
		r := race{config: c.config, backlog: 1 << 30, duration: time.Hour, rate: func(int, time.Duration) int { return c.rate }}
		if c.rate > 1<<20 {
			r.duration = time.Minute
		}
		if got := r.run(t); got.moves > c.moves || got.useful < got.sent*97/100 {
			t.Errorf("with %s it did %+v, want at most %d moves", name, got, c.moves)
		}
	}
}

func TestTheFirstBytesOfAnAnswerBringTheDeadlineForward(t *testing.T) {
	c := New(Config{Edges: 2, KeepAlive: time.Second, Random: func() uint64 { return 0 }})
	c.Start()
	c.Poll(0)
	c.Receive(0, 0, (&wire.Greeting{Commit: 1}).Append(nil))
	c.Poll(0)
	if first, second := c.Arriving(time.Second, 0), c.Arriving(time.Second+linkStep, 0); !first || second {
		t.Errorf("the first bytes ask for a poll: %v, and the next: %v", first, second)
	}
	_, due := c.Poll(time.Second + linkStep)
	if effects, _ := c.Poll(due); due != time.Second+trickleLimit || !errors.Is(effects[0].HangUp, ErrTrickle) {
		t.Errorf("at %v it did %+v", due, effects[0])
	}
}

// It asks anew only once the answers that it has allowed have come, so that none is wasted.
func TestAnswersShrinkOnASlowLinkAndGrowBack(t *testing.T) {
	c := New(Config{Edges: 1, KeepAlive: time.Second, Random: func() uint64 { return 0 }})
	c.Start()
	c.Poll(0)
	c.Receive(0, 0, (&wire.Greeting{Commit: 1}).Append(nil))
	var now time.Duration
	var fetch wire.Fetch
	var allowed uint64
	for _, link := range []struct{ rate, want int }{{250_000, 64 << 10}, {1000, slowLinkBytes}, {quickLink, 0}} {
		for range 20 {
			effects, _ := c.Poll(now)
			for _, frame := range effects[0].Frames {
				var more wire.Continue
				if f := wire.Frame(frame); f.Type() == wire.TypeContinue && more.Decode(f.Body()) == nil {
					allowed = more.ID
				} else if fetch.ID != 0 && fetch.ID <= allowed || fetch.Decode(f.Body()) != nil {
					t.Fatalf("it asks anew while answers %d to %d are on their way", fetch.ID, allowed)
				} else {
					allowed = fetch.ID + uint64(fetch.Ahead)
				}
			}
			size := int(cmp.Or(fetch.MaxBytes, fullAnswer))
			c.Arriving(now, 0)
			now += time.Duration(size) * time.Second / time.Duration(link.rate)
			fetch.After++
			c.Receive(now, 0, (&wire.Delivery{ID: fetch.ID, Result: wire.OK, Through: fetch.After, Head: 1 << 30, Count: 1, Data: make([]byte, size)}).Append(nil))
			if _, ok, err := c.Take(now); !ok {
				t.Fatal("no batch:", err)
			}
			fetch.ID++
		}
		if int(fetch.MaxBytes) != link.want {
			t.Errorf("at %d bytes a second it asks for %d", link.rate, fetch.MaxBytes)
		}
	}
}
