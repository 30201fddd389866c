package rotating

import (
	"testing"

	"corvale.example/harrowgate/internal/edge/datagrams"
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
