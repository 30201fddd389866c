package session_test

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"corvale.example/harrowgate/internal/base/tablehook"
	"corvale.example/harrowgate/session"
)

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// newTable returns a table with the first rules, which a test may upgrade.
func newTable(t failer, limits session.Limits) *session.Table {
	t.Helper()
	table, err := session.New(limits)
	if err != nil {
		t.Fatalf("%v", err)
	}
	tablehook.Of(table).UseFirstRules()
	return table
}

func encode(t failer, s *session.Snapshot) []byte {
	t.Helper()
	defer s.Release()
	var buf bytes.Buffer
	if _, err := s.WriteTo(&buf); err != nil {
		t.Fatalf("%v", err)
	}
	return buf.Bytes()
}

func load(data []byte) (*session.Table, error) {
	return session.Load(bufio.NewReader(bytes.NewReader(data)))
}

// trial drives the model and two tables, of which the second keeps restarting.
type trial struct {
	model  model
	tables [2]*session.Table
	commit session.Commit
	now    time.Duration
	frozen bool
	// ballast is added to the slots and the credentials, and half of it to the receipts.
	// A reserve needs 64 slots, and a receipt that is never promised 32.
	ballast int
	sent    []session.Registration // any may arrive again, however late
	dead    map[session.Nonce]bool // has had a session, or was told that it never will
	// owed has, by credential, the yielded session whose client may still ask for its replies, and when it last did.
	owed map[session.Key]debt

	held      *session.Snapshot // taken some steps ago
	heldBytes []byte
	seen      map[string]int
}

type debt struct {
	*modelSession
	asked time.Duration
}

func equal[T comparable](t *rapid.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

func (x *trial) next() session.Commit {
	x.commit++
	return x.commit
}

func (x *trial) drawKey(t *rapid.T) session.Key {
	return session.Key{rapid.ByteRange(1, byte(5+x.ballast)).Draw(t, "credential")}
}

func (x *trial) register(t *rapid.T) {
	r := session.Registration{
		Credential: x.drawKey(t), Nonce: x.nonce(),
		Since:    x.commit + 1 - min(x.commit+1, rapid.SampledFrom([]session.Commit{1, 1, 1, 1, 2, 5, 20, 0}).Draw(t, "lag")),
		Window:   rapid.SampledFrom([]int{1, 2, 3, 16, 16, 16, 0, 17}).Draw(t, "window"),
		Tenure:   rapid.SampledFrom([]session.Tenure{session.Lease, session.Yield, session.Yield, session.LeaseOrYield}).Draw(t, "tenure"),
		Priority: rapid.IntRange(0, 3).Draw(t, "priority") == 3,
	}
	if rapid.Bool().Draw(t, "finished") {
		r.Finished = cmp.Or(x.model.live[r.Credential], x.model.credential(r.Credential).newest()).nonce
	}
	x.sent = append(x.sent, r)
	x.deliver(t, r)
}

// fill has nearly a table of credentials register alike, and then a few in turns.
func (x *trial) fill(t *rapid.T) {
	tenure := rapid.SampledFrom([]session.Tenure{session.Lease, session.Yield}).Draw(t, "tenure")
	for i := range x.ballast + x.ballast/8 {
		if i >= x.ballast {
			tenure = session.Tenure(i % 2)
		}
		r := session.Registration{Credential: session.Key{byte(5 + i)}, Nonce: x.nonce(), Since: x.commit, Window: 1, Tenure: tenure}
		x.sent = append(x.sent, r)
		x.deliver(t, r)
	}
}

func (x *trial) nonce() session.Nonce {
	return session.Nonce{1, 2, 3, 4, byte(len(x.sent)), byte(len(x.sent) >> 8)}
}

func (x *trial) registerAgain(t *rapid.T) {
	if len(x.sent) == 0 {
		t.Skip()
	}
	x.deliver(t, x.sent[len(x.sent)-1-rapid.IntRange(0, len(x.sent)-1).Draw(t, "age")])
}

func (x *trial) deliver(t *rapid.T, r session.Registration) {
	r.First, r.Requests = rapid.SampledFrom([]session.RequestNum{1, 1, 1, 2}).Draw(t, "first"), rapid.IntRange(0, 4).Draw(t, "riding")
	x.submit(t, r)
}

func (x *trial) submit(t *rapid.T, r session.Registration) {
	at := x.next()
	want := x.model.register(at, r)
	if r.Abridged = rapid.Bool().Draw(t, "abridged"); r.Abridged {
		r.Finished = session.Abridge(r.Finished)
	}
	if x.model.exact && want.Decision == session.Outdated && !want.Receipt.Known {
		want.Receipt = x.tables[0].PeekRegister(at-1, r).Receipt // it may be stranded, which the model lacks; it must be true all the same
	}
	for _, table := range x.tables {
		equal(t, "peek", table.PeekRegister(at-1, r).Decision, want.Decision)
		equal(t, "register", table.Register(at, r), want)
	}
	x.seen[fmt.Sprint("decision ", want.Decision)]++

	switch want.Decision {
	case session.Opened, session.TookOver, session.Passing:
		equal(t, "a second life for a nonce", x.dead[r.Nonce], false)
		x.dead[r.Nonce] = true
		delete(x.owed, r.Credential)
		s := x.model.all[len(x.model.all)-1]
		if s.yielded {
			equal(t, "a lease was yielded", r.Tenure == session.Lease, false)
			x.owed[s.key] = debt{s, s.lastUse}
		}
		if want.Decision == session.Passing {
			x.send(t, s.key, s.id, 1, r.Requests)
		}
	case session.Outdated:
		x.dead[r.Nonce] = true
		truth := session.Receipt{Known: true}
		if i := slices.IndexFunc(x.model.all, func(s *modelSession) bool { return s.nonce == r.Nonce }); i >= 0 {
			truth = x.model.all[i].receipt()
		}
		if want.Receipt.Known {
			equal(t, "a receipt against the truth", want.Receipt, truth)
		}
		x.seen[fmt.Sprint("outdated, known ", want.Receipt.Known, ", ran ", truth.Watermark > 0)]++
	default:
	}
}

// drawSession returns a session, mostly a recent one, under its own credential or now and then another.
func (x *trial) drawSession(t *rapid.T) (session.Key, *modelSession) {
	if len(x.model.all) == 0 {
		t.Skip()
	}
	s := x.model.all[len(x.model.all)-1-rapid.IntRange(0, len(x.model.all)-1).Draw(t, "age")]
	if rapid.IntRange(0, 19).Draw(t, "impostor") == 7 {
		return x.drawKey(t), s
	}
	return s.key, s
}

func (x *trial) requests(t *rapid.T) {
	key, s := x.drawSession(t)
	first := max(0, len(s.ran)+rapid.SampledFrom([]int{1, 1, 1, 0, -1, -2, -15, -16, 2}).Draw(t, "from"))
	x.send(t, key, s.id, first, rapid.IntRange(1, 20).Draw(t, "count"))
}

func (x *trial) send(t *rapid.T, key session.Key, id session.ID, first, count int) {
	if d := x.owed[key]; count > 0 && d.modelSession != nil && d.id == id {
		x.owed[key] = debt{d.modelSession, x.model.clock}
	}
	checksum, refusals := rapid.SampledFrom([]int{0, 0, 0, 1}).Draw(t, "content"), rapid.Uint32().Draw(t, "refusals")
	spread := rapid.SampledFrom([]uint64{1, 3000, 0x9e3779b97f4a7c15}).Draw(t, "spread") // the values pack into one piece, or several
	for i := range count {
		passing := x.model.passing != nil
		r := session.Request{Credential: key, Session: id, Number: session.RequestNum(first + i), Checksum: session.Checksum((first+i)*2 + checksum)}
		reply := session.Reply{Commit: x.next(), Value: uint64(x.commit) * spread, Refused: refusals>>i&1 == 1}
		want := x.model.request(r, reply)
		for _, table := range x.tables {
			peeked := want
			if want.Verdict == session.Applied || want.Verdict == session.Gap {
				peeked = session.Answer{Verdict: session.Undecided}
			}
			if !passing {
				equal(t, "peek", table.Peek(x.commit-1, r), peeked)
			}
			ran := false
			equal(t, "request", table.Request(x.commit, r, func() (uint64, bool) {
				ran = true
				return reply.Value, reply.Refused
			}), want)
			equal(t, "ran", ran, want.Verdict == session.Applied)
		}
		x.seen[fmt.Sprint("verdict ", want.Verdict)]++
	}
}

func (x *trial) keepAliveOrClose(t *rapid.T) {
	key, s := x.drawSession(t)
	at, live := x.next(), x.model.live[key] == s
	which := rapid.IntRange(0, 2).Draw(t, "keep alive, close or end")
	for _, table := range x.tables {
		do := []func(session.Commit, session.Key, session.ID) bool{table.KeepAlive, table.Close, table.End}[which]
		equal(t, "live", do(x.commit, key, s.id), live)
	}
	switch c := x.model.credential(key); {
	case live && which == 0:
		x.model.use(at, key, s.id)
	case live:
		x.model.end(s, which == 2, which == 2)
	case which == 0:
		x.model.askAfter(key, s.id)
	case which == 1 && c.newest() == s:
		x.model.release(c, true)
	}
	if which == 1 && x.owed[key].modelSession == s {
		delete(x.owed, key)
	}
}

func (x *trial) upgrade() {
	x.model.upgraded = true
	for _, table := range x.tables {
		tablehook.Of(table).Upgrade()
	}
}

func (x *trial) revise() {
	x.model.revised, x.model.revisedAt = true, x.now
	for _, table := range x.tables {
		tablehook.Of(table).Revise()
	}
}

func (x *trial) beLean() {
	x.model.lean = true
	for _, table := range x.tables {
		hooks := tablehook.Of(table)
		hooks.CompactSnapshots()
		hooks.KeepStranded()
		hooks.BeLean()
	}
	x.advance(0)
}

func (x *trial) beExact() {
	x.model.exact = true
	for _, table := range x.tables {
		tablehook.Of(table).BeExact()
	}
}

// visit has a credential write once, as a meter does.
func (x *trial) visit(t *rapid.T) {
	r := session.Registration{Credential: x.drawKey(t), Nonce: x.nonce(), Since: x.commit, Window: rapid.SampledFrom([]int{1, 16}).Draw(t, "window"), Tenure: session.Yield}
	r.Finished, r.First, r.Requests = cmp.Or(x.model.live[r.Credential], x.model.credential(r.Credential).newest()).nonce, 1, rapid.SampledFrom([]int{1, 1, 2, 2, 3, 4}).Draw(t, "together")
	x.sent = append(x.sent, r)
	if x.submit(t, r); x.model.live[r.Credential] != nil && x.model.live[r.Credential].nonce == r.Nonce {
		x.send(t, r.Credential, x.model.live[r.Credential].id, 1, r.Requests)
	}
	x.advance(time.Duration(rapid.SampledFrom([]int{0, 10, 300}).Draw(t, "ms")) * time.Millisecond)
}

func (x *trial) wait(t *rapid.T) {
	x.advance(time.Duration(rapid.IntRange(0, 8).Draw(t, "seconds")) * time.Second)
}

func (x *trial) advance(by time.Duration) {
	x.now += by
	x.model.now = x.now
	if x.frozen {
		by = 0
	}
	x.model.advance(by)
	for _, table := range x.tables {
		table.Advance(x.now)
	}
}

func (x *trial) drawLimits(t *rapid.T, receipts int) session.Limits {
	return session.Limits{
		Slots: x.ballast + rapid.IntRange(1, 4).Draw(t, "slots"), Receipts: x.ballast/2 + rapid.IntRange(0, receipts).Draw(t, "receipts"),
		Lease: time.Duration(rapid.IntRange(1, 10).Draw(t, "lease")) * time.Second,
	}
}

func (x *trial) reconfigure(t *rapid.T, receipts int) {
	x.model.limits, x.frozen = x.drawLimits(t, receipts), rapid.IntRange(0, 4).Draw(t, "frozen") == 3
	for _, table := range x.tables {
		equal(t, "error", table.SetLimits(x.model.limits), nil)
		table.SetFrozen(x.frozen)
	}
	x.advance(0)
}

func (x *trial) restart(t *rapid.T) {
	if x.held != nil && !bytes.Equal(encode(t, x.held), x.heldBytes) {
		t.Fatal("a snapshot changed after it was taken")
	}
	x.held, x.heldBytes = x.tables[0].Snapshot(), encode(t, x.tables[1].Snapshot())
	var err error
	if x.tables[1], err = load(x.heldBytes); err != nil {
		t.Fatal(err)
	}
}

func (x *trial) check(t *rapid.T) {
	m, lapsed := &x.model, 0
	_, leased := m.oldest(false)
	x.checkDebts(t)
	protected := len(slices.DeleteFunc(slices.Clone(m.known), func(c *modelCredential) bool { return !c.protected }))
	for _, s := range m.live {
		if m.lapsed(s) {
			lapsed++
		}
	}
	for _, table := range x.tables {
		stats := table.Stats()
		equal(t, "sessions, lapsed, receipts", [3]int{stats.Sessions, stats.Lapsed, stats.Receipts}, [3]int{len(m.live), lapsed, len(m.known)})
		equal(t, "protected", stats.Protected, protected)
		equal(t, "horizon", stats.Horizon, m.horizon)
		equal(t, "room", stats.Room.Available, max(0, m.limits.Slots-leased+lapsed))
		equal(t, "pressure", stats.Pressure, 2*(leased-lapsed) >= m.limits.Slots)
		equal(t, "digest", table.Digest(), x.tables[0].Digest())
		for _, s := range m.all {
			got := table.Receipt(x.commit, s.key, s.id)
			if m.live[s.key] == s {
				equal(t, "receipt of a live session", got, session.Receipt{})
				if held := table.Inspect(s.key).Live.Replies; !slices.Equal(held, s.ran[max(0, len(s.ran)-s.window):]) {
					t.Fatalf("holds %v of %v", held, s.ran)
				}
				continue
			}
			if want := m.receiptOf(s); want.Known || !m.lean { // a lean table also knows stranded sessions, which the model lacks
				equal(t, "receipt", got, want)
			}
			kept, want := table.AppendReplies(nil, s.key, s.id), m.repliesOf(s)
			if c := m.credential(s.key); m.exact && (!c.protected || c.newest() != s) { // when others go is checked with programs that share a credential
				want = s.lastReplies(min(len(kept), 1) * s.window)
			}
			if !slices.Equal(kept, want) {
				t.Fatalf("the receipt keeps %v, want %v", kept, want)
			}
			if got.Known {
				equal(t, "a receipt against the truth", got, s.receipt())
			}
		}
	}
}

// checkDebts holds the table to what yield promises, without asking the model:
// for a lease after a client last asked, it can have every reply of its window.
func (x *trial) checkDebts(t *rapid.T) {
	for key, d := range x.owed {
		switch table := x.tables[1]; {
		case x.model.clock-d.asked >= x.model.limits.Lease:
			delete(x.owed, key)
		case table.Live(key) != d.id && len(d.ran) > 0:
			equal(t, "a protected receipt", table.Receipt(x.commit, key, d.id), d.receipt())
			if kept := table.AppendReplies(nil, key, d.id); !slices.Equal(kept, d.lastReplies(d.window)) {
				t.Fatalf("a protected receipt keeps %v of %v", kept, d.ran)
			}
			x.seen["a protected receipt"]++
		}
	}
}

// TestAgainstModel compares every answer with the model's, and every receipt
// with what really ran.
func TestAgainstModel(t *testing.T) {
	seen := map[string]int{}
	// 10 decisions, 7 verdicts, an outdated nonce known or not to have run or not, and protection.
	const paths = 10 + 7 + 4 + 1
	cases := []struct{ receipts, ballast, rounds int }{{0, 0, 6}, {2, 0, 6}, {8, 0, 6}, {8, 63, 2}}
	for i := 0; i < len(cases) || len(seen) < paths && !t.Failed() && i < 20*len(cases); i++ { // one pass may miss a path by chance
		c := cases[i%len(cases)]
		receipts := c.receipts
		t.Run(fmt.Sprintf("%+v", c), rapid.MakeCheck(func(t *rapid.T) {
			x := &trial{dead: map[session.Nonce]bool{}, owed: map[session.Key]debt{}, seen: seen, ballast: c.ballast}
			x.model = model{limits: x.drawLimits(t, receipts), live: map[session.Key]*modelSession{}}
			x.tables = [2]*session.Table{newTable(t, x.model.limits), newTable(t, x.model.limits)}
			upgradeAt := rapid.IntRange(0, c.rounds-2).Draw(t, "upgrade")
			reviseAt := rapid.IntRange(upgradeAt, c.rounds-1).Draw(t, "revise")
			for round := range c.rounds {
				if round == upgradeAt {
					x.upgrade()
				}
				if round == reviseAt {
					x.revise()
				}
				x.fill(t)
				t.Repeat(map[string]func(*rapid.T){
					"register": x.register, "register more": x.register, "register again": x.registerAgain,
					"requests": x.requests, "more requests": x.requests, "keep alive or close": x.keepAliveOrClose,
					"wait": x.wait, "restart": x.restart, "": x.check,
					"reconfigure": func(t *rapid.T) { x.reconfigure(t, receipts) },
				})
			}
		}))
	}
	t.Log(seen)
	if len(seen) != paths {
		t.Error("some outcomes never occurred")
	}
}

// TestLeanRulesAgainstModel is the same for the rules of formats 7 and 8, which it may turn to with protections in the queue.
// Its tables have room at first, and become crowded as credentials come or the limit falls.
func TestLeanRulesAgainstModel(t *testing.T) {
	guessed, requeued := 0, 0
	for _, receipts := range []int{4, 6, 12} {
		t.Run(fmt.Sprint(receipts), rapid.MakeCheck(func(t *rapid.T) {
			x := &trial{dead: map[session.Nonce]bool{}, owed: map[session.Key]debt{}, seen: map[string]int{}}
			x.model = model{limits: x.drawLimits(t, receipts), live: map[session.Key]*modelSession{}}
			x.model.limits.Receipts = receipts
			x.tables = [2]*session.Table{newTable(t, x.model.limits), newTable(t, x.model.limits)}
			x.upgrade()
			x.revise()
			leanAt := rapid.IntRange(0, 1).Draw(t, "lean")
			exactAt := rapid.IntRange(leanAt, 6).Draw(t, "exact")
			for round := range 6 {
				if round == leanAt {
					x.beLean()
				}
				if round == exactAt {
					x.beExact()
				}
				t.Repeat(map[string]func(*rapid.T){
					"visit": x.visit, "another visit": x.visit, "a third": x.visit, "register": x.register, "register again": x.registerAgain,
					"requests": x.requests, "keep alive or close": x.keepAliveOrClose, "wait": x.wait, "restart": x.restart, "": x.check,
					"reconfigure": func(t *rapid.T) { x.reconfigure(t, receipts) },
				})
			}
			guessed, requeued = guessed+x.model.guessed, requeued+x.model.requeued
		}))
	}
	if t.Logf("%d guesses, %d protections requeued", guessed, requeued); guessed == 0 || requeued == 0 {
		t.Error("a rule never applied")
	}
}
