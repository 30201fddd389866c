package edge

import (
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestNobodyIsServedBeforeAReplicaIsHeard(t *testing.T) {
	_, refusal := New(Config{Replicas: 3}).Open(0, Identity{Name: "g", Role: Gateway}, StreamTerms, new(client))
	if refusal == nil || refusal.Code != wire.CodeBusy {
		t.Fatalf("got %v, want a busy error", refusal)
	}
}

func TestBadFramesCloseOnlyTheirOwnConnection(t *testing.T) {
	submit := func(w wire.Write) []byte {
		return (&wire.Submit{Session: 2, First: 1, Writes: []wire.Write{w}}).Append(nil)
	}
	damaged := writeOf("t", "payload")
	damaged.Payload[0]++
	for _, test := range []struct {
		name  string
		role  Role
		frame []byte
		code  wire.ErrorCode
		text  string
	}{
		{"checksum", Gateway, submit(damaged), wire.CodeMalformed, "checksum"},
		{"empty topic", Gateway, submit(writeOf("", "")), wire.CodeMalformed, "topic"},
		{"control character", Gateway, submit(writeOf("a\nb", "")), wire.CodeMalformed, "control character"},
		{"payload", Gateway, submit(writeOf("t", strings.Repeat("x", wire.MaxPayload+1))), wire.CodeTooLarge, "limit"},
		{"cut short", Gateway, wire.End(wire.Begin(nil, wire.TypeSubmit), 0), wire.CodeMalformed, "cut short"},
		{"gateway acts as an edge", Gateway, (&wire.Batch{}).Append(nil), wire.CodeMalformed, "frame type 64"},
		{"gateway acts as a replica", Gateway, (&wire.State{}).Append(nil), wire.CodeMalformed, "frame type 66"},
		{"gateway reads", Gateway, (&wire.Fetch{}).Append(nil), wire.CodeForbidden, "role gateway"},
		{"a retired frame", Consumer, wire.End(wire.Begin(nil, 8), 0), wire.CodeMalformed, "frame type 8"},
		{"gateway keeps a position", Gateway, (&wire.Position{Op: wire.PositionOpen, Name: []byte("p")}).Append(nil), wire.CodeForbidden, "role gateway"},
		{"consumer writes", Consumer, submit(writeOf("t", "")), wire.CodeForbidden, "role consumer"},
		{"admin closes a session", Admin, (&wire.Close{Session: 2}).Append(nil), wire.CodeForbidden, "role admin"},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := newWorld(t, 100, Config{})
			bystander, c := w.registered("bystander"), w.open(Identity{Name: "bad", Role: test.role}, StreamTerms)
			bystander.submit(1)
			c.send(test.frame)
			if c.reason == nil || c.reason.Code != test.code || !strings.Contains(c.reason.Text, test.text) {
				t.Fatalf("closed with %+v, want code %d and %q", c.reason, test.code, test.text)
			}
			w.settle()
			bystander.expect("1:applied")
			if w.primary.Logged != 2 || len(c.reads) > 0 {
				t.Fatal("the bad frame was passed on")
			}
		})
	}
}

func TestAWriteOutsideTheCredentialsTopicsIsRefused(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.open(Identity{Name: "g", Role: Gateway, Topics: []string{"meters/", "alarms"}}, StreamTerms)
	g.submitWrites(1, writeOf("meters/1", ""), writeOf("meters", ""), writeOf("valves/meters/", ""), writeOf("alarms", ""))
	w.settle()
	g.expect("1:applied 2:refused 3:refused 4:applied")
}

func TestAGatewayCannotUseAnothersSession(t *testing.T) {
	w := newWorld(t, 100, Config{})
	owner, thief := w.registered("owner"), w.gateway("thief")
	thief.session = owner.session
	thief.submit(1)
	thief.close()
	w.settle()
	thief.expect("session_ended")
	owner.submit(1)
	w.settle()
	owner.expect("1:applied")
}

func TestAConsumerStaysWithinItsTopics(t *testing.T) {
	w := newWorld(t, 100, Config{})
	for prefix, allowed := range map[string]bool{"meters/": true, "meters/7": true, "meters": false, "": false} {
		c := w.open(Identity{Name: "c", Role: Consumer, Topics: []string{"meters/"}}, StreamTerms)
		c.send((&wire.Position{Op: wire.PositionOpen, Name: []byte("p" + prefix), Prefix: []byte(prefix)}).Append(nil))
		w.settle()
		var answer wire.Positioned
		if err := answer.Decode(c.frames[0].Body()); err != nil || (answer.Result == wire.OK) != allowed {
			t.Errorf("a position on %q got %v, %v", prefix, answer.Result, err)
		}
		c.send((&wire.Fetch{Prefix: []byte(prefix)}).Append(nil))
		if relayed := len(c.reads) == 1; relayed != allowed || len(c.reads)+len(c.frames) != 2 {
			t.Errorf("a read of %q: %d relayed, %d frames", prefix, len(c.reads), len(c.frames))
		}
	}
}

func TestAGatewayThatConnectedBeforeItsEdgeHeardAnythingKeepsItsOwnPositions(t *testing.T) {
	w := newWorld(t, 100, Config{})
	id := Identity{Name: "g", Role: Gateway, Follow: []string{"commands/g/"}}
	caller, guest := w.open(id, CallTerms), &client{w: w}
	caller.conn.Backdate(0)
	guest.conn, _ = w.core.OpenGuest(w.now, id, 0, guest)
	guest.asker = guest
	for _, c := range []*client{caller, guest} {
		c.send((&wire.Position{Op: wire.PositionOpen, Name: []byte("p"), Prefix: []byte("commands/g/")}).Append(nil))
		var cmd wire.Command
		if _, err := cmd.Next(w.take()[0].Commands); err != nil || !cmd.Gateway || cmd.Heard > 1 {
			t.Errorf("the primary is sent %+v (%v)", cmd, err)
		}
	}
}

func TestAGatewayReadsOnlyWhatItMayFollow(t *testing.T) {
	w := newWorld(t, 100, Config{})
	c := w.open(Identity{Name: "g", Role: Gateway, Follow: []string{"commands/g/"}}, StreamTerms)
	for _, prefix := range []string{"", "meters/g/", "commands/", "commands/h/"} {
		c.send((&wire.Fetch{Prefix: []byte(prefix)}).Append(nil))
		var refusal wire.Delivery
		if err := refusal.Decode(c.frames[len(c.frames)-1].Body()); err != nil || refusal.Result != wire.Forbidden || len(c.reads) > 0 {
			t.Fatalf("a read of %q got %v, %v", prefix, refusal.Result, err)
		}
	}
	if c.send((&wire.Fetch{Prefix: []byte("commands/g/valve")}).Append(nil)); len(c.reads) != 1 {
		t.Fatal("it may not read its own prefix")
	}
}

func TestRevocationCutsOldCertificatesAndSparesTheRotatedOne(t *testing.T) {
	w := newWorld(t, 100, Config{})
	outdated := Identity{Name: "g", Role: Gateway, Issued: 10}
	old, rotated := w.open(outdated, StreamTerms), w.open(Identity{Name: "g", Role: Gateway, Issued: 20}, StreamTerms)
	old.submit(1)
	w.settle()
	old.expect("1:applied")

	for _, before := range []uint64{20, 5} { // a lagging replica cannot undo it
		w.fromReplica(3, (&wire.Revoked{List: []wire.Revocation{{Key: wire.KeyOf("g"), IssuedBefore: before}}}).Append(nil))
	}
	_, refusal := w.core.Open(w.now, outdated, StreamTerms, new(client))
	if old.reason == nil || old.reason.Code != wire.CodeRevoked || refusal == nil || refusal.Code != wire.CodeRevoked {
		t.Fatalf("the live connection got %v, and a new one %v", old.reason, refusal)
	}
	old.submitWrites(2, writeOf("t", "too late"))
	rotated.session = old.session
	rotated.submit(2)
	w.settle()
	rotated.expect("2:applied")
}

func TestDeadConnectionsAreReapedAndTheirCredentialForgotten(t *testing.T) {
	w := newWorld(t, 100, Config{})
	older, live, newer := w.gateway("g"), w.gateway("g"), w.gateway("g")
	w.pass(30 * time.Second)
	live.send((&wire.Ping{}).Append(nil))
	w.pass(30 * time.Second)
	if older.reason == nil || newer.reason == nil || live.reason != nil {
		t.Fatalf("the silent connections were closed with %v and %v, and the live one with %v", older.reason, newer.reason, live.reason)
	}
	w.pass(StreamTerms.Silence + 2*remembered)
	if c := w.core; live.reason == nil || c.credentials.count+c.timers.Len()+c.unconnected+c.stats.Connections != 0 {
		t.Fatalf("closed with %v; %d credentials and %d timers are left", live.reason, c.credentials.count, c.timers.Len())
	}
}

func TestOneCredentialHasFewConnections(t *testing.T) {
	w := newWorld(t, 100, Config{})
	busy := w.gateway("g")
	for range 100 {
		w.now += time.Millisecond
		busy.send((&wire.Ping{}).Append(nil))
		w.gateway("g")
	}
	if n := w.core.Stats(w.now).Connections; n != StreamTerms.GatewayConns || busy.reason != nil {
		t.Fatalf("%d connections; the one in use was closed with %v", n, busy.reason)
	}
}

func TestAGatewayThatListensKeepsBothItsConnections(t *testing.T) {
	w := newWorld(t, 100, Config{})
	id := Identity{Name: "g", Role: Gateway, Follow: []string{"commands/g/"}}
	writer, listener := w.open(id, StreamTerms), w.open(id, StreamTerms)
	listener.send((&wire.Fetch{Prefix: []byte("commands/g/")}).Append(nil))
	w.pass(2 * StreamTerms.Superseded)
	writer.send(new(wire.Ping).Append(nil))
	if w.pass(2 * StreamTerms.Superseded); writer.conn.closed || listener.conn.closed {
		t.Fatalf("closed: the writer %v, the listener %v", writer.conn.closed, listener.conn.closed)
	}
}

func TestARequestAfterItsCertificatesEndIsRefusedBeforeAnyTick(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.open(Identity{Name: "g", Role: Gateway, Expires: w.core.Uplink.Date(w.now) + 1000}, StreamTerms)
	g.submit(1)
	w.settle()
	g.expect("1:applied")
	w.now += time.Second
	g.submit(2)
	w.settle()
	if g.expect(""); g.reason == nil || g.reason.Code != wire.CodeBusy {
		t.Errorf("the connection ended with %v", g.reason)
	}
}

// A certificate can end between the handshake's check of it and the admission.
func TestACertificateThatHasEndedIsRefusedAndNotClosed(t *testing.T) {
	w := newWorld(t, 100, Config{})
	c := new(client)
	conn, refusal := w.core.Open(w.now, Identity{Name: "g", Role: Gateway, Expires: w.core.Uplink.Date(w.now)}, MQTTTerms, c)
	if conn != nil || refusal == nil || c.reason != nil {
		t.Errorf("admitted: %t, refused with %v, closed with %v", conn != nil, refusal, c.reason)
	}
}

func TestTheMQTTDoorRefusesOneConnectionTooManyAndKeepsTheOthers(t *testing.T) {
	w := newWorld(t, 100, Config{})
	first := new(client)
	for i := range MQTTTerms.GatewayConns + 1 {
		_, refusal := w.core.Open(w.now, Identity{Name: "g", Role: Gateway}, MQTTTerms, first)
		if (refusal != nil) != (i == MQTTTerms.GatewayConns) || first.reason != nil {
			t.Fatalf("connection %d is refused with %v, and another is closed with %v", i, refusal, first.reason)
		}
	}
}
