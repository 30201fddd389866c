// Command harrowgate-speedsim runs the simulator of speed.
//
//	go run ./cmd/harrowgate-speedsim -cases             # every built-in case, in a few lines each
//	go run ./cmd/harrowgate-speedsim primary-400mbit    # one case, or a scenario file, second by second
//	go run ./cmd/harrowgate-speedsim -seeds 100         # scenarios drawn from seeds
//	go run ./cmd/harrowgate-speedsim -replay 17         # one of those, second by second
//
// It exits with status 1 if a run violates a property, and with 2 if it cannot run.
package main

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/lab/speedsim"
)

// A seed runs at a smaller scale than a case, so that many can be run.
const (
	caseScale = 0.05
	seedScale = 0.02
)

var (
	options speedsim.Options
	cases   = flag.Bool("cases", false, "run every built-in case: "+strings.Join(speedsim.Cases(), ", "))
	seeds   = flag.Uint64("seeds", 0, "run the scenarios that so many seeds draw")
	first   = flag.Uint64("first", 1, "the first of those seeds")
	replay  = flag.Uint64("replay", 0, "run the scenario that this seed draws")
	reseed  = flag.Uint64("seed", 0, "draw a case's machines and traffic from this seed, and not from its own")
	show    = flag.Bool("show", false, "print each scenario's file, and do not run it")
	profile = flag.String("cpuprofile", "", "write a profile of the simulator itself to this file")
)

// A run is one scenario's file.
type run struct {
	name  string
	text  []byte
	scale float64
}

func main() {
	flag.Float64Var(&options.Scale, "scale", 0, fmt.Sprintf("the size of the fleet and the speed of the machines; %v for a case, and %v for a seed", caseScale, seedScale))
	flag.IntVar(&options.Replicas, "replicas", 5, "3 or 5")
	flag.IntVar(&options.Edges, "edges", 0, "how many edges; 10 at scale 1, and at least 5")
	flag.Parse()
	debug.SetGCPercent(200)
	violated, err := simulate()
	if err != nil {
		fmt.Fprintln(os.Stderr, "harrowgate-speedsim:", err)
		os.Exit(2)
	}
	if violated > 0 {
		os.Exit(1)
	}
}

func listRuns() (runs []run, err error) {
	names := flag.Args()
	if *cases {
		names = append(names, speedsim.Cases()...)
	}
	for _, name := range names {
		read := speedsim.CaseText
		if strings.HasSuffix(name, ".toml") {
			read = os.ReadFile
		}
		text, err := read(name)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run{name, text, caseScale})
	}
	if *replay != 0 {
		*first, *seeds = *replay, 1
	}
	for i := range *seeds {
		runs = append(runs, run{fmt.Sprint("seed ", *first+i), scenario.Compose(*first+i, scenario.Composition{}), seedScale})
	}
	if len(runs) == 0 {
		return nil, errors.New("name a case or a scenario file, or give -cases, -seeds or -replay; -help lists the cases")
	}
	return runs, nil
}

func (r run) simulate() (*speedsim.Report, error) {
	s, err := scenario.Parse(r.text)
	if err != nil {
		return nil, err
	}
	s.Seed = cmp.Or(*reseed, s.Seed)
	o := options
	o.Scale = cmp.Or(o.Scale, r.scale)
	return speedsim.Run(s, o)
}

func simulate() (violated int, err error) {
	runs, err := listRuns()
	if err != nil {
		return 0, err
	}
	if *show {
		for _, r := range runs {
			fmt.Printf("%s", r.text)
		}
		return 0, nil
	}
	if *profile != "" {
		file, err := os.Create(*profile)
		if err != nil {
			return 0, err
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return 0, err
		}
		defer pprof.StopCPUProfile()
	}
	began, violations := time.Now(), make([][]speedsim.Violation, len(runs))
	var running errgroup.Group
	running.SetLimit(runtime.GOMAXPROCS(0))
	for i, r := range runs {
		running.Go(func() error {
			report, err := r.simulate()
			if err != nil {
				return fmt.Errorf("%s: %w", r.name, err)
			}
			violations[i] = report.Violations
			_, err = os.Stdout.Write(describe(r, report, len(runs) == 1))
			return err
		})
	}
	err = running.Wait()
	return printTotals(violations, time.Since(began)), err
}

func describe(r run, report *speedsim.Report, alone bool) []byte {
	var out bytes.Buffer
	switch {
	case alone:
		report.Print(&out)
	case r.scale == caseScale:
		fmt.Fprintf(&out, "== %s\n", r.name)
		report.PrintSummary(&out)
	default:
		for _, v := range report.Violations {
			fmt.Fprintf(&out, "%s: %s\n", r.name, v)
		}
	}
	return out.Bytes()
}

func printTotals(violations [][]speedsim.Violation, took time.Duration) (violated int) {
	counts := map[speedsim.Property]int{}
	for _, run := range violations {
		seen := map[speedsim.Property]bool{}
		for _, v := range run {
			if !seen[v.Property] {
				seen[v.Property] = true
				counts[v.Property]++
			}
		}
		violated += min(1, len(run))
	}
	fmt.Printf("%d of %d runs violated a property: work %d, bystanders %d, recovery %d. They took %v.\n", violated, len(violations),
		counts[speedsim.Work], counts[speedsim.Bystanders], counts[speedsim.Recovery], took.Round(100*time.Millisecond))
	return violated
}
