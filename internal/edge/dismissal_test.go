package edge

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// lag lets time pass in which the primary is heard, reports a sound edge, and answers nothing.
func (w *world) lag(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += TickInterval
		w.announce()
		w.core.Uplink.AppendPathTest(w.now, nil, w.leader())
		w.fromReplica(w.leader(), (&wire.PathReport{Sound: true}).Append(nil))
		w.core.Tick(w.now)
	}
}

func (c *client) advance() {
	c.send((&wire.Position{ID: 1, Op: wire.PositionAdvance, Name: []byte("n"), Commit: 1}).Append(nil))
}

func TestAnEdgeThatIsOutdoneDismissesTheClientsThatWaitForIt(t *testing.T) {
	w := newWorld(t, 100, Config{})
	idle, writer, device := w.gateway("idle"), w.gateway("writer"), w.open(Identity{Name: "device", Role: Gateway}, MQTTTerms)
	reader, admin := w.open(Identity{Name: "reader", Role: Consumer}, CallTerms), w.open(Identity{Name: "admin", Role: Admin}, StreamTerms)
	writer.submit()
	device.submit()
	reader.send((&wire.Fetch{}).Append(nil))
	admin.send((&wire.Fetch{}).Append(nil))
	w.lag(2 * time.Second)
	for c, want := range map[*client]bool{idle: false, writer: true, device: true, reader: true, admin: false} {
		if c.conn.closed != want {
			t.Errorf("%s was dismissed: %t", c.conn.identity.Name, c.conn.closed)
		}
	}
	idle.submit()
	if w.lag(time.Second); idle.reason != errDismissed {
		t.Errorf("a gateway whose request came later was told %v", idle.reason)
	}
}

func TestAGatewayThatHasOnlyASlowerEdgeIsServedThere(t *testing.T) {
	w := newWorld(t, 100, Config{})
	w.lag(2 * time.Second)
	for i := range mostReturns + 1 {
		early := w.gateway("g")
		early.submit()
		if w.lag(dismissAfter + TickInterval); early.reason != errDismissed {
			t.Fatalf("connection %d was told %v", i, early.reason)
		}
	}
	g := w.gateway("g")
	g.submit()
	w.lag(time.Second)
	w.core.Uplink.Down(w.leader()) // the test that is stuck goes with its link
	w.announce()
	w.settle()
	if g.conn.closed || g.heard() == "" {
		t.Errorf("its last connection got no answer, and was told %v", g.reason)
	}
}

func TestAConsumerDoesNotWaitForItsCommitAtAnEdgeThatIsCutOff(t *testing.T) {
	for name, backups := range map[string]int{"from every replica": 0, "from the primary": 4} {
		t.Run(name, func(t *testing.T) {
			o := &outage{world: newWorld(t, 100, Config{}), backups: backups}
			early, late := o.open(Identity{Name: "early", Role: Consumer}, StreamTerms), o.open(Identity{Name: "late", Role: Consumer}, StreamTerms)
			o.core.Uplink.Down(0)
			early.advance()
			for range 4 {
				o.ping()
				o.core.Tick(o.now)
			}
			if early.reason != errDismissed {
				t.Errorf("after 2 s, a consumer that awaits a commit has been told %v", early.reason)
			}
			var m wire.Positioned
			if late.advance(); len(late.frames) != 1 || m.Decode(late.frames[0].Body()) != nil || m.Result != wire.RetryLater {
				t.Errorf("a new commit got %d answers: %+v", len(late.frames), m)
			}
		})
	}
}

// A commander's patience doubles with each silent edge, so after an outage it would wait here for up to a minute.
func TestACommanderDoesNotWaitAtAnEdgeThatIsCutOff(t *testing.T) {
	o := &outage{world: newWorld(t, 100, Config{})}
	commander := o.open(Identity{Name: "control", Role: Gateway, Speaks: wire.LatestFormat}, StreamTerms)
	o.core.Uplink.Down(0)
	commander.send((&wire.FleetRequest{Token: 1, Op: wire.FleetStatus, ID: []byte("a")}).Append(nil))
	for range 4 {
		o.ping()
		o.core.Tick(o.now)
	}
	if commander.reason != errDismissed {
		t.Errorf("after 2 s it has been told %v", commander.reason)
	}
}

type custodian struct{ client }

func (*custodian) HasOnlyCopies() bool { return true }

func TestAConnectionThatHasTheOnlyCopyOfAMessageIsNotDismissed(t *testing.T) {
	w := newWorld(t, 100, Config{})
	c := &custodian{client{w: w}}
	c.asker = c
	c.conn, _ = w.core.Open(w.now, Identity{Name: "device", Role: Gateway}, MQTTTerms, c)
	c.redraw()
	c.submit()
	if w.lag(5 * time.Second); c.conn.closed || !w.core.Uplink.Outdone(w.now) {
		t.Errorf("closed: %t; the edge is outdone: %t", c.conn.closed, w.core.Uplink.Outdone(w.now))
	}
}

type mqttClient struct{ client }

func (*mqttClient) HasOnlyCopies() bool { return false }

// No edge does better while a group is down, and such a connection is being served by other groups.
func TestAGuestThatOtherGroupsServeIsNotDismissedForOneThatIsDown(t *testing.T) {
	o := &outage{world: newWorld(t, 100, Config{})}
	device := &mqttClient{client{w: o.world}}
	device.asker = device
	device.conn, _ = o.core.OpenGuest(o.now, Identity{Name: "dashboard", Role: Consumer}, o.core.Uplink.Heard(), device)
	gateway := o.open(Identity{Name: "meter", Role: Gateway, Follow: []string{""}}, GuestTerms)
	reader := o.open(Identity{Name: "reader", Role: Consumer}, GuestTerms)
	o.core.Uplink.Down(0)
	stays := map[*client]bool{&device.client: true, gateway: true, reader: false}
	for c := range stays {
		c.advance()
	}
	for range 4 {
		o.ping()
		o.core.Tick(o.now)
	}
	for c, want := range stays {
		if c.conn.closed == want {
			t.Errorf("%s was dismissed: %t", c.conn.identity.Name, c.conn.closed)
		}
	}
}
