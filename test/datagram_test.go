package test

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A sealer is a gateway that sends datagrams one by one, as its test decides.
type sealer struct {
	*gateway
	sender *seal.Sender
	socket *net.UDPConn
}

func fillRandom(b []byte) { rand.Read(b) }

func wallClock() seal.Clock { return seal.Clock{Unix: uint32(time.Now().Unix())} }

// sealer gets a ticket at edge 0.
func (c *cluster) sealer(credential *pki.Credential, newerProtocols ...string) *sealer {
	c.t.Helper()
	config := credential.ClientTLS(pki.RoleEdge)
	config.NextProtos = slices.Concat(newerProtocols, []string{wire.ALPN})
	conn, err := tls.Dial("tcp", c.Gateways()[0], config)
	c.must(err)
	defer conn.Close()
	g := &gateway{cluster: c, credential: credential, conn: conn}
	var greeting wire.Greeting
	c.must(g.receive(localtest.Patience, wire.TypeGreeting, greeting.Decode))
	g.since = greeting.Commit
	state := conn.ConnectionState()
	keys, err := state.ExportKeyingMaterial(seal.ExporterLabel, nil, seal.KeysSize)
	c.must(err)
	var pass seal.Pass
	c.eventually("the edge gives a ticket", func() (err error) {
		var ticket wire.Ticket
		_, err = conn.Write(wire.AppendEmpty(nil, wire.TypeAskTicket))
		c.must(err, g.receive(localtest.Patience, wire.TypeTicket, ticket.Decode))
		pass, err = seal.NewPass(wallClock().Unix, &greeting, &ticket, (*seal.Keys)(keys), fillRandom)
		return err
	})
	socket, err := net.ListenUDP("udp", nil)
	c.must(err)
	c.t.Cleanup(func() { _ = socket.Close() })
	return &sealer{g, seal.NewSender(pass, len(c.Edges), fillRandom), socket}
}

// exchange sends a request until a reply other than Held or Again comes.
func (s *sealer) exchange(edge int, m message) (reply seal.Reply) {
	s.t.Helper()
	s.eventually("a datagram is answered", func() (err error) {
		reply, err = s.tryExchange(edge, m)
		return err
	})
	return reply
}

// tryExchange sends a request once, and waits a second for such a reply.
func (s *sealer) tryExchange(edge int, m message) (reply seal.Reply, err error) {
	s.t.Helper()
	to, err := net.ResolveUDPAddr("udp", s.Gateways()[edge])
	s.must(err)
	clock := wallClock()
	_, err = s.socket.WriteToUDP(s.sender.Seal(nil, clock, edge, m.Append(nil)), to)
	s.must(err, s.socket.SetReadDeadline(time.Now().Add(time.Second)))
	for buf := make([]byte, seal.MaxDatagram); ; {
		n, err := s.socket.Read(buf)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return seal.Reply{}, err
		}
		s.must(err)
		switch reply = s.sender.Open(clock, buf[:n]); {
		case reply.Kind == seal.Again:
			return reply, errors.New("it has the wrong time or mark")
		case reply.Kind == seal.Hint, reply.Kind == seal.Answered && reply.Frame.Type() != wire.TypeHeld:
			return reply, nil
		}
	}
}

// awaitReply pings an edge until it replies with this kind and type of frame.
func (s *sealer) awaitReply(edge int, kind seal.Kind, frameType wire.Type) {
	s.t.Helper()
	s.eventually("the edge gives the expected reply", func() error {
		if r := s.exchange(edge, new(wire.Ping)); r.Kind != kind || kind == seal.Answered && r.Frame.Type() != frameType {
			return errors.New("it gives another")
		}
		return nil
	})
}

func (s *sealer) submit(edge int, m *wire.Submit) (a wire.Answer) {
	s.t.Helper()
	s.eventually("a write is decided", func() error {
		if r := s.exchange(edge, m); r.Kind != seal.Answered || r.Frame.Type() != wire.TypeAnswer {
			return errors.New("the reply is no answer")
		} else if s.must(a.Decode(r.Frame.Body())); postponed(a) || a.First != m.First {
			return errors.New("it is postponed")
		}
		return nil
	})
	return a
}

func TestAnyEdgeAnswersATicketWithinItsRights(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	s := c.sealer(c.issue("meter", pki.RoleGateway, "meter"))
	s.session = s.submit(1, s.registration(1)).Session
	first := s.submit(0, s.writes(1, "a")).Replies[0]
	s.expectSameReply(s.expectReplies(s.submit(1, s.writes(1, "a")), wire.Replayed)[0], first)

	foreign := s.writes(2, "b")
	w := &foreign.Writes[0]
	w.Topic = []byte("valves")
	w.Checksum = wire.Checksum(w.Topic, w.Payload)
	s.expectReplies(s.submit(1, foreign), wire.Refused)
	if r := s.exchange(1, new(wire.Fetch)); r.Frame.Type() != wire.TypeError {
		t.Errorf("a gateway's read was answered with a frame of type %d", r.Frame.Type())
	}
	c.expectRecords("", "a")
}

func TestRevocationAndExpiryReachTickets(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	revoked, other := c.sealer(c.issue("stolen", pki.RoleGateway)), c.sealer(c.issue("meter", pki.RoleGateway))
	revoked.awaitReply(1, seal.Answered, wire.TypePong)
	c.command(argv("credential revoke stolen --allow-unknown"))
	for edge := range c.Edges {
		revoked.awaitReply(edge, seal.Answered, wire.TypeError)
		other.awaitReply(edge, seal.Answered, wire.TypePong)
	}

	c.command(argv("credential issue brief --role gateway --all-topics --lifetime 5s --out " + c.Dir + "/brief.pem"))
	credential, err := pki.Load(c.Dir + "/brief.pem")
	c.must(err)
	brief := c.sealer(credential)
	if end := brief.sender.Pass().End; int64(end) != credential.Expires.Unix() {
		t.Errorf("the ticket ends at %d, and its certificate at %d", end, credential.Expires.Unix())
	}
	brief.awaitReply(1, seal.Hint, 0)
}

func TestTicketsOutlastRestartsButNotTheRevocationOfAnEdge(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	credential := c.issue("meter", pki.RoleGateway)
	s := c.sealer(credential)
	for _, r := range c.Replicas { // then only the edges have the keys that were drawn first
		c.must(r.Stop(), r.Start())
		c.ready()
	}
	for edge, node := range c.Edges { // and now none of those either
		c.must(node.Kill(), node.Start())
		c.ready()
		s.awaitReply(edge, seal.Answered, wire.TypePong)
	}

	c.command(argv("credential revoke edge-1"))
	s.awaitReply(0, seal.Hint, 0)
	renewed := c.sealer(credential)
	renewed.awaitReply(0, seal.Answered, wire.TypePong)
	if slices.Equal(renewed.sender.Pass().Ticket[:4], s.sender.Pass().Ticket[:4]) {
		t.Error("the new ticket has the old key")
	}
	if r := renewed.exchange(1, new(wire.Ping)); r.Kind != seal.Hint {
		t.Error("the revoked edge can open the new ticket")
	}
}
