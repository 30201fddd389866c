package presence

import (
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Capture returns what writes the table into a checkpoint, on any goroutine, or nil if it is idle.
//
//	| clock | pruning | the name to prune from | leases | watches |
//	lease: | id 8 | since | renewed |
//	watch: | name | client 8 | gateway | connection | nonce 16 | lease 8 | will | offer |
func (t *Table) Capture() func(*flat.Encoder) {
	if t.Idle() {
		return nil
	}
	p, leases, watches := t.progress, slices.Clone(t.leases), newIndex(nil)
	if t.byClient != nil {
		watches = t.byClient.Copy()
	}
	return func(e *flat.Encoder) {
		e.Uint(uint64(p.clock))
		e.Bool(p.pruning)
		e.Bytes([]byte(p.pruneFrom.Name))
		e.Uint(uint64(len(leases)))
		for _, l := range leases {
			e.Word(l.id)
			e.Uints(uint64(l.since), uint64(l.renewed))
		}
		e.Uint(uint64(watches.Len()))
		watches.Scan(func(w *watch) bool {
			e.Bytes([]byte(w.Name))
			e.Word(w.ID)
			e.Bool(w.Gateway)
			e.Uint(uint64(w.connection))
			e.Raw(w.nonce[:])
			e.Word(w.lease)
			e.Bytes(w.will)
			e.Uint(uint64(w.offer))
			return true
		})
	}
}

// Load reads what Capture wrote into an empty table.
func (t *Table) Load(d *flat.Decoder) {
	duration := func() time.Duration { return time.Duration(d.AtMost("a time", math.MaxInt64)) }
	name := func() string { return string(d.Bytes("a name", math.MaxUint8+1)) }
	t.clock, t.pruning, t.pruneFrom.Name = duration(), d.Bool(), name()
	for range d.List("edges' leases", math.MaxInt32) {
		t.leases = append(t.leases, lease{d.Word(), wire.Commit(d.Uint()), duration()})
	}
	for range d.List("watched connections", math.MaxInt32) {
		w := &watch{
			Client: Client{name(), d.Word(), d.Bool()}, connection: wire.SessionID(d.Uint()), nonce: d.Key(), lease: d.Word(),
			will: slices.Clone(d.Bytes("a will", math.MaxUint16)), offer: duration(),
		}
		if t.find(w.Client) != nil {
			d.Fail("a watched connection appears twice")
			return
		}
		t.add(w)
	}
	t.mayHaveOrphans = t.firstOrphan() != nil
}
