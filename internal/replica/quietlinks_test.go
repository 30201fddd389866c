package replica

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// statesIn counts the States that come in so long, and returns the longest gap between two.
func (l *link) statesIn(length time.Duration) (count int, longest time.Duration) {
	l.types = nil
	for last, end := l.now, l.now+length; l.now < end; l.types = nil {
		l.pass(TickInterval)
		for _, t := range l.types {
			if t == wire.TypeState {
				count, longest, last = count+1, max(longest, l.now-last), l.now
			}
		}
	}
	return count, longest
}

func TestAnIdleLinkIsQuietAndNewsStillComesAtOnce(t *testing.T) {
	c := newCluster(t, nil)
	var toPrimary *link
	for range 7 { // among which the credits do not divide evenly
		toPrimary = c.connect(c.primary())
	}
	toBackup := c.connect(c.nodes[c.backup(1)])
	for name, l := range map[string]*link{"the primary": toPrimary, "a backup": toBackup} {
		c.pass(time.Second)
		if count, longest := l.statesIn(time.Second); count > 12 || longest > quietEvery+stateEvery {
			t.Errorf("idle, %s sent %d states in a second, up to %v apart", name, count, longest)
		}
		for phase := range 5 {
			c.pass(quietAfter + quietEvery + time.Duration(phase)*stateEvery)
			toPrimary.submit(name+string(rune('a'+phase)), 1, 10)
			for before := l.state.Commit; l.node.applied.commit == before; {
				c.pass(TickInterval)
			}
			c.pass(stateEvery)
			expect(t, "the commit that "+name+" has told", l.state.Commit, l.node.applied.commit)
		}
		if _, longest := l.statesIn(quietAfter - 2*stateEvery); longest > stateEvery {
			t.Errorf("just after news, %s left %v between two states", name, longest)
		}
	}
}

func TestALinkIsNeverQuietInTrouble(t *testing.T) {
	for name, news := range map[string]func(at time.Duration) linkNews{
		"slots are scarce":      func(time.Duration) linkNews { return linkNews{state: wire.State{Serving: true, Pressure: true}} },
		"there is no primary":   func(time.Duration) linkNews { return linkNews{state: wire.State{Serving: true, Leaderless: true}} },
		"the replica is behind": func(time.Duration) linkNews { return linkNews{} },
		"copies are arriving": func(at time.Duration) linkNews {
			return linkNews{wire.State{Serving: true}, wire.CopyCount{Received: uint64(at)}}
		},
	} {
		var q quiet
		for at := time.Second; at < 2*time.Second; at += stateEvery {
			if q.spares(at, news(at)) {
				t.Fatalf("%s, and a state is left out", name)
			}
		}
	}
}
