package vsr

import "errors"

// ErrDiverged stops a replica whose state differs from a quorum's.
var ErrDiverged = errors.New("this replica's state differs from the others' at the same commit number: " +
	"keep its data folder as evidence, and start it on an empty one")

// digestHistory is how many of its own digests a replica remembers.
const digestHistory = 256

type mark struct {
	op     Op
	digest uint64
}

// digests compares this replica's state with its peers'.
type digests struct {
	latest  mark
	own     [digestHistory]mark
	awaited [MaxReplicas]mark // a peer's, which this replica has yet to reach
	differs [MaxReplicas]bool
}

func (d *digests) record(marks []mark, every Op) {
	for _, m := range marks {
		d.latest, d.own[m.op/every%digestHistory] = m, m
	}
}

// compare takes in a peer's digest, and reports whether a quorum of the live replicas differs from this one.
func (d *digests) compare(cfg *Config, from int, b *Beat, live func(int) bool) (diverged bool) {
	for _, theirs := range [...]mark{d.awaited[from], {b.DigestOp, b.Digest}} {
		if own := d.own[theirs.op/cfg.DigestEvery%digestHistory]; own.op == theirs.op && own.op != 0 {
			d.differs[from] = own.digest != theirs.digest
		}
	}
	if d.awaited[from].op <= d.latest.op {
		d.awaited[from] = mark{b.DigestOp, b.Digest}
	}
	against := 0
	for i, differs := range d.differs {
		if differs && live(i) {
			against++
		}
	}
	return against >= cfg.quorum()
}
