package session

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// sharers is a table in which programs take turns with one credential.
type sharers struct {
	*Table
	at Commit
}

var sharedCredential = Key{1}

func newSharers(t *testing.T) *sharers {
	table, err := New(Limits{Slots: 4, Lease: time.Minute, Receipts: 16})
	if err != nil {
		t.Fatal(err)
	}
	(*hooks)(table).CompactSnapshots()
	(*hooks)(table).KeepStranded()
	return &sharers{Table: table}
}

// register opens a session of a program, an hour after the last.
func (s *sharers) register(program byte, voucher time.Duration) ID {
	s.at += 3
	s.Advance(time.Duration(s.at) * time.Hour / 3)
	return s.Register(s.at, Registration{Credential: sharedCredential, Nonce: Nonce{0: program, 7: byte(s.at)}, Since: s.at - 1, Window: 1, Voucher: voucher}).Session
}

// run has a program register, make so many requests and close its session.
func (s *sharers) run(program byte, voucher time.Duration, requests RequestNum) {
	id := s.register(program, voucher)
	for n := range requests {
		s.Request(s.at+1, Request{sharedCredential, id, n + 1, 7}, func() (uint64, bool) { return 0, false })
	}
	s.Close(s.at+2, sharedCredential, id)
}

func (s *sharers) forgot(cutOff ID) error {
	if s.Receipt(s.at+3, sharedCredential, cutOff).Known {
		return nil
	}
	return errors.New("the only session that was cut off has no receipt")
}

const longVoucher = 1000 * time.Hour

func TestEmptySessionsThatWereClosedPushOutNoneThatWasCutOff(t *testing.T) {
	s := newSharers(t)
	cutOff := s.register(1, longVoucher)
	for program := range byte(3) {
		s.run(2+program, longVoucher, 1)
	}
	if err := s.forgot(cutOff); err != nil {
		t.Fatal("before any empty session:", err)
	}
	for program := range byte(10) {
		s.run(5+program, 0, 0)
	}
	knownbug.Expect(t, s.forgot(cutOff))
}

func TestASessionWithoutAVoucherThatWasCutOffBeforeItsFirstWriteIsRemembered(t *testing.T) {
	s := newSharers(t)
	cutOff := s.register(1, 0)
	for range 3 {
		s.run(2, longVoucher, 1)
	}
	knownbug.Expect(t, s.forgot(cutOff))
}

func TestARepeatWithinALeaseGetsItsReplyThoughAnotherProgramHasUsedTheCredential(t *testing.T) {
	s, run := newSharers(t), func() (uint64, bool) { return 9, false }
	visit := func(at Commit, program byte) Request {
		r := Registration{Credential: sharedCredential, Nonce: Nonce{program}, Since: at - 1, Window: 1, Tenure: Yield, First: 1, Requests: 1}
		request := Request{sharedCredential, s.Register(at, r).Session, 1, 7}
		if a := s.Request(at+1, request, run); a.Verdict != Applied {
			t.Fatalf("program %d is answered %+v", program, a)
		}
		return request
	}
	first := visit(1, 1)
	s.Advance(6 * time.Second)
	visit(3, 2)
	s.Close(5, sharedCredential, 3)
	var shown error
	if len(s.AppendReplies(nil, sharedCredential, first.Session)) == 0 {
		shown = errors.New("the reply is gone after 6 s of a lease of a minute")
	}
	knownbug.Expect(t, shown)
}
