// Package presence is the replicated record of which MQTT connections still exist, for those whose end matters:
// they have a will, or a session that can expire. It keeps the edges' leases, and each will until it is stored.
//
// A will is removed by the command that stores it, by its client's goodbye, or by its client's next CONNECT. The log
// orders these, so a will is stored at most once and never after either of the others.
package presence

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// MaxWillBytes bounds a group's wills, each counted with willOverhead.
	MaxWillBytes, willOverhead = 1 << 30, 192
	// MaxWillsEach bounds the wills of one credential, with those that wait for their delay.
	MaxWillsEach = 64
	// MoveTime is the least delay of a will whose connection was ended by trouble at its edge. Its client may be on its way to another.
	MoveTime = 5 * time.Second
)

// A Client is a credential's name and role, and the hash of a client identifier.
type Client struct {
	Name    string
	ID      uint64
	Gateway bool
}

// A watch is one client's latest connection. It is replaced and never changed, so a snapshot may share it.
type watch struct {
	Client
	connection wire.SessionID
	nonce      wire.Nonce
	lease      uint64        // 0 once the connection has ended, after which only one with a will is kept
	will       []byte        // a wire.MQTTWill, or empty
	offer      time.Duration // once it has ended: when the will is next given to an edge
}

func (w *watch) size() int {
	if w == nil || len(w.will) == 0 {
		return 0
	}
	return willOverhead + len(w.will)
}

// A Table is the watched connections of one group. Its zero value has none. It is not safe for concurrent use.
type Table struct {
	progress
	leases []lease // in the order in which they began

	// Each watch is in byClient, and in byLease or byOffer. They are nil until the first.
	byClient, byLease, byOffer *btree.BTreeG[*watch]
	willBytes                  int
	mayHaveOrphans             bool // false only if every connection in byLease is under a lease that lasts

	rollCall rollCall // not replicated
}

// progress is the state of fixed size.
type progress struct {
	clock     time.Duration // see Advance
	pruning   bool          // the watches that a split has left to another group are being dropped,
	pruneFrom Client        // and those below this one have been
}

func (t *Table) find(c Client) (w *watch) {
	if t.byClient != nil {
		w, _ = t.byClient.Get(&watch{Client: c})
	}
	return w
}

func (t *Table) queueOf(w *watch) *btree.BTreeG[*watch] {
	if w.lease != 0 {
		return t.byLease
	}
	return t.byOffer
}

func newIndex(first func(a, b *watch) int) *btree.BTreeG[*watch] {
	return btree.NewBTreeGOptions(func(a, b *watch) bool {
		if order := first(a, b); order != 0 {
			return order < 0
		}
		return a.Name < b.Name || a.Name == b.Name && (a.ID < b.ID || a.ID == b.ID && !a.Gateway && b.Gateway)
	}, btree.Options{NoLocks: true})
}

func (t *Table) add(w *watch) {
	if t.byClient == nil {
		t.byClient = newIndex(func(_, _ *watch) int { return 0 })
		t.byLease = newIndex(func(a, b *watch) int {
			return cmp.Or(cmp.Compare(a.lease, b.lease), cmp.Compare(a.connection, b.connection))
		})
		t.byOffer = newIndex(func(a, b *watch) int { return cmp.Compare(a.offer, b.offer) })
	}
	t.byClient.Set(w)
	t.queueOf(w).Set(w)
	t.willBytes += w.size()
}

func (t *Table) remove(w *watch) {
	t.byClient.Delete(w)
	t.queueOf(w).Delete(w)
	t.willBytes -= w.size()
}

// first returns the least watch of an index that is not below a pivot, or nil.
func first(index *btree.BTreeG[*watch], pivot *watch) (found *watch) {
	if index != nil {
		index.Ascend(pivot, func(w *watch) bool { found = w; return false })
	}
	return found
}

func (t *Table) ofCredential(name string) (list []*watch) {
	if t.byClient != nil {
		t.byClient.Ascend(&watch{Client: Client{Name: name}}, func(w *watch) bool {
			if w.Name == name {
				list = append(list, w)
			}
			return w.Name == name
		})
	}
	return list
}

// withSameWill returns a credential's connections that have this will, if its client has no identifier. Only the will
// shows that such a client has come back, and one that is stored after that would report a connected device as gone.
func (t *Table) withSameWill(name string, encoded []byte) []*watch {
	var will wire.MQTTWill
	if len(encoded) == 0 || will.Decode(encoded) != nil || !will.Anonymous {
		return nil
	}
	return slices.DeleteFunc(t.ofCredential(name), func(w *watch) bool { return !slices.Equal(w.will, encoded) })
}

// HasRoom reports whether a client may replace its will by this one.
func (t *Table) HasRoom(c Client, will []byte) bool {
	if len(will) == 0 || t.byClient == nil {
		return true
	}
	others := 0
	for _, w := range t.ofCredential(c.Name) {
		if w.ID != c.ID && len(w.will) > 0 {
			others++
		}
	}
	return others < MaxWillsEach && t.willBytes-t.find(c).size()+willOverhead+len(will) <= MaxWillBytes
}

// Connect follows a granted CONNECT. It drops the client's earlier will, and watches the connection if that has a lease.
func (t *Table) Connect(c Client, connection wire.SessionID, nonce wire.Nonce, lease uint64, will []byte) {
	t.Forget(c)
	for _, old := range t.withSameWill(c.Name, will) {
		if old.lease == 0 {
			t.remove(old) // it has ended
		}
	}
	if lease != 0 {
		t.Renew(lease, wire.Commit(connection))
		t.add(&watch{Client: c, connection: connection, nonce: nonce, lease: lease, will: slices.Clone(will)})
	}
}

// Forget drops a client's watch, and its will.
func (t *Table) Forget(c Client) {
	if old := t.find(c); old != nil {
		t.remove(old)
	}
}

// An Ending is how a connection has ended.
type Ending struct {
	Goodbye bool // its will is dropped
	// Otherwise the will's delay is cut to Most, and then raised to Least.
	Least, Most time.Duration
}

// End notes the end of the connection whose CONNECT had a nonce. It returns that connection, or 0 if it was not being watched.
func (t *Table) End(c Client, nonce wire.Nonce, how Ending) wire.SessionID {
	w := t.find(c)
	if w == nil || w.nonce != nonce || w.lease == 0 && !how.Goodbye {
		return 0
	}
	t.remove(w)
	succeeds := func(other *watch) bool { return other.connection > w.connection && t.isUnderLease(other) }
	if how.Least > 0 && slices.ContainsFunc(t.withSameWill(w.Name, w.will), succeeds) {
		return w.connection // its client has already moved
	}
	var will wire.MQTTWill
	if !how.Goodbye && len(w.will) > 0 && will.Decode(w.will) == nil {
		t.offerIn(*w, max(how.Least, min(how.Most, time.Duration(will.Delay)*time.Second)))
	}
	return w.connection
}

func (t *Table) offerIn(w watch, delay time.Duration) {
	w.lease, w.offer = 0, t.clock+delay
	t.add(&w)
}

// SessionEnded cuts short the delay of a will whose connection has ended.
func (t *Table) SessionEnded(c Client) {
	if w := t.find(c); w != nil && w.lease == 0 {
		t.remove(w)
		t.offerIn(*w, 0)
	}
}

const (
	// One answer gives an edge at most mostOffered wills, of about offeredBytes together. That paces the wills of a dead edge.
	mostOffered, offeredBytes = 512, 48 << 10
	// offerTime is how long the edge then has to store them, before they are given to another.
	offerTime = 3 * time.Second
)

// HasDue reports whether some will waits to be given to an edge.
func (t *Table) HasDue() bool {
	if t.byOffer == nil {
		return false
	}
	w, found := t.byOffer.Min()
	return found && w.offer <= t.clock
}

// Offer returns the wire.MQTTDueWills for an edge that asks.
func (t *Table) Offer(host Host) (list []byte) {
	for count := 0; count < mostOffered && len(list) < offeredBytes && t.HasDue(); count++ {
		w, _ := t.byOffer.Min()
		t.remove(w)
		if !host.Disowns(w.Name, true) {
			t.offerIn(*w, offerTime)
			list = (&wire.MQTTDueWill{Name: w.Name, Client: w.ID, Connection: w.connection, Will: w.will}).Append(list)
		}
	}
	return list
}

// TakeWill removes and returns the will of a connection that has ended, if it is still to be stored.
func (t *Table) TakeWill(c Client, connection wire.SessionID) (will wire.MQTTWill, found bool) {
	w := t.find(c)
	if w == nil || w.connection != connection || w.lease != 0 {
		return will, false
	}
	t.remove(w)
	err := will.Decode(w.will)
	return will, err == nil
}

// Wills yields each will that is yet to be stored, with its credential's name, in the order of those names.
func (t *Table) Wills(yield func(credential string, will wire.MQTTWill) bool) {
	if t.byClient == nil {
		return
	}
	t.byClient.Scan(func(w *watch) bool {
		var will wire.MQTTWill
		return len(w.will) == 0 || will.Decode(w.will) != nil || yield(w.Name, will)
	})
}
