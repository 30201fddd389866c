package wire

import "testing"

func TestACertificateWithAnUncheckedDateOutlivesOnlyTheRevocationsThatItNames(t *testing.T) {
	const issued = 100
	var p Precedents
	if err := p.UnmarshalText([]byte(NewPrecedents(20, 40, 10, 30, 40).String())); err != nil || p.String() != "20.30.40" {
		t.Fatalf("%v: %v", p, err)
	}
	for before, want := range map[uint64]bool{0: false, 15: false, 20: false, 21: true, 30: false, 40: false, 99: true, issued: false, 101: true} {
		if IsRevoked(issued, p, before) != want {
			t.Errorf("a revocation at %d covers it: %v", before, !want)
		}
		if IsRevoked(issued, "", before) != (issued < before) {
			t.Errorf("a revocation at %d does not go by a checked date", before)
		}
	}
}
