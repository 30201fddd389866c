package registry

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/pki"
)

func TestFollowersAreToldOnceAndInPieces(t *testing.T) {
	c := Folder{dir: t.TempDir()}
	record := func(grants ...Grant) {
		t.Helper()
		if err := os.MkdirAll(c.file(""), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := c.Record(grants); err != nil {
			t.Fatal(err)
		}
	}
	var told RegisterMark
	tell := func() (names []string, pieces int) {
		t.Helper()
		err := c.Followers(told, func(from uint64, to RegisterMark, grants []Grant) error {
			if from != 0 && from != told.Size {
				t.Errorf("a piece begins at %d, after one that ended at %d", from, told.Size)
			}
			for _, g := range grants {
				names = append(names, fmt.Sprint(g.Name, g.Follow))
			}
			told, pieces = to, pieces+1
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return names, pieces
	}

	record(Grant{Name: "meter", Role: pki.RoleGateway, Topics: []string{`,"follow":[`}})
	if found, err := c.HasFollowers(); found || err != nil {
		t.Errorf("a register without followers gives %t, %v", found, err)
	}
	fleet := make([]Grant, 3000)
	for i := range fleet {
		fleet[i] = Grant{Name: fmt.Sprint("gw-", i), Role: pki.RoleGateway, Follow: []string{"commands/"}}
	}
	record(fleet...)
	if names, pieces := tell(); len(names) != len(fleet) || pieces < 2 {
		t.Errorf("%d followers were told of in %d pieces", len(names), pieces)
	}
	if names, _ := tell(); names != nil {
		t.Errorf("%d followers were told of again", len(names))
	}
	record(Grant{Name: "gw-1", Role: pki.RoleGateway}, Grant{Name: "gw-2", Role: pki.RoleConsumer}, Grant{Name: "other", Role: pki.RoleGateway})
	if names, _ := tell(); !slices.Equal(names, []string{"gw-1[]"}) {
		t.Errorf("after a rotation without prefixes the cluster was told %q", names)
	}
	told.Hash++ // as if another copy of the folder had told it
	if names, _ := tell(); len(names) != len(fleet)+1 {
		t.Errorf("%d grants were told of to a cluster that knew another register", len(names))
	}
}
