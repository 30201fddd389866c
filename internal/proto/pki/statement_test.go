package pki

import (
	"errors"
	"testing"
	"time"
)

// succession returns a node of a cluster, and a function that issues for that cluster's successor.
func succession(t testing.TB) (parent *Credential, issue func(Identity) *Credential) {
	authority, err := NewAuthority(false)
	if err == nil {
		parent, err = authority.Issue(Identity{Name: "replica-0", Role: RoleReplica})
	}
	if err != nil {
		t.Fatal(err)
	}
	return parent, func(id Identity) *Credential {
		c, err := authority.For([16]byte{2}).IssueFor(time.Nanosecond, id)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
}

func TestOnlyTheAuthoritysStatementReplacesACluster(t *testing.T) {
	parent, issue := succession(t)
	_, issueElsewhere := succession(t)
	edge := func(replaces ...[16]byte) Identity {
		return Identity{Name: "edge-0", Role: RoleEdge, Replaces: replaces}
	}
	statement := issue(edge([16]byte{9}, parent.Cluster)).Statement() // which has expired
	for _, form := range [][]byte{statement, statementDER(statement)} {
		if successor, err := parent.ReplacedBy(form); err != nil || successor != [16]byte{2} {
			t.Errorf("it is replaced by %x: %v", successor, err)
		}
	}
	for what, statement := range map[string][]byte{
		"a rehearsal's certificate":   issue(edge()).Statement(),
		"one about another cluster":   issue(edge([16]byte{9})).Statement(),
		"one of another authority":    issueElsewhere(edge(parent.Cluster)).Statement(),
		"the cluster's own":           parent.Statement(),
		"bytes that are no statement": []byte("stop"),
	} {
		if _, err := parent.ReplacedBy(statement); !errors.Is(err, ErrNoStatement) {
			t.Errorf("%s: %v", what, err)
		}
	}
	if err := (Identity{Name: "meter", Role: RoleGateway, Replaces: [][16]byte{parent.Cluster}}).Validate(); err == nil {
		t.Error("a gateway's certificate may replace a cluster")
	}
}

func FuzzReplacedBy(f *testing.F) {
	parent, issue := succession(f)
	f.Add(statementDER(issue(Identity{Name: "edge-0", Role: RoleEdge, Replaces: [][16]byte{{9}}}).Statement()))
	f.Fuzz(func(t *testing.T, statement []byte) {
		if _, err := parent.ReplacedBy(statement); err == nil {
			t.Error("the authority has made no statement about this cluster")
		}
	})
}
