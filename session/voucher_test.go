package session

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// voucherWorld holds a table to the promises of its vouchers, and keeps a twin that is often reloaded from a snapshot.
type voucherWorld struct {
	*rapid.T
	table, twin *Table
	now         time.Duration
	sent        []Registration
	ran         map[Nonce]bool
	barred      map[Nonce]time.Duration    // until when
	writers     map[[2]byte]*voucherHolder // by credential and writer
}

type voucherHolder struct {
	session ID
	since   Commit
	until   time.Duration
}

func (w *voucherWorld) both(do func(*Table)) { do(w.twin); do(w.table) }

// submit sends a registration with one request.
func (w *voucherWorld) submit(r Registration) (a Admission) {
	w.both(func(t *Table) {
		if a = t.Register(t.Commit()+1, r); a.Session != 0 {
			t.Request(t.Commit()+1, Request{Credential: r.Credential, Session: a.Session, Number: 1}, func() (uint64, bool) { return 0, false })
		}
	})
	if a.Decision == Outdated && a.Receipt.Known && (a.Receipt.Watermark > 0) != w.ran[r.Nonce] {
		w.Fatalf("nonce %x ran: %v, and its receipt is %+v", r.Nonce, w.ran[r.Nonce], a.Receipt)
	}
	if a.Session != 0 && a.Decision != Resumed && w.ran[r.Nonce] {
		w.Fatalf("nonce %x opened a second session", r.Nonce)
	}
	if a.Session != 0 && w.now < w.barred[r.Nonce] {
		w.Fatalf("nonce %x opened a session, though it was barred", r.Nonce)
	}
	if a.Barred {
		w.barred[r.Nonce] = w.now + r.Voucher
	}
	w.ran[r.Nonce] = w.ran[r.Nonce] || a.Session != 0
	return a
}

func (w *voucherWorld) draw() ([2]byte, *voucherHolder) {
	id := [2]byte{rapid.ByteRange(1, 3).Draw(w.T, "credential"), rapid.ByteRange(1, MaxVouchers+2).Draw(w.T, "writer")}
	if w.writers[id] == nil {
		w.writers[id] = new(voucherHolder)
	}
	return id, w.writers[id]
}

func (w *voucherWorld) write(*rapid.T) {
	id, h := w.draw()
	r := Registration{
		Credential: Key{id[0]}, Nonce: Nonce{0: id[1], 4: byte(len(w.sent)), 5: byte(len(w.sent) >> 8)}, Since: w.table.Commit(),
		Window: 1, Tenure: Yield, First: 1, Requests: 1, Bars: true, Voucher: rapid.SampledFrom([]time.Duration{time.Hour, time.Minute, 0}).Draw(w.T, "term"),
	}
	relies := w.now < h.until && r.Voucher > 0
	if relies {
		r.Since = h.since
	}
	if rapid.IntRange(0, 7).Draw(w.T, "from a lost history") == 7 {
		r.Since = w.table.Commit() + 3
	}
	w.sent = append(w.sent, r)
	a := w.submit(r)
	switch {
	case a.Session == 0 && a.Decision != Outdated:
		return
	case relies && a.Decision == Outdated && !a.Receipt.Known:
		w.Fatalf("writer %v holds a voucher, and its new registration is unknown", id)
	case relies && w.now+a.Voucher < h.until:
		w.Fatalf("the term of writer %v was to end at %v, and now ends at %v", id, h.until, w.now+a.Voucher)
	}
	h.session, h.since, h.until = a.Session, w.table.Commit(), max(h.until, w.now+a.Voucher)
	w.pass(TakeoverIdle)
}

// deliverLateCopy submits an earlier registration again. If it runs only now, its writer had abandoned it
// without an outcome, and a client that does so gives up its voucher.
func (w *voucherWorld) deliverLateCopy(t *rapid.T) {
	r := rapid.SampledFrom(w.sent).Draw(t, "copy")
	if ranBefore := w.ran[r.Nonce]; w.submit(r).Session != 0 && !ranBefore {
		w.writers[[2]byte{r.Credential[0], r.Nonce[0]}].until = 0
	}
}

func (w *voucherWorld) pass(d time.Duration) {
	w.now += d
	w.both(func(t *Table) { t.Advance(w.now) })
}

func imageOf(t *Table) []byte {
	var b bytes.Buffer
	s := t.Snapshot()
	defer s.Release()
	_, _ = s.WriteTo(&b)
	return b.Bytes()
}

func TestVouchersKeepTheirPromises(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limits := Limits{Slots: rapid.IntRange(1, 3).Draw(t, "slots"), Lease: time.Second, Receipts: rapid.SampledFrom([]int{0, 1, 2, 16}).Draw(t, "receipts")}
		w := &voucherWorld{T: t, ran: map[Nonce]bool{}, barred: map[Nonce]time.Duration{}, writers: map[[2]byte]*voucherHolder{}}
		w.table, _ = New(limits)
		w.twin, _ = New(limits)
		w.write(t)
		t.Repeat(map[string]func(*rapid.T){
			"writes":    func(*rapid.T) { w.write(t); w.write(t); w.write(t); w.write(t) },
			"write":     w.write,
			"late copy": w.deliverLateCopy,
			"time":      func(*rapid.T) { w.pass(40 * time.Second) },
			"leave": func(*rapid.T) {
				id, h := w.draw()
				w.both(func(t *Table) { t.ReturnVoucher(Key{id[0]}, h.session); t.Close(t.Commit()+1, Key{id[0]}, h.session) })
				h.until = 0
			},
			"reload": func(*rapid.T) {
				var err error
				if w.twin, err = Load(bufio.NewReader(bytes.NewReader(imageOf(w.twin)))); err != nil {
					t.Fatal(err)
				}
			},
			"": func(*rapid.T) {
				if !bytes.Equal(imageOf(w.table), imageOf(w.twin)) || w.table.Vouchers() > limits.Vouchers() {
					t.Fatalf("the reloaded table differs, or %d vouchers are over the limit", w.table.Vouchers())
				}
			},
		})
	})
}

func TestVouchersAreLimitedAndTheirRoomIsUsedAgain(t *testing.T) {
	table, _ := New(Limits{Slots: 8, Lease: time.Second, Receipts: 1})
	var last Admission
	granted := func(credential, writer byte, term time.Duration) bool {
		at := table.Commit()
		last = table.Register(at+1, Registration{Credential: Key{credential}, Nonce: Nonce{0: writer, 4: byte(at)}, Since: at, Window: 1, Voucher: term})
		return last.Voucher >= term
	}
	require := func(ok bool, what string) {
		if t.Helper(); !ok {
			t.Fatalf("not so: %s (%+v)", what, last)
		}
	}
	for writer := range byte(MaxVouchers) {
		require(granted(1, writer+1, time.Hour), "a credential's first writers get vouchers")
	}
	require(!granted(1, 99, time.Hour) && last.Session != 0, "one more gets only a session")
	require(granted(1, 3, time.Hour), "a holder renews")
	table.ReturnVoucher(Key{1}, last.Session)
	require(granted(1, 99, time.Hour), "a returned voucher makes room")
	require(granted(2, 1, time.Minute) && granted(3, 1, time.Hour) && !granted(4, 1, time.Hour), "the table holds ten")
	table.Advance(2 * time.Minute)
	tries := 1
	for ; !granted(4, 1, time.Hour); tries++ {
		require(tries < 3, "an expired voucher is found among those that stand")
	}
	table.Disown(table.Commit() + 1)
	a := table.PeekRegister(table.Commit(), Registration{Credential: Key{4}, Nonce: Nonce{1}, Since: table.Commit() - 1, Window: 1, Voucher: time.Hour})
	require(table.Vouchers() == 0 && a.Decision == Outdated && !a.Receipt.Known && a.Voucher == 0, "a restored voucher proves nothing")
}

// BenchmarkVoucherVisits measures what vouchers add to a visit by one of a million rare writers.
func BenchmarkVoucherVisits(b *testing.B) {
	const fleet = 1 << 20
	for _, term := range []time.Duration{0, time.Hour} {
		b.Run("term="+term.String(), func(b *testing.B) {
			table, _ := New(Limits{Slots: 1 << 16, Lease: time.Second, Receipts: 2 * fleet})
			visits := uint64(0)
			visit := func() {
				r := Registration{Since: table.Commit(), Window: 1, Tenure: Yield, First: 1, Requests: 1, Voucher: term}
				binary.LittleEndian.PutUint64(r.Credential[:], visits*2_654_435_761%fleet)
				binary.LittleEndian.PutUint32(r.Nonce[:], uint32(visits%fleet*2_654_435_761))
				visits++
				binary.LittleEndian.PutUint64(r.Nonce[8:], visits)
				table.Advance(time.Duration(visits) * 10 * time.Microsecond)
				a := table.Register(table.Commit()+1, r)
				if a.Session == 0 || a.Voucher < term {
					b.Fatalf("%+v", a)
				}
				table.Request(table.Commit()+1, Request{Credential: r.Credential, Session: a.Session, Number: 1}, func() (uint64, bool) { return 0, false })
			}
			for range 2 * fleet {
				visit()
			}
			for b.Loop() {
				visit()
			}
		})
	}
}

func TestAVoucherSaysNothingOfEarlierSessions(t *testing.T) {
	table, _ := New(Limits{Slots: 1, Lease: time.Second, Receipts: 16})
	var now time.Duration
	write := func(nonce Nonce, term time.Duration) Registration {
		now += TakeoverIdle
		table.Advance(now)
		r := Registration{Credential: Key{1}, Nonce: nonce, Since: table.Commit(), Window: 1, Tenure: Yield, First: 1, Requests: 1, Voucher: term}
		a := table.Register(table.Commit()+1, r)
		if a.Session == 0 || a.Voucher < term {
			t.Fatalf("nonce %x is answered %+v", nonce, a)
		}
		table.Request(table.Commit()+1, Request{Credential: r.Credential, Session: a.Session, Number: 1}, func() (uint64, bool) { return 0, false })
		return r
	}
	late := write(Nonce{0: 1}, 0)
	for i := range byte(50) { // another writer uses up the credential's receipts
		write(Nonce{0: 2, 4: i}, 0)
	}
	write(Nonce{0: 1, 4: 1}, time.Hour)
	late.Voucher = time.Hour // as if it had asked for one when there was no room
	if a := table.Register(table.Commit()+1, late); a.Decision != Outdated || a.Receipt.Known {
		t.Errorf("a copy of a registration that ran, and has no receipt, is answered %+v", a)
	}
}

func TestABarLastsFromItsLatestAnswer(t *testing.T) {
	table, _ := New(Limits{Slots: 4, Lease: time.Second, Receipts: 16})
	write := func(r Registration) Admission {
		a := table.Register(table.Commit()+1, r)
		if a.Session != 0 {
			table.Request(table.Commit()+1, Request{Credential: r.Credential, Session: a.Session, Number: 1}, func() (uint64, bool) { return 0, false })
		}
		return a
	}
	first := Registration{Credential: Key{1}, Nonce: Nonce{0: 1}, Since: 10, Window: 1, Tenure: Yield, First: 1, Requests: 1, Voucher: time.Minute, Bars: true}
	write(first) // its answer is lost
	table.Advance(2 * time.Minute)
	again := first
	again.Nonce[4], again.Since = 1, table.Commit()
	if !write(first).Barred || write(again).Session == 0 {
		t.Fatal("the write was not refused under its first nonce, and run under the second")
	}
	table.Advance(2*time.Minute + TakeoverIdle)
	for other := byte(2); table.Commit() < first.Since; other++ {
		table.Register(table.Commit()+1, Registration{Credential: Key{other}})
	}
	if a := write(first); a.Session != 0 {
		t.Errorf("a late copy ran it again: %+v", a)
	}
}
