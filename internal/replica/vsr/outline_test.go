package vsr

import (
	"bytes"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/spare"
)

func buffer(b []byte) *[]byte {
	held := spare.Sized(len(b))
	*held = append(*held, b...)
	return held
}

func sealed(body string) Entry {
	return Seal(Header{View: 1, Op: 1, Kind: KindBatch}, append(make([]byte, HeaderSize), body...))
}

func TestAnOutlineAndItsCopiesMakeTheEntry(t *testing.T) {
	e := sealed("first second third tail")
	copied := []Copied{{1, HeaderSize, 6, 0b110}, {2, HeaderSize + 6, 7, 0b010}, {3, HeaderSize + 13, 6, 0b110}}
	var held copies
	for _, c := range copied {
		held.add(c.ID, buffer(e.Bytes[c.At:c.At+c.Size]), 1<<20)
	}
	for backup, rest := range map[int]string{1: "tail", 2: "second tail"} {
		m := new(Replica).outline(&e, copied, backup, Proof{})
		if whole := held.join(m); !bytes.Equal(whole, e.Bytes) || string(m.Rest[HeaderSize:]) != rest {
			t.Errorf("backup %d was sent %q, and made %q", backup, m.Rest[HeaderSize:], whole)
		}
	}
}

// A forged copy whose checksum collides gives an entry that is sound in itself.
func TestASoundEntryThatIsNotThePrimarysIsRefused(t *testing.T) {
	primarys, forged := sealed("open valve 7"), sealed("open valve 8")
	proof, _ := new(prover).prove([2]uint64{1, 2}, primarys.Bytes)
	r := new(Replica)
	r.copies.add(9, buffer(forged.Body()), 1<<20)
	r.fillOutline(&Outline{View: 1, Op: 1, Gaps: []Gap{{9, HeaderSize}}, Proof: proof, Rest: forged.Bytes[:HeaderSize]})
	if r.counts.WrongCopies != 1 || r.counts.Outlines != 0 || r.backup.overdue != 1 {
		t.Errorf("it counts %+v, and fetches through op %d", r.counts, r.backup.overdue)
	}
}

func TestCopiesThatNoEntryUsesAreBounded(t *testing.T) {
	var held copies
	for id := range uint64(3 * maxCopies) {
		held.add(id, buffer(make([]byte, 100)), 1000)
	}
	if held.bytes != 1000 || len(held.byID) != 10 || held.byID[3*maxCopies-1] == nil {
		t.Errorf("it holds %d copies in %d bytes", len(held.byID), held.bytes)
	}
	// One that is never used must not keep the numbers of all that follow it.
	for id := range uint64(3 * maxCopies) {
		held.add(1<<40+id, buffer(make([]byte, 1)), 1<<20)
		held.remove(1<<40 + id)
	}
	if len(held.order) > maxCopies || held.bytes != 0 {
		t.Errorf("it lists %d copies of %d bytes", len(held.order), held.bytes)
	}
}

func TestOnlyOutlinesThatHaveWaitedAreLate(t *testing.T) {
	r := &Replica{now: time.Second}
	r.backup.outlines = []waitingOutline{{&Outline{Op: 4}, 0, false}, {&Outline{Op: 5}, r.now - time.Millisecond, false}}
	if op := r.lateOutline(10 * time.Millisecond); op != 4 {
		t.Errorf("outlines are late through op %d", op)
	}
}

func TestCopiesWaitOnlyAtABackupBetweenOutlines(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*Replica)
		canWait bool
	}{
		"just after an outline": {func(*Replica) {}, true},
		"when one lacks a copy": {func(r *Replica) { r.backup.outlines = []waitingOutline{{}} }, false},
		"in a pause":            {func(r *Replica) { r.now += time.Second }, false},
		"at a candidate":        {func(r *Replica) { r.mode = standing }, false},
	} {
		r := &Replica{mode: following}
		r.copies.used, r.copies.usedUntil = 7, time.Millisecond
		if c.change(r); (r.CopiesCanWait() == 7) != c.canWait {
			t.Errorf("%s, copies can wait: %t", name, !c.canWait)
		}
	}
}
