// Command planted shows that the simulator can fail. It runs the product with
// each of a list of bugs, changing no file, and requires that the simulator's
// tests catch it, with a story or seed that passes without the bug.
// Run it from the module's root:
//
//	go run ./internal/lab/sim/planted [-run TestSeeds] [-seeds N] [-earlier REPORT] [pattern of bugs' names]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	run      = flag.String("run", "", "the simulator's tests to run; TestSeeds leaves out the stories")
	seeds    = flag.Int("seeds", 20000, "how many seeds may be tried")
	report   = flag.String("earlier", "", "the output of an earlier run; whatever caught a bug then is tried first")
	patience = flag.Duration("timeout", 2*time.Hour, "the limit for one run of tests")
)

// allBugs returns every bug.
func allBugs() []bug {
	return slices.Concat(bugs, mqttBugs, groupBugs, crewBugs, moveBugs, forkBugs, withUnitBugs(splitBugs, splitUnitBugs), historyBugs, readerBugs, expiryBugs,
		withUnitBugs(orderBugs, shortWayBugs), kafkaBugs, questionBugs, withUnitBugs(regroupBugs, regroupUnitBugs),
		withUnitBugs(nil, unitBugs), withUnitBugs(sleepBugs, sleepUnitBugs), withUnitBugs(pathBugs, pathUnitBugs), postponeBugs, quietBugs, withUnitBugs(siteBugs, siteUnitBugs), growthBugs, spaceBugs, unreadableBugs, withUnitBugs(fenceBugs, forgettingBugs), withUnitBugs(voucherBugs, voucherUnitBugs), tableBugs, receiptBugs,
		archiveBugs, healingBugs, withUnitBugs(nil, overloadBugs))
}

func main() {
	flag.Parse()
	if err := tryAll(); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}

func tryAll() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	wanted, err := regexp.Compile(strings.Join(flag.Args(), " "))
	if err != nil {
		return err
	}
	earlier, err := readReport(*report)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	list := slices.DeleteFunc(allBugs(), func(b bug) bool { return !wanted.MatchString(b.name) })
	shared, err := sharedBuild(dir, list)
	if err != nil {
		return err
	}

	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	caught := 0
	for _, b := range list {
		group.Go(func() error {
			c, err := try(ctx, b, attemptsFor(b, earlier[b.name]), shared)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				caught++
				fmt.Printf("caught %s\n       %s: %s\n", b.name, c.test, c.evidence)
			} else if ctx.Err() == nil {
				fmt.Printf("MISSED %s: %v\n", b.name, err)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("%d caught, %d missed\n", caught, len(list)-caught)
	if caught < max(1, len(list)) {
		return errors.New("a bug was missed, or none has such a name")
	}
	return nil
}

// sharedBuild has every bug that a detour can switch on.
func sharedBuild(dir string, list []bug) (*build, error) {
	detours := map[string][]*detour{}
	for _, b := range list {
		if d, _ := detourOf(".", b); d != nil { // try reports the errors
			detours[b.file] = append(detours[b.file], d)
		}
	}
	files, err := withDetours(detours)
	if err != nil {
		return nil, err
	}
	return newBuild(dir, files)
}

func try(ctx context.Context, b bug, attempts []attempt, shared *build) (c catch, err error) {
	if d, _ := detourOf(".", b); d != nil {
		return search(ctx, b, attempts, shared, shared)
	}
	_, wrong, err := plant(".", b)
	if err != nil {
		return catch{}, err
	}
	own, err := newBuild(shared.dir, map[string]string{b.file: wrong})
	if err != nil {
		return catch{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(own.dir)) }()
	return search(ctx, b, attempts, own, shared)
}

var reportedCatch = regexp.MustCompile(`(?m)^caught (.*)\n +(\S+): (?:seed (\d+): )?`)

// readReport returns the catches in this program's output, by their bugs' names.
func readReport(path string) (map[string]catch, error) {
	catches := map[string]catch{}
	if path == "" {
		return catches, nil
	}
	text, err := os.ReadFile(path)
	for _, found := range reportedCatch.FindAllStringSubmatch(string(text), -1) {
		catches[found[1]] = catch{test: found[2], seed: found[3]}
	}
	return catches, err
}
