package grant

import (
	"testing"
	"time"
)

// lagging runs the model, and returns in how many of a hundred looks each edge lagged.
func (m *model) lagging() []int {
	counts := make([]int, len(m.edges))
	for range 100 {
		m.advance(30 * ms)
		for i, e := range m.edges {
			if m.Lags(e.Share) {
				counts[i]++
			}
		}
	}
	return counts
}

func TestAnEdgeLagsIfItsOwnLinkHoldsItBack(t *testing.T) {
	m := newModel(100e6, 3*ms, 5e6, 5e6, 5e6)
	m.advance(time.Second)
	m.edges[0].link = 1e6
	m.advance(time.Second)
	if counts := m.lagging(); counts[0] < 100 || counts[1]+counts[2] > 0 {
		t.Errorf("the edge with the thin link and the two others lagged in %v of a hundred looks", counts)
	}
}

// Their gateways would find no shorter queue elsewhere.
func TestNoEdgeLagsThatWaitsForTheClusterOrWithAllOthers(t *testing.T) {
	for name, c := range map[string]struct {
		offered []float64
		link    float64
	}{
		"a herd at every edge":   {offered: []float64{90e6, 90e6, 90e6}},
		"a herd at one edge":     {offered: []float64{90e6, 15e6, 15e6, 15e6, 15e6, 15e6}},
		"every link is thin":     {offered: []float64{5e6, 5e6, 5e6}, link: 1e6},
		"the others have little": {offered: []float64{5e6, 0.1e6, 0.1e6}, link: 1e6},
	} {
		m := newModel(100e6, 3*ms, c.offered...)
		for _, e := range m.edges {
			e.link = c.link
		}
		m.advance(time.Second)
		if counts := m.lagging(); counts[0]+counts[1]+counts[2] > 0 || m.edges[0].queue < 1e6 {
			t.Errorf("%s: the edges lagged in %v of a hundred looks, and %.0f bytes wait at the first", name, counts, m.edges[0].queue)
		}
	}
}
