package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A firewall is a real client's network, which can lose every datagram or refuse every dial.
type firewall struct {
	client.UDPTransport
	noUDP, noTCP   atomic.Bool
	dials, replies atomic.Int64
}

func (f *firewall) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	if f.dials.Add(1); f.noTCP.Load() {
		return nil, errors.New("blocked")
	}
	return f.UDPTransport.Dial(ctx, addr, r)
}

func (f *firewall) OpenDatagrams(addr string, receive func([]byte)) (client.DatagramConn, error) {
	socket, err := f.UDPTransport.OpenDatagrams(addr, func(datagram []byte) {
		f.replies.Add(1)
		receive(datagram)
	})
	return filtered{socket, f}, err
}

type filtered struct {
	client.DatagramConn
	*firewall
}

func (f filtered) SendTo(addr string, datagram []byte) error {
	if f.noUDP.Load() {
		return nil
	}
	return f.DatagramConn.SendTo(addr, datagram)
}

// A device is a gateway behind a firewall, which remembers what it has written.
type device struct {
	*cluster
	*firewall
	client  *client.Client
	outbox  *client.FileOutbox
	written []string
}

// boot starts the device, or cuts its power and starts it again.
func (d *device) boot(issued *pki.Credential, noUDP, noTCP bool) {
	d.t.Helper()
	if d.client != nil {
		d.client.Kill()
		d.must(d.outbox.Close())
	}
	credential, err := client.ParseCredential(issued.PEM())
	d.must(err)
	d.firewall = new(firewall)
	d.firewall.Config = credential.TLSConfig()
	d.noUDP.Store(noUDP)
	d.noTCP.Store(noTCP)
	d.outbox, err = client.OpenOutbox(filepath.Join(d.Dir, "outbox"))
	d.must(err)
	d.client, err = client.New(client.Config{Edges: d.Gateways(), Credential: credential, Transport: d.firewall, Outbox: d.outbox})
	d.must(err)
	d.t.Cleanup(d.client.Kill)
}

func (d *device) write(padding int) {
	d.t.Helper()
	payload := fmt.Sprint(len(d.written), strings.Repeat(".", padding))
	_, err := d.client.Publish(d.ctx(), "meter", []byte(payload))
	d.must(err)
	d.written = append(d.written, payload)
}

// writeUntilDatagrams writes until the client has had several replies by datagram.
func (d *device) writeUntilDatagrams() {
	d.t.Helper()
	before := d.replies.Load()
	d.eventually("writes go by datagram", func() error {
		if d.write(0); d.replies.Load() < before+5 {
			return errors.New("they go by TLS")
		}
		return nil
	})
}

func TestDatagramsNeedNoHandshakeAfterARebootOrTheLossOfAnEdge(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	d, credential := &device{cluster: c}, c.issue("meter", pki.RoleGateway)
	d.boot(credential, false, false)
	d.writeUntilDatagrams()
	if info, err := os.Stat(filepath.Join(c.Dir, "outbox")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the file that holds the ticket: %v, %v", info, err)
	}
	d.boot(credential, false, true)
	d.write(0)
	for _, edge := range c.Edges {
		c.must(edge.Kill())
		d.write(0)
		c.must(edge.Start())
		c.ready()
		d.write(0)
	}
	c.expectRecords("meter", d.written...)
}

func TestDatagramsGiveWayToTLSAndComeBack(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	d := &device{cluster: c}
	d.boot(c.issue("meter", pki.RoleGateway), true, false)
	for range 5 {
		d.write(0)
	}
	d.noUDP.Store(false)
	d.writeUntilDatagrams()
	d.write(100 << 10)
	d.writeUntilDatagrams()
	d.noUDP.Store(true)
	for range 5 {
		d.write(0)
	}
	c.expectRecords("meter", d.written...)
}

func TestDatagramsOutlastRotationAndNewKeysButNotRevocation(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	d := &device{cluster: c}
	d.boot(c.issue("meter", pki.RoleGateway, "other/"), false, false)
	c.eventually("the client has a ticket", func() error {
		if _, err := d.client.Publish(c.ctx(), "other/1", nil); err != nil || d.replies.Load() == 0 {
			return errors.Join(errors.New("no datagram is answered"), err)
		}
		return nil
	})
	d.boot(c.issue("meter", pki.RoleGateway, "meter"), false, false) // the saved ticket has other rights
	d.writeUntilDatagrams()

	c.must(c.Edges[1].Kill())
	c.command(argv("credential revoke edge-1"))
	for before := d.dials.Load(); d.dials.Load() == before; {
		d.write(0)
	}
	d.writeUntilDatagrams()

	c.command(argv("credential revoke meter"))
	c.eventually("the client stops", func() error {
		if _, err := d.client.Publish(c.ctx(), "meter", nil); !errors.Is(err, client.ErrRejected) {
			return fmt.Errorf("a write gives %v", err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
}
