package client

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

// The cluster's date is two hours ago, so this machine's clock is past the end of the edge's certificate.
func TestOnlyTheAuthorityConvincesAGatewayThatItsClockIsAhead(t *testing.T) {
	authority, err := pki.NewAuthority(false)
	check(t, err)
	forger, err := pki.NewAuthority(false)
	check(t, err)
	date := time.Now().Add(-2 * time.Hour)
	edge, err := authority.IssueFor(time.Hour, pki.Identity{Name: "edge-0", Role: pki.RoleEdge, Issued: uint64(date.UnixNano())})
	check(t, err)
	own, err := authority.Issue(pki.Identity{Name: "gw", Role: pki.RoleGateway, Issued: uint64(date.UnixNano())})
	check(t, err)
	for name, c := range map[string]struct {
		by       *pki.Authority
		date     time.Time
		replayed bool
		connects bool
	}{
		"the clock is ahead":      {authority, date, false, true},
		"the clock is right":      {authority, time.Now(), false, false},
		"an earlier answer":       {authority, date, true, false},
		"another authority's one": {forger, date, false, false},
		"no signer runs":          {nil, date, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			config := edge.ServerTLS(pki.RoleGateway)
			config.NextProtos = append(config.NextProtos, renewal.ALPN)
			listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
			check(t, err)
			defer listener.Close()
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					var ask renewal.Ask
					if json.NewDecoder(conn).Decode(&ask) == nil {
						if c.replayed {
							clear(ask.DateNonce)
						}
						var text []byte
						if c.by != nil {
							text, _ = c.by.AttestDate("", ask.DateNonce, c.date)
						}
						_ = json.NewEncoder(conn).Encode(renewal.Answer{Date: date.UnixMilli(), Certificates: string(text)})
					}
					_ = conn.Close()
				}
			}()
			gateway, err := ParseCredential(own.PEM())
			check(t, err)
			route := edges{addrs: []string{listener.Addr().String()}, succession: &succession{files: newStatementFiles(nil, gateway)}}
			defer route.keepRenewing(gateway)(0)
			connects := func() bool {
				conn, err := (&tls.Dialer{Config: gateway.TLSConfig()}).DialContext(t.Context(), "tcp", route.addrs[0])
				if err == nil {
					_ = conn.Close()
				}
				return err == nil
			}
			if connects() {
				t.Fatal("a certificate that has ended was accepted unasked")
			}
			awaitDateRequest(t, gateway)
			var wrong error
			if got := connects(); got != c.connects {
				wrong = fmt.Errorf("it connects: %v", got)
			}
			if c.by == nil {
				knownbug.Expect(t, wrong)
			}
			check(t, wrong)
		})
	}
}

func awaitDateRequest(t *testing.T, gateway *Credential) {
	t.Helper()
	for asks, end := 0, time.Now().Add(time.Minute); asks == 0; time.Sleep(time.Millisecond) {
		gateway.date.mu.Lock()
		asks = gateway.date.asks
		gateway.date.mu.Unlock()
		if time.Now().After(end) {
			t.Fatal("the gateway has not asked for the date")
		}
	}
}
