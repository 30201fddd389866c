package salvaged_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvaged"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func replicaOf(a *pki.Authority, history config.ID) *pki.Credential {
	group := wire.Group{Index: 1, Count: 2, ID: history}
	return must(a.Issue(pki.Identity{Name: pki.ReplicaNameIn(group, 0), Role: pki.RoleReplica, Group: group}))
}

func TestABookKeepsTheLatestHistoryThroughARestart(t *testing.T) {
	authority, dir, first := must(pki.NewAuthority(false)), t.TempDir(), config.ID{1}
	second := config.NextHistory(first)
	third, own := config.NextHistory(second), replicaOf(authority, first)
	book := must(salvaged.Open(dir, own))
	for _, history := range []config.ID{second, third, second, first} {
		if err := errors.Join(book.Add(must(replicaOf(authority, history).StateHistory())), book.Save()); err != nil {
			t.Fatal(err)
		}
	}
	book = must(salvaged.Open(dir, own))
	if book.Check(1, first) == nil || book.Check(1, second) == nil {
		t.Error("an earlier history passes")
	}
	if err := errors.Join(book.Check(1, third), book.Check(1, config.NextHistory(third)), book.Check(0, first)); err != nil {
		t.Error(err)
	}

	file := filepath.Join(dir, salvaged.FileName)
	saved := must(os.ReadFile(file))
	for cut := 1; cut < len(saved); cut += 50 {
		if err := os.WriteFile(file, saved[:cut], 0o600); err != nil {
			t.Fatal(err)
		}
		if book, err := salvaged.Open(dir, own); err == nil || book.Check(1, first) != nil {
			t.Errorf("the first %d bytes of the file count: %v", cut, err)
		}
	}
}

func TestOnlyACertifiedReplicaOfTheClusterCanReplaceAHistory(t *testing.T) {
	authority, first := must(pki.NewAuthority(false)), config.ID{1}
	later := wire.Group{Index: 1, Count: 2, ID: config.NextHistory(first)}
	spare := must(authority.Issue(pki.Identity{Name: "spare-0", Role: pki.RoleSpare, Spare: &pki.Spare{Peer: "127.0.0.1:1", Link: "127.0.0.1:2"}}))
	for who, statement := range map[string][]byte{
		"another authority":  must(replicaOf(must(pki.NewAuthority(false)), later.ID).StateHistory()),
		"a rehearsal":        must(replicaOf(authority.For(config.ID{9}), later.ID).StateHistory()),
		"an edge":            must(must(authority.Issue(pki.Identity{Name: "edge-0", Role: pki.RoleEdge, Group: later})).StateHistory()),
		"a spare":            must(must(spare.Seated(pki.Seat{Group: later})).StateHistory()),
		"another message":    must(replicaOf(authority, later.ID).Sign("another purpose", nil)),
		"a bare certificate": replicaOf(authority, later.ID).Statement(),
	} {
		if book := salvaged.New(replicaOf(authority, first)); book.Add(statement) == nil || book.Check(1, first) != nil {
			t.Errorf("the word of %s counts", who)
		}
	}
}

// The replica was down throughout a rotation, so the statement looks to it like any stranger's.
func TestAReplicaOfARetiredAuthorityLearnsThatItsGroupWasSalvaged(t *testing.T) {
	old, first := must(pki.NewAuthority(false)), config.ID{1}
	book, present := salvaged.New(replicaOf(old, first)), must(old.Rotate()).At(pki.Rotation{})
	knownbug.Expect(t, book.Add(must(replicaOf(present, config.NextHistory(first)).StateHistory())))
}
