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
	n.spawn, n.offer = func(f func()) { go f() }, func(letters []datagrams.Letter) int {
		n.lock.Lock()
		defer n.lock.Unlock()
		count := min(len(letters), n.room)
		for _, l := range letters[:count] {
			n.sent += string(l.Datagram)
		}
		n.room -= count
		return count
	}
	return n
}

// reply sends a reply for each character. Capitals are for priority credentials.
func (n *narrowLink) reply(text string) {
	buffer := []byte(text)
	var letters []datagrams.Letter
	for i, c := range buffer {
		letters = append(letters, datagrams.Letter{Datagram: buffer[i : i+1], Route: datagrams.Route{Priority: c < 'a'}})
	}
	n.send(letters)
	clear(buffer)
}

func (n *narrowLink) widen(room int) {
	n.lock.Lock()
	defer n.lock.Unlock()
	n.room = room
}

func (n *narrowLink) sentSoFar() string {
	n.lock.Lock()
	defer n.lock.Unlock()
	return n.sent
}

func (n *narrowLink) expect(t *testing.T, want string) {
	t.Helper()
	time.Sleep(2 * offerEvery)
	synctest.Wait()
	if sent := n.sentSoFar(); sent != want {
		t.Errorf("the interface has sent %q, want %q", sent, want)
	}
}

func TestRepliesDoNotPassThoseThatWaitForAFullInterface(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNarrowLink()
		n.widen(2)
		n.reply("abcDe")
		n.widen(2)
		n.reply("fg") // they may not pass D and c, though there is room
		n.expect(t, "abDc")
		n.widen(2)
		n.reply("H")
		n.expect(t, "abDcHe")
		n.widen(9)
		n.expect(t, "abDcHefg")
		if n.reply("i"); n.sentSoFar() != "abDcHefgi" || n.offering.Load() {
			t.Errorf("once none waits, the interface has sent %q", n.sentSoFar())
		}
	})
}

func TestSendersHelpWithTheRepliesThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNarrowLink()
		n.reply("ab")
		n.widen(9)
		if n.reply("cd"); n.sentSoFar() != "ab" {
			t.Errorf("the interface has sent %q", n.sentSoFar())
		}
		n.expect(t, "abcd")
	})
}
