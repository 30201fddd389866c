package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	simulator = "./internal/lab/sim"
	table     = "./session"
	// firstSeeds are tried before the stories. They catch most bugs, in a few seconds.
	firstSeeds = 60
	// sweeps matches the tests that run many seeds of one theme, and take most of the stories' time.
	sweeps = "Under(Random)?Faults"
	// keptOutput bounds the output that is searched for a failure.
	keptOutput = 1 << 20
)

// An attempt is one run of a package's test binary.
type attempt struct {
	pkg   string
	flags []string
	// failure matches output that counts as a catch. Its groups are the test, the evidence and perhaps a seed.
	failure *regexp.Regexp
}

var (
	// In the simulator only a broken promise counts, and not a rare path that went unvisited.
	promiseFailure = regexp.MustCompile(`(?m)^--- FAIL: (\S+).*\n(?: .*\n)*? .*?((?:seed (\d+): )?at [0-9.hmµs]+: .{0,150})`)
	modelFailure   = regexp.MustCompile(`(?s)--- FAIL: (\S+).*?\[rapid\] ((?:failed|panic) after [^\n]{0,150}).*?-rapid.seed=(\d+)`)
	testFailure    = regexp.MustCompile(`--- FAIL: (\S+).*\n\s*(\S.{0,150})()`)
)

func unitAttempt(pkg, tests string, failure *regexp.Regexp) attempt {
	flags := []string{"-test.run", tests}
	if pkg == table {
		flags = append(flags, "-rapid.nofailfile", "-rapid.shrinktime=0")
	}
	return attempt{pkg, flags, failure}
}

func simulate(flags ...string) attempt { return attempt{simulator, flags, promiseFailure} }

func simulateSeeds(first, count int) attempt {
	return simulate("-test.run", "^TestSeeds$", "-first", strconv.Itoa(first), "-seeds", strconv.Itoa(count))
}

// attemptsFor returns the tests that may catch a bug, the cheapest and likeliest first.
func attemptsFor(b bug, earlier catch) []attempt {
	if test := slices.Concat(shortWayBugs[b], voucherUnitBugs[b], splitUnitBugs[b], regroupUnitBugs[b], pathUnitBugs[b], siteUnitBugs[b], forgettingBugs[b], sleepUnitBugs[b], overloadBugs[b], unitBugs[b]); test != nil {
		return []attempt{unitAttempt(test[0], test[2], testFailure)}
	}
	if slices.Contains(tableBugs, b) {
		return []attempt{unitAttempt(table, "AgainstModel", modelFailure)}
	}
	if *run != "" {
		return []attempt{simulate("-test.run", *run, "-seeds", strconv.Itoa(*seeds))}
	}
	var list []attempt
	if earlier.test != "" {
		list = append(list, simulate().only(earlier))
	}
	for tests, family := range map[string][]bug{
		"Move": moveBugs, "Resize|Fork|Lineup": forkBugs, "Split": slices.Concat(splitBugs, regroupBugs), "Kafka": kafkaBugs, "Command": orderBugs,
		"ColdStart|Unreadable": unreadableBugs, "FillsAndForgets": receiptBugs, "Archive": archiveBugs, "Healing": healingBugs,
	} {
		if slices.Contains(family, b) {
			list = append(list, simulate("-test.run", tests))
		}
	}
	const notStories = "TestSeeds|AlwaysRunsTheSame|" + sweeps
	return append(list, simulateSeeds(1, firstSeeds), simulate("-test.short", "-test.skip", notStories), simulate("-test.skip", notStories),
		simulate("-test.run", sweeps), simulateSeeds(1+firstSeeds, max(0, *seeds-firstSeeds)))
}

// A catch is a failure that was seen with a bug in place.
type catch struct{ test, evidence, seed string }

// only returns an attempt that runs just what failed.
func (a attempt) only(c catch) attempt {
	a.flags = append(slices.Clone(a.flags), "-test.run", "^"+c.test+"$")
	if a.failure == modelFailure {
		a.flags = append(a.flags, "-rapid.seed", c.seed)
	} else if seed, err := strconv.Atoi(c.seed); err == nil && c.test == "TestSeeds" {
		return simulateSeeds(seed, 1)
	}
	return a
}

// search returns the first failure that a bug causes, having checked that the same test passes without it.
func search(ctx context.Context, b bug, attempts []attempt, buggy, sound *build) (catch, error) {
	var troubles []error
	for _, a := range attempts {
		if _, err := buggy.binary(ctx, a.pkg); err != nil {
			return catch{}, err
		}
		c, err := a.run(ctx, buggy, b.name)
		if c.test == "" {
			troubles = append(troubles, err)
			continue
		}
		if again, err := a.only(c).run(ctx, sound, ""); err != nil || again.test != "" {
			return c, errors.Join(fmt.Errorf("%s: %s\nbut it fails without the bug too", c.test, c.evidence), err)
		}
		return c, nil
	}
	return catch{}, errors.Join(errors.New("no promise was seen to break"), errors.Join(troubles...))
}

// run runs the tests on one core until the first catch. The error says why they failed in any other way.
func (a attempt) run(ctx context.Context, in *build, bugName string) (catch, error) {
	binary, err := in.binary(ctx, a.pkg)
	if err != nil {
		return catch{}, err
	}
	ctx, stop := context.WithTimeout(ctx, *patience)
	defer stop()
	cmd := exec.CommandContext(ctx, binary, a.flags...)
	cmd.Dir, cmd.Env = a.pkg, append(os.Environ(), switchVariable+"="+bugName)
	if a.pkg == simulator {
		cmd.Env = append(cmd.Env, "GOMAXPROCS=1", "GOGC=400")
	}
	pipe, err := cmd.StdoutPipe()
	if err != nil {
		return catch{}, err
	}
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		return catch{}, err
	}
	var out string
	for lines := bufio.NewReader(pipe); err == nil; {
		var line string
		if line, err = lines.ReadString('\n'); len(out) > keptOutput {
			continue
		}
		out += line
		if lines.Buffered() > 0 {
			continue
		}
		if found := a.failure.FindStringSubmatch(out); found != nil {
			stop()
			_ = cmd.Wait() // it has failed, or been stopped
			return catch{found[1], found[2], found[3]}, nil
		}
	}
	if err := cmd.Wait(); err != nil {
		return catch{}, fmt.Errorf("%s: %w\n%.400s", strings.Join(a.flags, " "), err, out)
	}
	return catch{}, nil
}
