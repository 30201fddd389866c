package registry

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"corvale.example/harrowgate/internal/proto/pki"
)

// Two folders get the same register, and only one gets an index, now and then.
func TestTheIndexChangesNoAnswer(t *testing.T) {
	defer func(least, step int64) { leastIndexed, indexStep = least, step }(leastIndexed, indexStep)
	leastIndexed, indexStep = 1, 400
	name := rapid.StringMatching(`[ab]{1,3}`)
	plain, indexed, used := Folder{dir: t.TempDir()}, Folder{dir: t.TempDir()}, 0
	property := func(t *rapid.T) {
		must := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		for _, c := range []Folder{plain, indexed} {
			must(os.RemoveAll(c.file("")))
			must(os.Mkdir(c.file(""), 0o700))
		}
		lines, marks := []string{RegisterStart}, []RegisterMark{{}}
		for round := range 4 {
			for i, name := range rapid.SliceOfN(name, 0, 5).Draw(t, "names") {
				lines = append(lines, fmt.Sprintf(rapid.SampledFrom([]string{
					holdNote + "%[2]d %[1]s\n",
					"%s\t" + `{"role":"gateway","follow":["c/"],"issued":%d}` + "\n",
					"%s\t" + `{"role":"gateway","issued":%d}` + "\n",
					"%s\t" + `{"role":"consumer","issued":%d}` + "\r\n",
				}).Draw(t, "line"), name, 10*round+i+1))
			}
			if rapid.IntRange(0, 9).Draw(t, "edit") == 9 && len(lines) > 1 {
				lines = slices.Delete(lines, 1, 2)
			}
			for _, c := range []Folder{plain, indexed} {
				must(os.WriteFile(c.file(RegisterFile), []byte(strings.Join(lines, "")), 0o600))
			}
			if rapid.Bool().Draw(t, "index") {
				must(indexed.IndexRegister())
				must(indexed.readRegister(func(r *registerReader) error {
					if used++; r.index.Size != indexed.RegisterSize() {
						return fmt.Errorf("the index covers %d bytes of %d", r.index.Size, indexed.RegisterSize())
					}
					return nil
				}))
			}

			names, told := rapid.SliceOfNDistinct(name, 2, 3, rapid.ID).Draw(t, "asked"), rapid.SampledFrom(marks).Draw(t, "told")
			page := Page{names[0][1:], names[1][1:], rapid.IntRange(0, 3).Draw(t, "limit")}
			answers := func(c Folder) string {
				var text strings.Builder
				say := func(all ...any) { fmt.Fprintln(&text, all...) }
				say(c.Register(names))
				say(c.Grants(page))
				say(c.UnfinishedHolds())
				say(c.HasFollowers())
				say(c.Followers(told, func(from uint64, to RegisterMark, grants []Grant) error {
					say(from, to, grants)
					marks = append(marks, to)
					return nil
				}))
				related, err := c.RelatedGrants(names)
				found := map[uint64]pki.Role{}
				for _, g := range related {
					if slices.ContainsFunc(names, func(n string) bool { return strings.HasPrefix(n, g.Name) || strings.HasPrefix(g.Name, n) }) {
						found[g.Issued] = g.Role
					}
				}
				say(found, err)
				return text.String()
			}
			if got, want := answers(indexed), answers(plain); got != want {
				t.Fatalf("of the register\n%s\nthe index gives\n%s\nand a scan\n%s", strings.Join(lines, ""), got, want)
			}
		}
	}
	checkUntilIndexed(t, property, &used)
}

// checkUntilIndexed repeats the check, since a round may make no index by chance.
func checkUntilIndexed(t *testing.T, property func(*rapid.T), used *int) {
	t.Helper()
	for round := 0; round < 50 && *used == 0; round++ {
		rapid.Check(t, property)
	}
	if *used == 0 {
		t.Error("no index was made")
	}
}

func TestADamagedIndexIsNamedOrPassedOver(t *testing.T) {
	defer func(least int64) { leastIndexed = least }(leastIndexed)
	leastIndexed = 1
	c, fleet := Folder{dir: t.TempDir()}, make([]Grant, 500)
	for i := range fleet {
		fleet[i] = Grant{Name: fmt.Sprint("gw-", i), Role: pki.RoleGateway}
	}
	err := errors.Join(os.Mkdir(c.file(""), 0o700), c.Record(fleet), c.IndexRegister())
	whole, readErr := os.ReadFile(c.file(indexFile))
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	for at := 0; at < len(whole); at += 4096 {
		for _, damaged := range [][]byte{whole[:at], slices.Concat(whole[:at], make([]byte, 4096), whole[at+4096:])} {
			if err := errors.Join(os.Remove(c.file(indexFile)), os.WriteFile(c.file(indexFile), damaged, 0o600)); err != nil {
				t.Fatal(err)
			}
			grants, _, err := c.Grants(Page{})
			if err == nil && len(grants) != len(fleet) || err != nil && !strings.Contains(err.Error(), indexFile) {
				t.Errorf("damage at byte %d gave %d grants, and %v", at, len(grants), err)
			}
		}
	}
}
