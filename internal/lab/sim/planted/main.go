// Command planted shows that the simulator can fail. It builds the product once
// with each of a list of bugs, changing no file, and requires that the
// simulator's tests catch it, with a story or seed that passes without the bug.
// Run it from the module's root:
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
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

var (
	run   = flag.String("run", "", "the simulator's tests to run; TestSeeds leaves out the stories")
	seeds = flag.String("seeds", "20000", "how many seeds may be tried")
)

// allBugs returns every bug. Those of the table come last.
func allBugs() []bug {
	return slices.Concat(bugs, mqttBugs, groupBugs, crewBugs, moveBugs, forkBugs, withUnitBugs(splitBugs, splitUnitBugs), historyBugs, readerBugs, expiryBugs,
		orderBugs, kafkaBugs, questionBugs, withUnitBugs(regroupBugs, regroupUnitBugs),
		withUnitBugs(nil, unitBugs), sleepBugs, growthBugs, spaceBugs, withUnitBugs(voucherBugs, voucherUnitBugs), tableBugs)
}

func main() {
	flag.Parse()
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	caught, missed := 0, 0
	all := allBugs()
	for i, b := range all {
		if !strings.Contains(b.name, strings.Join(flag.Args(), " ")) {
			continue
		}
		// The stories go first, since the seeds take minutes to miss a bug.
		sim := []string{"./internal/lab/sim", "-seeds", *seeds}
		tests, find := [][]string{slices.Concat(sim, []string{"-skip", "TestSeeds|AlwaysRunsTheSame"}), slices.Concat(sim, []string{"-run", "TestSeeds"})}, brokenPromise
		if *run != "" {
			tests = [][]string{slices.Concat(sim, []string{"-run", *run})}
		}
		if i >= len(all)-len(tableBugs) {
			tests, find = [][]string{modelTest("TestAgainstModel")}, modelDiffers
		}
		if test := slices.Concat(voucherUnitBugs[b], splitUnitBugs[b], regroupUnitBugs[b], unitBugs[b]); test != nil {
			tests, find = [][]string{test}, testFails(test)
		}
		group.Go(func() error {
			evidence, err := try(b, tests, find)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				missed++
				fmt.Printf("MISSED %s: %v\n", b.name, err)
			} else {
				caught++
				fmt.Printf("caught %s\n       %s\n", b.name, evidence)
			}
			return nil
		})
	}
	_ = group.Wait() // misses are counted, not returned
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

// A catch is a failure that was seen with a bug in place.
type catch struct {
	evidence string
	again    []string // the go command's arguments that run just what failed
}

var (
	promiseFailure = regexp.MustCompile(`(?s)--- FAIL: (\S+).*?((?:seed (\d+): )?at [0-9.hmµs]+: [^\n]{0,150})`)
	modelFailure   = regexp.MustCompile(`(?s)--- FAIL: (\S+).*?\[rapid\] ((?:failed|panic) after [^\n]{0,150}).*?(-rapid.seed=\d+)`)
)

// brokenPromise finds a broken promise in the output of the simulator's tests.
// A build error, or a rare path that went unvisited, does not count.
func brokenPromise(out string) (catch, bool) {
	found := promiseFailure.FindStringSubmatch(out)
	if found == nil {
		return catch{}, false
	}
	test, seed := found[1], found[3]
	again := []string{"test", "-vet=off", "./internal/lab/sim", "-run", "^" + test + "$"}
	if test == "TestSeeds" {
		again = []string{"run", "./cmd/harrowgate-sim", "-first", seed, "-seeds", "1"}
	}
	return catch{test + ": " + found[2], again}, true
}

// modelDiffers is the same for the model test.
func modelDiffers(out string) (catch, bool) {
	found := modelFailure.FindStringSubmatch(out)
	if found == nil {
		return catch{}, false
	}
	return catch{found[1] + ": " + found[2], slices.Concat([]string{"test", "-vet=off"}, modelTest(found[1]), found[3:])}, true
}

func modelTest(name string) []string {
	return []string{"./session", "-run", name, "-rapid.nofailfile", "-rapid.shrinktime=0"}
}

func try(b bug, tests [][]string, find func(out string) (catch, bool)) (evidence string, err error) {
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
	var out string
	var c catch
	ok := false
	for i := 0; i < len(tests) && !ok; i++ {
		out, _ = goCommand(append([]string{"test", "-vet=off", "-failfast", "-overlay", overlay}, tests[i]...))
		c, ok = find(out)
	}
	if !ok {
		return "", fmt.Errorf("no promise was seen to break:\n%.600s", out)
	}
	if _, err := goCommand(c.again); err != nil {
		return "", fmt.Errorf("%s\nbut this fails without the bug too: go %s", c.evidence, strings.Join(c.again, " "))
	}
	return c.evidence, nil
}

func goCommand(args []string) (output string, err error) {
	out, err := exec.CommandContext(context.Background(), "go", args...).CombinedOutput()
	return string(out), err
}
