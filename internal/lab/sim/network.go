package sim

import (
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A network knows which replicas cannot hear which.
type network struct {
	cut [vsr.MaxReplicas][vsr.MaxReplicas]bool // from, to
	// A choked replica's small messages get out, but not its entries or checkpoints.
	choked [vsr.MaxReplicas]bool
	// A narrow replica sends so many bytes of entries and checkpoints a second, and receives as many.
	narrow  [vsr.MaxReplicas]int
	out, in [vsr.MaxReplicas]time.Duration // when all that is queued will have passed
	far     [vsr.MaxReplicas]time.Duration // that each message to or from a replica is under way
	site    *siteFault                     // or nil
	// intercept, if set, sees each message between replicas, and may keep it back.
	intercept func(from, to int, m vsr.Message) (keep bool)
	// withholdCopy, if set, may keep back an edge's copy of a batch from a backup.
	withholdCopy func(from *edgeHost, to int) bool
}

// queue returns how long a message waits for lost packets and narrow links, and whether it arrives.
func (n *network) queue(now time.Duration, from, to int, m vsr.Message) (wait time.Duration, arrives bool) {
	stall, arrives := n.site.stall(from, to, m)
	if !arrives {
		return linkSilence, false
	}
	wait, arrives = n.squeeze(now, from, to, m)
	return stall + wait, arrives
}

func sizeOf(m vsr.Message) (size int) {
	for _, part := range vsr.Encode(m, vsr.MessageVersion) {
		size += len(part)
	}
	return size
}

// squeeze returns how long a message waits for narrow links, and whether they have room for it.
func (n *network) squeeze(now time.Duration, from, to int, m vsr.Message) (wait time.Duration, room bool) {
	if m.Channel() == vsr.ChannelControl || n.narrow[from] == 0 && n.narrow[to] == 0 {
		return 0, true
	}
	wait = max(n.out[from], n.in[to]) - now
	if wait > 2*time.Second {
		return wait, false
	}
	size := sizeOf(m)
	pass := func(free *time.Duration, rate int) time.Duration {
		if rate == 0 {
			return 0
		}
		*free = max(*free, now) + time.Duration(size)*time.Second/time.Duration(rate)
		return *free - now
	}
	return max(pass(&n.out[from], n.narrow[from]), pass(&n.in[to], n.narrow[to])), true
}

// sendProbe delivers a probe behind all that waits for a narrow link. The weather, which loses single messages, leaves it alone.
func (m *machine) sendProbe(to int, probe vsr.Message) {
	w := m.w
	if wait, room := w.network.queue(w.now, m.index, to, probe); room {
		w.self.after(wait+max(w.network.far[m.index], w.network.far[to]), func() {
			peer := m.find(to)
			peer.run(func() {
				if !peer.refuses(m) {
					peer.node.Step(m.index, probe)
				}
			})
		})
	}
}

// starve lets a process run for only a tenth of the time, for a while.
func (w *World) starve(p *process, d time.Duration) {
	for at := time.Duration(0); at < d; at += 100 * ms {
		w.self.after(at, func() { p.paused = true })
		w.self.after(at+90*ms, p.resume)
	}
}

// transmit delivers a message to a process zero, one or two times.
func (w *World) transmit(wx *weather, to *process, deliver func()) (lost bool) {
	if w.healed {
		to.after(w.upTo(wx.Delay), deliver)
		return false
	}
	if w.chance(wx.Loss) {
		return true
	}
	for again := true; again; again = w.chance(wx.Duplicate) {
		delay := w.upTo(wx.Delay)
		if w.chance(wx.Late) {
			delay += w.upTo(wx.Lateness)
		}
		to.after(delay, deliver)
	}
	return false
}

// A pipe runs things in a process in the order in which they were put in, as a
// stream or a lane does.
type pipe struct{ free time.Duration }

// put schedules f no sooner than delay from now, and returns how long from now that is.
func (p *pipe) put(to *process, delay time.Duration, f func()) time.Duration {
	p.free = max(p.free, to.w.now+delay)
	to.after(p.free-to.w.now, f)
	return p.free - to.w.now
}

// partition cuts the replicas apart in one of several shapes.
func (w *World) partition() {
	n := w.plan.Replicas
	order, size := w.rand.Perm(n), 1+w.rand.IntN(n/2)
	shape := pick(w.rand, "sides", "deaf", "mute", "bridge", "random")
	w.logf("partition %s: %v and %v", shape, order[:size], order[size:])
	w.count("partition: "+shape, 1)
	w.network.cut = [vsr.MaxReplicas][vsr.MaxReplicas]bool{}
	others := order[size:]
	if shape == "bridge" {
		others = others[1:]
	}
	for _, a := range order[:size] {
		for _, b := range others {
			w.network.cut[a][b] = shape != "deaf" && (shape != "random" || w.chance(0.5))
			w.network.cut[b][a] = shape != "mute" && (shape != "random" || w.chance(0.5))
		}
	}
}

// isolate cuts some replicas off from the rest, both ways.
func (w *World) isolate(side ...int) {
	var inside [vsr.MaxReplicas]bool
	for _, i := range side {
		inside[i] = true
	}
	for a := range inside {
		for b := range inside {
			w.network.cut[a][b] = inside[a] != inside[b]
		}
	}
}
