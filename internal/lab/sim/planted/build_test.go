package main

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/slow"
)

// A bug can still fit its source and name something that has gone. If it is in the shared build, no other bug can then be tried.
func TestEveryBugCompiles(t *testing.T) {
	slow.Skip(t)
	t.Chdir("../../../..")
	compile := func(what string, in *build, packages ...string) {
		args := append([]string{"build", "-overlay", filepath.Join(in.dir, "overlay.json")}, packages...)
		if out, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", what, err, out)
		}
	}
	var packages []string
	for _, b := range allBugs() {
		pkg := "./" + filepath.Dir(b.file)
		if d, _ := detourOf(".", b); d != nil {
			packages = append(packages, pkg)
			continue
		}
		_, wrong, err := plant(".", b)
		if err != nil {
			t.Fatal(err)
		}
		own, err := newBuild(t.TempDir(), map[string]string{b.file: wrong})
		if err != nil {
			t.Fatal(err)
		}
		compile(b.name, own, pkg)
	}
	shared, err := sharedBuild(t.TempDir(), allBugs())
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(packages)
	compile("the shared build", shared, slices.Compact(packages)...)
}
