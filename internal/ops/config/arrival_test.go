package config

import (
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAPrimaryKeepsToTheRulesForHostsAndSites(t *testing.T) {
	book, err := Replica{Dir: t.TempDir(), Credential: new(pki.Credential), Peers: []string{"a0:1", "b0:1", "c0:1"}}.OpenBook()
	if err == nil {
		err = book.Settle(0, Residence{Since: 1, Peer: "d0:1", Link: "d0:2"})
	}
	if err != nil {
		t.Fatal(err)
	}
	sites := map[string]string{"a0": "a", "b0": "b", "b1": "b", "c0": "c", "c1": "c", "d0": "d", "d1": "d"}
	for host, want := range map[string]string{"a0": "<nil>", "b1": "<nil>", "unlisted": "<nil>", "c1": "site c", "d0": "has replica 0", "d1": "site d"} {
		if err := book.CheckArrival(1, host+":1", sites); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("a move to %s gets %v, not %s", host, err, want)
		}
	}
}
