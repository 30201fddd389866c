package route

// maxStrikes keeps an edge that was bad for long from being shunned for as long.
const maxStrikes = 3

// edges remembers which edges are good. Each gateway has its own order, so the
// gateways of a lost edge spread over all the others.
type edges struct {
	order   []uint16
	strikes []strikes // by edge
	home    int       // the edge in use, or the one to try first
}

type strikes struct {
	count uint8 // failures since the edge last answered
	news  bool  // takeNews has yet to tell of the latest
}

// newEdges starts at home if there is such an edge.
func newEdges(n, home int, random func() uint64) edges {
	e := edges{order: make([]uint16, n), strikes: make([]strikes, n), home: home}
	for i := 1; i < n; i++ {
		j := random() % uint64(i+1)
		e.order[i] = e.order[j]
		e.order[j] = uint16(i)
	}
	if home < 0 || home >= n {
		e.home = int(e.order[0])
	}
	return e
}

func (e *edges) answered(edge int) { e.strikes[edge] = strikes{} }

func (e *edges) takeNews(edge int) bool {
	news := e.strikes[edge].news
	e.strikes[edge].news = false
	return news
}

// failed gives an edge a strike, and leaves it for the best that there is.
func (e *edges) failed(edge int) {
	e.strikes[edge] = strikes{min(e.strikes[edge].count+1, maxStrikes), true}
	if edge == e.home {
		e.home = e.best(1, func(int) bool { return false })
	}
}

// best returns the edge with the fewest strikes that is not taken, or none. Of
// equals it takes the first in order, starting skip places after home.
func (e *edges) best(skip int, taken func(edge int) bool) int {
	start := 0
	for int(e.order[start]) != e.home {
		start++
	}
	best := none
	for i := range e.order {
		edge := int(e.order[(start+skip+i)%len(e.order)])
		if !taken(edge) && (best == none || e.strikes[edge].count < e.strikes[best].count) {
			best = edge
		}
	}
	return best
}
