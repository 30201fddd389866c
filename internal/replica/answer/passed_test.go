package answer

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/tablehook"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

// A twin runs submits on a table of its own.
type twin struct {
	*session.Table
	Writer
	passed int // by Pass
}

func newTwin(t *testing.T, limits session.Limits, exact bool) *twin {
	table, err := session.New(limits)
	if err != nil {
		t.Fatal(err)
	}
	hooks := tablehook.Of(table)
	hooks.CompactSnapshots()
	hooks.KeepStranded()
	if hooks.BeLean(); exact {
		hooks.BeExact()
	}
	return &twin{Table: table}
}

func (x *twin) submit(at session.Commit, r *session.Registration, refused, scattered, quick bool) []byte {
	s := wire.Submit{Nonce: r.Nonce, First: r.First, Tenure: wire.Tenure(r.Tenure)}
	value := uint64(at) * 3
	run := func() (uint64, bool) { value += uint64(wire.Flag(scattered, 1)) + 1; return value - 1, refused }
	one := session.OneOff{
		Credential: r.Credential, Nonce: r.Nonce, Since: r.Since, Voucher: r.Voucher, Checksum: session.Checksum(at),
		Finished: [4]byte(r.Finished[:]), Place: uint32(at % 7), Window: uint8(r.Window), Requests: uint8(r.Requests), Priority: r.Priority,
	}
	if quick && !refused && !scattered && r.Tenure == session.Yield && r.First == 1 && r.Requests >= 1 && r.Requests <= r.Window && x.Passes(at, &one) {
		x.passed++
		digest, voucher := x.Pass(at, &one, []session.Checksum{one.Checksum + 1, one.Checksum + 2}[:r.Requests-1], value)
		return Passed(nil, x.Table, session.ID(at), &one, value, digest, voucher)
	}
	o := Outcome{Commit: at + session.Commit(r.Requests), Admission: x.Register(at, *r)}
	for i := 0; i < r.Requests && o.Admission.Session != 0; i++ {
		request := session.Request{Credential: r.Credential, Session: o.Admission.Session, Number: r.First + session.RequestNum(i), Checksum: session.Checksum(int(at) + i)}
		o.Requests = append(o.Requests, x.Request(at+1+session.Commit(i), request, run))
	}
	return x.Submit(nil, x.Table, &r.Credential, &s, &o)
}

func (x *twin) image(t *testing.T) []byte {
	var b bytes.Buffer
	s := x.Snapshot()
	defer s.Release()
	if _, err := s.WriteTo(&b); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

// Most visits are a meter's usual one. Each of the ways to differ from that is rare, so that it often comes alone.
func TestPassGivesTheAnswersAndStateOfTheGeneralWay(t *testing.T) {
	passed, all := 0, 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 7))
		rare := func() bool { return random.IntN(12) == 0 }
		limits := session.Limits{Slots: 1 + random.IntN(2), Lease: time.Duration(1+random.IntN(8)) * time.Second, Receipts: 32}
		quick, general, last := newTwin(t, limits, seed >= 200), newTwin(t, limits, seed >= 200), map[session.Key]session.Nonce{}
		var now time.Duration
		beforeLast := map[session.Key]session.Nonce{}
		for at := session.Commit(10); at < 1500; at += 5 {
			key := session.Key{byte(random.IntN(6))}
			r := session.Registration{
				Credential: key, Nonce: session.Nonce{1, 0, 0, 0, byte(at), byte(at >> 8)}, Since: at - 1, Finished: session.Abridge(last[key]), Abridged: true,
				Window: 1 + 15*random.IntN(2), Tenure: session.Yield, First: 1, Requests: 1 + int(seed%3/2), Voucher: time.Duration(seed%2) * time.Minute,
			}
			for _, differ := range []func(){
				func() { r.Nonce[0] = 2 }, func() { r.Finished = session.Nonce{} }, func() { r.Requests = random.IntN(4) }, func() { r.Priority = true },
				func() { r.Voucher = time.Duration(random.IntN(2)) * time.Hour }, func() { r.Tenure = session.Lease }, func() { r.Since -= 9 },
				func() { r.Since, r.Bars = at+session.Commit(random.IntN(3)), true }, func() { r.Nonce, r.Finished = last[key], session.Nonce{9} },
				func() { r.Finished = session.Abridge(beforeLast[key]) }, func() { r.Nonce, r.Since, r.First = last[key], 1, 2 },
				func() { now += time.Duration(random.IntN(6000)) * time.Millisecond }, func() { limits.Receipts = []int{5, 32, 32}[random.IntN(3)] },
			} {
				if rare() {
					differ()
				}
			}
			if r.Nonce == (session.Nonce{}) {
				continue
			}
			refused, scattered, frozen, closes := rare(), rare(), rare(), rare()
			var answers [2][]byte
			for i, x := range []*twin{quick, general} {
				if err := x.SetLimits(limits); err != nil {
					t.Fatal(err)
				}
				x.SetFrozen(frozen)
				x.Advance(now)
				if answers[i] = x.submit(at, &r, refused, scattered, x == quick); closes {
					x.Close(at+4, key, session.ID(at))
				}
			}
			if !bytes.Equal(answers[0], answers[1]) || !bytes.Equal(quick.image(t), general.image(t)) || quick.Protected() != general.Protected() {
				t.Fatalf("seed %d: they differ after %+v, which was answered %x and %x", seed, r, answers[0], answers[1])
			}
			beforeLast[key], last[key], all = last[key], r.Nonce, all+1
		}
		passed += quick.passed
	}
	if passed < all/20 {
		t.Errorf("only %d of %d visits took the quick way", passed, all)
	}
}
