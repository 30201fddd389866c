package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/prometheus/procfs"
)

const replicas = 5

// The ports lie below the ephemeral range.
func clientAddr(i int) string { return fmt.Sprintf("127.0.0.1:%d", 24100+i) }
func peerAddr(i int) string   { return fmt.Sprintf("127.0.0.1:%d", 24200+i) }

// A cluster owns the server processes of one run and their data.
type cluster struct {
	dir   string
	logs  bool
	env   []string
	procs []*exec.Cmd  // those that spawn started
	pids  []int        // of every server: the replicas in order, then any others
	stop  func() error // ends the servers that a peer started by itself
}

func newCluster(env []string, logs bool) (*cluster, error) {
	dir, err := os.MkdirTemp("", "peers-data-")
	return &cluster{dir: dir, env: env, logs: logs, stop: func() error { return nil }}, err
}

// spawn starts this binary as a server, in a fresh directory that holds files.
func (c *cluster) spawn(files map[string]string, args ...string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return c.run(files, exec.Command(self, args...))
}

// run is spawn for any program. cmd.Env is added to the environment.
func (c *cluster) run(files map[string]string, cmd *exec.Cmd) error {
	cmd.Env = slices.Concat(os.Environ(), cmd.Env, c.env)
	cmd.Dir = filepath.Join(c.dir, strconv.Itoa(len(c.procs)))
	if err := os.Mkdir(cmd.Dir, 0o700); err != nil {
		return err
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(cmd.Dir, name), []byte(text), 0o600); err != nil {
			return err
		}
	}
	if c.logs {
		cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	c.procs, c.pids = append(c.procs, cmd), append(c.pids, cmd.Process.Pid)
	return nil
}

func (c *cluster) signal(i int, sig syscall.Signal) error { return syscall.Kill(c.pids[i], sig) }

func (c *cluster) close() {
	for _, p := range c.procs {
		_ = p.Process.Kill()
		_ = p.Wait()
	}
	if err := errors.Join(c.stop(), os.RemoveAll(c.dir)); err != nil {
		log.Printf("clean up: %v", err)
	}
	syscall.Sync() // keep this run's write-back out of the next run
}

func (c *cluster) cpuSeconds() (sum float64) {
	for _, pid := range c.pids {
		sum += cpuSeconds(pid)
	}
	return sum
}

func (c *cluster) peakRSSMiB() (peak int64) {
	for _, pid := range c.pids {
		if proc, err := procfs.NewProc(pid); err == nil {
			status, _ := proc.NewStatus() // zero for one that has ended
			peak = max(peak, int64(status.VmHWM>>20))
		}
	}
	return peak
}

// cpuSeconds returns a process's user plus system time, or 0 if it has ended.
func cpuSeconds(pid int) float64 {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return stat.CPUTime()
}
