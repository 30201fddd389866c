package datagrams

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// firstGroupSilence is how long without its keys makes the first group count as down. They come four times a second.
const firstGroupSilence = time.Second

// A Keyring keeps an edge's ticket keys. They come from the first group, which also ends them when an edge is
// revoked. Every other group keeps a locked spare, for an edge that starts while the first is down: see spare.go.
// It is safe for concurrent use.
type Keyring struct {
	random seal.Random
	locker *seal.Locker
	ring   atomic.Pointer[seal.Ring] // changed only under mu

	mu     sync.Mutex
	first  source
	spares map[int]*spare // by group
	// The first group's serving replicas have been heard from heardSince to heardAt. heardAt is 0 until they have.
	heardSince, heardAt time.Duration
}

// A source is what one group's replicas have sent.
type source struct {
	epochs map[int]uint64 // that each serving replica last named
	locked map[int][]byte // what each had stored, until that is merged
}

func newSource() source { return source{epochs: map[int]uint64{}, locked: map[int][]byte{}} }

// named notes a replica's epoch, and returns those of the replicas that serve. Another may not yet have applied the last revocation.
func (s *source) named(from Origin, epoch uint64) []uint64 {
	s.epochs[from.Replica] = epoch
	maps.DeleteFunc(s.epochs, func(replica int, _ uint64) bool { return !from.Serves(replica) })
	return slices.Collect(maps.Values(s.epochs))
}

// An Origin is the replica that a frame has come from.
type Origin struct {
	Group, Replica int
	Replicas       int // in its group
	Serves         func(replica int) bool
}

// NewKeyring returns one without keys. All of a cluster's edges share the secret.
func NewKeyring(cluster [16]byte, secret [32]byte, random seal.Random) *Keyring {
	k := &Keyring{random: random, locker: seal.NewLocker(secret, cluster), first: newSource(), spares: map[int]*spare{}}
	k.ring.Store(seal.NewRing(cluster, secret))
	return k
}

// Ring returns the keys.
func (k *Keyring) Ring() *seal.Ring { return k.ring.Load() }

// Expire drops the keys whose tickets have ended.
func (k *Keyring) Expire(unix uint32) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.ring.Store(k.Ring().Merge(unix, new(seal.Ring)))
}

// Append appends what a group's replicas are sent: a TicketKeys frame, which they answer, and a LockedKeys
// frame if there is anything to store. Only the first group is shown any seed.
func (k *Keyring) Append(frames []byte, group int) []byte {
	k.mu.Lock()
	ring, shown, locker := k.Ring(), k.Ring(), k.locker
	if group != 0 {
		shown, locker = new(seal.Ring), k.spare(group).vouchedLocker()
	}
	k.mu.Unlock()
	frames = shown.Append(frames)
	if ring.Len() == 0 || locker == nil {
		return frames
	}
	return locker.Append(frames, ring, k.random)
}

// Take takes either of those frames from a replica. unix is the cluster's time, in seconds.
// unusable says why a copy that one of the first group's replicas had stored is of no use.
func (k *Keyring) Take(now time.Duration, unix uint32, from Origin, frame wire.Frame) (unusable, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	src := &k.first
	if from.Group != 0 {
		src = &k.spare(from.Group).source
	}
	if frame.Type() == wire.TypeLockedKeys {
		src.locked[from.Replica] = slices.Clone(frame.Body())
		return nil, nil
	}
	theirs, err := seal.DecodeRing(frame.Body())
	if err != nil {
		return nil, err
	}
	switch epochs := src.named(from, theirs.Epoch); {
	case len(epochs) == 0: // an edge with only some keys would tell the holders of the others to get new tickets
	case from.Group == 0:
		unusable = k.takeFirst(now, unix, k.Ring().InAgreedEpoch(epochs, from.Replicas), theirs)
	default:
		k.takeSpare(now, unix, from.Group, seal.AgreedEpoch(epochs))
	}
	return unusable, nil
}

// takeFirst adds a replica's keys to a ring in the first group's epoch, and any stored ones. Those of a later epoch wait for it.
func (k *Keyring) takeFirst(now time.Duration, unix uint32, ring, theirs *seal.Ring) (unusable error) {
	if k.firstIsDown(now) {
		k.heardSince = now
	}
	k.heardAt = now
	for replica, body := range k.first.locked {
		switch stored, err := k.locker.Open(body); {
		case err != nil:
			unusable = err
		case stored.Epoch > ring.Epoch:
			continue
		default:
			ring = ring.Merge(unix, stored)
		}
		delete(k.first.locked, replica)
	}
	k.ring.Store(ring.Merge(unix, theirs))
	return unusable
}

func (k *Keyring) firstIsDown(now time.Duration) bool {
	return k.heardAt == 0 || now-k.heardAt > firstGroupSilence
}
