package broker

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var (
	trialTopics   = []string{"a", "a/1", "a/2", "b/1", "b/10", "c"}
	trialPrefixes = []string{"", "a", "a/", "b/1", "b/10", "c", "z"}
)

// trial sends a primary random traffic, and learns from the answers alone which
// records must exist. A backup follows it through restarts and state transfers.
type trial struct {
	*primary
	backup    *Broker
	through   vsr.Op // verdicts proposed
	gateways  [3]trialGateway
	nonces    int
	records   []wire.Record
	offsets   map[string]uint64
	positions map[string]trialPosition
	limited   bool // an age or size limit is set
	floor     wire.Commit
	released  map[wire.Commit]bool
}

type trialGateway struct {
	session wire.SessionID
	next    wire.RequestNum
}

type trialPosition struct {
	prefix string
	commit wire.Commit
}

func (x *trial) drawCommand(t *rapid.T) *wire.Command {
	i := rapid.IntRange(0, len(x.gateways)-1).Draw(t, "gateway")
	g, name := x.gateways[i], fmt.Sprint("gw", i)
	kind := rapid.IntRange(0, 9).Draw(t, "kind")
	if kind == 9 {
		return command(name, wire.KindClose, (&wire.Close{Session: g.session}).Append(nil))
	}
	s := wire.Submit{Session: g.session, First: max(1, g.next+wire.RequestNum(rapid.Uint64Range(0, 3).Draw(t, "skew")), 3) - 2}
	if kind < 6 {
		s.First = g.next
	}
	if g.session == 0 {
		x.nonces++
		s = wire.Submit{Nonce: nonce(fmt.Sprint(x.nonces)), Since: x.head.Last, Window: 4, First: 1}
	}
	for n := range rapid.IntRange(0, 5).Draw(t, "writes") {
		// The large payloads fill blocks of the index.
		filler := strings.Repeat(".", rapid.SampledFrom([]int{0, 0, 0, 20_000}).Draw(t, "size"))
		s.Writes = append(s.Writes, newWrite(rapid.SampledFrom(trialTopics).Draw(t, "topic"), fmt.Sprint(x.head.Last, "/", n, filler)))
	}
	c := command(name, wire.KindSubmit, s.Append(nil))
	c.Denied = rapid.SampledFrom([]uint16{0, 0, 0, 5}).Draw(t, "denied")
	return c
}

func (x *trial) traffic(t *rapid.T) {
	var sent []*wire.Command
	var body []byte
	for range rapid.IntRange(1, 4).Draw(t, "commands") {
		c := x.drawCommand(t)
		sent, body = append(sent, c), c.Append(body)
	}
	if rapid.Bool().Draw(t, "carry verdicts") {
		body, x.through = x.AppendVerdicts(body, x.through, rapid.SampledFrom([]int{vsr.MaxBody, 70}).Draw(t, "room"))
	}
	part := x.commitEntry(body)
	if part.Err != nil {
		t.Fatal(part.Err)
	}
	for _, c := range sent {
		frame, rest, err := wire.NextAnswer(part.Answers)
		var a wire.Answer
		if err != nil || a.Decode(frame.Body()) != nil {
			t.Fatalf("bad answers %x", part.Answers)
		}
		part.Answers = rest
		x.learn(t, c, &a)
	}
}

func (x *trial) learn(t *rapid.T, c *wire.Command, a *wire.Answer) {
	g := &x.gateways[c.Name[2]-'0']
	if *g = (trialGateway{}); a.Result != wire.OK && a.Result != wire.Registered {
		return
	}
	*g = trialGateway{a.Session, a.Next}
	var s wire.Submit
	if err := s.Decode(c.Body); err != nil {
		t.Fatal(err)
	}
	for i, r := range a.Replies {
		if w := s.Writes[i]; r.Result == wire.Applied {
			if c.Denied>>i&1 == 1 || r.Offset != x.offsets[string(w.Topic)] {
				t.Fatalf("write %d was answered %+v", i, r)
			}
			x.offsets[string(w.Topic)]++
			x.records = append(x.records, wire.Record{
				Commit: r.Commit, Offset: r.Offset, Session: a.Session, Request: s.First + wire.RequestNum(i),
				Topic: w.Topic, Credential: c.Name, Payload: w.Payload,
			})
		}
	}
}

// lie logs verdicts that are wrong, as a primary with damaged memory would.
func (x *trial) lie(t *rapid.T) {
	verdicts := x.verdicts()
	if len(verdicts) == 0 {
		t.Skip()
	}
	verdicts[rapid.IntRange(new(wire.Command).Size(), len(verdicts)-1).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
	x.commitEntry(verdicts)
	x.through = 0
}

// changeView makes the primary propose again verdicts that are already on their way.
func (x *trial) changeView(t *rapid.T) {
	verdicts := x.verdicts()
	for range 2 {
		if err := x.commitEntry(verdicts).Err; err != nil {
			t.Fatal(err)
		}
	}
	x.through = 0
}

func (x *trial) consume(t *rapid.T) {
	name := rapid.SampledFrom([]string{"p", "q"}).Draw(t, "name")
	old, open := x.positions[name]
	p := wire.Position{Op: wire.PositionAdvance, Name: []byte(name), Prefix: []byte(old.prefix)}
	switch back := rapid.Uint64Range(0, 9).Draw(t, "back"); {
	case !open:
		p.Op, p.Prefix = wire.PositionOpen, []byte(rapid.SampledFrom(trialPrefixes[:4]).Draw(t, "prefix"))
	case back == 7:
		p.Op = wire.PositionDelete
	default:
		p.Commit = x.head.Last - wire.Commit(min(back, uint64(x.head.Last)))
	}
	var a wire.Positioned
	cmd := command("reader", wire.KindPosition, p.Append(nil))
	cmd.Heard = x.heard()
	if err := a.Decode(wire.Frame(x.commitEntry(cmd.Append(nil)).Answers).Body()); err != nil || a.Result != wire.OK {
		t.Fatalf("%+v: %+v, %v", p, a, err)
	}
	if x.positions[name] = (trialPosition{string(p.Prefix), a.Commit}); p.Op == wire.PositionDelete {
		delete(x.positions, name)
	}
}

func (x *trial) wait(t *rapid.T) {
	x.now += time.Duration(rapid.IntRange(1, 6000).Draw(t, "ms")) * time.Millisecond
	x.commitEntry(nil)
}

func (x *trial) read(t *rapid.T) {
	request := wire.Fetch{
		Prefix: []byte(rapid.SampledFrom(trialPrefixes).Draw(t, "prefix")), After: wire.Commit(rapid.Uint64Range(0, uint64(x.head.Last)).Draw(t, "after")),
		Limit: rapid.Uint32Range(0, 3).Draw(t, "limit"), MaxBytes: rapid.SampledFrom([]uint32{0, 1, 30_000}).Draw(t, "bytes"),
	}
	for _, b := range []*Broker{x.Broker, x.backup} {
		var want []string
		wantResult, byTopic, mayLack := wire.OK, b.Format().Has(rule.ReleaseByTopic), false
		for _, r := range x.records {
			if byTopic && !bytes.HasPrefix(r.Topic, request.Prefix) {
				continue
			}
			// The ledger knows a topic's first and last released records, and not always where those between them lie.
			mayLack = mayLack || byTopic && r.Commit <= b.Floor() && request.After != 0 && request.After < min(b.Floor(), b.topicLog.View().Ledger.Released(r.Topic))
			if r.Commit > request.After && r.Commit <= b.Floor() && request.After != 0 {
				want, wantResult = nil, wire.Truncated
				break
			}
			if r.Commit > max(request.After, b.Floor()) && r.Commit <= b.entry.Commit && bytes.HasPrefix(r.Topic, request.Prefix) {
				want = append(want, describeRecord(r))
			}
		}
		// Each replica's disk has lost what its floor allows, and holds entries that it has not applied.
		log := x.log
		log.trim(b.Floor())
		records, result := readAll(t, b.NewReader(&log), request)
		var got []string
		for _, r := range records {
			got = append(got, describeRecord(r))
		}
		if mayLack && result == wire.Truncated {
			want, wantResult = nil, wire.Truncated
		}
		if result != wantResult || !slices.Equal(got, want) {
			t.Fatalf("got %v %.70q\nwant %v %.70q", result, got, wantResult, want)
		}
	}
}

func (x *trial) catchUp(t *rapid.T) {
	for _, e := range x.log.entries[x.backup.entry.Op:] {
		x.backup.Apply(e, nil)
	}
	requireSameState(t, x.Broker, x.backup)
	if rapid.Bool().Draw(t, "restart") {
		restart(t, x.backup)
	}
}

// checkFloor requires that every record newly released had been read by all who follow it.
func (x *trial) checkFloor(t *rapid.T) {
	floor := x.Floor()
	if floor < x.floor {
		t.Fatalf("the floor fell from %d to %d", x.floor, floor)
	}
	remaining := x.RemainingThrough(x.entry.Commit)
	for _, r := range x.records {
		released := r.Commit <= floor
		if x.Format().Has(rule.ReleaseByTopic) {
			released = released || !slices.ContainsFunc(remaining, func(t Remaining) bool { return t.Topic == string(r.Topic) && t.First <= r.Commit })
		}
		if !released || x.released[r.Commit] || x.limited {
			continue
		}
		x.released[r.Commit] = true
		covered := false
		for name, p := range x.positions {
			if strings.HasPrefix(string(r.Topic), p.prefix) {
				if covered = true; p.commit < r.Commit {
					t.Fatalf("at floor %d, it has released record %d, which %s has yet to read", floor, r.Commit, name)
				}
			}
		}
		if !covered {
			t.Fatalf("at floor %d, it has released record %d of %s, which nobody follows", floor, r.Commit, r.Topic)
		}
	}
	x.floor = floor
}

// TestReadersSeeExactlyWhatWasApplied also checks retention, and that a
// replica's checkpoints do not depend on when it restarted.
func TestReadersSeeExactlyWhatWasApplied(t *testing.T) {
	var released, voided int
	property := func(t *rapid.T) {
		x := &trial{primary: newPrimary(), backup: New(), offsets: map[string]uint64{}, released: map[wire.Commit]bool{}, positions: map[string]trialPosition{}}
		limits := Limits{
			Sessions: 2, Lease: 3 * time.Second, Receipts: rapid.IntRange(0, 2).Draw(t, "receipts"), Topics: 5,
			KeepBytes: rapid.SampledFrom([]int64{0, 2000, 1 << 30}).Draw(t, "keep"),
			MaxBytes:  rapid.SampledFrom([]int64{0, 0, 100_000}).Draw(t, "max bytes"),
		}
		x.limited, x.log.step = limits.MaxBytes != 0, rapid.IntRange(0, 5).Draw(t, "locate step")
		x.commitEntry(AppendInitialLimits(nil, limits))
		for range 3 {
			t.Repeat(map[string]func(*rapid.T){
				"traffic": x.traffic, "more traffic": x.traffic, "yet more traffic": x.traffic, "lie": x.lie, "change view": x.changeView,
				"consume": x.consume, "wait": x.wait, "read": x.read, "catch up": x.catchUp, "": x.checkFloor,
			})
		}
		if x.topicLog.View().Released > 0 && !x.limited {
			released++
		}
		voided += len(x.pending.voided)
	}
	// A round may miss a path by chance.
	for round := 0; round < 50 && (released == 0 || voided == 0); round++ {
		rapid.Check(t, property)
	}
	if released == 0 || voided == 0 {
		t.Errorf("a path never ran: %d logs released, %d voids", released, voided)
	}
}
