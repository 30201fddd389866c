package session_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/session"
)

var update = flag.Bool("update", false, "rewrite the golden snapshot")

// driver numbers the operations that it applies to a table.
type driver struct {
	*session.Table
	commit session.Commit
}

func key(credential int) (k session.Key) {
	binary.LittleEndian.PutUint64(k[:], uint64(credential))
	return k
}

func (d *driver) next() session.Commit {
	d.commit++
	return d.commit
}

// open registers a credential and runs its first requests. It returns 0 if refused.
func (d *driver) open(credential, requests int) session.ID {
	r := session.Registration{Credential: key(credential), Nonce: key(int(d.commit) + 1), Since: d.commit, Window: session.MaxWindow}
	id := d.Register(d.next(), r).Session
	for n := 1; n <= requests && id != 0; n++ {
		request := session.Request{Credential: r.Credential, Session: id, Number: session.RequestNum(n), Checksum: session.Checksum(d.commit) * 0x1234567}
		d.Request(d.next(), request, func() (uint64, bool) { return uint64(n), n%5 == 0 })
	}
	return id
}

func (d *driver) visit(credential, requests int) {
	id := d.open(credential, requests)
	d.Close(d.next(), key(credential), id)
}

func Example() {
	table, _ := session.New(session.DefaultLimits())
	gateway := session.Key{7}
	id := table.Register(1, session.Registration{Credential: gateway, Nonce: session.Nonce{42}, Window: 1}).Session

	// The log holds the same request twice, at commit numbers 2 and 3.
	request := session.Request{Credential: gateway, Session: id, Number: 1, Checksum: 0xbeef}
	for commit := session.Commit(2); commit <= 3; commit++ {
		answer := table.Request(commit, request, func() (value uint64, refused bool) {
			fmt.Println("valve opened")
			return 99, false
		})
		fmt.Println("reply", answer.Reply.Value, "from commit", answer.Reply.Commit)
	}

	table.Close(4, gateway, id)
	fmt.Println("ran through request", table.Receipt(4, gateway, id).Watermark)
	// Output:
	// valve opened
	// reply 99 from commit 2
	// reply 99 from commit 2
	// ran through request 1
}

func TestDigestIsSplitMix64(t *testing.T) {
	if got := session.Digest(0).Add(0); got != 0xE220A8397B1DCDAF {
		t.Errorf("got %x", got)
	}
}

// etcd 8097: a whole table's leases run out together. Nothing is evicted until
// a slot is needed, and even counting them is spread over many entries.
func TestMassExpiryDoesBoundedWork(t *testing.T) {
	limits := session.DefaultLimits()
	d := driver{Table: newTable(t, limits)}
	for c := range limits.Slots {
		d.open(c, 1)
	}
	d.Advance(limits.Lease)
	if s := d.Stats(); s.Sessions != limits.Slots || s.Lapsed == 0 || s.Lapsed > limits.Slots/16 {
		t.Fatalf("after one entry: %+v", s)
	}
	// The count lags, but verdicts do not depend on it.
	for c := range limits.Slots / 2 {
		if d.open(limits.Slots+c, 1) == 0 || d.Stats().Counts.Evicted != uint64(c+1) {
			t.Fatalf("newcomer %d: %+v", c, d.Stats())
		}
	}
	for range 16 {
		d.Advance(limits.Lease)
	}
	if room := d.Room(); room.Available != limits.Slots/2 {
		t.Fatalf("%+v", room)
	}
}

func TestLoweredLimitsAreReachedInSteps(t *testing.T) {
	d := driver{Table: newTable(t, session.DefaultLimits())}
	for c := range 5000 {
		d.visit(c, 1)
		d.open(5000+c, 1)
	}
	if err := d.SetLimits(session.Limits{Slots: 10, Lease: time.Second, Receipts: 20}); err != nil {
		t.Fatal(err)
	}
	steps := 0
	for ; d.Len() > 10 || d.Stats().Receipts > 20; steps++ {
		d.Advance(time.Second)
	}
	if s := d.Stats(); steps < 5 || s.Sessions != 10 || s.Receipts != 20 {
		t.Fatalf("after %d steps: %+v", steps, s)
	}
}

func TestChurnLevelsOffAndAllocatesNothing(t *testing.T) {
	d := driver{Table: newTable(t, session.Limits{Slots: 1000, Lease: time.Second, Receipts: 5000})}
	credential, now := 0, time.Duration(0)
	churn := func() {
		for range 50_000 {
			credential, now = (credential+7919)%30_011, now+time.Millisecond
			d.Advance(now)
			if d.open(credential, 2) == 0 {
				t.Fatal("refused")
			}
		}
	}
	churn()
	churn()
	size, before := len(encode(t, d.Snapshot())), d.Stats()
	if allocs := testing.AllocsPerRun(3, churn); allocs != 0 {
		t.Errorf("%v allocations in 50,000 visits", allocs)
	}
	after := d.Stats()
	if after.Sessions != 1000 || after.Receipts != 5000 || after.TableBytes+after.ReceiptBytes > (before.TableBytes+before.ReceiptBytes)*101/100 {
		t.Errorf("before: %+v\nafter: %+v", before, after)
	}
	// Commit numbers and times are varints, and may each have gained a byte.
	if now := len(encode(t, d.Snapshot())); now > size*11/10 {
		t.Errorf("the snapshot grew from %d to %d bytes", size, now)
	}
}

func TestSnapshotIsWrittenWhileTheTableChanges(t *testing.T) {
	d := driver{Table: newTable(t, session.Limits{Slots: 500, Lease: time.Second, Receipts: 2000})}
	for round := range 20 {
		want, snapshot, written := encode(t, d.Snapshot()), d.Snapshot(), make(chan []byte)
		go func() {
			var buf bytes.Buffer
			_, _ = snapshot.WriteTo(&buf) // the comparison covers an error
			snapshot.Release()
			written <- buf.Bytes()
		}()
		for i := range 3000 {
			d.Advance(time.Duration(d.commit) * time.Millisecond)
			d.open((round*3000+i)*31%2999, i%4)
		}
		if !bytes.Equal(<-written, want) {
			t.Fatalf("round %d: the snapshot changed", round)
		}
	}
}

func goldenTable(t failer) *session.Table {
	d := driver{Table: newTable(t, session.Limits{Slots: 3, Lease: time.Second, Receipts: 3})}
	for i := range 12 {
		d.Advance(time.Duration(i) * 300 * time.Millisecond)
		d.visit(i*i%7, i)
	}
	d.open(1, 0)
	d.open(2, 1)
	d.open(3, 20)
	return d.Table
}

func TestGoldenSnapshot(t *testing.T) {
	const file = "testdata/snapshot-v1.bin"
	got := encode(t, goldenTable(t).Snapshot())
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
	want[0] = 9
	if _, err := load(want); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Fatalf("an unknown version gave: %v", err)
	}
}

// FuzzLoad requires that whatever loads also works, and survives another round trip.
func FuzzLoad(f *testing.F) {
	f.Add(encode(f, goldenTable(f).Snapshot()))
	f.Add(encode(f, goldenUpgradedTable(f).Snapshot()))
	f.Fuzz(func(t *testing.T, data []byte) {
		table, err := load(data)
		if err != nil || table.Commit() > 1<<62 {
			return
		}
		d := driver{table, table.Commit()}
		for c := range 8 {
			d.Inspect(key(c))
			d.Advance(time.Duration(c) * time.Second)
			d.visit(c, 3)
			d.ask(c+1, 2, yield)
		}
		saved := encode(t, d.Snapshot())
		if table, err = load(saved); err != nil || !bytes.Equal(encode(t, table.Snapshot()), saved) {
			t.Fatalf("no round trip: %v", err)
		}
	})
}
