package datagramdoor

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/edge/datagrams"
)

// A narrowLink is an interface that takes as many replies as it has been given room for.
type narrowLink struct {
	refused
	lock sync.Mutex
	room int
	sent string
}

func newNarrowLink() *narrowLink {
	n := new(narrowLink)
	n.spawn, n.offer = func(f func()) { go f() }, func(letters []letter) int {
		n.lock.Lock()
		defer n.lock.Unlock()
		count := min(len(letters), n.room)
		for _, l := range letters[:count] {
			n.sent += string(l.datagram)
		}
		n.room -= count
		return count
	}
	return n
}

// reply sends a reply for each character. Capitals are for priority credentials.
func (n *narrowLink) reply(text string) {
	buffer := []byte(text)
	var letters []letter
	for i, c := range buffer {
		letters = append(letters, letter{datagram: buffer[i : i+1], route: datagrams.Route{Priority: c < 'a'}})
	}
	n.send(letters)
	clear(buffer)
}

func (n *narrowLink) widen(room int) {
	n.lock.Lock()
	defer n.lock.Unlock()
	n.room = room
}

func (n *narrowLink) expect(t *testing.T, want string) {
	t.Helper()
	time.Sleep(2 * offerEvery)
	n.lock.Lock()
	defer n.lock.Unlock()
	if n.sent != want {
		t.Errorf("the interface has sent %q, want %q", n.sent, want)
	}
}

func TestAFullInterfaceGetsPriorityRepliesAndThenTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNarrowLink()
		n.widen(2)
		n.reply("abcDe")
		n.widen(2)
		n.reply("fg") // they may not pass D, though there is room
		n.expect(t, "abDg")
		n.widen(2)
		n.reply("h")
		n.expect(t, "abDghf")
		n.widen(9)
		n.expect(t, "abDghfec")
	})
}

func TestRefusedRepliesAreKeptWithinLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNarrowLink()
		for range maxRefused + 5 {
			n.reply("a")
		}
		n.mu.Lock()
		if len(n.stacks[1]) != maxRefused {
			t.Errorf("%d are kept", len(n.stacks[1]))
		}
		n.mu.Unlock()
		time.Sleep(refusedLife)
		n.reply("b")
		n.expect(t, "")
		n.widen(9)
		n.expect(t, "b")
	})
}
