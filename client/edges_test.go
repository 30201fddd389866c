package client

import (
	"slices"
	"strconv"
	"testing"

	"corvale.example/harrowgate/internal/proto/pki"
)

func TestClientsOfALostEdgeSpreadAndTryEveryOther(t *testing.T) {
	addrs := make([]string, 12)
	for i := range addrs {
		addrs[i] = strconv.Itoa(i)
	}
	heirs := map[string]bool{}
	for range 400 {
		e, err := newEdges(addrs, nil, pki.RoleGateway, new(TLSTransport))
		if err != nil {
			t.Fatal(err)
		}
		e.current = slices.Index(e.order, 0)
		tried := map[string]bool{e.next(): true}
		heirs[e.addr()] = true
		for range addrs[1:] {
			tried[e.next()] = true
		}
		if len(tried) != len(addrs) {
			t.Fatalf("one round tried only %v", tried)
		}
	}
	if len(heirs) < len(addrs)-1 {
		t.Errorf("the first edge's clients all went to %v", heirs)
	}
}
