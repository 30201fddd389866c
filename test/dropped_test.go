package test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

func TestAWriteAfterAPauseDidNotRunIfTheClusterDroppedIt(t *testing.T) {
	for name, trouble := range map[string]func(*cluster){
		"a full disk": (*cluster).fillDisk,
		"a revoked credential": func(c *cluster) {
			twin := c.sealer(c.issue("meter", pki.RoleGateway))
			c.command(argv("credential revoke meter --allow-unknown"))
			twin.awaitReply(0, seal.Answered, wire.TypeError)
		},
		"no replicas": func(c *cluster) { c.must(local.Each(c.Replicas, (*local.Replica).Kill)) },
	} {
		for _, way := range []string{"datagrams", "TLS"} {
			t.Run(name+", by "+way, func(t *testing.T) {
				c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
				line, config := new(doubler), c.clientCredential("meter", pki.RoleGateway).TLSConfig()
				cfg := client.Config{Edges: c.Gateways(), Transport: &client.TLSTransport{Config: config}}
				if way != "TLS" {
					cfg.Transport = &client.UDPTransport{TLSTransport: client.TLSTransport{Config: config, DialContext: line.dial}, Listen: line.listen}
				}
				meter, err := client.New(cfg)
				c.must(err)
				t.Cleanup(meter.Kill)
				c.publish(meter, "meters/7", "first")
				c.publish(meter, "meters/7", "by now it has a ticket")
				if way != "TLS" {
					meter.LinkUp() // which closes its connection, as a longer pause would
				}
				trouble(c)
				time.Sleep(session.TakeoverIdle) // the pause, after which only its voucher lets a write go at once
				ctx, cancel := context.WithCancel(c.ctx())
				defer cancel()
				line.off.Store(true)
				go func() {
					for ctx.Err() == nil && meter.Stats().TakenBack == 0 {
						time.Sleep(10 * time.Millisecond)
					}
					if line.off.Store(false); name != "a revoked credential" { // which TLS ends by itself
						cancel()
					}
				}()
				_, err = meter.Publish(ctx, "meters/7", make([]byte, droppedSize))
				if client.OutcomeOf(err) != client.DidNotRun || name == "a revoked credential" && !errors.Is(err, client.ErrRejected) {
					t.Errorf("it ended with %v, after %+v", err, meter.Stats())
				}
			})
		}
	}
}

func TestAWriteInALiveSessionDidNotRunIfItsEdgeDroppedIt(t *testing.T) {
	for _, way := range []string{"cut off, by datagrams", "cut off, by TLS", "revoked"} {
		t.Run(way, func(t *testing.T) {
			c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
			config := c.clientCredential("meter", pki.RoleGateway).TLSConfig()
			cfg := client.Config{Edges: c.Gateways(), Transport: &client.UDPTransport{TLSTransport: client.TLSTransport{Config: config}}}
			if way == "cut off, by TLS" {
				cfg.Transport = &client.TLSTransport{Config: config}
			}
			meter, err := client.New(cfg)
			c.must(err)
			t.Cleanup(meter.Kill)
			twin := c.sealer(c.issue("twin", pki.RoleGateway))
			_, err = meter.Register(c.ctx())
			c.must(err)
			c.publish(meter, "meters/7", "by now it has a ticket")
			meter.LinkUp() // which closes its connection
			c.publish(meter, "meters/7", "the next goes at once")
			if way == "revoked" {
				c.command(argv("credential revoke meter --allow-unknown"))
				c.command(argv("credential revoke twin --allow-unknown"))
				twin.awaitReply(0, seal.Answered, wire.TypeError)
			} else {
				c.must(local.Each(c.Replicas, (*local.Replica).Kill))
				c.eventually("the edge knows that it is cut off", func() error {
					if twin.exchange(0, twin.registration(1)).Frame.Type() != wire.TypeCutOff {
						return errors.New("it gives another reply")
					}
					return nil
				})
			}
			ctx, cancel := context.WithTimeout(c.ctx(), 15*time.Second) // after a slow start it asks first, and takes nothing back
			defer cancel()
			go func() {
				for ctx.Err() == nil && meter.Stats().TakenBack == 0 {
					time.Sleep(10 * time.Millisecond)
				}
				cancel()
			}()
			if _, err = meter.Publish(ctx, "meters/7", nil); client.OutcomeOf(err) != client.DidNotRun {
				t.Errorf("it ended with %v, after %+v", err, meter.Stats())
			}
		})
	}
}

func TestAWriteThatNeverLeftTheGatewayDidNotRun(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	for _, size := range []int{10, 3000} { // the second goes in pieces
		credential, modem := c.clientCredential(fmt.Sprint("meter-", size), pki.RoleGateway), new(modem)
		meter, err := client.New(client.Config{Edges: c.Gateways(), Transport: &client.UDPTransport{
			TLSTransport: client.TLSTransport{Config: credential.TLSConfig(), DialContext: modem.dial},
			Listen:       func(string, func([]byte)) (client.PacketConn, error) { return nil, syscall.ENETUNREACH },
		}})
		c.must(err)
		t.Cleanup(meter.Kill)
		c.publish(meter, "meters/7", "first")
		c.publish(meter, "meters/7", "by now it has a ticket")
		modem.off.Store(true)
		meter.LinkUp()
		time.Sleep(session.TakeoverIdle) // the pause
		ctx, cancel := context.WithTimeout(c.ctx(), time.Second)
		if _, err = meter.Publish(ctx, "meters/7", make([]byte, size)); client.OutcomeOf(err) != client.DidNotRun {
			t.Errorf("a write of %d bytes ended with %v", size, err)
		}
		cancel()
	}
}

type modem struct{ off atomic.Bool }

func (m *modem) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if m.off.Load() {
		return nil, syscall.ENETUNREACH
	}
	return new(net.Dialer).DialContext(ctx, network, addr)
}

// A doubler is a modem that, while it is off, carries only a write and its first repeat, and holds the one until the other comes.
type doubler struct {
	modem
	*net.UDPConn
	copies [][]byte
}

func (d *doubler) listen(_ string, receive func([]byte)) (_ client.PacketConn, err error) {
	if d.UDPConn, err = net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}); err != nil {
		return nil, err
	}
	go func(socket *net.UDPConn) {
		buffer := make([]byte, seal.MaxDatagram)
		for n, err := socket.Read(buffer); err == nil; n, err = socket.Read(buffer) {
			receive(buffer[:n])
		}
	}(d.UDPConn)
	return d, nil
}

// droppedSize is a payload that makes a datagram larger than any without a write.
const droppedSize = 500

func (d *doubler) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (n int, err error) {
	if !d.off.Load() || len(b) < droppedSize {
		return d.UDPConn.WriteToUDPAddrPort(b, to)
	}
	if d.copies = append(d.copies, slices.Clone(b)); len(d.copies) > 2 {
		return 0, syscall.ENETUNREACH
	}
	for i := 0; len(d.copies) == 2 && i < 2 && err == nil; i++ {
		_, err = d.UDPConn.WriteToUDPAddrPort(d.copies[i], to)
	}
	return len(b), err
}
