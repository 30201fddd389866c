package session_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/tablehook"
	"corvale.example/harrowgate/session"
)

func upgraded(t failer, limits session.Limits) *driver {
	table, err := session.New(limits)
	if err != nil {
		t.Fatalf("%v", err)
	}
	return &driver{Table: table}
}

// ask registers a credential with requests riding on the registration, as a
// client that has finished with its last session does.
func (d *driver) ask(credential, requests int, r session.Registration) session.Admission {
	r.Credential, r.Nonce, r.Since, r.Window = key(credential), key(int(d.commit)+1), d.commit, session.MaxWindow
	r.First, r.Requests = 1, requests
	if before := d.Inspect(r.Credential); before.Live != nil {
		r.Finished = before.Live.Nonce
	} else if len(before.Receipts) > 0 {
		r.Finished = before.Receipts[0].Nonce
	}
	a := d.Register(d.next(), r)
	for n := 1; n <= requests && a.Session != 0; n++ {
		request := session.Request{Credential: r.Credential, Session: a.Session, Number: session.RequestNum(n), Checksum: session.Checksum(d.commit)}
		d.Request(d.next(), request, func() (uint64, bool) { return uint64(n), n%5 == 0 })
	}
	return a
}

var yield = session.Registration{Tenure: session.Yield}

func TestTheReserveIsKeptFromTheStartAndYieldedSessionsUseIt(t *testing.T) {
	d := upgraded(t, session.Limits{Slots: 128, Lease: time.Minute, Receipts: 1000})
	for c := range 126 {
		if d.open(c, 0) == 0 {
			t.Fatalf("lease %d was refused", c)
		}
	}
	for c := 200; c < 210; c++ {
		if a := d.ask(c, 1, yield); !a.Yielded || d.Len() > 128 {
			t.Fatalf("%+v, with %d sessions", a, d.Len())
		}
	}
	for _, c := range []int{126, 209} { // a newcomer, and one that holds a yielded slot
		if a := d.ask(c, 0, session.Registration{}); a.Decision != session.Full {
			t.Errorf("an ordinary credential leased a reserved slot: %+v", a)
		}
	}
	for c, want := range []session.Decision{session.Opened, session.Opened, session.Full} {
		if a := d.ask(300+c, 0, session.Registration{Priority: true}); a.Decision != want {
			t.Errorf("priority credential %d: %+v", c, a)
		}
	}
	a := d.ask(400, 3, yield)
	if replies := d.AppendReplies(nil, key(400), a.Session); a.Decision != session.Passing || len(replies) != 3 || d.Len() != 128 {
		t.Errorf("with every slot leased: %+v, %v, %d sessions", a, replies, d.Len())
	}
	if c := d.Stats().Counts; c.Evicted != 0 || c.Yielded != 10 || c.Passed != 1 {
		t.Errorf("%+v", c)
	}
}

func TestANumberThatACredentialNeverHadIsUnknown(t *testing.T) {
	d := upgraded(t, session.DefaultLimits())
	d.visit(1, 1)
	other := d.open(2, 1)
	if r := d.Receipt(d.commit, key(1), other); r.Known {
		t.Errorf("%+v", r)
	}
}

func TestStayFollowsTheTurnover(t *testing.T) {
	d := upgraded(t, session.Limits{Slots: 1000, Lease: time.Minute, Receipts: 1 << 20})
	for c := range 3000 {
		d.Advance(time.Duration(c) * 2 * time.Millisecond)
		d.ask(c, 1, yield)
		if stay := d.Stay(); c >= 100 && (stay-2*time.Second).Abs() > 20*time.Millisecond {
			t.Fatalf("after %d visits the stay is %v, and slots turn over in 2 s", c, stay)
		}
	}
}

func TestHoldersAreIdleThoughTheyKeepAlive(t *testing.T) {
	d := upgraded(t, session.DefaultLimits())
	id := d.open(1, 2)
	d.NameHolder(key(1), []byte("firmware"))
	d.ask(2, 1, yield)
	d.NameHolder(key(2), []byte("yields"))
	d.Advance(20 * time.Second)
	d.KeepAlive(d.next(), key(1), id)
	d.Advance(21 * time.Second)
	table, err := load(encode(t, d.Snapshot()))
	if err != nil {
		t.Fatal(err)
	}
	want := session.Holder{Credential: key(1), Name: "firmware", Session: id, Watermark: 2, Silent: time.Second, Idle: 21 * time.Second}
	if got := slices.Collect(table.Holders()); len(got) != 1 || got[0] != want {
		t.Errorf("%+v", got)
	}
}

func TestYieldingLevelsOff(t *testing.T) {
	limits := session.Limits{Slots: 100, Lease: time.Second, Receipts: 2000}
	d := upgraded(t, limits)
	var bytes int64
	for visit := range 200_000 {
		d.Advance(time.Duration(visit) * time.Millisecond)
		if a := d.ask(visit*7919%30_011, 1+visit%16, yield); a.Session == 0 {
			t.Fatalf("visit %d: %+v", visit, a)
		}
		if s := d.Stats(); visit == 50_000 {
			bytes = s.TableBytes + s.ReceiptBytes
		} else if s.Sessions > limits.Slots || s.Receipts > limits.Receipts || bytes > 0 && s.TableBytes+s.ReceiptBytes > bytes*11/10 {
			t.Fatalf("visit %d: %+v", visit, s)
		}
	}
}

// A fleet with backlogs has several writes in every visit, and must not be held to fewer.
func TestEveryReceiptMayKeepAWindowOfReplies(t *testing.T) {
	const fleet = 1900
	d := upgraded(t, session.Limits{Slots: 100, Lease: time.Minute, Receipts: 2000})
	var sessions [fleet]session.ID
	for visit := range 2 * fleet {
		a := d.ask(visit%fleet, session.MaxWindow, yield)
		if sessions[visit%fleet] = a.Session; !a.Yielded {
			t.Fatalf("visit %d: %+v", visit, a)
		}
	}
	for c, id := range sessions[:fleet-100] {
		if replies := d.AppendReplies(nil, key(c), id); len(replies) != session.MaxWindow || replies[0].Commit != session.Commit(id)+1 {
			t.Fatalf("session %d keeps %v", id, replies)
		}
	}
}

func goldenUpgradedTable(t failer) *session.Table {
	d := &driver{Table: newTable(t, session.Limits{Slots: 3, Lease: time.Second, Receipts: 16})}
	tablehook.Of(d.Table).Upgrade()
	return d.fillGolden()
}

func (d *driver) fillGolden() *session.Table {
	for i := range 12 {
		d.Advance(time.Duration(i) * 200 * time.Millisecond)
		d.ask(i*i%7+i%3, i, session.Registration{Tenure: session.Tenure(min(i%5, 1))})
		d.NameHolder(key(i*i%7+i%3), fmt.Append(nil, "gw", i))
	}
	return d.Table
}

func TestGoldenUpgradedSnapshot(t *testing.T) {
	expectGolden(t, "testdata/snapshot-v2.bin", goldenUpgradedTable(t))
	expectGolden(t, "testdata/snapshot-v3.bin", upgraded(t, session.Limits{Slots: 3, Lease: time.Second, Receipts: 16}).fillGolden())
}

func expectGolden(t *testing.T, file string, table *session.Table) {
	if s := table.Stats(); s.Yielded == 0 || s.Yielded == s.Sessions || s.Protected == 0 {
		t.Fatalf("it lacks a kind of record: %+v", s)
	}
	got := encode(t, table.Snapshot())
	if *update {
		if err := os.WriteFile(file, got, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	want, err := os.ReadFile(file)
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the format has changed, so it needs a new version (%v)", err)
	}
	for size := range want {
		if _, err := load(want[:size]); err == nil {
			t.Fatalf("loaded the first %d bytes of %d", size, len(want))
		}
	}
}
