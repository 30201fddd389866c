package datagramdoor

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
)

func TestADoorIsThriftyOnlyWhileItIsBusyAndShort(t *testing.T) {
	for name, c := range map[string]struct {
		sent, dropped, refused  uint64 // in each tick
		behind, thrifty, smooth bool
	}{
		"busy":                         {sent: 1000},
		"busy, with a few drops":       {sent: 1000, dropped: 5},
		"busy, with many drops":        {sent: 1000, dropped: 50, thrifty: true, smooth: true},
		"busy, with many refusals":     {sent: 1000, refused: 50, thrifty: true},
		"busy and behind":              {sent: 1000, behind: true, thrifty: true},
		"idle beside another's drops":  {sent: 10, dropped: 1000},
		"idle, and behind for its TLS": {sent: 10, behind: true},
	} {
		var now time.Duration
		sent, dropped := uint64(0), uint64(1e9) // the machine has run for long
		s := shortage{machine: dropCount{read: func() uint64 { return dropped }}}
		for ; now < 300*time.Millisecond; now += edge.TickInterval {
			sent, dropped, s.refused = sent+c.sent, dropped+c.dropped, s.refused+c.refused
			s.tick(now, sent, c.behind)
		}
		if (s.thrift == edge.MaxThrift) != c.thrifty || (s.thrift == 0) == c.thrifty || (now < s.smoothUntil) != c.smooth {
			t.Errorf("%s: its thrift is %d, and it is smooth until %v", name, s.thrift, s.smoothUntil)
		}
		for ; now < smoothFor+time.Second; now += edge.TickInterval {
			sent += c.sent
			s.tick(now, sent, false)
		}
		if s.thrift != 0 || now < s.smoothUntil {
			t.Errorf("%s: long afterwards its thrift is %d, and it is smooth until %v", name, s.thrift, s.smoothUntil)
		}
	}
}
