package session

import (
	"bufio"
	"bytes"
	"testing"
	"time"
)

func TestAWriterThatWasCutOffGetsItsReceiptAfterManyOthers(t *testing.T) {
	for _, term := range []time.Duration{0, 1000 * time.Hour} {
		checkStrandedReceipts(t, term)
	}
}

func checkStrandedReceipts(t *testing.T, voucherTerm time.Duration) {
	t.Helper()
	table, err := New(Limits{Slots: 4, Lease: time.Minute, Receipts: 16})
	if err != nil {
		t.Fatal(err)
	}
	(*hooks)(table).CompactSnapshots()
	(*hooks)(table).KeepStranded()
	credential, at := Key{1}, Commit(0)
	var ids []ID
	// The first writer is cut off after a request, and the next two before any. One of those loses its slot. The others close their sessions.
	for day := range 30 {
		table.Advance(time.Duration(day) * time.Hour)
		id := table.Register(at+1, Registration{Credential: credential, Nonce: Nonce{byte(day + 1)}, Since: at, Window: 1, Voucher: voucherTerm}).Session
		if ids = append(ids, id); day != 1 && day != 2 {
			table.Request(at+2, Request{credential, id, 1, 7}, func() (uint64, bool) { return 0, false })
		}
		if at += 3; day > 2 {
			table.Close(at, credential, id)
		} else if day == 2 {
			table.End(at, credential, id)
		}
	}
	var image bytes.Buffer
	if _, err := table.Snapshot().WriteTo(&image); err != nil {
		t.Fatal(err)
	}
	if table, err = Load(bufio.NewReader(&image)); err != nil {
		t.Fatal(err)
	}
	for day, want := range []RequestNum{1, 0, 0} {
		byID := table.Receipt(at, credential, ids[day])
		byNonce := table.PeekRegister(at, Registration{Credential: credential, Nonce: Nonce{byte(day + 1)}, Window: 1}).Receipt
		if !byID.Known || byID.Watermark != want || want > 0 && byNonce != byID {
			t.Errorf("writer %d is told %+v by its session, and %+v by its nonce", day, byID, byNonce)
		}
	}
	if table.Disown(at + 1); table.Receipt(at+1, credential, ids[0]).Known {
		t.Error("a receipt has outlasted a lost history")
	}
}
