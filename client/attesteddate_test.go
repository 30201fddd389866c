package client

import (
	"crypto/tls"
	"encoding/json"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

// The cluster's date is two hours ago, so this machine's clock is past the end of the edge's certificate.
func TestOnlyTheAuthorityOrMostReplicasConvinceAGatewayThatItsClockIsAhead(t *testing.T) {
	authority, err := pki.NewAuthority(false)
	check(t, err)
	forger, err := pki.NewAuthority(false)
	check(t, err)
	date := time.Now().Add(-2 * time.Hour)
	edge, err := authority.IssueFor(time.Hour, pki.Identity{Name: "edge-0", Role: pki.RoleEdge, Issued: uint64(date.UnixNano())})
	check(t, err)
	own, err := authority.Issue(pki.Identity{Name: "gw", Role: pki.RoleGateway, Issued: uint64(date.UnixNano())})
	check(t, err)
	issue := func(by *pki.Authority, lifetime time.Duration, id pki.Identity) *pki.Credential {
		id.Role, id.Issued = pki.RoleReplica, uint64(date.Add(-time.Hour).UnixNano())
		c, err := by.IssueFor(lifetime, id)
		check(t, err)
		return c
	}
	const day = 24 * time.Hour
	two := []*pki.Credential{issue(authority, day, pki.Identity{Name: "replica-0"}), issue(authority, day, pki.Identity{Name: "replica-1"})}
	three := []*pki.Credential{two[0], two[1], issue(authority, day, pki.Identity{Name: "replica-2"})}
	among := func(sizes ...int) (replicas []*pki.Credential) {
		for i, size := range sizes {
			replicas = append(replicas, issue(authority, day, pki.Identity{Name: pki.ReplicaName(i), Among: size}))
		}
		return replicas
	}
	for name, c := range map[string]struct {
		by        *pki.Authority
		date      time.Time
		replayed  bool
		connects  bool
		witnesses []*pki.Credential
	}{
		"the clock is ahead":       {authority, date, false, true, nil},
		"the clock is right":       {authority, time.Now(), false, false, nil},
		"an earlier answer":        {authority, date, true, false, nil},
		"another authority's one":  {forger, date, false, false, nil},
		"no signer runs":           {nil, date, false, true, three},
		"replicas agree with it":   {nil, time.Now(), false, false, three},
		"their earlier answer":     {nil, date, true, false, three},
		"two replicas":             {nil, date, false, false, two},
		"two of three":             {nil, date, false, true, among(3, 3)},
		"one of three":             {nil, date, false, false, among(3)},
		"two of five":              {nil, date, false, false, among(5, 5)},
		"two that disagree":        {nil, date, false, false, among(5, 3)},
		"one of them twice":        {nil, date, false, false, append(two, two[0])},
		"two and the edge":         {nil, date, false, false, append(two, edge)},
		"two and a forged one":     {nil, date, false, false, append(two, issue(forger, day, pki.Identity{Name: "replica-2"}))},
		"two and another lineup's": {nil, date, false, false, append(two, issue(authority, day, pki.Identity{Name: "replica-2", Lineup: 1}))},
		"two and one long ended":   {nil, date.Add(-time.Hour), false, false, append(two, issue(authority, time.Minute, pki.Identity{Name: "replica-2"}))},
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
						answer := renewal.Answer{Date: date.UnixMilli(), Certificates: string(text)}
						for _, witness := range c.witnesses {
							statement, _ := witness.WitnessDate(ask.DateNonce, c.date)
							answer.Witnesses = append(answer.Witnesses, statement)
						}
						_ = json.NewEncoder(conn).Encode(answer)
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
			if got := connects(); got != c.connects {
				t.Errorf("it connects: %v", got)
			}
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
