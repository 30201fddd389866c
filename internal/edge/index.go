package edge

import (
	"encoding/binary"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A credentialIndex finds credentials by key. Nearly every datagram adds one and removes it again with the core
// locked, and a map's memory cannot be fetched ahead of time. It is a table with linear probing, at most half full.
type credentialIndex struct {
	slots []indexSlot
	count int
}

type indexSlot struct {
	hash uint64 // a key is itself a hash
	cred *credential
}

func hashOf(key wire.Key) uint64 { return binary.LittleEndian.Uint64(key[8:]) }

func (x *credentialIndex) wrap(i uint64) uint64 { return i & uint64(len(x.slots)-1) }

// place returns the slot that has a key, or the free one that would.
func (x *credentialIndex) place(key wire.Key) uint64 {
	hash := hashOf(key)
	for i := x.wrap(hash); ; i = x.wrap(i + 1) {
		if s := &x.slots[i]; s.cred == nil || s.hash == hash && s.cred.key == key {
			return i
		}
	}
}

func (x *credentialIndex) prefetch(key wire.Key) {
	if len(x.slots) > 0 {
		flat.Fetch(&x.slots[x.wrap(hashOf(key))])
	}
}

// find returns nil if there is no such credential.
func (x *credentialIndex) find(key wire.Key) *credential {
	if x.count == 0 {
		return nil
	}
	return x.slots[x.place(key)].cred
}

// add takes a credential whose key the index lacks.
func (x *credentialIndex) add(cred *credential) {
	if old := x.slots; 2*x.count >= len(old) {
		x.slots = make([]indexSlot, max(16, 2*len(old)))
		for _, s := range old {
			if s.cred != nil {
				x.put(s)
			}
		}
	}
	x.put(indexSlot{hashOf(cred.key), cred})
	x.count++
}

func (x *credentialIndex) put(s indexSlot) {
	i := x.wrap(s.hash)
	for x.slots[i].cred != nil {
		i = x.wrap(i + 1)
	}
	x.slots[i] = s
}

// remove takes out a credential that the index has, and moves back those whose search would end at its slot.
func (x *credentialIndex) remove(cred *credential) {
	free := x.place(cred.key)
	for i := x.wrap(free + 1); x.slots[i].cred != nil; i = x.wrap(i + 1) {
		if x.wrap(i-x.slots[i].hash) >= x.wrap(i-free) {
			x.slots[free], free = x.slots[i], i
		}
	}
	x.slots[free] = indexSlot{}
	x.count--
}

func (x *credentialIndex) all(yield func(*credential) bool) {
	for _, s := range x.slots {
		if s.cred != nil && !yield(s.cred) {
			return
		}
	}
}
