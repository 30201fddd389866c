package load

import (
	"errors"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
)

// exchange makes a call by any transport that can carry it, at any edge.
func (g *rawGateway) exchange(c history.Call) (history.Answer, error) {
	c.Credential = g.name
	if !g.released && g.chance(45) {
		if g.ticket == nil {
			g.ticket, _ = raw.GetTicket(pick(g.random, g.cluster.Edges), g.config, g.log) // TLS serves meanwhile
		}
		if g.ticket != nil && g.ticket.Fits(&c) {
			return g.byDatagram(c)
		}
	}
	if !g.steady && raw.Fits(&c) && (g.chance(40) || g.conn != nil && g.conn.Ambiguous(&c)) {
		return g.https.Do(g.ctx, pick(g.random, g.cluster.HTTPS), c)
	}
	if err := g.connect(&c); err != nil {
		return history.Answer{}, err
	}
	a, err := g.conn.Do(c)
	if err != nil {
		g.hangUp()
	}
	return a, err
}

// byDatagram makes a call, and now and then replays it as an eavesdropper could.
func (g *rawGateway) byDatagram(c history.Call) (history.Answer, error) {
	edges := g.cluster.Edges
	edge := g.random.IntN(len(edges))
	a, err := g.ticket.Do(edges[edge], c)
	switch kind := pick(g.random, []string{history.Copy, history.Elsewhere, history.Damaged}); {
	case errors.Is(err, raw.ErrDeadTicket):
		g.ticket = nil
	case !g.chance(25):
	case kind != history.Elsewhere:
		g.ticket.Replay(edges[edge], kind)
	case len(edges) > 1:
		g.ticket.Replay(edges[(edge+1)%len(edges)], kind)
	}
	return a, err
}

// fire sends a call and does not wait for the answer. Half the time it drops the connection too.
func (g *rawGateway) fire(c history.Call) {
	c.Credential = g.name
	if g.connect(&c) != nil || g.conn.Send(&c) != nil || g.chance(50) {
		g.hangUp()
	}
}

func (g *rawGateway) connect(c *history.Call) (err error) {
	if g.conn != nil && (g.conn.Ambiguous(c) || !g.steady && g.chance(3)) {
		g.hangUp()
	}
	if g.conn == nil {
		g.conn, err = raw.Dial(pick(g.random, g.cluster.Edges), g.config, !g.released, g.log)
	}
	return err
}

func (g *rawGateway) hangUp() {
	if g.conn != nil {
		g.conn.Close()
		g.conn = nil
	}
}
