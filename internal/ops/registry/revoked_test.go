package registry

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
)

func TestARefusalCancelsOneRequest(t *testing.T) {
	c := Folder{dir: t.TempDir()}
	for _, step := range []struct {
		stage RevocationStage
		time  uint64
		want  string
	}{
		{RevocationAsked, 9, "[{gw 0 [9]}]"},
		{RevocationRefused, 9, "[]"},
		{RevocationAsked, 5, "[{gw 0 [5]}]"},
		{RevocationApplied, 5, "[{gw 5 []}]"},
		{RevocationAsked, 9, "[{gw 5 [9]}]"},
	} {
		if err := c.RecordRevocations(step.stage, []Revocation{{"gw", step.time}}); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(must(c.Revocations())); got != step.want {
			t.Fatalf("after %d in %s there is %s", step.time, step.stage, got)
		}
	}
}

func TestALastLineThatAnEditorLeftWithoutItsEndIsKept(t *testing.T) {
	const revocation, grant = "\"gw\"\t1800000000000000000", "gw\t{\"role\":\"gateway\"}"
	for cut, want := range []int{1, 0} {
		c := Folder{dir: t.TempDir()}
		if err := os.Mkdir(filepath.Join(c.dir, config.AuthorityFolder), config.FolderMode); err != nil {
			t.Fatal(err)
		}
		for file, line := range map[string]string{string(RevocationAsked): revocation, RegisterFile: grant} {
			if err := config.WritePrivate(c.file(file), []byte(line[:len(line)-cut])); err != nil {
				t.Fatal(err)
			}
		}
		for added := range 2 {
			grants, _, err := c.Grants(Page{})
			if revoked := must(c.Revocations()); err != nil || len(grants) != want+added || len(revoked) != want+added {
				t.Errorf("cut by %d, with %d more, there are %v and %v: %v", cut, added, grants, revoked, err)
			}
			if c.RecordRevocations(RevocationAsked, []Revocation{{"other", 1}}) != nil || c.Record([]Grant{{Name: "other", Lifetime: config.Duration{Duration: time.Hour}}}) != nil {
				t.Fatal("nothing can be added")
			}
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
