// Command harrowgate-sim runs the deterministic simulator over a range of
// seeds, or replays one.
//
//	go run ./cmd/harrowgate-sim -seeds 100000
//	go run ./cmd/harrowgate-sim -replay 4711
//	go run ./cmd/harrowgate-sim -fingerprint -seeds 300
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/lab/sim"
)

// ballast is never touched, so it takes no memory. It spaces out the garbage collections
// of most runs, whose live heap is a few megabytes, and lets no large one grow much.
var ballast []byte

func main() {
	first := flag.Uint64("first", 1, "the first seed")
	seeds := flag.Int("seeds", 1000, "how many seeds to run")
	failures := flag.Int("failures", 10, "stop after this many failing seeds")
	limit := flag.Duration("for", 0, "start no more seeds after this long")
	replay := flag.Uint64("replay", 0, "run this seed alone, and print what happens")
	moves := flag.Bool("moves", false, "also move replicas to new machines; a seed then runs differently")
	focus := flag.String("focus", "", "make these themes dominate each run, such as mqtt,full-disk or any,any; a seed then runs differently.\n"+
		"The themes are "+strings.Join(sim.Themes(), ", ")+", and any, for which each seed draws one")
	fingerprint := flag.Bool("fingerprint", false, "print only a hash of each seed's whole run, to compare with that of another commit")
	profile := flag.String("cpuprofile", "", "write a profile of the sweep to this file")
	flag.Parse()
	ballast = make([]byte, runtime.GOMAXPROCS(0)*100<<20)
	debug.SetGCPercent(200)
	runtime.MemProfileRate = 0

	run := sim.Run
	if *moves {
		run = sim.RunWithMoves
	}
	if *focus != "" {
		names := strings.Split(*focus, ",")
		if *moves {
			names = append(names, "moves")
		}
		var err error
		if run, err = sim.Focused(names...); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(2)
		}
	}
	if *replay != 0 {
		if result := run(*replay, os.Stdout); result.Err != nil {
			fmt.Println("FAILED", result.Err)
			os.Exit(1)
		}
		return
	}
	if err := startProfile(*profile); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	if *limit > 0 {
		time.AfterFunc(*limit, stop)
	}
	if *fingerprint {
		printFingerprints(ctx, run, *first, *seeds)
		pprof.StopCPUProfile()
		return
	}
	start := time.Now()
	sum := sim.SweepUntil(ctx, func(seed uint64, trace io.Writer) sim.Result {
		result := run(seed, trace)
		if result.Err != nil { // at once, so that it can be traced while a long sweep goes on
			fmt.Printf("seed %d FAILED %v\n", seed, result.Err)
		}
		return result
	}, *first, *seeds, *failures)
	pprof.StopCPUProfile()
	runtime.KeepAlive(ballast)
	for _, path := range slices.Sorted(maps.Keys(sum.Paths)) {
		fmt.Printf("%12d  %s\n", sum.Paths[path], path)
	}
	fmt.Printf("%d seeds from %d, %d failed, %d steps a seed, %v\n",
		sum.Seeds, *first, len(sum.Failures), sum.Steps/max(1, sum.Seeds), time.Since(start).Round(time.Second))
	if len(sum.Failures) > 0 {
		os.Exit(1)
	}
}

// printFingerprints prints a line for each seed, in order. A seed that fails has a fingerprint like any other.
func printFingerprints(ctx context.Context, run func(uint64, io.Writer) sim.Result, first uint64, seeds int) {
	lines := make([]string, seeds)
	sum := sim.SweepUntil(ctx, func(seed uint64, _ io.Writer) sim.Result {
		result, hash := sim.Fingerprint(run, seed)
		lines[seed-first] = fmt.Sprintf("seed %d %016x passed=%t\n", seed, hash, result.Err == nil)
		return result
	}, first, seeds, seeds)
	fmt.Print(strings.Join(lines[:sum.Seeds], ""))
}

// startProfile starts a processor profile, unless path is empty.
func startProfile(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}
