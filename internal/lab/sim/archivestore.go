package sim

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/replica/coldlog"
)

const storeURL = "sim://archive"

var errStoreDown = errors.New("the store does not answer")

// An objectStore is where a cluster's backup process puts its archive.
type objectStore struct {
	w       *World // the first group
	objects map[string][]byte
	pruned  map[string][]byte // which only a reader of an old disk may still have
	delay   time.Duration

	hungUntil, downUntil, badReadsUntil, badPutsUntil time.Duration
	away                                              map[string]time.Duration // objects that are missing until they are put back
	blind                                             map[int]time.Duration    // hosts whose keys are wrong
	// Until ownUntil, new objects show only on the host own, as in a folder that is not shared.
	own      int
	ownUntil time.Duration
	private  map[string]int

	misledAt time.Duration   // when it last gave a replica a wrong answer
	readers  map[string]uint // the hosts that have read each object, as bits
	requests int
}

// storeFaults each undo themselves in time.
var storeFaults = []struct {
	name   string
	inject func(*objectStore)
}{
	{"store hangs", func(s *objectStore) { s.hungUntil = s.w.now + 2*s.w.while() }},
	{"store is down", func(s *objectStore) { s.downUntil = s.w.now + 2*s.w.while() }},
	{"store gives wrong bytes", func(s *objectStore) { s.badReadsUntil = s.w.now + s.w.while() }},
	{"store loses puts", func(s *objectStore) { s.badPutsUntil = s.w.now + s.w.while() }},
	{"store is set back", (*objectStore).setBack},
	{"one host cannot read the store", func(s *objectStore) { s.blind[s.w.victim().index] = s.w.now + 2*s.w.while() }},
	{"store is one host's own", func(s *objectStore) { s.own, s.ownUntil = s.w.victim().index, s.w.now+2*s.w.while() }},
}

func (s *objectStore) setBack() {
	until, share := s.w.now+s.w.while(), pick(s.w.rand, 0.05, 1)
	for _, name := range s.names() {
		if s.w.chance(share) {
			s.away[name] = until
		}
	}
}

func newObjectStore(w *World) *objectStore {
	return &objectStore{
		w: w, objects: map[string][]byte{}, pruned: map[string][]byte{}, delay: pick(w.rand, ms, 10*ms, 30*ms),
		away: map[string]time.Duration{}, blind: map[int]time.Duration{}, private: map[string]int{}, readers: map[string]uint{}, misledAt: -time.Hour,
	}
}

func (s *objectStore) names() []string { return slices.Sorted(maps.Keys(s.objects)) }

// put may store nothing and succeed, or fail and store the object later.
func (s *objectStore) put(o *blocks.Writer) error {
	w, name, data := s.w, o.Name, o.Bytes()
	if s.objects[name] != nil || s.pruned[name] != nil {
		w.failf("A4: %s is stored twice", name)
	}
	switch {
	case w.now < max(s.hungUntil, s.downUntil):
		if w.chance(0.3) {
			w.self.after(w.while(), func() { s.objects[name] = data })
		}
		return errStoreDown
	case w.now < s.badPutsUntil && w.chance(0.2):
		w.count("archive: a put stored nothing", 1)
	case w.now < s.badPutsUntil && w.chance(0.25):
		s.objects[name] = s.spoil(data)
	default:
		if s.objects[name] = data; w.now < s.ownUntil {
			s.private[name] = s.own
		}
	}
	return nil
}

// spoil returns bytes that are short, changed, or of another object.
func (s *objectStore) spoil(data []byte) []byte {
	w := s.w
	switch data = bytes.Clone(data); {
	case len(data) == 0:
	case w.chance(0.3):
		data = data[:w.rand.IntN(len(data))]
	case w.chance(0.5) && len(s.objects) > 0:
		copy(data, s.objects[pick(w.rand, s.names()...)])
	default:
		data[w.rand.IntN(len(data))] ^= 1 << w.rand.IntN(8)
	}
	return data
}

func rangeOf(object []byte, r coldlog.Request) []byte {
	return bytes.Clone(object[min(r.Offset, len(object)):min(r.Offset+r.Length, len(object))])
}

func (s *objectStore) read(host int, r coldlog.Request) ([]byte, error) {
	w := s.w
	object, found := s.objects[r.Name]
	only, private := s.private[r.Name]
	switch {
	case r.Store != storeURL || w.now < s.downUntil || w.now < s.blind[host]:
		return nil, errStoreDown
	case !found:
		return nil, blocks.ErrMissing
	case w.now < s.away[r.Name] || private && only != host && w.now < s.ownUntil:
		s.misledAt = w.now
		return nil, blocks.ErrMissing
	case w.now < s.badReadsUntil && w.chance(0.3):
		s.misledAt = w.now
		if wrong := s.spoil(rangeOf(object, r)); !bytes.Equal(wrong, rangeOf(object, r)) { // it may have copied the object onto itself
			return wrong, nil
		}
	}
	s.readers[r.Name] |= 1 << host
	return rangeOf(object, r), nil
}

// fetch implements coldlog.Fetcher.
func (m *machine) fetch(r coldlog.Request, work func([]byte, error), done func()) {
	w, s, run := m.w, m.w.cluster.archive.store, m.process
	s.requests++
	run.after(max(0, s.hungUntil-w.now)+s.delay/2+w.upTo(s.delay), func() {
		work(s.read(m.index, r))
		run.after(w.upTo(ms), done)
	})
}
