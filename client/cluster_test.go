package client

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func issue(t testing.TB, authority *pki.Authority, name string, role pki.Role) *Credential {
	t.Helper()
	cred, err := wrapCredential(authority.Issue(pki.Identity{Name: name, Role: role}))
	check(t, err)
	return cred
}

// A deafTransport drops the answers to writes on demand.
type deafTransport struct {
	TLSTransport
	deaf    atomic.Bool
	applied chan struct{} // gets a value for each dropped answer that ends at request 16
}

type deafReceiver struct {
	Receiver
	*deafTransport
}

func (d *deafTransport) Dial(ctx context.Context, addr string, r Receiver) (Conn, error) {
	return d.TLSTransport.Dial(ctx, addr, deafReceiver{r, d})
}

func (r deafReceiver) Frame(frame []byte) {
	var a wire.Answer
	if f := wire.Frame(frame); !r.deaf.Load() || f.Type() != wire.TypeAnswer || a.Decode(f.Body()) != nil || len(a.Replies) == 0 {
		r.Receiver.Frame(frame)
	} else if a.Next == 17 && len(r.applied) == 0 {
		r.applied <- struct{}{}
	}
}

func TestOnRealProcesses(t *testing.T) {
	cluster := localtest.Start(t, local.Options{})
	edges := cluster.Gateways()

	t.Run("sessions resume at another edge", func(t *testing.T) {
		var resumed atomic.Int32
		config := issue(t, cluster.Authority, "roamer", pki.RoleGateway).TLSConfig()
		verify := config.VerifyConnection
		config.VerifyConnection = func(s tls.ConnectionState) error {
			if s.DidResume {
				resumed.Add(1)
			}
			return verify(s)
		}
		c, err := Dial(localtest.Context(t), Config{Edges: edges, Transport: &TLSTransport{Config: config}})
		check(t, err)
		defer c.Kill()
		c.LinkUp()
		_, err = c.Publish(localtest.Context(t), "roam", nil)
		if err != nil || resumed.Load() == 0 {
			t.Errorf("%d handshakes resumed: %v", resumed.Load(), err)
		}
	})

	t.Run("the wrong credential is refused at once", func(t *testing.T) {
		stranger, err := pki.NewAuthority(false)
		check(t, err)
		for want, cred := range map[string]*Credential{
			"unknown authority": issue(t, stranger, "gw", pki.RoleGateway),
			"role consumer":     issue(t, cluster.Authority, "reader", pki.RoleConsumer),
		} {
			_, err := Dial(localtest.Context(t), Config{Edges: edges, Credential: cred})
			if !errors.Is(err, ErrRejected) || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want a rejection with %q", err, want)
			}
		}
	})

	// Redpanda 3039.
	t.Run("sixteen replies are lost and the primary dies", func(t *testing.T) {
		ctx := localtest.Context(t)
		transport := &deafTransport{applied: make(chan struct{}, 4)}
		transport.Config = issue(t, cluster.Authority, "gw", pki.RoleGateway).TLSConfig()
		transport.deaf.Store(true)
		c, err := Dial(ctx, Config{Edges: edges, Transport: transport, Outbox: new(MemoryOutbox)})
		check(t, err)
		defer c.Kill()
		j := new(journal)
		j.publish(t, c, names(16)...)
		select {
		case <-transport.applied:
		case <-ctx.Done():
			t.Fatal("the writes were not applied")
		}
		primary, err := cluster.Primary(ctx)
		check(t, errors.Join(err, cluster.Replicas[primary].Kill()))
		transport.deaf.Store(false)
		check(t, c.Close(ctx))

		consumer, err := NewConsumer(ConsumerConfig{Edges: edges, Prefix: "t", Credential: issue(t, cluster.Authority, "reader", pki.RoleConsumer)})
		check(t, err)
		defer func() { _ = consumer.Close() }()
		var stored []Result
		for batch := (Batch{}); !batch.CaughtUp; {
			batch, err = consumer.Next(ctx)
			check(t, err)
			for _, r := range batch.Records {
				stored = append(stored, Result{Commit: r.Commit, Offset: r.Offset, Session: r.Session, Request: r.Request})
			}
		}
		if len(stored) != 16 || !slices.Equal(stored, j.results) {
			t.Errorf("stored as %v\nreplies were %v", stored, j.results)
		}
	})
}
