//go:build linux

// Command commands measures what a broadcast costs a cluster, and its other writers. It starts two groups with each role
// on cores of its own, and runs a drill against them while further gateways write to each group, and get urgent commands.
// The arguments after the flags are the drill's. run.sh has the usual ones.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

const groups, replicas = 2, 3

var (
	servers = flag.String("servers", "harrowgate", "the servers' executable, which must be of this checkout")
	driller = flag.String("drill", "harrowgate", "the load's executable")
	edges   = flag.Int("edges", 6, "")
	procs   = flag.Int("procs", 4, "GOMAXPROCS of each server")
	cores   = flag.String("cores", "0-3 4-7 8-19 20-31", "of group 0, group 1, the edges and the load")
	from    = flag.Duration("from", 8*time.Second, "when the broadcast begins, in the drill's time")
	until   = flag.Duration("until", 20*time.Second, "when the measurement ends")
	profile = flag.String("profile", "", "the `prefix` of files for the edges' profiles, from the broadcast's second second to its fifth")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	pins := strings.Fields(*cores)
	if len(pins) != 4 {
		return errors.New("-cores needs four lists")
	}
	work, err := os.MkdirTemp("", "commands-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(work) }()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	c, err := startPinned(ctx, work, pins)
	if err != nil {
		return err
	}
	defer func() { _ = c.Close() }()

	drill := exec.CommandContext(ctx, "taskset", slices.Concat([]string{"-c", pins[3], *driller, "drill", "--dir", c.Dir}, flag.Args())...)
	drill.Stdout = os.Stdout
	began, err := startDrill(drill)
	if err != nil {
		return err
	}
	if err := makeUneven(c); err != nil {
		return err
	}
	probes, err := startProbes(ctx, c)
	if err != nil {
		return err
	}
	var samples []sample
	for _, at := range []time.Duration{*from / 3, *from, *until} {
		time.Sleep(time.Until(began.Add(at)))
		if samples = append(samples, takeSample(c)); at == *from && *profile != "" {
			for i, e := range c.Config.Edges {
				go saveProfile(e.Metrics, fmt.Sprint(*profile, i))
			}
		}
	}
	probes.stop()
	err = drill.Wait()
	fmt.Println("before:", describe(samples[0], samples[1], probes))
	fmt.Println("during:", describe(samples[1], samples[2], probes))
	return err
}

func startPinned(ctx context.Context, work string, pins []string) (*local.Cluster, error) {
	script := fmt.Sprintf(`#!/bin/sh
case "$*" in */replica-0-*) cores=%s ;; */replica-*) cores=%s ;; *) cores=%s ;; esac
GOMAXPROCS=%d exec taskset -c $cores %s "$@"
`, pins[0], pins[1], pins[2], *procs, *servers)
	binary := filepath.Join(work, "node")
	if err := os.WriteFile(binary, []byte(script), 0o700); err != nil {
		return nil, err
	}
	return local.Start(ctx, local.Options{
		Binary: binary, Dir: filepath.Join(work, "cluster"), Groups: groups, Replicas: replicas, Edges: *edges,
		Commands: []string{"commands/", "$drill/broadcast/"}, DiskBudget: 1024 * config.MiB, Faults: *syncs > 0,
	})
}

// startDrill returns when the drill's clock began, which its first line of progress shows.
func startDrill(drill *exec.Cmd) (began time.Time, err error) {
	progress, err := drill.StderrPipe()
	if err != nil {
		return began, err
	}
	if err := drill.Start(); err != nil {
		return began, err
	}
	var said []string
	for lines := bufio.NewScanner(progress); lines.Scan(); said = append(said, lines.Text()) {
		var seconds int
		if _, err := fmt.Sscanf(lines.Text(), "%d of ", &seconds); err == nil {
			go func() {
				for lines.Scan() {
					fmt.Fprintln(os.Stderr, lines.Text())
				}
			}()
			return time.Now().Add(-time.Duration(seconds) * time.Second), nil
		}
	}
	return began, fmt.Errorf("the drill did not begin: %w: %s", drill.Wait(), strings.Join(said, "\n"))
}
