package session

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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
	(*hooks)(table).BeLean()
	(*hooks)(table).BeExact()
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
	s.write(id, requests)
	s.Close(s.at+2, sharedCredential, id)
}

// write makes no request or one.
func (s *sharers) write(id ID, requests RequestNum) {
	for n := range requests {
		s.Request(s.at+1, Request{sharedCredential, id, n + 1, 7}, func() (uint64, bool) { return 0, false })
	}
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
	if err := s.forgot(cutOff); err != nil {
		t.Error(err)
	}
}

func TestASessionWithoutAVoucherThatWasCutOffBeforeItsFirstWriteIsRemembered(t *testing.T) {
	s := newSharers(t)
	cutOff := s.register(1, 0)
	for range 3 {
		s.run(2, longVoucher, 1)
	}
	if err := s.forgot(cutOff); err != nil {
		t.Error(err)
	}
}

// visit has a program write once, and finish with nothing.
func (s *sharers) visit(t *testing.T, program byte) ID {
	s.at += 3
	id := s.Register(s.at, Registration{Credential: sharedCredential, Nonce: Nonce{program}, Since: s.at - 1, Window: 1, Tenure: Yield, First: 1, Requests: 1}).Session
	if a := s.Request(s.at+1, Request{sharedCredential, id, 1, 7}, func() (uint64, bool) { return 9, false }); a.Verdict != Applied {
		t.Fatalf("program %d is answered %+v", program, a)
	}
	return id
}

func TestARepeatWithinALeaseGetsItsReplyThoughAnotherProgramHasUsedTheCredential(t *testing.T) {
	s := newSharers(t)
	first := s.visit(t, 1)
	s.Advance(6 * time.Second)
	second := s.visit(t, 2)
	s.Close(s.at+2, sharedCredential, second)
	if len(s.AppendReplies(nil, sharedCredential, first)) == 0 {
		t.Error("the reply is gone after 6 s of a lease of a minute")
	}
}

func TestARepeatWithinALongLeaseGetsItsReplyThoughTenMoreProgramsWereCutOff(t *testing.T) {
	s := newSharers(t)
	first := s.visit(t, 1)
	for program := range byte(10) {
		s.Advance(time.Duration(program+1) * TakeoverIdle)
		s.visit(t, 2+program)
	}
	var shown error
	if len(s.AppendReplies(nil, sharedCredential, first)) == 0 {
		shown = errors.New("the reply is gone after 50 s of a lease of a minute")
	}
	knownbug.Expect(t, shown)
}

// A turn is one session of a program that shares the credential.
type turn struct {
	nonce     Nonce
	since     Commit
	id        ID
	replies   []Reply
	at        time.Duration
	finished  bool
	wasCutOff bool // another came before it was finished
}

// Programs close their sessions at once or much later, name them in their next registration, or are cut off.
func TestProgramsThatShareACredentialKeepTheirReceiptsAndReplies(t *testing.T) {
	for seed := range uint64(300) {
		random, s, now := rand.New(rand.NewPCG(seed, 1)), newSharers(t), time.Duration(0)
		if err := s.SetLimits(Limits{Slots: 1, Lease: 30 * time.Second, Receipts: 32}); err != nil {
			t.Fatal(err)
		}
		var turns []*turn
		last, programs := map[int]*turn{}, 2+random.IntN(30)
		for step := range 120 {
			program := random.IntN(programs)
			switch before := last[program]; random.IntN(8) {
			case 0: // another credential takes the slot
				s.at++
				s.Register(s.at, Registration{Credential: Key{2}, Nonce: Nonce{5: byte(step)}, Since: s.at - 1, Window: 1, Tenure: Yield})
			case 1:
				if s.at++; before != nil {
					s.Close(s.at, sharedCredential, before.id)
					before.finished = true
				}
			case 2:
				s.restart(t)
			default:
				last[program] = s.takeTurn(random, program, before, &now)
				turns = append(turns, last[program])
			}
			if err := s.checkTurns(turns, now); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		for _, each := range turns {
			s.at++
			s.Close(s.at, sharedCredential, each.id)
		}
		if s.earlier.Len() != 0 {
			t.Fatalf("seed %d: %d pieces of replies have outlasted their sessions", seed, s.earlier.Len())
		}
	}
}

func (s *sharers) takeTurn(random *rand.Rand, program int, before *turn, now *time.Duration) *turn {
	next := &turn{nonce: Nonce{0: byte(program + 1), 6: byte(s.at), 7: byte(s.at >> 8)}, since: s.at}
	r := Registration{
		Credential: sharedCredential, Nonce: next.nonce, Since: s.at, Window: MaxWindow, Tenure: Tenure(random.IntN(2)),
		Voucher: time.Duration(program%2) * longVoucher, First: 1, Requests: []int{0, 0, 1, 3}[random.IntN(4)],
	}
	if before != nil {
		r.Finished, r.Abridged, before.finished = Abridge(before.nonce), true, true
	}
	for next.id == 0 {
		s.at++
		a := s.Register(s.at, r)
		if next.id, next.at, *now = a.Session, *now, *now+a.RetryAfter; a.RetryAfter > 0 {
			s.Advance(*now)
		}
	}
	for n := range RequestNum(r.Requests) {
		s.at++
		value := random.Uint64N(3) + uint64(n)
		next.replies = append(next.replies, s.Request(s.at, Request{sharedCredential, next.id, n + 1, 7}, func() (uint64, bool) { return value, value == 0 }).Reply)
	}
	if random.IntN(2) == 0 {
		s.at++
		s.Close(s.at, sharedCredential, next.id)
		next.finished = true
	}
	return next
}

func (s *sharers) restart(t *testing.T) {
	var image bytes.Buffer
	snapshot := s.Snapshot()
	defer snapshot.Release()
	_, err := snapshot.WriteTo(&image)
	if err == nil {
		s.Table, err = Load(bufio.NewReader(&image))
	}
	if err != nil {
		t.Fatal(err)
	}
}

// checkTurns requires the receipts of the last eight sessions that were cut off, and the replies of any within a lease.
func (s *sharers) checkTurns(turns []*turn, now time.Duration) error {
	cutOff := 0
	for _, each := range slices.Backward(turns) {
		if s.Live(sharedCredential) == each.id {
			continue
		}
		if !each.finished || each.wasCutOff {
			cutOff++
		}
		if each.finished {
			continue
		}
		each.wasCutOff = true
		byID := s.Receipt(s.at, sharedCredential, each.id)
		byNonce := s.PeekRegister(s.at, Registration{Credential: sharedCredential, Nonce: each.nonce, Since: each.since, Window: 1}).Receipt
		if cutOff <= maxStranded && (!byID.Known || int(byID.Watermark) != len(each.replies) || byNonce != byID) {
			return fmt.Errorf("%+v is told %+v by its session, and %+v by its nonce", each, byID, byNonce)
		}
		if kept := s.AppendReplies(nil, sharedCredential, each.id); now-each.at < s.limits.Lease && !slices.Equal(kept, each.replies) {
			return fmt.Errorf("%+v is told of the replies %v", each, kept)
		}
	}
	return nil
}

func TestASessionThatWasCutOffOutlastsAnyNumberThatAreFinishedLate(t *testing.T) {
	for _, requests := range []RequestNum{0, 1} {
		s := newSharers(t)
		cutOff := s.register(1, 0)
		s.write(cutOff, requests)
		for program := range byte(30) {
			late := s.register(2+program, 0)
			s.write(late, requests)
			s.run(100, 0, 1)
			s.at += 3
			s.Close(s.at, sharedCredential, late)
		}
		if err := s.forgot(cutOff); err != nil {
			t.Errorf("with %d requests: %v", requests, err)
		}
	}
}

func TestAWrongGuessThatAWriteIsOneOffIsNotRepeated(t *testing.T) {
	s := newSharers(t)
	for other := range byte(4) {
		s.at++
		s.Register(s.at, Registration{Credential: Key{2 + other}, Nonce: Nonce{other}, Window: 1, Tenure: Yield})
	}
	r := Registration{Credential: sharedCredential, Window: MaxWindow, Tenure: Yield, Requests: 1}
	send := func(first RequestNum) Admission {
		s.at, r.First = s.at+3, first
		a := s.Register(s.at, r)
		s.write(a.Session, RequestNum(min(a.Session, 1)))
		return a
	}
	again := func(numbers Commit) Decision {
		s.at += numbers
		r.Finished, r.Nonce, r.Since = r.Nonce, Nonce{0: 1, 6: byte(s.at), 7: byte(s.at >> 8)}, s.at
		return send(1).Decision
	}
	again(1000)
	s.End(s.at+2, sharedCredential, ID(s.at))
	s.at += 3
	s.Register(s.at, Registration{Credential: Key{9}, Nonce: Nonce{9}, Window: 1, Tenure: Yield})
	if again(1000) != Passing || send(1).Decision != Outdated || again(1000) != Passing {
		t.Fatal("single writes, of which one was repeated, are not taken for one-off")
	}
	send(2)
	if s.restart(t); again(100) != Opened {
		t.Error("the rest of the burst gets no slot")
	}
}
