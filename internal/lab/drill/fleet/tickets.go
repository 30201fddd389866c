package fleet

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// askTimeout bounds one exchange with a node, and askingTime all the tries at one question.
	askTimeout = 2 * time.Second
	askingTime = 30 * time.Second
	// mintedLife is that of the certificates which minted tickets stand for, in seconds.
	mintedLife = 365 * 24 * 60 * 60
)

// A mint makes the ticket that a handshake would have given a gateway, the same one whenever it is asked.
// So a sleeping gateway keeps none. Only this file knows where the cluster's ticket keys come from.
type mint struct {
	shard     *Shard
	greetings []wire.Greeting // by replication group
	ring      *seal.Ring
	at        time.Time    // when every ticket was given
	secret    cipher.Block // draws each gateway's keys

	drawn  [3 * aes.BlockSize]byte
	unused []byte // of drawn
	random seal.Random
}

// newMint asks the edges for a greeting in each replication group, and the first group's replicas for the
// ticket keys' seeds. It asks for those as an edge does, with an edge's credential from the cluster's authority.
func newMint(ctx context.Context, shard *Shard, replicaLinks []string, edgesSecret [32]byte) (*mint, error) {
	m := &mint{shard: shard, greetings: make([]wire.Greeting, shard.logs.Count())}
	m.random = func(b []byte) { m.unused = m.unused[copy(b, m.unused):] }
	var secret [16]byte
	_, _ = rand.Read(secret[:])            // it never fails
	m.secret, _ = aes.NewCipher(secret[:]) // nor does this, with a key of that size
	for group := range m.greetings {
		who := pki.Identity{Name: probeName(shard.logs, group), Role: pki.RoleGateway, Topics: []string{scenario.Root}}
		err := shard.ask(ctx, who, pki.RoleEdge, shard.edges, func(conn net.Conn) error { return greet(conn, &m.greetings[group]) })
		if err != nil {
			return nil, fmt.Errorf("a warm run needs an edge that gives tickets: %w", err)
		}
	}
	m.ring = seal.NewRing(m.greetings[0].Cluster, edgesSecret)
	if err := shard.ask(ctx, pki.Identity{Name: "drill-tickets", Role: pki.RoleEdge}, pki.RoleReplica, replicaLinks, m.takeKeys); err != nil {
		return nil, fmt.Errorf("a warm run needs the ticket keys from a replica: %w", err)
	}
	return m, nil
}

// probeName returns the name of a gateway of a replication group.
func probeName(logs *wire.Map, group int) string {
	if logs.Emptied(group) { // no hash leads there
		return fmt.Sprint(scenario.Root, "probe", wire.GroupSuffix, group)
	}
	for try := 0; ; try++ {
		if name := fmt.Sprint(scenario.Root, "probe", try); wire.Owner(logs, name) == group {
			return name
		}
	}
}

// ask tries an exchange with one node after another, until it succeeds.
func (shard *Shard) ask(ctx context.Context, who pki.Identity, role pki.Role, addrs []string, exchange func(net.Conn) error) error {
	credential, err := shard.authority.Issue(who)
	if err != nil {
		return err
	}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: askTimeout}, Config: credential.ClientTLS(role)}
	dialer.Config.NextProtos = wire.Protocols()
	for i, began := shard.meter.result.Index, time.Now(); ; i++ {
		addr := addrs[i%len(addrs)]
		conn, err := dialer.DialContext(ctx, "tcp", addr)
		if err == nil {
			err = errors.Join(conn.SetDeadline(time.Now().Add(askTimeout)), exchange(conn))
			_ = conn.Close() // the answer has been read
		}
		if err == nil {
			return nil
		}
		if time.Since(began) > askingTime || link.Sleep(ctx, 100*time.Millisecond) != nil {
			return fmt.Errorf("%s: %w", addr, err)
		}
	}
}

// await sends a request, if there is one, and returns the body of the next frame of a type.
func await(conn net.Conn, request []byte, want wire.Type) ([]byte, error) {
	_, err := conn.Write(request)
	for err == nil {
		var frame wire.Frame
		if frame, err = wire.ReadFrame(conn, nil, wire.MaxFrame); err == nil && frame.Type() == want {
			return frame.Body(), nil
		}
	}
	return nil, err
}

// greet reads an edge's greeting, and makes sure that the edge has ticket keys.
func greet(conn net.Conn, greeting *wire.Greeting) error {
	body, err := await(conn, nil, wire.TypeGreeting)
	if err == nil {
		err = greeting.Decode(body)
	}
	if err == nil {
		body, err = await(conn, wire.AppendEmpty(nil, wire.TypeAskTicket), wire.TypeTicket)
	}
	var ticket wire.Ticket
	if err == nil && (ticket.Decode(body) != nil || len(ticket.Sealed) == 0) {
		return errors.New("it has no ticket to give")
	}
	return err
}

func (m *mint) takeKeys(conn net.Conn) error {
	body, err := await(conn, new(seal.Ring).Append(nil), wire.TypeTicketKeys)
	if err != nil {
		return err
	}
	theirs, err := seal.DecodeRing(body)
	if err != nil {
		return err
	}
	m.at = time.Now()
	m.ring = m.ring.InEpoch(theirs.Epoch).Merge(uint32(m.at.Unix()), theirs)
	_, err = m.pass(0)
	return err
}

// issued stands for the time at which every gateway's certificate was issued.
func (m *mint) issued() uint64 { return uint64(m.at.UnixNano()) }

// pass returns a gateway's ticket, with its keys.
func (m *mint) pass(id scenario.ID) (seal.Pass, error) {
	for i := 0; i < len(m.drawn); i += aes.BlockSize {
		block := m.drawn[i : i+aes.BlockSize]
		binary.LittleEndian.PutUint64(block, uint64(id))
		binary.LittleEndian.PutUint64(block[8:], uint64(i))
		m.secret.Encrypt(block, block)
	}
	keys := (*seal.Keys)(m.drawn[:seal.KeysSize])
	m.unused = m.drawn[seal.KeysSize:]

	now, who := uint32(m.at.Unix()), m.shard.identity(id)
	holder := seal.Holder{Name: who.Name, Topics: who.Topics, Priority: who.Priority, Issued: m.issued(), Expires: now + mintedLife, Format5: true}
	holder.Follow = follows(m.shard.s, id)
	ticket := wire.Ticket{Time: now}
	ticket.Sealed, ticket.End = m.ring.Issue(now, &holder, keys, m.random)
	pass, err := seal.NewPass(now, &m.greetings[0], &ticket, keys, m.random)
	if err != nil {
		return pass, errors.New("no ticket key is in force")
	}
	pass.Issued = m.issued()
	return pass, nil
}
