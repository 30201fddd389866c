package replica

// A rota passes the credits that do not divide evenly from edge to edge.
type rota struct {
	turn    int
	offered bool // some edge has been given a credit at this turn
}

// share divides slots among so many edges, so that their credits add up to it.
func (r *rota) share(e *Edge, edges, slots int) uint32 {
	credits := (max(slots, 0) + (e.place+r.turn)%edges) / edges
	r.offered = r.offered || credits > 0
	return uint32(credits)
}

// advance ends a turn that has been worth a credit. If turns passed while no slot was free,
// the edge whose gateway frees the only one would always be the first to be offered it.
func (r *rota) advance() {
	if r.offered {
		r.turn, r.offered = r.turn+1, false
	}
}
