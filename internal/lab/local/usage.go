package local

import (
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what one node has consumed. It is read from /proc, so a running
// process shows as zero on other systems than Linux.
type Usage struct {
	Name       string        `json:"name"`
	CPU        time.Duration `json:"cpu_ns"`            // user and system, summed over its restarts
	Memory     uint64        `json:"memory_bytes"`      // resident now; 0 while it is down
	PeakMemory uint64        `json:"peak_memory_bytes"` // the most resident in its current run
}

// Usage reports on the replicas, then the edges.
func (c *Cluster) Usage() []Usage {
	var all []Usage
	for _, n := range c.nodes() {
		all = append(all, n.Usage())
	}
	return all
}

// Usage reports the node's CPU time and memory.
func (n *Node) Usage() Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	u := Usage{Name: n.Name, CPU: n.earlierCPU}
	if !n.process.running() {
		u.CPU += n.process.finalCPU()
		return u
	}
	// Errors mean that the process has just ended, which leaves nothing to add.
	proc, err := procfs.NewProc(n.process.cmd.Process.Pid)
	if err != nil {
		return u
	}
	if stat, err := proc.Stat(); err == nil {
		u.CPU += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := proc.NewStatus(); err == nil {
		u.Memory, u.PeakMemory = status.VmRSS, status.VmHWM
	}
	return u
}

// Waits returns, by thread id, how long each of the node's threads has been ready to run without getting a processor.
func (n *Node) Waits() map[int]time.Duration {
	waits := map[int]time.Duration{}
	threads, _ := procfs.AllThreads(n.PID()) // a node that is down has none
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			waits[thread.PID] = time.Duration(stat.WaitingNanoseconds)
		}
	}
	return waits
}

// finalCPU is the CPU time of a process that has ended, or 0 if there was none.
func (p *process) finalCPU() time.Duration {
	if p == nil {
		return 0
	}
	return p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
}
