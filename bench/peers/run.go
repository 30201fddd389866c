package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// run measures one workload on a fresh cluster and prints its record.
func run(args []string) error {
	fs := flag.NewFlagSet("run", flag.ExitOnError)
	peerName := fs.String("peer", "", fmt.Sprint(slices.Sorted(maps.Keys(peers))))
	loadName := fs.String("workload", "", fmt.Sprint(slices.Sorted(maps.Keys(workloads))))
	window := fs.Duration("window", 10*time.Second, "measured time, after the warm-up")
	conns := fs.Int("connections", 0, "connections, in place of the workload's")
	depth := fs.Int("depth", 0, "writes in flight on each connection, in place of the workload's")
	payload := fs.Uint("payload", 256, "bytes of each write")
	env := fs.String("server-env", "", "the servers' environment, such as 'GOMAXPROCS=8 GOGC=400'")
	logs := fs.Bool("logs", false, "copy the servers' logs to standard error")
	profiles := fs.String("profiles", "", "a folder for CPU profiles of the generator and of harrowgate's servers")
	harrowgate.flags(fs)
	if err := fs.Parse(args); err != nil {
		return err
	}
	p := peers[*peerName]
	w, ok := workloads[*loadName]
	if p == nil || !ok {
		return errors.New("unknown -peer or -workload; see peers run -h")
	}
	w.Window, w.Conns = *window, cmp.Or(*conns, w.Conns)
	w.Depth, w.Payload = cmp.Or(*depth, w.Depth), int(*payload)
	c, err := newCluster(strings.Fields(*env), *logs)
	if err != nil {
		return err
	}
	defer c.close()
	if err := p.start(c); err != nil {
		return fmt.Errorf("start: %w", err)
	}
	rec, err := measure(p, c, w, *profiles)
	if err != nil {
		return err
	}
	rec.Peer, rec.Workload = *peerName, *loadName
	return json.NewEncoder(os.Stdout).Encode(rec)
}

func measure(p peer, c *cluster, w workload, profiles string) (rec record, err error) {
	leader, err := p.leader()
	if err != nil {
		return rec, fmt.Errorf("find leader: %w", err)
	}
	servers := []int{leader} // the leader first
	for i := 1; i < replicas; i++ {
		servers = append(servers, (leader+i)%replicas)
	}
	happen, err := w.Event.stage(p, c, servers)
	if err != nil {
		return rec, err
	}
	// Clients keep off the server that suffers, so that no figure holds reconnection time.
	if w.failover() {
		servers = servers[1:]
	} else if w.Event != noEvent {
		servers = servers[:replicas-1]
	}
	load, err := p.prepare(w, servers)
	if err != nil {
		return rec, fmt.Errorf("prepare: %w", err)
	}
	if now, err := p.leader(); err != nil || now != leader {
		return rec, errors.Join(fmt.Errorf("the leader moved from %d to %d before the load", leader, now), err)
	}

	happened := make(chan error, 1)
	time.AfterFunc(startUp+eventAt, func() { happened <- happen() })
	defer profile(profiles, leader, w.Window)()
	serverCPU, clientCPU := c.cpuSeconds(), cpuSeconds(os.Getpid())
	if rec.result, err = load(); err != nil {
		return rec, fmt.Errorf("load: %w", err)
	}
	if rec.Acked == 0 {
		return rec, fmt.Errorf("no write was acknowledged; the first error was %q", rec.FirstError)
	}
	if millions := float64(rec.Acked) / 1e6; millions > 0 && w.Event == noEvent {
		rec.ServerCPUPerM = (c.cpuSeconds() - serverCPU) / millions
		rec.ClientCPUPerM = (cpuSeconds(os.Getpid()) - clientCPU) / millions
	}
	if err := <-happened; err != nil {
		return rec, fmt.Errorf("event: %w", err)
	}
	rec.PeakRSSMiB = c.peakRSSMiB()
	if err := eventually(func() (err error) { rec.Stored, err = p.stored(servers[0]); return err }); err != nil {
		log.Printf("count stored writes: %v", err)
		rec.Stored = -1
	}
	rec.Notes = map[string]float64{}
	if n, ok := p.(interface{ addNotes(map[string]float64) }); ok {
		n.addNotes(rec.Notes)
	}
	if w.Event != noEvent {
		rec.Notes["longest gap ms at the event"] = float64(rec.EventGapMs)
	}
	if w.Event != noEvent && !w.failover() {
		rec.Notes["p99 ms before the event"], rec.Notes["p99 ms after the event"] = rec.P99Before, rec.P99After
	}
	if rec.P99During > 0 {
		rec.Notes["p99 ms during the event"] = rec.P99During
	}
	return rec, nil
}
