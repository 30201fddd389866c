package rotating

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// By chance alone, one rotation in 16 would have it.
func TestNoRotationHasTheStampOfTheOneBefore(t *testing.T) {
	a, err := pki.NewAuthority(false)
	var last uint8
	for i := 0; i < 300 && err == nil; i++ {
		var next *pki.Authority
		if next, err = nextAuthority(a); err == nil {
			stamp := datagrams.Rotation{a.Newest(), next.Newest()}.Stamp(1, false)
			if stamp == last {
				t.Fatalf("rotation %d repeats stamp %d", i, stamp)
			}
			a, last = next.At(pki.Rotation{}), stamp
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

// An installed authority cannot be drawn again, so its stamp is a matter of chance, like these.
func TestRetireDoubtsJustTheRotationsThatRepeatARecentStamp(t *testing.T) {
	c, repeats := config.Cluster{Dir: t.TempDir()}, 0
	a, err := pki.NewAuthority(false)
	for last := uint8(0); repeats < 2 && err == nil; a = a.At(pki.Rotation{}) {
		old := a.Newest()
		if a, err = a.Rotate(); err != nil {
			break
		}
		stamp := datagrams.Rotation{old, a.Newest()}.Stamp(1, false)
		var until time.Time
		if until, err = hiddenUntil(c, a); (time.Until(until) > 4*24*time.Hour) != (stamp == last) {
			t.Fatalf("stamp %d follows %d, and is in doubt until %v", stamp, last, until)
		} else if stamp == last {
			repeats++
		}
		last, err = stamp, errors.Join(err, noteEnd(c, a))
	}
	if err != nil {
		t.Fatal(err)
	}
}
