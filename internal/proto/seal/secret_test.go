package seal

import (
	"crypto/rand"
	"errors"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestOnlyTheEdgesSecretMakesAKeyOfASeed(t *testing.T) {
	const now = 100 * Period
	random := func(b []byte) { rand.Read(b) }
	replica := new(Ring).Draw(now, random)
	edge := func(secret byte, uses ...Use) *Ring {
		ring := NewRing([16]byte{}, [32]byte{secret})
		for _, replica.Use = range uses {
			heard, err := DecodeRing(wire.Frame(replica.Append(nil)).Body())
			if err != nil {
				t.Fatal(err)
			}
			ring = ring.Merge(now, heard)
		}
		return ring
	}
	for name, c := range map[string]struct {
		sealer, opener *Ring
		want           error
	}{
		"in format 4":                     {edge(0, SealBare), edge(1, SealBare), nil},
		"before an edge hears the switch": {edge(1, OpenBare), edge(1, SealBare), nil},
		"from before the switch":          {edge(1, SealBare), edge(1, OpenBare), nil},
		"from after the switch":           {edge(1, OpenBare), edge(1, MixedOnly), nil},
		"with a replica's seed":           {edge(0, SealBare), edge(1, MixedOnly), ErrDeadTicket},
		"without the secret":              {edge(0, MixedOnly), edge(1, MixedOnly), ErrDeadTicket},
		"when one replica lies":           {edge(0, SealBare), edge(1, MixedOnly, SealBare), ErrDeadTicket},
	} {
		ticket, _ := c.sealer.Issue(now, &Holder{Name: "gw", Expires: now + 1}, new(Keys), random)
		if err := c.opener.openTicket(now, ticket, new(Request)); !errors.Is(err, c.want) {
			t.Errorf("a ticket %s gave %v, want %v", name, err, c.want)
		}
	}
}
