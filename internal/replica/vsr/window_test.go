package vsr_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A slowLink carries the answers to one replica's windows. The peers that have something to send share it evenly.
type slowLink struct {
	to      *member
	perTick int
	queues  [vsr.MaxReplicas][]*parcel
	offered int // bytes
}

// A parcel is a message on a slowLink.
type parcel struct {
	message vsr.Message
	bytes   []byte
	passed  int
}

// take is for cluster.lose.
func (l *slowLink) take(from, to int, m vsr.Message) bool {
	if to != l.to.index || m.Channel() != vsr.ChannelBulk {
		return false
	}
	p := &parcel{message: m, bytes: bytes.Join(vsr.Encode(m, vsr.MessageVersion), nil)}
	l.queues[from], l.offered = append(l.queues[from], p), l.offered+len(p.bytes)
	return true
}

// load returns how many peers are sending, and how many messages they have on the link.
func (l *slowLink) load() (senders, messages int) {
	for _, queue := range l.queues {
		senders, messages = senders+min(1, len(queue)), messages+len(queue)
	}
	return senders, messages
}

// tick lets the cluster and the link run for one tick.
func (l *slowLink) tick() {
	senders, _ := l.load()
	for from, queue := range l.queues {
		if len(queue) == 0 {
			continue
		}
		p := queue[0]
		if p.passed += l.perTick / senders; p.passed < len(p.bytes) {
			l.to.later(func() { l.to.replica.Arriving(from, p.bytes[:p.passed]) })
		} else {
			l.queues[from] = queue[1:]
			l.to.later(func() { l.to.replica.Step(from, p.message) })
		}
	}
	l.to.tick()
	l.to.drain()
}

// largeEntries returns so many words of 200 kB.
func largeEntries(n int) string {
	var texts []string
	for i := range n {
		texts = append(texts, fmt.Sprintf("entry%02d", i)+strings.Repeat("x", 200_000))
	}
	return strings.Join(texts, " ")
}

// Each entry needs a second on the link, which is more than a piece may stay silent.
func TestWhatIsFetchedOverASlowLinkCrossesItOnce(t *testing.T) {
	slow.Skip(t)
	const entries, perTick = 50, 1000
	all := largeEntries(entries)
	for name, story := range map[string]struct {
		loss string
		done func(vsr.Status) bool
	}{
		"catching up": {"crash r4; propose " + all, func(s vsr.Status) bool { return s.Applied > entries }},
		"a checkpoint": {
			"crash r4; wipe r4; propose " + all + "; wait 50ms; checkpoint r0 r1 r2 r3",
			func(s vsr.Status) bool { return s.Transfers > 0 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.do("start r0 r1 r2 r3 r4; wait 100ms; " + story.loss + "; wait 50ms")
			link := &slowLink{to: c.members[4], perTick: perTick}
			c.lose = link.take
			c.do("start r4")
			link.carry(len(all), func() bool { return story.done(link.to.replica.Status()) })
		})
	}
	t.Run("repair", func(t *testing.T) {
		c := newCluster(t)
		c.do("start r0 r1 r2 r3 r4; wait 100ms; propose " + all + "; wait 50ms; checkpoint r0 r1 r2 r3; wait 50ms; crash r4; wipe r4")
		link := &slowLink{to: c.members[4], perTick: perTick}
		c.lose = func(from, to int, m vsr.Message) bool {
			f, ok := m.(*vsr.Fetched)
			return ok && f.Repair && link.take(from, to, m)
		}
		c.do("start r4")
		c.stepUntil("the history was asked for", func() bool { return link.offered > 0 })
		link.carry(len(all), func() bool { return !link.to.replica.Outlook().Mending })
	})
}

// carry runs until done, and requires that the link takes little more than so many bytes for that.
func (l *slowLink) carry(need int, done func() bool) {
	t, allowed := l.to.t, need+need/8
	for ticks := 0; !done(); ticks++ {
		l.to.trace = nil
		if l.tick(); l.offered > allowed || ticks > 2*need/l.perTick {
			t.Fatalf("after %v the link has been offered %d bytes, where %d would do", l.to.now, l.offered, need)
		}
		// By now the window has had the answers that show it how slow the link is.
		if _, messages := l.load(); l.offered > need*9/10 && messages > vsr.Streams {
			t.Fatalf("after %v, %d answers share the link", l.to.now, messages)
		}
	}
}

func TestAnAnswerThatStopsArrivingIsAskedForAgain(t *testing.T) {
	c := newCluster(t)
	all := largeEntries(1)
	c.do("start r0 r1 r2 r3 r4; wait 100ms; crash r4; propose " + all + "; wait 50ms")
	link := &slowLink{to: c.members[4], perTick: 1000}
	c.lose = link.take
	c.do("start r4")
	for end := c.now + 500*time.Millisecond; c.now < end; {
		link.tick()
	}
	if _, messages := link.load(); messages == 0 {
		t.Fatal("no answer is on its way")
	}
	c.lose = nil
	c.do("wait 600ms")
	c.expectApplied(all, 4)
}

// One peer's answers take 10 s each, and the others' take no time.
func TestOneSlowSourceDoesNotHoldUpCatchingUp(t *testing.T) {
	slow.Skip(t)
	all := largeEntries(50)
	for slow := range 4 {
		t.Run(fmt.Sprint("r", slow), func(t *testing.T) {
			c := newCluster(t)
			c.do("start r0 r1 r2 r3 r4; wait 100ms; crash r4; propose " + all + "; wait 50ms")
			link := &slowLink{to: c.members[4], perTick: 100}
			c.lose = func(from, to int, m vsr.Message) bool { return from == slow && link.take(from, to, m) }
			c.do("start r4")
			for end := c.now + 2*time.Second; c.now < end; {
				link.tick()
			}
			if got := link.to.replica.Status().Applied; got <= 50 {
				t.Errorf("it has applied %d entries, and the slow path was offered %d bytes", got, link.offered)
			}
		})
	}
}
