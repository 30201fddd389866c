package broker

import (
	"fmt"
	"regexp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// MaxRevokedNames bounds the names that have a revocation. A name may be revoked
	// any number of times.
	MaxRevokedNames = 1 << 24
	// maxRevocations1 bounds the revocations of format 1, where each one counts.
	maxRevocations1 = 1 << 20

	// RevocationLead is how far a revocation's time may be ahead of the cluster's
	// clock. One dated later would refuse certificates that are yet to be issued.
	RevocationLead = time.Minute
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
	case v.checked || v.IssuedBefore <= uint64(now.Add(RevocationLead).UnixNano()):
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

type revocations struct {
	// list is in commit order, and is never changed within its length. It may still
	// hold revocations that later ones have replaced.
	list  []Revocation
	names []string // of each in list, in format 1, whose checkpoint holds them
	// latest is written under Broker.mu.
	latest    map[wire.Key]revoked
	newest    wire.Commit   // the last Commit in list
	edge      wire.Commit   // see Tickets.Epoch
	bareUntil time.Duration // the log's time until which edges open tickets with bare keys
	sum       uint64        // of latest: see Shared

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

func (r *revocations) add(v Revocation) {
	if r.latest == nil {
		r.latest = make(map[wire.Key]revoked)
	}
	if old, found := r.latest[v.Key]; found {
		r.sum -= xxh3.HashSeed(v.Key[:], old.before)
	}
	r.sum += xxh3.HashSeed(v.Key[:], v.IssuedBefore)
	r.list, r.latest[v.Key], r.newest = append(r.list, v), revoked{v.IssuedBefore, v.Commit, v.checked}, v.Commit
}

func (r *revocations) sift() {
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

// revoke runs an operator's revocation.
func (b *Broker) revoke(v wire.Revocation, name []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := &b.revocations
	switch before := r.latest[v.Key].before; {
	case v.IssuedBefore == before && b.unnamed[v.Key]:
		b.settleHold(v, name)
		if b.entry.Format >= wire.Format6 && edgeName.Match(name) {
			b.endTicketKeys(v, name) // its number was beyond those that NamesOf tries
			b.entry.Fold(flat.Hash(&v.Key), uint64(r.edge))
		}
	case b.entry.Format >= wire.Format5 && before == ForGood && edgeName.Match(name):
		r.edge = b.entry.At // it was removed, and has since turned out to be stolen
		b.entry.Fold(flat.Hash(&v.Key), uint64(r.edge))
	case v.IssuedBefore <= before:
	case b.entry.Format < wire.Format2:
		if len(r.list) == maxRevocations1 {
			return ErrTooManyRevocations
		}
		r.add(Revocation{v, r.newest + 1, false})
		r.names = append(r.names, string(name))
		b.entry.Fold(flat.Hash(&v.Key), v.IssuedBefore)
	case v.IssuedBefore > uint64(b.date().Add(RevocationLead).UnixNano()):
		return ErrFutureRevocation
	default:
		return b.addRevocation(v, name)
	}
	return nil
}

// revokeChecked runs a revocation whose time needs no check.
func (b *Broker) revokeChecked(v wire.Revocation, name []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if v.IssuedBefore <= b.revocations.latest[v.Key].before {
		return nil
	}
	return b.addRevocation(v, name)
}

// addRevocation adds a revocation that the broker lacks. The caller holds b.mu.
func (b *Broker) addRevocation(v wire.Revocation, name []byte) error {
	r := &b.revocations
	if r.latest[v.Key].before == 0 && len(r.latest) == MaxRevokedNames {
		return ErrTooManyRevocations
	}
	r.add(Revocation{v, b.entry.At, true})
	r.sift()
	b.settleHold(v, name)
	b.endTicketKeys(v, name)
	b.entry.Fold(flat.Hash(&v.Key), v.IssuedBefore)
	return nil
}

// upgradeRevocations replaces each revocation of format 1 by what is in force of it.
func (b *Broker) upgradeRevocations() {
	var inForce revocations
	for _, v := range b.revocations.list {
		v.IssuedBefore = v.InForce(b.entry.Clock)
		if v.IssuedBefore != 0 {
			v.checked = true
			inForce.add(v)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.revocations = inForce
}

// Revocations is the revocations in force at one moment, in commit order, and
// perhaps some that later ones have replaced. Any goroutine may read it.
type Revocations []Revocation

// Revocations returns the revocations, in constant time.
func (b *Broker) Revocations() Revocations { return slices.Clip(b.revocations.list) }

// After returns those whose Commit is above a number.
func (list Revocations) After(commit wire.Commit) Revocations {
	return list[sort.Search(len(list), func(i int) bool { return list[i].Commit > commit }):]
}

// Settled returns those that no clock can lessen, which from format 2 on is all.
func (list Revocations) Settled() (settled []wire.Revocation) {
	for _, v := range list {
		if v.checked {
			settled = append(settled, v.Revocation)
		}
	}
	return settled
}

// NamesOf returns the names that [AppendRevokeKey] needs for some revocations: those of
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

// AppendRevokeKey is [AppendRevoke] by key. With an empty name the certificates are refused all
// the same, but a follower keeps its prefixes, and the ticket keys stay.
func AppendRevokeKey(dst []byte, r wire.Revocation, name string) []byte {
	cmd := named(kindRevoke, name, le.AppendUint64(nil, r.IssuedBefore))
	cmd.Key = r.Key
	return cmd.Append(dst)
}

// RevokedBefore returns the time before which a name's certificates are refused,
// or 0. Any goroutine may call it.
func (b *Broker) RevokedBefore(key wire.Key, now time.Time) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	latest := b.revocations.latest[key]
	v := Revocation{Revocation: wire.Revocation{Key: key, IssuedBefore: latest.before}, checked: latest.checked}
	return v.InForce(now)
}

// encode leaves out what has been replaced, so that its bytes do not depend on
// how far sifting has come. It uses only list, names and edge.
func (r *revocations) encode(e *flat.Encoder, format wire.Format) {
	list := r.list
	if format >= wire.Format2 {
		last := make(map[wire.Key]wire.Commit, len(list))
		for _, v := range list {
			last[v.Key] = v.Commit
		}
		list = slices.DeleteFunc(slices.Clone(list), func(v Revocation) bool { return last[v.Key] != v.Commit })
		e.Uint(uint64(r.edge))
	}
	if format >= wire.Format5 {
		e.Uint(uint64(r.bareUntil))
	}
	e.Uint(uint64(len(list)))
	for i, v := range list {
		e.Raw(v.Key[:])
		e.Uint(v.IssuedBefore)
		if format >= wire.Format2 {
			e.Uint(uint64(v.Commit))
		} else {
			e.Bytes([]byte(r.names[i]))
		}
	}
}

func (r *revocations) decode(d *flat.Decoder, format wire.Format) {
	if format >= wire.Format2 {
		r.edge = wire.Commit(d.Uint())
	}
	if format >= wire.Format5 {
		r.bareUntil = time.Duration(checkpoint.Bounded(d))
	}
	for range d.List("revocations", MaxRevokedNames) {
		v := Revocation{wire.Revocation{Key: d.Key(), IssuedBefore: d.Uint()}, r.newest + 1, format >= wire.Format2}
		if format < wire.Format2 {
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
