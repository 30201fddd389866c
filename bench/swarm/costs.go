//go:build linux

package main

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"corvale.example/harrowgate/internal/lab/local"
)

// A role is the nodes that do one job.
type role struct {
	name    string
	nodes   []*local.Node
	metrics string // the address of the first
}

// rolesOf returns the primary, the backups and the edges.
func rolesOf(ctx context.Context, c *local.Cluster) ([]role, error) {
	first, err := c.Primary(ctx)
	if err != nil {
		return nil, err
	}
	primary := role{name: "primary", metrics: c.Config.Replicas[first].Metrics, nodes: []*local.Node{c.Replicas[first].Node}}
	backups := role{name: "backup", metrics: c.Config.Replicas[(first+1)%len(c.Replicas)].Metrics}
	for i := 1; i < len(c.Replicas); i++ {
		backups.nodes = append(backups.nodes, c.Replicas[(first+i)%len(c.Replicas)].Node)
	}
	return []role{primary, backups, {name: "edge", metrics: c.Config.Edges[0].Metrics, nodes: c.Edges}}, nil
}

// A cost is what the nodes of one role have used together.
type cost struct {
	processor time.Duration
	wakeUps   uint64 // of threads that had gone to sleep
}

func (r role) cost() (sum cost) {
	for _, node := range r.nodes {
		sum.processor += node.Usage().CPU
		threads, _ := procfs.AllThreads(node.PID()) // a node that has ended fails the run elsewhere
		for _, thread := range threads {
			if status, err := thread.NewStatus(); err == nil {
				sum.wakeUps += status.VoluntaryCtxtSwitches
			}
		}
	}
	return sum
}

// measure returns each role's cost in the measured time, and saves the profiles of that time.
func measure(ctx context.Context, o *options, roles []role, began time.Time) ([]cost, error) {
	sleepUntil := func(at time.Duration) {
		select {
		case <-ctx.Done():
		case <-time.After(at - time.Since(began)):
		}
	}
	sleepUntil(o.warmup)
	costs := make([]cost, len(roles))
	for i, r := range roles {
		costs[i] = r.cost()
	}
	saved := saveProfiles(ctx, o, roles)
	sleepUntil(o.warmup + o.length)
	for i, r := range roles {
		now := r.cost()
		costs[i] = cost{now.processor - costs[i].processor, now.wakeUps - costs[i].wakeUps}
	}
	return costs, saved()
}

// printLoads says how busy an average node of each role was.
func printLoads(o *options, roles []role, costs []cost) {
	for i, r := range roles {
		seconds := o.length.Seconds() * float64(len(r.nodes))
		fmt.Printf("each %s: %.2f%% of a core, %.0f wake-ups/s\n", r.name, 100*costs[i].processor.Seconds()/seconds, float64(costs[i].wakeUps)/seconds)
	}
}
