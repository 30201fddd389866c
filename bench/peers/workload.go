package main

import (
	"errors"
	"syscall"
	"time"
)

type workload struct {
	Conns   int
	Depth   int // most writes in flight on one connection
	Rate    int // writes a second in an open loop; 0 for a closed loop
	Event   event
	Window  time.Duration
	Payload int // bytes

	ClientRetries bool // by itself, so an attempt needs no time-out
}

// An event is what happens at eventAt.
type event uint8

const (
	noEvent event = iota
	killLeader
	freezeLeader
	handOver
	killFollower
	freezeFollower
	rebuildFollower // it is killed, and started again on an empty disk
	catchUp         // a consumer reads everything from the start
)

var workloads = map[string]workload{
	"W1":             {Conns: 2000, Depth: 1},
	"W2":             {Conns: 2000, Depth: 16},
	"W3-50k":         {Conns: 10000, Depth: 4, Rate: 50_000},
	"W3-150k":        w3(noEvent),
	"W4":             {Conns: 2000, Depth: 1, Event: killLeader},
	"leader-killed":  w3(killLeader),
	"leader-frozen":  w3(freezeLeader),
	"handover":       w3(handOver),
	"backup-killed":  w3(killFollower),
	"backup-frozen":  w3(freezeFollower),
	"backup-rebuilt": w3(rebuildFollower),
	"catch-up":       w3(catchUp),
	"overload":       {Conns: 16000, Depth: 16},
	"lone":           {Conns: 1, Depth: 1},
}

func w3(e event) workload { return workload{Conns: 10000, Depth: 4, Rate: 150_000, Event: e} }

// failover reports whether the leader is lost.
func (w workload) failover() bool { return w.Event == killLeader || w.Event == freezeLeader }

// An operator is a peer that can also stage the events that need more than a signal.
type operator interface {
	operate(e event, follower int) error
}

// stage returns the function that makes the event happen. The leader is
// servers[0], and its last follower is the one that suffers.
func (e event) stage(p peer, c *cluster, servers []int) (func() error, error) {
	leader, follower := servers[0], servers[len(servers)-1]
	signal := func(server int, sig syscall.Signal) (func() error, error) {
		return func() error { return c.signal(server, sig) }, nil
	}
	switch e {
	case noEvent:
		return func() error { return nil }, nil
	case killLeader:
		return signal(leader, syscall.SIGKILL)
	case freezeLeader:
		return signal(leader, syscall.SIGSTOP)
	case killFollower:
		return signal(follower, syscall.SIGKILL)
	case freezeFollower:
		return signal(follower, syscall.SIGSTOP)
	default:
		o, ok := p.(operator)
		if !ok {
			return nil, errors.New("this workload is written only for harrowgate")
		}
		return func() error { return o.operate(e, follower) }, nil
	}
}
