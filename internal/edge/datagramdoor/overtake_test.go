package datagramdoor

import (
	"testing"

	"corvale.example/harrowgate/internal/edge/datagrams"
)

// An x is for a gateway behind a full link of its own. For each other reply that it is offered, the interface has room (+) or not (-).
func TestOnlyAFullInterfaceHoldsUpOtherReplies(t *testing.T) {
	for _, c := range []struct {
		letters, room string
		allowed       int
		sent, left    string
		full          bool
	}{
		{"abcd", "++++", 4, "abcd", "", false},
		{"abcd", "++++", 2, "ab", "cd", false},
		{"axbcd", "++++", 5, "adcb", "", false},
		{"xxabcde", "+++++", 7, "edcba", "", false},
		{"xabcd", "++++", 1, "dc", "ab", false},
		{"axb", "++", 3, "a", "xb", false},
		{"abcd", "+--", 4, "a", "bcd", true},
		{"abcd", "-+--", 4, "d", "abc", true},
		{"abcd", "-++++", 4, "dabc", "", false},
	} {
		var letters []datagrams.Letter
		for i := range c.letters {
			letters = append(letters, datagrams.Letter{Datagram: []byte{c.letters[i]}})
		}
		sent, left, room := "", "", c.room
		done, full := sendAround(letters, c.allowed, func(some []datagrams.Letter) int {
			for i, l := range some {
				if l.Datagram[0] == 'x' {
					return i
				}
				has := room[0] == '+'
				if room = room[1:]; !has {
					return i
				}
				sent += string(l.Datagram)
			}
			return len(some)
		})
		for _, l := range letters[done:] {
			left += string(l.Datagram)
		}
		if sent != c.sent || left != c.left || full != c.full {
			t.Errorf("%+v: sent %q, left %q, full %v", c, sent, left, full)
		}
	}
}
