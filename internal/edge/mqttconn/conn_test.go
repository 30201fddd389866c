package mqttconn

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A rig is a connection whose requests the test answers.
type rig struct {
	*Conn
	sub *subscriber
	pub *publisher
	mqttclient.Codec
	t            testing.TB
	now          time.Duration
	got          []mqttclient.Packet
	notes        []Note
	submit       *wire.Submit
	positions    []wire.Position
	fetches      []Fetch
	last         Effects
	kept         wire.MQTTSession // the subscriptions and the outbox that the cluster would have
	queries      []Query
	holdsQueries bool // otherwise the rig answers them with no messages
	hungUp       bool
	manual       bool // otherwise the rig answers checks and what a session's own position needs
	pushedOut    bool
	full         bool   // see Config.ReadsFull
	waits        bool   // see Config.Waits
	primaries    uint64 // see Config.Primaries
}

// rigClock is the expiry clock when a rig begins.
const rigClock = 1_000_000

func newRig(t testing.TB, version mqtt.Version) *rig {
	own := func(topic []byte) bool { return bytes.HasPrefix(topic, []byte("own/")) }
	r := &rig{Codec: mqttclient.Codec{Version: version}, t: t}
	r.Conn = New(0, Config{
		Name: "gw", Gateway: true, MayWrite: own, MayRead: own, Since: 1, Nonce: wire.Nonce{1}, Room: &Room{Uploads: new(upload.Room)},
		IsCommand:   func(prefix []byte) bool { return bytes.HasPrefix(prefix, []byte("own/commands/")) },
		PushedOut:   func() { r.pushedOut = true },
		Waits:       func(uint64) bool { return r.waits },
		ExpiryClock: func(now time.Duration) uint64 { return rigClock + uint64(now.Milliseconds()) }, Primaries: func() uint64 { return r.primaries },
	})
	r.sub, r.pub = &r.subscriber, &r.publisher
	r.config.ReadsFull = func() bool { return r.full }
	return r
}

func connectedRig(t testing.TB, version mqtt.Version, found wire.MQTTSession) *rig {
	r := newRig(t, version)
	r.send(r.Connect("c", true, 10))
	r.grant(found)
	r.expect("connack")
	return r
}

func (r *rig) poll() {
	r.last = r.Poll(r.now)
	for p, rest, whole := r.Next(r.last.Write); whole; p, rest, whole = r.Next(rest) {
		r.got = append(r.got, p)
	}
	if r.last.Submit != nil {
		if r.submit != nil {
			r.t.Fatal("two commands are under way")
		}
		r.submit = r.last.Submit
	}
	for _, p := range r.last.Positions {
		r.positions = append(r.positions, p.Position)
	}
	r.fetches = append(r.fetches, r.last.Fetches...)
	r.notes, r.hungUp = append(r.notes, r.last.Notes...), r.hungUp || r.last.HangUp
	if r.queries = append(r.queries, r.last.Queries...); len(r.queries) > 0 && !r.holdsQueries {
		r.retained(noMark-1, "")
	}
	if r.manual {
		return
	}
	if r.submit != nil && wire.IsMQTTCheck(r.submit.MQTT) {
		r.answer(&wire.Answer{Result: wire.OK})
	}
	if r.submit != nil && r.config.Gateway && r.command != nil && len(r.command.listed) > 0 && len(r.submit.Writes) == 0 {
		r.commit()
	}
	if i := slices.IndexFunc(r.positions, func(p wire.Position) bool { return wire.IsMQTTSessionPosition(string(p.Name)) }); i >= 0 {
		p := r.positions[i]
		if r.positions = slices.Delete(r.positions, i, i+1); p.Op == wire.PositionDelete {
			p.Commit = 0 // it is not spared
		}
		r.Positioned(r.now, &wire.Positioned{ID: p.ID, Result: wire.OK, Commit: p.Commit, Made: 3})
		r.poll()
	}
}

func (r *rig) send(packets ...[]byte) {
	r.Receive(r.now, slices.Concat(packets...))
	r.poll()
}

func (r *rig) answer(a *wire.Answer) {
	if part := new(wire.MQTTCommand); r.submit != nil && a.Result == wire.OK && part.Decode(r.submit) == nil {
		if part.Sends {
			r.kept.Revise(&part.MQTTOutbox)
		}
		if part.Subscribes {
			r.kept.Subscriptions = part.Subscriptions
		}
	}
	r.submit = nil
	r.Answered(r.now, a)
	r.poll()
}

func (r *rig) grant(found wire.MQTTSession) {
	found.Drawn = cmp.Or(found.Drawn, 11) // so record 11 has the same packet id at QoS 1 and 2
	r.kept = found
	r.answer(&wire.Answer{Result: wire.Registered, Session: 5, MQTT: found.Append(nil)})
}

// commit answers the command that is under way, and returns its MQTT part.
func (r *rig) commit() (part wire.MQTTCommand, writes int) {
	r.t.Helper()
	if r.submit == nil || part.Decode(r.submit) != nil {
		r.t.Fatalf("the command under way is %+v", r.submit)
	}
	writes = len(r.submit.Writes)
	r.answer(&wire.Answer{Result: wire.OK, Commit: 9, Replies: slices.Repeat([]wire.Reply{{Result: wire.Applied}}, writes)})
	return part, writes
}

var packetNames = strings.Fields("- - connack publish puback pubrec pubrel pubcomp - suback - unsuback - pingresp disconnect")

// expect compares the packets since the last call, each as its name, any id or topic, and any reasons other than 0.
func (r *rig) expect(want string) {
	r.t.Helper()
	var got []string
	for _, p := range r.got {
		text := packetNames[p.Type]
		if p.Type == mqtt.Publish {
			text += " " + p.Topic
		} else if p.ID != 0 {
			text += fmt.Sprint(" ", p.ID)
		}
		if slices.ContainsFunc(p.Reasons, func(reason byte) bool { return reason != 0 }) {
			text += fmt.Sprintf(" (%x)", p.Reasons)
		}
		got = append(got, text)
	}
	if r.got = nil; strings.Join(got, ", ") != want {
		r.t.Fatalf("the client got %q, not %q", strings.Join(got, ", "), want)
	}
}

// expectClosed requires that the connection has ended for a reason that will pass, and so without a DISCONNECT.
func (r *rig) expectClosed(reason mqtt.Reason) {
	r.t.Helper()
	if r.expect(""); !r.hungUp || r.farewell.Reason != reason {
		r.t.Fatalf("it has hung up: %t, for %v", r.hungUp, r.farewell)
	}
}

func (r *rig) message(qos uint8, id uint16) []byte {
	return r.Publish(nil, qos, id, "own/t", []byte("same"))
}

var sameChecksum = wire.Checksum([]byte("own/t"), []byte("same"))

func TestNothingIsAcknowledgedBeforeItIsCommitted(t *testing.T) {
	r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	r.send(r.message(1, 1), r.message(2, 2), r.message(0, 0), r.message(2, 2))
	first := r.submit
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 50})
	r.expect("")
	r.now = r.last.Wake
	if r.poll(); r.submit != first || r.now != 50*time.Millisecond {
		t.Fatalf("at %v the command is %+v", r.now, r.submit)
	}
	if part, writes := r.commit(); writes != 3 || !slices.Equal(part.IDs, []uint16{0, 2, 0}) {
		t.Errorf("%d writes hold %v", writes, part.IDs)
	}
	r.expect("puback 1, pubrec 2")
	r.send(r.Ack(nil, mqtt.PubRel, 2))
	r.expect("")
	r.commit()
	r.expect("pubcomp 2")
}

func TestOnlyAHeldIDWithItsOwnMessageIsARepeat(t *testing.T) {
	r := newRig(t, mqtt.V5)
	r.send(r.Connect("c", true, 0), r.message(2, 1))
	r.grant(wire.MQTTSession{Present: true, Held: []wire.MQTTHeld{{ID: 1, Checksum: sameChecksum}, {ID: 2, Checksum: sameChecksum}, {ID: 3}}})
	r.send(r.message(2, 2))
	r.expect("connack, pubrec 1, pubrec 2")
	r.send(r.message(2, 3), r.Ack(nil, mqtt.PubRel, 1))
	if part, _ := r.commit(); !slices.Equal(part.IDs, []uint16{3}) || !slices.Equal(part.Released, []uint16{3, 1}) {
		t.Errorf("the command is %+v", part)
	}
	r.expect("pubcomp 1, pubrec 3")
	r.send(r.message(2, 1))
	if _, writes := r.commit(); writes != 1 {
		t.Error("a message with a released id was not stored")
	}
}

func TestReleasesAndRepeatsOvertakeMessagesThatWaitForAnID(t *testing.T) {
	r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	for id := range uint16(2000) {
		r.send(r.message(2, id+1))
	}
	for r.submit != nil {
		r.commit()
	}
	if len(r.got) != wire.MaxMQTTHeld || !r.WantsBytes() {
		t.Fatalf("%d messages are stored, and the connection reads on: %t", len(r.got), r.WantsBytes())
	}
	r.got = nil
	r.send(r.message(2, 3), r.Ack(nil, mqtt.PubRel, 3))
	for id := range uint16(wire.MaxMQTTHeld) {
		if id+1 != 3 && r.WantsBytes() {
			r.send(r.Ack(nil, mqtt.PubRel, id+1))
		}
	}
	if r.WantsBytes() {
		t.Error("it reads on though no PUBREL is owed")
	}
	r.commit()
	r.expect("pubrec 3, pubcomp 3, pubrec 17")
	if part, writes := r.commit(); len(part.Released) != wire.MaxMQTTHeld-1 || writes != wire.MaxMQTTHeld-1 {
		t.Errorf("the next command has %d releases and %d writes", len(part.Released), writes)
	}
}

func TestReleasesOfOtherIDsAreNotReadWithoutEnd(t *testing.T) {
	r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	for id := range uint16(wire.MaxMQTTHeld + 1) {
		r.send(r.message(2, id+1))
	}
	for r.submit != nil {
		r.commit()
	}
	for sent := 0; r.WantsBytes(); sent++ {
		if sent > 5*wire.MaxMQTTReleases {
			t.Fatalf("it reads on with %d releases waiting", sent)
		}
		r.send(r.Ack(nil, mqtt.PubRel, 999))
	}
	if r.commit(); !r.WantsBytes() {
		t.Error("it does not read on once a command has taken some")
	}
}

func TestAClientThatNeverReleasesIsSentAwayAndGivesItsMemoryBack(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	for id := uint16(1); !r.hungUp && int(id) < heldLimit+2*MaxBuffered/wire.MaxPayload; id++ {
		r.send(r.Publish(nil, 2, id, "own/t", make([]byte, wire.MaxPayload)))
		for r.submit != nil {
			r.commit()
		}
	}
	r.got = r.got[heldLimit:]
	r.expect("disconnect (93)")
	if used := r.config.Room.taken(); used != 0 || !r.last.Done {
		t.Errorf("%d bytes are still counted", used)
	}
}

func TestWhatIsNotSupportedIsRefusedAndNoted(t *testing.T) {
	with := func(r *rig, properties ...byte) mqttclient.Codec {
		return mqttclient.Codec{Version: r.Version, Properties: properties}
	}
	connect := func(r *rig, flags byte, more ...byte) []byte {
		packet := append(r.Connect("c", false, 0), more...)
		packet[1], packet[9] = byte(len(packet)-2), 2|flags
		return packet
	}
	for _, c := range []struct {
		name      string
		connects  bool
		packet    func(*rig) []byte
		old, five string // what each version gets; "-" if it cannot ask, and "." if it is also closed
	}{
		{"password", true, func(r *rig) []byte { return connect(r, 0xc0, 0, 2, 'g', 'w', 0, 1, 'p') }, "connack (04).", "connack (86)."},
		{"another's name", true, func(r *rig) []byte { return connect(r, 0x80, 0, 1, 'x') }, "connack (04).", "connack (86)."},
		{"a will on a forbidden topic", true, func(r *rig) []byte { return connect(r, 4, []byte{0, 0, 1, 't', 0, 0}[5-r.Version:]...) }, "connack (05).", "connack (87)."},
		{"authentication", true, func(r *rig) []byte { return with(r, 0x15, 0, 1, 'm').Connect("c", false, 0) }, "-", "connack (8c)."},
		{"no identifier", true, func(r *rig) []byte { return r.Connect("", true, 0) }, "connack (02).", "-"},
		{"retained command", false, func(r *rig) []byte {
			r.manual = true
			return mqttclient.MarkRetained(r.Publish(nil, 1, 1, "own/commands/open", nil))
		}, ".", "puback 1 (87)"},
		{"alias", false, func(r *rig) []byte { return with(r, 0x23, 0, maxAliases+1).Publish(nil, 1, 1, "own/t", nil) }, "-", "disconnect (94)."},
		{"tag", false, func(r *rig) []byte { return r.WithUser(tagProperty, "x").Publish(nil, 2, 1, "own/t", nil) }, "-", "pubrec 1 (83)"},
		{"another's topic", false, func(r *rig) []byte { return r.Publish(nil, 1, 1, "t", nil) }, ".", "puback 1 (87)"},
		{"another's topic at QoS 0", false, func(r *rig) []byte { return r.Publish(nil, 0, 0, "t", nil) }, ".", "disconnect (87)."},
		{"wildcard topic", false, func(r *rig) []byte { return r.Publish(nil, 1, 1, "own/#", nil) }, ".", "puback 1 (90)"},
		{"large", false, func(r *rig) []byte { return r.Publish(nil, 1, 1, "own/t", make([]byte, wire.MaxPayload+1)) }, ".", "puback 1 (97)"},
		{"large at QoS 0", false, func(r *rig) []byte { return r.Publish(nil, 0, 0, "own/t", make([]byte, wire.MaxPayload+1)) }, ".", ""},
		{"large headers", false, func(r *rig) []byte {
			return r.WithUser("n", strings.Repeat("x", wire.MaxHeaders)).Publish(nil, 0, 0, "own/t", nil)
		}, "-", ""},
		{"larger than the CONNACK allows", false, func(r *rig) []byte { return r.Publish(nil, 1, 1, "own/t", make([]byte, MaxPacket)) }, ".", "disconnect (95)."},
		{"filters", false, func(r *rig) []byte { return r.Subscribe(1, 1, "$share/g/own/#", "#", "own/a#") }, "suback 1 (808080)", "suback 1 (9e878f)"},
		{"second connect", false, func(r *rig) []byte { return r.Connect("c", false, 0) }, ".", "disconnect (82)."},
	} {
		for version, want := range map[mqtt.Version]string{mqtt.V311: c.old, mqtt.V5: c.five} {
			if want == "-" {
				continue
			}
			t.Run(fmt.Sprint(c.name, " in ", version), func(t *testing.T) {
				r := newRig(t, version)
				if !c.connects {
					r = connectedRig(t, version, wire.MQTTSession{})
				}
				r.send(c.packet(r))
				r.now += refusalDelay
				r.poll()
				r.now += closePatience
				if r.poll(); r.submit != nil && len(r.submit.Writes) == 0 {
					r.commit()
				}
				packets, closed := strings.CutSuffix(want, ".")
				r.expect(packets)
				if r.hungUp != closed || len(r.notes) == 0 || r.submit != nil {
					t.Errorf("it is closed: %t, with the notes %v and the command %+v", r.hungUp, r.notes, r.submit)
				}
			})
		}
	}
}

func TestAClientMayHaveAKilobyteInFlightUnderEveryPacketID(t *testing.T) {
	r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	for id := uint16(1); id != 0; id++ {
		if r.send(r.Publish(nil, 2, id, "own/t", make([]byte, 1024))); r.ending {
			t.Fatalf("it is cut off at message %d", id)
		}
		if r.submit != nil {
			r.commit()
		}
	}
}

func TestMessagesBeforeAGoodbyeAreStored(t *testing.T) {
	r := newRig(t, mqtt.V311)
	r.send(r.Connect("c", false, 0), r.message(0, 0), mqttclient.Goodbye)
	r.Closed(r.now)
	r.grant(wire.MQTTSession{})
	if _, writes := r.commit(); writes != 1 {
		t.Error("the message was dropped")
	}
	if part, _ := r.commit(); !part.Ends || !r.last.Done {
		t.Errorf("the last command is %+v", part)
	}
}

func TestSilenceEndsAConnection(t *testing.T) {
	client := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	client.now = 14 * time.Second
	client.send(mqttclient.Ping)
	client.now = client.last.Wake
	client.poll()
	client.expect("pingresp")
	client.expectClosed(mqtt.Silent)

	cluster := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	cluster.send(cluster.message(1, 1))
	cluster.now = time.Second
	cluster.send(mqttclient.Ping)
	cluster.now = cluster.last.Wake
	cluster.poll()
	cluster.expect("pingresp")
	cluster.expectClosed(mqtt.Unavailable)
	if client.now != 29*time.Second || cluster.now != answerPatience {
		t.Errorf("they ended at %v and %v", client.now, cluster.now)
	}
}

func TestAMessageThatIsPutOffAgainAndAgainEndsItsConnection(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	r.send(r.message(1, 1))
	for ; r.now < answerPatience; r.now += time.Second {
		r.send(mqttclient.Ping)
		r.expect("pingresp")
		r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 1000})
	}
	r.poll()
	r.now += farewellPatience
	r.poll()
	r.expectClosed(mqtt.Unavailable)
}

func (r *rig) positioned(op wire.PositionOp, commit wire.Commit) {
	r.t.Helper()
	if len(r.positions) != 1 || r.positions[0].Op != op || op == wire.PositionAdvance && r.positions[0].Commit != commit {
		r.t.Fatalf("the operations are %+v, not %d at %d", r.positions, op, commit)
	}
	id := r.positions[0].ID
	r.positions = nil
	r.Positioned(r.now, &wire.Positioned{ID: id, Result: wire.OK, Commit: commit, Made: 3})
	r.poll()
}

// deliver answers the last read with records that are numbered from its After + 1.
func (r *rig) deliver(m wire.Delivery, topics ...string) {
	fetch := r.fetches[len(r.fetches)-1]
	var data []byte
	for i, topic := range topics {
		data = (&wire.Record{Commit: fetch.After + wire.Commit(1+i), Topic: []byte(topic)}).AppendStamped(data)
	}
	m.ID, m.Through = fetch.ID, fetch.After+wire.Commit(len(topics))
	r.Delivered(r.now, &m, data)
	r.poll()
}

func TestAPositionPassesOnlyWhatTheClientHasAcknowledged(t *testing.T) {
	r := newRig(t, mqtt.V5)
	r.send(mqttclient.Codec{Version: mqtt.V5, Properties: []byte{0x21, 0, 2}}.Connect("c", true, 0), r.Subscribe(9, 1, "own/+/v"))
	r.grant(wire.MQTTSession{})
	r.positioned(wire.PositionOpen, 10)
	if part, _ := r.commit(); !slices.Equal(part.Subscriptions, []wire.MQTTSubscription{{Filter: "own/+/v", Options: 1}}) {
		t.Errorf("the session stores %+v", part)
	}
	r.deliver(wire.Delivery{Result: wire.OK}, "own/1/v", "own/other", "own/2/v", "own/3/v")
	got := r.got
	r.expect("connack, suback 9 (01), publish own/1/v, publish own/2/v")
	r.send(r.Ack(nil, mqtt.PubAck, got[3].ID))
	if r.expect("publish own/3/v"); len(r.positions) > 0 {
		t.Fatalf("the position passes the first record: %+v", r.positions)
	}
	r.send(r.Ack(nil, mqtt.PubAck, got[2].ID), mqttclient.Goodbye)
	r.positioned(wire.PositionAdvance, 13)
	if part, _ := r.commit(); part.Expiry == 0 {
		t.Errorf("its last word is %+v", part)
	}
	if !r.last.Done || len(r.last.Stopped) != 1 {
		t.Errorf("it ends with %+v", r.last)
	}
}

func TestRecordsDoNotWaitForASubscriptionThatAFullDiskCannotStore(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	r.send(r.message(1, 1), r.Subscribe(2, 1, "own/#"))
	r.positioned(wire.PositionOpen, 10)
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 100})
	r.deliver(wire.Delivery{Result: wire.OK}, "own/1")
	r.expect("publish own/1")
}

func TestASubscriptionGoesOnPastALossAndSaysSo(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/#"}}})
	r.positioned(wire.PositionOpen, 10)
	r.deliver(wire.Delivery{Result: wire.Truncated})
	if !r.fetches[1].Onward {
		t.Fatal("it asks the same again")
	}
	r.deliver(wire.Delivery{Result: wire.OK, Released: true}, "own/1", "own/2")
	told := func(i int) bool { return bytes.Contains(r.got[i].Properties, []byte(releasedProperty)) }
	if len(r.got) != 2 || !told(0) || told(1) || len(r.notes) != 1 {
		t.Errorf("the client got %+v, and the log %v", r.got, r.notes)
	}
}

// Whatever a client sends, in whatever pieces, the cluster gets only commands that it can run.
func FuzzConnection(f *testing.F) {
	for _, version := range []mqtt.Version{mqtt.V311, mqtt.V5} {
		r := newRig(f, version)
		f.Add(slices.Concat(r.Connect("c", true, 1), r.message(2, 1), r.Ack(nil, mqtt.PubRel, 1), r.Subscribe(2, 1, "own/#"), r.message(1, 3),
			mqttclient.Ping, r.Ack(nil, mqtt.PubAck, 1), r.Unsubscribe(3, "own/#"), mqttclient.Goodbye), uint8(7))
	}
	f.Fuzz(func(t *testing.T, data []byte, piece uint8) {
		r := newRig(t, mqtt.V311)
		settle := func() {
			for r.submit != nil || len(r.positions) > 0 {
				var decoded wire.Submit
				switch {
				case r.submit == nil:
					id := r.positions[0].ID
					r.positions = r.positions[1:]
					r.Positioned(r.now, &wire.Positioned{ID: id, Result: wire.OK, Commit: 1})
					r.poll()
				case decoded.Decode(r.submit.AppendBody(nil)) != nil || (&wire.Submit{Writes: decoded.Writes}).Verify() != nil:
					t.Fatalf("the cluster would refuse %+v", r.submit)
				case r.submit.Session == 0:
					r.grant(wire.MQTTSession{})
				default:
					r.commit()
				}
			}
		}
		for part := range slices.Chunk(data, 1+int(piece)) {
			r.Receive(r.now, part)
			r.Version = max(mqtt.V311, r.writer.Version)
			r.poll()
			settle()
		}
		r.Closed(r.now)
		r.poll()
		if settle(); !r.last.Done || len(r.pub.held) > wire.MaxMQTTHeld || r.config.Room.taken() != 0 {
			t.Errorf("it ends with %+v, and %d bytes are still counted", r.last, r.config.Room.taken())
		}
	})
}
