package main

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/rpc"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/plugin/tan"
	sm "github.com/lni/dragonboat/v4/statemachine"
)

// dragonboat is a library with no client protocol, so the load runs inside one
// of the servers, unless tls is set. The harness steers it over net/rpc.
type dragonboatPeer struct{ sessions, tls bool }

const shard = 1

// dragonboat reads these from its working directory. By default it keeps 4,096
// sessions and queues 2,048 proposals, too few for W2 and W3.
var dragonboatSettings = map[string]string{
	"dragonboat-hard-settings.json": `{"LRUMaxSessionCount": 65536}`,
	"dragonboat-soft-settings.json": `{"IncomingProposalQueueLength": 65536, "SendQueueLength": 16384, "ReceiveQueueLength": 16384}`,
}

// counter is the state machine: it counts writes and drops their payloads.
// It is the concurrent kind, the one that dragonboat can apply in batches.
type counter struct{ n atomic.Uint64 }

func (c *counter) Lookup(any) (any, error)       { return int64(c.n.Load()), nil }
func (c *counter) PrepareSnapshot() (any, error) { return c.n.Load(), nil }
func (c *counter) Close() error                  { return nil }

func (c *counter) Update(entries []sm.Entry) ([]sm.Entry, error) {
	for i := range entries {
		entries[i].Result = sm.Result{Value: c.n.Add(1)}
	}
	return entries, nil
}

func (c *counter) SaveSnapshot(n any, w io.Writer, _ sm.ISnapshotFileCollection, _ <-chan struct{}) error {
	return binary.Write(w, binary.BigEndian, n)
}

func (c *counter) RecoverFromSnapshot(r io.Reader, _ []sm.SnapshotFile, _ <-chan struct{}) error {
	var n uint64
	err := binary.Read(r, binary.BigEndian, &n)
	c.n.Store(n)
	return err
}

func serveDragonboat(args []string) error {
	if len(args) != 1 {
		return errors.New("usage: peers serve-dragonboat INDEX")
	}
	i, err := strconv.Atoi(args[0])
	if err != nil {
		return err
	}
	hostConfig := config.NodeHostConfig{NodeHostDir: "data", RaftAddress: peerAddr(i), RTTMillisecond: 10}
	hostConfig.Expert.LogDBFactory = tan.Factory
	host, err := dragonboat.NewNodeHost(hostConfig)
	if err != nil {
		return err
	}
	members := map[uint64]string{}
	for j := range replicas {
		members[uint64(j+1)] = peerAddr(j)
	}
	// etcd's default timing: a 100 ms heartbeat and a 1 s election timeout.
	err = host.StartConcurrentReplica(members, false, func(_, _ uint64) sm.IConcurrentStateMachine { return new(counter) },
		config.Config{ShardID: shard, ReplicaID: uint64(i + 1), HeartbeatRTT: 10, ElectionRTT: 100, CheckQuorum: true})
	if err != nil {
		return err
	}
	if err := rpc.Register(&Node{host: host}); err != nil {
		return err
	}
	l, err := net.Listen("tcp", clientAddr(i))
	if err != nil {
		return err
	}
	rpc.Accept(l)
	return nil
}

// Node is a dragonboat server's control interface.
type Node struct {
	host  *dragonboat.NodeHost
	load  workload
	conns [][]writer
}

// Plan is the argument of Node.Prepare.
type Plan struct {
	Load     workload
	Sessions bool
}

// Outcome is the reply of Node.Run.
type Outcome struct{ Result result }

// Leader names the server that leads.
func (n *Node) Leader(_ bool, leader *int) error {
	id, _, ok, err := n.host.GetLeaderID(shard)
	if err == nil && !ok {
		err = errors.New("no leader")
	}
	*leader = int(id) - 1
	return err
}

// Stored counts the writes applied.
func (n *Node) Stored(_ bool, count *int64) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	v, err := n.host.SyncRead(ctx, shard, nil)
	*count, _ = v.(int64)
	return err
}

// Prepare gives every slot its own session: one allows one proposal in flight.
func (n *Node) Prepare(p Plan, _ *bool) (err error) {
	n.load = p.Load
	n.conns, err = connect(p.Load, 1000, func(int) (slots []writer, err error) {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		for range p.Load.Depth {
			session := n.host.GetNoOPSession(shard)
			if p.Sessions {
				if session, err = n.host.SyncGetSession(ctx, shard); err != nil {
					return nil, err
				}
			}
			slots = append(slots, func(ctx context.Context, _ uint64, payload []byte) error {
				_, err := n.host.SyncPropose(ctx, session, payload)
				if err == nil && p.Sessions {
					session.ProposalCompleted()
				}
				return err
			})
		}
		return slots, nil
	})
	return err
}

// Run runs the prepared load.
func (n *Node) Run(_ bool, o *Outcome) error {
	o.Result = generate(n.load, n.conns)
	return nil
}

func callNode(server int, method string, arg, reply any) error {
	c, err := rpc.Dial("tcp", clientAddr(server))
	if err != nil {
		return err
	}
	defer func() { _ = c.Close() }()
	return c.Call("Node."+method, arg, reply)
}

func (p *dragonboatPeer) start(c *cluster) error {
	for i := range replicas {
		if err := c.spawn(dragonboatSettings, "serve-dragonboat", strconv.Itoa(i)); err != nil {
			return err
		}
	}
	for i := range replicas {
		if err := eventually(func() error { _, err := p.stored(i); return err }); err != nil {
			return err
		}
	}
	return nil
}

func (p *dragonboatPeer) leader() (leader int, err error) {
	err = callNode(0, "Leader", true, &leader)
	return leader, err
}

// prepare puts the whole load in servers[0]: the leader, or in a failover a follower.
func (p *dragonboatPeer) prepare(w workload, servers []int) (func() (result, error), error) {
	if p.tls {
		return p.prepareTLS(w, servers[0])
	}
	return func() (result, error) {
		var o Outcome
		err := callNode(servers[0], "Run", true, &o)
		return o.Result, err
	}, callNode(servers[0], "Prepare", Plan{w, p.sessions}, new(bool))
}

func (p *dragonboatPeer) stored(server int) (n int64, err error) {
	err = callNode(server, "Stored", true, &n)
	return n, err
}
