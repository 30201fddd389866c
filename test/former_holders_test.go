package test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/healing"
)

// claimOf returns a spare's certificate with its own claim to replica 0's seat, dated after any revocation of that replica.
func (c *cluster) claimOf(spare *local.Node) *pki.Credential {
	folder, err := config.LoadSpare(spare.Dir)
	c.must(err)
	claim, err := folder.Credential.Seated(pki.Seat{Since: uint64(time.Now().Add(time.Hour).UnixNano())})
	c.must(err)
	return claim
}

// sayTo sends a node some bytes with a certificate, and returns once the node answers or hangs up.
func (c *cluster) sayTo(address string, settings *tls.Config, said []byte) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), localtest.Patience)
	defer cancel()
	conn, err := dial.TLS(ctx, address, settings)
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err = conn.Write(said); errors.Join(err, conn.SetDeadline(time.Now().Add(localtest.Patience))) == nil {
		_, err = io.ReadFull(conn, make([]byte, 1))
	}
	return err
}

// awaitShutOut waits until a replica refuses a spare by its name, at the route that spares copy by.
func (c *cluster) awaitShutOut(spare *local.Node, at *local.Replica) {
	c.t.Helper()
	c.eventually(spare.Name+" is revoked", func() error {
		if c.status(at).ShutOut[spare.Name] == 0 {
			return errors.New("it is not")
		}
		return nil
	})
	refusals := func() int { return strings.Count(fileText(at.Log), "the certificate is revoked") }
	before := refusals()
	c.eventually("its claim is refused", func() error {
		if err := c.sayTo(at.Peer, c.claimOf(spare).ClientTLS(pki.RoleReplica), []byte{1, 255}); refusals() == before {
			return fmt.Errorf("it is not: %w", err)
		}
		return nil
	})
}

func TestWhateverEndsASparesTurnRevokesIt(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	removed, revoked, witness := c.enrol("127.0.0.1"), c.enrol("127.0.0.1"), c.Replicas[1]
	c.command(argv("heal remove " + removed.Name))
	c.command(argv("credential revoke --allow-unknown " + revoked.Name))
	c.awaitShutOut(removed, witness)
	c.awaitShutOut(revoked, witness)

	first := c.enrol("127.0.0.1")
	c.command(argv("heal --after 1s"))
	c.must(c.Replicas[0].Kill())
	c.awaitSeats(1)
	c.output(argv("heal"), "rebuilt on "+first.Name)
	if _, err := os.Stat(filepath.Join(revoked.Dir, "seat")); err == nil {
		t.Error("a revoked spare was given a seat")
	}

	second := c.enrol("127.0.0.1")
	c.must(first.Kill())
	c.awaitSeats(1)
	c.awaitShutOut(first, witness)

	c.command(argv("heal pause --for 1h"))
	c.must(second.Kill())
	c.command(argv("replace 0"), "is revoked")
	c.awaitShutOut(second, witness)
	if out := c.output(argv("heal")); strings.Contains(out, "was lost at") {
		t.Errorf("a seat that has been replaced is still listed, and operators erase what is listed:\n%s", out)
	}
}

func TestASpareHoldsOnlyAFewConnectionsAtAPeersPort(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.command(argv("heal add 127.0.0.1"))
	settings := c.claimOf(c.NewSpares()[0]).ClientTLS(pki.RoleReplica)
	const opened, limit = 40, 16
	var ended atomic.Int32
	for range opened {
		conn, err := dial.TLS(c.ctx(), c.Replicas[1].Peer, settings)
		c.must(err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = conn.Write([]byte{1, 255})
		c.must(err)
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			ended.Add(1)
		}()
	}
	c.eventually("the replica has hung up on the rest", func() error {
		if held := opened - ended.Load(); held != limit {
			return fmt.Errorf("it holds %d", held)
		}
		return nil
	})
}

func TestAFreeSpareRefusesTheOfferOfARemovedOne(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	removed, older := c.enrol("127.0.0.1"), c.enrol("127.0.0.1")
	c.command(argv("heal remove " + removed.Name))
	c.command(argv("heal add 127.0.0.1"))
	newer := c.NewSpares()[0]
	c.eventually("a primary has told the older spare", func() error { _, err := os.Stat(filepath.Join(older.Dir, "revoked.bin")); return err })
	peer, err := config.LoadReplica(c.Replicas[0].Dir)
	c.must(err, c.EachReplica((*local.Replica).Kill), older.Kill())
	book, err := peer.OpenBook()
	c.must(err)
	for _, free := range []*local.Node{older, newer} {
		folder, err := config.LoadSpare(free.Dir)
		c.must(err, free.Start())
		caller := admin.NewNode(c.claimOf(removed), pki.RoleSpare, folder.Credential.Spare.Peer)
		defer caller.Close()
		call := admin.SpareCall{Spare: free.Name, Call: healing.Call{Offer: new(healing.Seat)}, Replica: new(peer.OfferSeat(2, 0, 1, book))}
		c.eventually("the offer is refused", func() error {
			_, err := admin.Post[healing.Answer](c.ctx(), caller, localtest.Patience, admin.PathSpare, call)
			if err == nil {
				t.Fatalf("%s has taken a seat from a removed spare", free.Name)
			}
			return mentions(err.Error(), listOf("is revoked"))
		})
	}
}

func TestARotationRenewsNoSpareButTheOneThatWasEnrolledAtAnAddress(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	removed := c.enrol("127.0.0.1")
	c.command(argv("heal remove " + removed.Name))
	c.command(argv("heal add 127.0.0.1"))
	successor, err := config.LoadSpare(c.NewSpares()[0].Dir)
	c.must(err, removed.Kill())
	squatter, err := config.LoadSpare(removed.Dir)
	settings := filepath.Join(removed.Dir, config.SpareFile)
	c.must(err, os.WriteFile(settings, []byte(strings.ReplaceAll(fileText(settings), squatter.Admin, successor.Admin)), 0o600), removed.Start())
	c.eventually("the rotation names it", func() error {
		_, err := c.tryCommand("authority", "rotate")
		if err == nil {
			t.Fatal("the removed spare was taken for its successor")
		}
		return mentions(err.Error(), listOf(removed.Name+" answers at its address"))
	})
}

func TestAReplicaIsNotRenewedWhileItIsBeingRebuilt(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.command(argv("heal add 127.0.0.1"))
	spare, err := config.LoadSpare(c.NewSpares()[0].Dir)
	c.must(err)
	listener, err := tls.Listen("tcp", spare.Listen.Peer, spare.Credential.ServerTLS(pki.RoleReplica))
	c.must(err)
	// This spare wins the seat, and never finishes its copy.
	slow := &http.Server{ReadHeaderTimeout: localtest.Patience, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(healing.Answer{Yours: true, Newest: wire.LatestFormat})
	})}
	t.Cleanup(func() { _ = slow.Close() })
	go func() { _ = slow.Serve(listener) }()
	c.command(argv("heal --after 1s"))
	_, backups := c.roles()
	c.must(backups[0].Kill())
	c.awaitHealing(0, "a rebuild has begun", func(s *healing.Status) bool { return s.Rebuild != nil })
	c.commandFails(argv("renew"), backups[0].Name+" is being rebuilt")
	c.command(argv("renew " + backups[1].Name))
}

func TestANodeThatHasJustStartedBelievesNoRevokedReplica(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	stolen, err := pki.Load(c.Config.CredentialPath("replica-1"))
	c.must(err, c.Replicas[1].Kill())
	c.command(argv("replace 1"), "is revoked")
	c.must(c.Replicas[1].Start())
	c.ready()
	fresh, edge := c.Replicas[0], c.Edges[0]
	c.must(fresh.Kill(), edge.Kill())
	c.eventually("replica 0 is replaced", func() error {
		out, err := c.tryCommand("replace", "0")
		return errors.Join(err, mentions(out, listOf("is revoked")))
	})
	c.dropBlocklists(fresh) // as on a new machine
	c.must(c.Replicas[1].Kill(), c.Replicas[2].Kill(), fresh.Start(), edge.Start())

	elsewhere := config.Residence{Since: 2 * stolen.Issued, Peer: "127.0.0.1:1", Link: "127.0.0.1:2", Admin: "127.0.0.1:3"}
	book, err := json.Marshal(slices.Repeat([]config.Residence{elsewhere}, 3))
	c.must(err)
	hello := slices.Concat([]byte{1, 1}, make([]byte, 8), binary.LittleEndian.AppendUint32(nil, uint32(len(book))), book)
	c.eventually("the new replica refuses it", func() error {
		if c.sayTo(fresh.Peer, stolen.ClientTLS(pki.RoleReplica), hello) == nil {
			t.Fatal("the new replica answers a revoked one")
		}
		return mentions(fileText(fresh.Log), listOf("the certificate is revoked"))
	})
	toEdge := stolen.ClientTLS(pki.RoleEdge)
	toEdge.NextProtos = []string{wire.AnnouncementProtocol}
	announcement := wire.AppendBook((&wire.Lineup{Size: 3, Begun: true}).Append(nil), book)
	c.eventually("the edge hears it out", func() error {
		if err := c.sayTo(c.Gateways()[0], toEdge, announcement); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		return nil
	})
	if saved := fileText(filepath.Join(edge.Dir, "moved-0.json")); saved != "" {
		t.Fatalf("the edge has saved %s", saved)
	}
	c.must(c.Replicas[1].Start(), c.Replicas[2].Start())
	c.ready()
	c.publish(c.client("meter", 1), "t", "reading")
}
