package test

import (
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestASecondSalvageKnowsNothingOfTheFirstSuccessor(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Dir: t.TempDir()})
	credential := c.gateway("meter").register(1).credential
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill))
	secondDir := filepath.Join(t.TempDir(), "second")
	c.command([]string{"salvage", "0", "--out", secondDir})
	firstDir, _ := c.salvaged("0")

	first := c.launchSuccessor(firstDir)
	first.ready()
	g := first.gatewayWith(credential, 0).register(1)
	acknowledged := g.write(1, "one", wire.Applied)
	first.must(first.Close())

	second := c.launchSuccessor(secondDir)
	second.ready()
	other := second.gateway("other").register(1)
	for n := range uint64(10) {
		if other.write(n+1, "more", wire.Applied).Commit == acknowledged.Commit {
			t.Errorf("both successors used commit number %d", acknowledged.Commit)
		}
	}
	again := second.gatewayWith(credential, 0)
	again.session = g.session
	a := again.insist(again.writes(1, "one"))
	if again.expectResult(a, wire.SessionEnded); a.Known {
		t.Errorf("a write that the first successor acknowledged got the receipt %+v from the second", a.Receipt)
	}
}
