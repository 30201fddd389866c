package speedsim

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// These follow package replicaserver.
const (
	redialEvery = 50 * ms
	pulseEvery  = 200 * ms
	// A message of spreadBytes or more takes the stream of its channel that has the least waiting.
	spreadBytes = 4 << 10
	// Further messages are dropped while so many bytes wait for a stream.
	maxBacklog = 8 << 20
)

// These are at scale 1. No run fills the budget.
const (
	diskBudget      = 1 << 40
	checkpointBytes = 256 << 20
	// A job uses the disk for devicePiece bytes at a time, so that a long one shares it with others.
	devicePiece = 1 << 20
)

// A replicaHost runs one replica, and does for it what package replicaserver does.
type replicaHost struct {
	*machine
	index, replicas int
	store           *disk
	usage           usage // of the job that is running

	node    *replica.Node
	lanes   [vsr.Lanes]*lane
	peers   []*peer // nil while not connected
	applied vsr.Op
}

func newReplicaHost(w *world, index, replicas int) *replicaHost {
	r := &replicaHost{machine: newMachine(w, index), index: index, replicas: replicas}
	r.store = newDisk(vsr.Meta{Whole: true, Replicas: replicas}, w.scale, &r.usage)
	return r
}

func (r *replicaHost) wipe() { r.store = newDisk(vsr.Meta{}, r.w.scale, &r.usage) }

func (r *replicaHost) start() {
	w, p := r.w, r.spawn()
	r.peers, r.applied = make([]*peer, r.replicas), 0
	for i := range r.lanes {
		r.lanes[i] = &lane{host: r, process: p, core: core(1 + i)}
	}
	config := replica.Config{DiskBudget: diskBudget, Limits: broker.DefaultLimits(), Wall: w.wall, Witness: r.witness, Preferred: w.preferred}
	config.Index, config.Replicas, config.CheckpointBytes = r.index, r.replicas, int64(checkpointBytes*w.scale)
	config.Limits.Sessions, config.Limits.KeepBytes = w.scenario.TableCap, diskBudget/4
	config.Limits.Receipts = max(1024, int(float64(config.Limits.Receipts)*w.scale))
	config.Growth.Automatic, config.TableMemory = broker.FieldReceipts, func() int64 { return 16 << 30 }
	node := replica.New(config, r, r.store, r.store.open())
	r.node = node
	p.every(replica.TickInterval, func() {
		node.Tick()
		if err := node.Err(); err != nil {
			w.failf("replica %d stopped: %w", r.index, err)
		}
	})
	p.every(redialEvery, r.dialPeers)
	p.every(pulseEvery, func() {
		for i, peer := range r.peers {
			if peer != nil {
				node.Clock().HearWall(i, w.wall())
				node.Clock().Hear(w.replicas[i].count())
			}
		}
	})
}

// count returns what the replica tells its peers of the cluster's clock.
func (r *replicaHost) count() clock.Count {
	if r.node == nil {
		return clock.Count{}
	}
	return r.node.Clock().Told()
}

func (r *replicaHost) witness(e vsr.Entry, _ uint64) {
	r.applied = e.Op
	r.w.meter.noteApplied(&e)
	r.usage.applied.add(work{numbers: float64(e.Numbers), bytes: float64(e.Size())})
}

// Now implements replica.Host.
func (r *replicaHost) Now() time.Duration { return r.w.now }

// Random implements replica.Host.
func (r *replicaHost) Random() uint64 { return r.w.rand.Uint64() }

// A peer is the streams to another replica.
type peer struct {
	node    *replica.Node
	streams [vsr.Channels][]*stream
	turn    int
}

func (r *replicaHost) dialPeers() {
	for i, other := range r.w.replicas {
		if i != r.index && r.peers[i] == nil {
			r.dial(other)
		}
	}
}

func (r *replicaHost) dial(other *replicaHost) {
	from, to, peers, p := r.process, other.process, r.peers, &peer{node: other.node}
	c := connect(from, to, func() {
		peers[other.index] = nil
		to.enter(eventCost, func() { p.node.PeerDown(r.index) })
	})
	if c == nil {
		return
	}
	for channel := range vsr.Channels {
		for len(p.streams[channel]) == 0 || channel != vsr.ChannelControl && len(p.streams[channel]) < vsr.Streams {
			p.streams[channel] = append(p.streams[channel], c.stream(from, to))
		}
	}
	peers[other.index] = p
	p.streams[vsr.ChannelControl][0].send(1, func() { p.node.Formats().PeerUp(r.index, wire.LatestFormat) })
}

// Send implements replica.Host.
func (r *replicaHost) Send(to int, m vsr.Message) {
	p := r.peers[to]
	if lost := r.w.losesLargePackets; p == nil || lost != nil && m.Channel() != vsr.ChannelControl && lost(r, r.w.replicas[to]) {
		return
	}
	parts := vsr.Encode(m, vsr.MessageVersion)
	size := r.w.onWire(len(parts[0]), len(parts[0]))
	for _, entry := range parts[1:] {
		size += r.w.onWire(len(entry), vsr.HeaderSize)
	}
	streams := p.streams[m.Channel()]
	best := streams[0]
	if size >= spreadBytes {
		p.turn++
		best = streams[p.turn%len(streams)]
		for _, s := range streams {
			if s.backlog() < best.backlog() {
				best = s
			}
		}
	}
	if best.backlog() < maxBacklog {
		best.send(size, func() { p.node.Step(r.index, m) })
	}
}

// Run implements replica.Host.
func (r *replicaHost) Run(lane vsr.Lane, work, done func()) { r.lanes[lane].add(job{work, done}) }

// Spawn implements replica.Host.
func (r *replicaHost) Spawn(work, done func()) {
	(&lane{host: r, process: r.process, core: core(1 + vsr.Lanes)}).add(job{work, done})
}

type job struct{ work, done func() }

// A lane runs jobs in order, on a core of its own. A job's work is done at its start, and
// its end is reported when the processor and the disk would have finished that work.
type lane struct {
	host    *replicaHost
	process *process
	core    core
	jobs    fifo[job]
	busy    bool
}

func (l *lane) add(j job) {
	l.jobs.push(j)
	if !l.busy {
		l.busy = true
		l.host.w.after(0, l.begin)
	}
}

func (l *lane) begin() {
	r, w := l.host, l.host.w
	switch {
	case l.process.dead:
		return
	case l.process.paused:
		w.after(10*ms, l.begin)
		return
	}
	j := l.jobs.pop()
	r.usage = usage{}
	j.work()
	u := r.usage
	cost := eventCost + w.cost(u.applied.applyCost()+diskByteCost*float64(u.handled))
	w.at(r.finish(l.core, w.now, cost), func() { l.useDevice(u, j.done) })
}

func (l *lane) useDevice(u usage, done func()) {
	r, w := l.host, l.host.w
	piece := max(4<<10, int(devicePiece*w.scale))
	written, read := min(u.written, piece), min(u.read, piece)
	if written+read+u.syncs == 0 {
		l.end(done)
		return
	}
	u.written, u.read = u.written-written, u.read-read
	r.device = max(r.device, w.now) + lasts(written, r.diskRate()) + lasts(read, r.disk)
	if u.written+u.read > 0 {
		w.at(r.device, func() { l.useDevice(u, done) })
		return
	}
	end := r.device + time.Duration(u.syncs)*syncDelay
	if w.fitful && u.syncs > 0 {
		for hop := range core(syncHops) {
			end = r.runnable(kernelCores+hop, end)
		}
	}
	w.at(end, func() { l.end(done) })
}

func (l *lane) end(done func()) {
	l.process.enter(eventCost, done)
	l.busy = l.jobs.len() > 0
	if l.busy {
		l.begin()
	}
}

// A link is a connection between an edge and a replica.
type link struct {
	*connection
	up   *stream
	node *replica.Node
	edge *replica.Edge
}

// accept returns nil if the replica or the edge is not running.
func (r *replicaHost) accept(client *process, receive func(wire.Frame), closed func()) *link {
	server, l := r.process, &link{node: r.node}
	l.connection = connect(client, server, func() {
		client.later(0, closed)
		server.later(0, func() {
			if l.edge != nil {
				l.node.Disconnect(l.edge)
			}
		})
	})
	if l.connection == nil {
		return nil
	}
	down := l.stream(server, client)
	l.up = l.stream(client, server)
	l.up.send(1, func() {
		var err error
		l.edge, err = l.node.Connect(wire.LatestFormat, func(frame []byte) {
			down.send(r.w.onWire(len(frame), wire.BatchHeadSize), func() { receive(frame) })
		})
		if err != nil {
			r.w.failf("replica %d refused an edge: %w", r.index, err)
		}
	})
	return l
}

// send passes frames to the replica, and keeps them.
func (l *link) send(frames []byte) {
	w := l.up.w
	for len(frames) > 0 {
		frame, rest, err := wire.Split(frames, wire.MaxFrame)
		if frame == nil {
			w.failf("an edge sent a broken frame: %w", err)
		}
		frames = rest
		l.up.send(w.onWire(len(frame), wire.BatchHeadSize), func() {
			if err := l.node.Frame(l.edge, frame); err != nil {
				w.failf("a replica refused a frame: %w", err)
			}
		})
	}
}
