package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAGatewayThatIsTurnedAwayDialsNobodyForSomeSeconds(t *testing.T) {
	authority, err := pki.NewAuthority(false)
	check(t, err)
	config := issue(t, authority, "gw", pki.RoleGateway).TLSConfig()
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int64
		busy := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if wire.DeviceIn(hello.SupportedProtos) == "" {
				t.Error("the hello has no label")
			}
			return nil, errors.New("busy")
		}}
		c, err := New(Config{Edges: []string{"a:1", "b:1", "c:1"}, Transport: &TLSTransport{
			Config: config,
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				dials.Add(1)
				near, far := net.Pipe()
				go func() { _ = tls.Server(far, busy).Handshake() }()
				return near, nil
			},
		}})
		check(t, err)
		defer c.Kill()
		time.Sleep(4 * time.Second)
		early := dials.Load()
		time.Sleep(7 * time.Second)
		if later := dials.Load(); early != 1 || later < 2 {
			t.Errorf("it had dialled %d times after 4 s, and %d after 11 s", early, later)
		}
	})
}
