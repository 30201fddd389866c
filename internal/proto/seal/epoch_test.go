package seal

import (
	"math"
	"testing"
)

func TestAnEdgeTakesTheEpochThatItsReplicasAgreeOn(t *testing.T) {
	const stolen = math.MaxUint64
	for _, c := range []struct {
		what  string
		own   uint64
		named []uint64
		want  uint64
	}{
		{"one of five names a higher one", 7, []uint64{7, stolen, 7, 7, 7}, 7},
		{"one of two does", 7, []uint64{stolen, 7}, 7},
		{"an edge is revoked", 7, []uint64{9, stolen, 7, 9, 7}, 9},
		{"two replicas lag", 9, []uint64{9, 7, 7}, 9},
		{"only the primary is in reach", 7, []uint64{9}, 9},
		{"a stolen replica was alone in reach, and is no longer", stolen, []uint64{stolen, 7, 7, 7}, 7},
		{"none is in reach", 7, nil, 7},
	} {
		if got := (&Ring{Epoch: c.own}).InAgreedEpoch(c.named, 5).Epoch; got != c.want {
			t.Errorf("%s: the epoch is %d, want %d", c.what, got, c.want)
		}
	}
}
