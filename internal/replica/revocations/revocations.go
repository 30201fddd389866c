// Package revocations keeps the revoked certificates, and which of the edges' ticket keys those revocations have ended.
package revocations

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// MaxNames bounds the names that have a revocation. A name may be revoked
	// any number of times.
	MaxNames = 1 << 24
	// maxRevocations1 bounds the revocations of format 1, where each one counts.
	maxRevocations1 = 1 << 20

	// MaxLead is how far a revocation's time may be ahead of the cluster's
	// clock. One dated later would refuse certificates that are yet to be issued.
	MaxLead = time.Minute
)

// A Revocation refuses a name's certificates that were issued before a time.
type Revocation struct {
	wire.Revocation
	// Commit is its commit number. One of format 1 has its place in the list
	// instead, from 1, which is no higher.
	Commit wire.Commit
	// checked says that the log's own clock has passed it, so no replica's may lessen it.
	checked bool
}

// InForce returns the time before which v refuses certificates. Format 1 let a
// revocation be dated in the future. Such a one reaches only to now, and for a
// replica it is void, since the cluster could not otherwise run to mend it.
func (v *Revocation) InForce(now time.Time) uint64 {
	switch {
	case v.checked || v.IssuedBefore <= uint64(now.Add(MaxLead).UnixNano()):
		return v.IssuedBefore
	case slices.Contains(replicaKeys, v.Key):
		return 0
	}
	return uint64(now.UnixNano())
}

var replicaKeys = func() (keys []wire.Key) {
	for i := range vsr.MaxReplicas {
		keys = append(keys, wire.KeyOf(fmt.Sprint("replica-", i)))
	}
	return keys
}()

// The ticket keys' seeds are known to the edges, and to the replicas of the first group.
var (
	edgeName       = regexp.MustCompile(`^edge-[0-9]+$`)
	firstGroupName = regexp.MustCompile(`^replica-(0-)?[0-9]+$`)
)

// namedEdges is how many edges NamesOf tries.
const namedEdges = 1 << 14

// A Table holds the revocations. It belongs to the goroutine that applies, except where a method says otherwise.
type Table struct {
	entry   *apply.Entry
	mu      sync.Mutex // is held while latest changes
	unnamed unnamed
	inForce
}

// NewTable returns an empty one.
func NewTable(entry *apply.Entry) *Table { return &Table{entry: entry} }

// inForce is the list of revocations with its index.
type inForce struct {
	// list is in commit order, and is never changed within its length. It may still
	// hold revocations that later ones have replaced.
	list  []Revocation
	names []string // of each in list, in format 1, whose checkpoint holds them

	latest    map[wire.Key]revoked
	newest    wire.Commit   // the last Commit in list
	edge      wire.Commit   // see Tickets.Epoch
	bareUntil time.Duration // the log's time until which edges open tickets with bare keys
	sum       uint64        // of latest: see Sum
	ofOld     int           // entries of latest that are for wire.OldCertificatesOf a name

	// Once half of list has been replaced, each addition copies a little of the rest
	// to fresh, which in the end takes its place.
	fresh  []Revocation
	sifted int
}

type revoked struct {
	before  uint64
	commit  wire.Commit
	checked bool
}

func (r *inForce) add(v Revocation) {
	if r.latest == nil {
		r.latest = make(map[wire.Key]revoked)
	}
	if old, found := r.latest[v.Key]; found {
		r.sum -= xxh3.HashSeed(v.Key[:], old.before)
		r.ofOld -= int(wire.Flag(old.before == wire.OldCertificatesTime, 1))
	}
	r.ofOld += int(wire.Flag(v.IssuedBefore == wire.OldCertificatesTime, 1))
	r.sum += xxh3.HashSeed(v.Key[:], v.IssuedBefore)
	r.list, r.latest[v.Key], r.newest = append(r.list, v), revoked{v.IssuedBefore, v.Commit, v.checked}, v.Commit
}

func (r *inForce) sift() {
	if r.sifted == 0 && len(r.list) <= len(r.latest)*3/2 {
		return
	}
	for end := min(r.sifted+8, len(r.list)); r.sifted < end; r.sifted++ {
		if v := r.list[r.sifted]; r.latest[v.Key].commit == v.Commit {
			r.fresh = append(r.fresh, v)
		}
	}
	if r.sifted == len(r.list) {
		r.list, r.fresh, r.sifted = r.fresh, nil, 0
	}
}

// Why a revocation changed nothing.
var (
	ErrTooMany = errors.New("the cluster holds as many revocations as it may")
	ErrFuture  = errors.New("the revocation is dated in the future, and would refuse certificates that are yet to be issued")
)

// Revoke runs an operator's revocation at a date. The name may be empty. It reports whether the command has made or
// repeated the key's latest revocation by name, which ends that gateway's hold.
func (t *Table) Revoke(v wire.Revocation, name []byte, date time.Time) (named bool, _ error) {
	switch before := t.Before(&v.Key); {
	case v.IssuedBefore == before && t.unnamed[v.Key]:
		if t.entry.Format.Has(rule.NamingEdgeEndsTickets) && edgeName.Match(name) {
			t.endTicketKeys(v, name) // its number was beyond those that NamesOf tries
			t.entry.Fold(flat.Hash(&v.Key), uint64(t.edge))
		}
		return t.NoteName(v.Key, name), nil
	case t.entry.Format.Has(rule.MixedTicketKeys) && before == ForGood && edgeName.Match(name):
		t.edge = t.entry.At // it was removed, and has since turned out to be stolen
		t.entry.Fold(flat.Hash(&v.Key), uint64(t.edge))
	case v.IssuedBefore <= before:
	case !t.entry.Format.Has(rule.CheckedRevocations):
		if len(t.list) == maxRevocations1 {
			return false, ErrTooMany
		}
		t.record(Revocation{v, t.newest + 1, false})
		t.names = append(t.names, string(name))
	case v.IssuedBefore > uint64(date.Add(MaxLead).UnixNano()):
		return false, ErrFuture
	default:
		return t.Adopt(v, name)
	}
	return false, nil
}

// Adopt is Revoke for a revocation whose time needs no check.
func (t *Table) Adopt(v wire.Revocation, name []byte) (named bool, _ error) {
	switch before := t.Before(&v.Key); {
	case v.IssuedBefore <= before:
		return false, nil
	case before == 0 && len(t.latest) == MaxNames:
		return false, ErrTooMany
	}
	t.record(Revocation{v, t.entry.At, true})
	t.sift()
	t.endTicketKeys(v, name)
	return t.NoteName(v.Key, name), nil
}

func (t *Table) record(v Revocation) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.add(v)
	t.entry.Fold(flat.Hash(&v.Key), v.IssuedBefore)
}

// SettleOldDates runs on entering format 2. It replaces each revocation of format 1 by what is in force of it.
func (t *Table) SettleOldDates() {
	var settled inForce
	for _, v := range t.list {
		v.IssuedBefore = v.InForce(t.entry.Clock)
		if v.IssuedBefore != 0 {
			v.checked = true
			settled.add(v)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inForce = settled
}

// Before returns the time of a key's latest revocation, in Unix nanoseconds, or 0.
func (t *Table) Before(key *wire.Key) uint64 { return t.latest[*key].before }

// InForce is Before as Revocation.InForce lessens it. Any goroutine may call it.
func (t *Table) InForce(key wire.Key, now time.Time) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	latest := t.latest[key]
	v := Revocation{Revocation: wire.Revocation{Key: key, IssuedBefore: latest.before}, checked: latest.checked}
	return v.InForce(now)
}

// SenderMayBeRevoked reports whether the running command's credential was
// revoked later than its edge knew of. Only an edge can tell which certificate
// sent it, so it does not run. If its sender is still welcome, it tries again.
func (t *Table) SenderMayBeRevoked() bool {
	cmd := &t.entry.Command
	return cmd.Heard < t.newest && t.entry.Format.Has(rule.LateCommandChecks) && t.latest[cmd.Key].commit > cmd.Heard
}

// Len returns how many names have a revocation.
func (t *Table) Len() int { return len(t.latest) - t.ofOld }

// Newest returns the Commit of the latest revocation, or 0.
func (t *Table) Newest() wire.Commit { return t.newest }

// Sum returns a hash that is the same in all groups that have the same revocations.
func (t *Table) Sum() uint64 { return t.sum }

// List returns the revocations, in constant time.
func (t *Table) List() List { return slices.Clip(t.list) }

// A List is the revocations in force at one moment, in commit order, and
// perhaps some that later ones have replaced. Any goroutine may read it.
type List []Revocation

// After returns those whose Commit is above a number.
func (list List) After(commit wire.Commit) List {
	return list[sort.Search(len(list), func(i int) bool { return list[i].Commit > commit }):]
}

// Settled returns those that no clock can lessen, which from format 2 on is all.
func (list List) Settled() (settled []wire.Revocation) {
	for _, v := range list {
		if v.checked {
			settled = append(settled, v.Revocation)
		}
	}
	return settled
}

// NamesOf returns the names that a repeat of some revocations needs: those of
// nodes that have the ticket keys.
func NamesOf(list []wire.Revocation) map[wire.Key]string {
	names := make(map[wire.Key]string, len(list))
	for _, r := range list {
		names[r.Key] = ticketHolders()[r.Key]
	}
	return names
}

var ticketHolders = sync.OnceValue(func() map[wire.Key]string {
	names := make(map[wire.Key]string, namedEdges+2*vsr.MaxReplicas)
	for prefix, count := range map[string]int{"edge-": namedEdges, "replica-": vsr.MaxReplicas, "replica-0-": vsr.MaxReplicas} {
		for i := range count {
			name := fmt.Sprint(prefix, i)
			names[wire.KeyOf(name)] = name
		}
	}
	return names
})

// encode leaves out what has been replaced, so that its bytes do not depend on
// how far sifting has come. It uses only list, names and edge.
func (r *inForce) encode(e *flat.Encoder, format wire.Format) {
	list := r.list
	if format.Has(rule.CheckedRevocations) {
		last := make(map[wire.Key]wire.Commit, len(list))
		for _, v := range list {
			last[v.Key] = v.Commit
		}
		list = slices.DeleteFunc(slices.Clone(list), func(v Revocation) bool { return last[v.Key] != v.Commit })
		e.Uint(uint64(r.edge))
	}
	if format.Has(rule.MixedTicketKeys) {
		e.Uint(uint64(r.bareUntil))
	}
	e.Uint(uint64(len(list)))
	for i, v := range list {
		e.Raw(v.Key[:])
		e.Uint(v.IssuedBefore)
		if format.Has(rule.CheckedRevocations) {
			e.Uint(uint64(v.Commit))
		} else {
			e.Bytes([]byte(r.names[i]))
		}
	}
}

func (r *inForce) decode(d *flat.Decoder, format wire.Format) {
	if format.Has(rule.CheckedRevocations) {
		r.edge = wire.Commit(d.Uint())
	}
	if format.Has(rule.MixedTicketKeys) {
		r.bareUntil = time.Duration(checkpoint.Bounded(d))
	}
	for range d.List("revocations", MaxNames) {
		v := Revocation{wire.Revocation{Key: d.Key(), IssuedBefore: d.Uint()}, r.newest + 1, format.Has(rule.CheckedRevocations)}
		if !format.Has(rule.CheckedRevocations) {
			r.names = append(r.names, string(checkpoint.Text(d)))
		} else {
			v.Commit = wire.Commit(d.Uint())
			if v.Commit <= r.newest {
				d.Fail("the revocation at commit %d is out of order", v.Commit)
			}
		}
		r.add(v)
	}
}

// ListSection is the revocations.
var ListSection = checkpoint.Section[*Table]{
	Capture: func(t *Table) checkpoint.Image {
		revocations, format := t.inForce, t.entry.Format
		return checkpoint.Image{Write: func(e *flat.Encoder) { revocations.encode(e, format) }}
	},
	Load: func(t *Table, d *flat.Decoder) { t.decode(d, t.entry.Format) },
}

// ForGood is the time of a revocation that refuses every certificate of a name, whenever it is issued.
const ForGood = math.MaxUint64
