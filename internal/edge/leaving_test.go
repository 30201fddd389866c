package edge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// An outage is an edge that has lost the primary, and hears some backups.
type outage struct {
	*world
	fleet      []*client
	backups    int
	leaderless bool
}

func newOutage(t *testing.T, backups int, leaderless bool) *outage {
	o := &outage{world: newWorld(t, 100, Config{}), backups: backups, leaderless: leaderless}
	for i := range 1000 {
		o.fleet = append(o.fleet, o.open(Identity{Name: fmt.Sprint("g", i), Role: Gateway, Speaks: wire.Format2}, StreamTerms))
	}
	o.core.Uplink.Down(0)
	return o
}

// ping lets half a second pass, and returns the gateways whose pings then go unanswered.
func (o *outage) ping() (unanswered []*client) {
	for range 5 {
		o.now += 100 * time.Millisecond
		for i := range o.backups {
			o.fromReplica(1+i, (&wire.State{Serving: true, Replicas: testReplicas, Leaderless: o.leaderless}).Append(nil))
		}
	}
	for _, g := range o.fleet {
		g.frames = nil
		if g.send((&wire.Ping{}).Append(nil)); len(g.frames) == 0 && !g.conn.closed {
			unanswered = append(unanswered, g)
		}
	}
	return unanswered
}

func (o *outage) greets() bool {
	_, refusal := o.core.Open(o.now, Identity{Name: "newcomer", Role: Gateway, Speaks: wire.Format2}, StreamTerms, new(client))
	return refusal == nil
}

func TestGatewaysStayWhileAMajorityHasNoPrimary(t *testing.T) {
	o := newOutage(t, 3, true)
	for range 120 {
		if n := len(o.ping()); n > 0 || !o.greets() {
			t.Fatalf("%d gateways were sent away", n)
		}
	}
}

func TestGatewaysLeaveAnEdgeThatAloneCannotHearThePrimary(t *testing.T) {
	o := newOutage(t, 4, false)
	o.ping()
	o.ping()
	if n := len(o.ping()); n != len(o.fleet) || o.greets() {
		t.Fatalf("%d gateways were sent away", n)
	}
	if o.announce(); len(o.ping()) > 0 || !o.greets() {
		t.Fatal("gateways are still sent away, though the primary is heard again")
	}
}

// A client takes a large window for 6.5 s to be still on its way, and looks for no other edge before then.
func TestScoutWithALargeWindowIsLeftInSilenceUntilItLooks(t *testing.T) {
	o := newOutage(t, 0, true)
	scout := o.fleet[0]
	scout.submitWrites(1, writeOf("t", string(make([]byte, 20_000))))
	for len(o.ping()) == 0 {
	}
	began := o.now
	for slices.Contains(o.ping(), scout) {
	}
	if silence := o.now - began; silence < 9*time.Second || silence > 11*time.Second {
		t.Fatalf("the silence lasted %v", silence)
	}
}

func TestAnOldGatewayWithALargeWindowIsSentAwayThoughNoScoutLeaves(t *testing.T) {
	o := newOutage(t, 0, true)
	g := o.fleet[len(o.fleet)-1]
	g.submitWrites(1, writeOf("t", string(make([]byte, 20_000))))
	for began := o.now; !slices.Contains(o.ping(), g); {
		if o.now-began > longestStall+time.Second {
			t.Fatal("its pings are still answered")
		}
		g.submitWrites(1, writeOf("t", string(make([]byte, 20_000))))
	}
	if o.now < longestStall {
		t.Errorf("it was sent away at %v", o.now)
	}
}

func TestWithAMinorityInReachOnlyScoutsLookElsewhere(t *testing.T) {
	for _, backups := range []int{0, 2} {
		o := newOutage(t, backups, true)
		silences := make(map[*client]int)
		for range 60 {
			unanswered, next := o.ping(), make(map[*client]int)
			for _, g := range unanswered {
				if next[g] = silences[g] + 1; next[g] > 6 {
					t.Fatal("a scout that found nothing better was left in silence for over 3 s")
				}
			}
			if silences = next; len(unanswered) > maxScouts {
				t.Fatalf("%d gateways were sent away", len(unanswered))
			}
		}
		if o.greets() {
			t.Fatal("the edge would take the scouts of others for proof that it is better")
		}
		for _, g := range o.ping() {
			o.core.Closed(o.now, g.conn) // another edge has greeted it
		}
		if n := len(o.ping()); n != len(o.fleet)-maxScouts {
			t.Fatalf("after the scouts had left, %d gateways were sent away", n)
		}
	}
}

// A gateway on a slow link, or one that has lately dialled in vain, waits longer than a round before it looks.
func TestTheLastFewGatewaysAreSentAfterScoutsThatHaveLeft(t *testing.T) {
	for _, oneLeaves := range []bool{false, true} {
		o := newOutage(t, 0, true)
		o.fleet = o.fleet[:2]
		for len(o.ping()) == 0 {
		}
		if oneLeaves {
			o.core.Closed(o.now, o.fleet[1].conn)
		}
		var silence, longest time.Duration
		for range 60 {
			if silence += 500 * time.Millisecond; !slices.Contains(o.ping(), o.fleet[0]) {
				silence = 0
			}
			longest = max(longest, silence)
		}
		if sentAway := longest > 20*time.Second; sentAway != oneLeaves || !oneLeaves && longest > scoutTime {
			t.Errorf("the other has left: %t; the longest silence was %v", oneLeaves, longest)
		}
	}
}

func TestAnEdgeThatIsCutOffMakesUpNoAnswerForAWaitingGateway(t *testing.T) {
	for name, c := range map[string]struct {
		backups           int
		leaderless, tells bool
	}{
		"it hears no replica":          {},
		"it hears all but the primary": {backups: 4},
		"nobody has a primary":         {backups: 3, leaderless: true, tells: true},
	} {
		t.Run(name, func(t *testing.T) {
			o := &outage{world: newWorld(t, 1, Config{}), backups: c.backups, leaderless: c.leaderless}
			o.registered("holder")
			waiting, caller := o.gateway("waiting"), o.open(Identity{Name: "caller", Role: Gateway}, CallTerms)
			waiting.submit()
			o.pass(time.Second)
			waiting.expect("retry_later")
			o.core.Uplink.Down(0)
			for range 3 {
				o.ping()
			}
			caller.submit()
			for range 60 {
				waiting.submit()
				o.ping()
				o.core.Tick(o.now)
			}
			if told := waiting.heard() != ""; told != c.tells {
				t.Errorf("the gateway was answered: %v", told)
			}
			caller.expect("retry_later")
		})
	}
}
