package sim

import "testing"

func TestAFingerprintDependsOnTheSeedAlone(t *testing.T) {
	_, first := Fingerprint(Run, 1)
	_, again := Fingerprint(Run, 1)
	_, other := Fingerprint(Run, 3)
	if first != again || first == other {
		t.Fatalf("seed 1 has the fingerprints %x and %x, and seed 3 has %x", first, again, other)
	}
}
