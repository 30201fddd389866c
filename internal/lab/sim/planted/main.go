// Command planted shows that the simulator can fail. It builds the product once
// with each of a list of bugs, changing no file, and requires that the
// simulator's tests catch it. Run it from the module's root:
//
//	go run ./internal/lab/sim/planted [-run TestSeeds] [-seeds N] [part of a bug's name]
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	run   = flag.String("run", "", "the simulator's tests to run; TestSeeds leaves out the stories")
	seeds = flag.String("seeds", "20000", "how many seeds may be tried")
)

func main() {
	flag.Parse()
	caught, missed := 0, 0
	for i, b := range slices.Concat(bugs, tableBugs) {
		if !strings.Contains(b.name, strings.Join(flag.Args(), " ")) {
			continue
		}
		test, failure := []string{"./internal/lab/sim", "-run", *run, "-seeds", *seeds}, brokenPromise
		if i >= len(bugs) {
			test, failure = []string{"./session", "-run", "TestAgainstModel", "-rapid.nofailfile", "-rapid.shrinktime=0"}, modelDiffers
		}
		evidence, err := try(b, test, failure)
		if err != nil {
			missed++
			fmt.Printf("MISSED %s: %v\n", b.name, err)
			continue
		}
		caught++
		fmt.Printf("caught %s\n       %s\n", b.name, evidence)
	}
	fmt.Printf("%d caught, %d missed\n", caught, missed)
	if missed > 0 || caught == 0 {
		os.Exit(1)
	}
}

// plant returns the source file with the bug in it.
func plant(root string, b bug) (string, error) {
	source, err := os.ReadFile(filepath.Join(root, b.file))
	if err != nil {
		return "", err
	}
	if n := strings.Count(string(source), b.right); n != 1 {
		return "", fmt.Errorf("%s has the text to replace %d times, not once", b.file, n)
	}
	return strings.Replace(string(source), b.right, b.wrong, 1), nil
}

// brokenPromise matches a broken promise, and the test that found it. A build error,
// or a rare path that went unvisited, does not count.
var brokenPromise = regexp.MustCompile(`(?s)--- FAIL: (\S+).*?((?:seed \d+: )?at [0-9.hmµs]+: [^\n]{0,150})`)

// modelDiffers is the same for the model test.
var modelDiffers = regexp.MustCompile(`(?s)--- FAIL: (\S+).*?\[rapid\] ((?:failed|panic) after [^\n]{0,150})`)

func try(b bug, test []string, failure *regexp.Regexp) (evidence string, err error) {
	source, err := plant(".", b)
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	buggy, overlay := filepath.Join(dir, "buggy.go"), filepath.Join(dir, "overlay.json")
	mapping, err := json.Marshal(map[string]any{"Replace": map[string]string{b.file: buggy}})
	if err = errors.Join(err, os.WriteFile(buggy, []byte(source), 0o600), os.WriteFile(overlay, mapping, 0o600)); err != nil {
		return "", err
	}
	args := append([]string{"test", "-vet=off", "-failfast", "-overlay", overlay}, test...)
	out, _ := exec.CommandContext(context.Background(), "go", args...).CombinedOutput()
	found := failure.FindStringSubmatch(string(out))
	if found == nil {
		return "", fmt.Errorf("no promise was seen to break:\n%.600s", out)
	}
	return found[1] + ": " + found[2], nil
}
