package scenario

import (
	"math"
	"testing"
)

func TestLinksAloneCostOneRoundTripUnlessWritesWaitForEachOther(t *testing.T) {
	for keys, want := range map[string]float64{
		"rtt = 0.1\ndepth = 8":                                    0.1,
		"rtt = [0.04, 0.12]\ndepth = 8":                           0.1143, // the mean of two draws is this long once in a hundred
		"rtt = 0.1\ndepth = 8\nloss = [0.02, 0.02]":               0.2,
		"rtt = 0.1\ndepth = 2\nburst = 6\narrival = \"periodic\"": 0.3,
	} {
		s, err := Parse([]byte("duration = 100\n[[group]]\nname = \"a\"\ncount = 1000\ninterval = 5\n" + keys))
		if err != nil {
			t.Fatal(err)
		}
		if got := s.LinksAlone(0); math.Abs(got-want) > 0.002 {
			t.Errorf("with %q the p99 is %.4f s, not %v", keys, got, want)
		}
	}
}
