package datagrams

import (
	"crypto/rand"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const keysDate = 20_000 * seal.Period

// A keyStore is an edge's keyring, and two groups of one replica each.
type keyStore struct {
	*Keyring
	t     *testing.T
	now   time.Duration
	seeds *seal.Ring // of the first group; nil while that is down
	epoch uint64     // of the second
	spare wire.Frame // that the second has stored
}

func fillKeys(b []byte) { rand.Read(b) }

func newKeyStore(t *testing.T) *keyStore {
	s := &keyStore{t: t, now: time.Hour}
	s.draw(0)
	s.restartEdge()
	s.pass(vouchAfter + time.Second)
	return s
}

func (s *keyStore) draw(epoch uint64) { s.seeds = (&seal.Ring{Epoch: epoch}).Draw(keysDate, fillKeys) }

func (s *keyStore) take(group int, frame wire.Frame) {
	if _, err := s.Take(s.now, keysDate, Origin{Group: group, Replicas: 1, Serves: func(int) bool { return true }}, frame); err != nil {
		s.t.Fatal(err)
	}
}

func (s *keyStore) restartEdge() {
	if s.Keyring = NewKeyring([16]byte{1}, [32]byte{2}, fillKeys); s.spare != nil {
		s.take(1, s.spare)
	}
	s.pass(time.Second / 4)
}

func (s *keyStore) pass(d time.Duration) {
	for end := s.now + d; s.now < end; s.now += time.Second / 4 {
		if s.seeds != nil {
			s.take(0, s.seeds.Append(nil))
		}
		s.take(1, (&seal.Ring{Epoch: s.epoch}).Append(nil))
		shown, locked, _ := wire.Split(s.Append(nil, 1), wire.MaxFrame)
		if ring, err := seal.DecodeRing(shown.Body()); err != nil || ring.Len() > 0 {
			s.t.Fatalf("the second group is shown seeds, or a bad frame: %v", err)
		}
		if len(locked) > 0 {
			s.spare = locked
		}
	}
}

func (s *keyStore) expectKeys(want bool, when string) {
	s.t.Helper()
	if has := s.Ring().Len() > 0; has != want {
		s.t.Errorf("%s, the edge has keys: %t", when, has)
	}
}

func TestASpareServesUntilAnEdgeIsRevoked(t *testing.T) {
	s := newKeyStore(t)
	s.seeds = nil
	s.restartEdge()
	s.expectKeys(true, "after a restart")
	s.epoch++
	s.pass(time.Second)
	s.expectKeys(false, "after the revocation")
	s.restartEdge()
	s.expectKeys(false, "after another restart")
}

func TestKeysThatTheFirstGroupHasYetToReplaceAreNotLockedForANewEpoch(t *testing.T) {
	s := newKeyStore(t)
	s.epoch++
	s.pass(vouchAfterRise - time.Second)
	s.seeds = nil
	s.pass(2 * firstGroupSilence)
	s.expectKeys(false, "once the first group is down")
	s.restartEdge()
	s.expectKeys(false, "after a restart")
}

func TestTheKeysThatFollowARevocationGetASpare(t *testing.T) {
	s := newKeyStore(t)
	s.epoch++
	s.draw(7)
	s.pass(vouchAfterRise + time.Second)
	s.seeds = nil
	s.restartEdge()
	if s.expectKeys(true, "after a restart"); s.Ring().Epoch != 7 {
		t.Errorf("they are of epoch %d", s.Ring().Epoch)
	}
}
