package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// After a disaster an operator may say that a new cluster replaces the old, which can still come back by itself.
// The new edges' certificates state that. A client that has seen one uses the old cluster no more,
// and shows the certificate to any old edge that it meets, which makes that cluster stop.

const (
	// maxReplaced bounds the clusters that a client remembers as replaced. The oldest give way.
	maxReplaced = 2 * pki.MaxReplaced
	// showTimeout bounds a connection whose only purpose is to show a statement.
	showTimeout = 10 * time.Second
)

var errReplaced = errors.New("its cluster has been replaced by another")

// A succession is what one client knows of which clusters have been replaced. It is safe for concurrent use.
type succession struct {
	files      statementFiles
	credential *Credential // the client's, or nil

	mu        sync.Mutex
	replaced  [][16]byte // its elements never change
	statement []byte     // the latest, in DER
	news      bool       // a cluster has been added since takeNews
}

// successionKey finds a *succession in a dial's context.
type successionKey struct{}

func (s *succession) within(ctx context.Context) context.Context {
	return context.WithValue(ctx, successionKey{}, s)
}

// admit follows a handshake. It closes the connection, and returns errReplaced, if the edge is of a replaced cluster.
func (s *succession) admit(conn *tlsConn) error {
	state := conn.stream.ConnectionState()
	edge, err := pki.PeerIdentity(state)
	if err != nil {
		return nil //nolint:nilerr // The transport's own configuration has accepted a certificate that states nothing.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.replaced, edge.Cluster) {
		go show(conn, s.statement)
		return errReplaced
	}
	if statement, replaced := s.files.find(edge.Cluster); replaced {
		s.add(edge.Cluster, statement)
		go show(conn, statement)
		return errReplaced
	}
	for _, id := range edge.Replaces {
		if !slices.Contains(s.replaced, id) {
			s.add(id, state.PeerCertificates[0].Raw)
			s.files.keep(id, s.statement)
			s.news = true
		}
	}
	return nil
}

func (s *succession) add(replaced [16]byte, statement []byte) {
	s.replaced, s.statement = append(s.replaced[max(0, len(s.replaced)+1-maxReplaced):], replaced), statement
}

// show sends an edge a statement, if there is one, and closes the connection. A failure leaves that to the next client.
func show(conn *tlsConn, statement []byte) {
	defer closeConn(conn)
	_ = conn.stream.SetDeadline(time.Now().Add(showTimeout))
	if len(statement) > 0 && conn.Send(wire.AppendReplaced(nil, statement)) == nil {
		_, _ = io.Copy(io.Discard, conn.stream) // closing first could reset the connection before the frame is read
	}
}

func (s *succession) known() (replaced [][16]byte, statement []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.replaced, s.statement
}

func (s *succession) isReplaced(cluster [16]byte) bool {
	replaced, _ := s.known()
	return slices.Contains(replaced, cluster)
}

func (s *succession) takeNews() (news bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	news, s.news = s.news, false
	return news
}

// greeted is called with each greeting, before the core has it. It reports whether the connection may be used.
// The caller holds the client's lock.
func (n *connection) greeted(frame wire.Frame) bool {
	c := n.client
	var g wire.Greeting
	if g.Decode(frame.Body()) != nil {
		return true // the core reports that
	}
	n.cluster = g.Cluster
	replaced, _ := c.edges.succession.known()
	if slices.Contains(replaced, c.core.State().Cluster) {
		c.core.DropTicket()
	}
	for _, other := range slices.Clone(c.conns) {
		if slices.Contains(replaced, other.cluster) {
			c.connectionFailed(other, errReplaced)
		}
	}
	if !n.ended && c.edges.succession.takeNews() && len(c.edges.addrs) > 1 {
		// Gateways that began with an old edge would never meet a new one. So each that learns of the
		// statement tries one other edge of its list, and between them a fleet soon reaches an old one.
		go c.edges.visit(c.edges.addrs[(n.edge+1+rand.IntN(len(c.edges.addrs)-1))%len(c.edges.addrs)])
	}
	return !n.ended
}

// visit makes a handshake with an edge, in which admit shows it the statement if its cluster is replaced.
func (e *edges) visit(addr string) {
	ctx, cancel := context.WithTimeout(e.succession.within(context.Background()), showTimeout)
	defer cancel()
	if conn, err := e.transport.Dial(ctx, addr, deaf{}); err == nil {
		closeConn(conn)
	}
}

type deaf struct{}

func (deaf) Frame([]byte) {}
func (deaf) Closed(error) {}
