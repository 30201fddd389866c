package mqttconn

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRecentIDsAreJustTheLatest(t *testing.T) {
	for _, mayIndex := range []bool{false, true} {
		var recent recentIDs
		var all []uint16
		for random := rand.New(rand.NewPCG(1, 2)); len(all) < 10*maxRecentIDs; {
			id := uint16(random.IntN(2*maxRecentIDs) * 63)
			want := slices.Contains(all[max(0, len(all)-maxRecentIDs):], id)
			if recent.has(id) != want {
				t.Fatalf("with mayIndex %t and after %d ids, %d is recent: %t", mayIndex, len(all), id, !want)
			}
			if !want {
				recent.add(id, mayIndex)
				all = append(all, id)
			}
		}
	}
}
