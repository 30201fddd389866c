// Package clock keeps a replica's part of the cluster's times. It does no I/O.
//
// The date follows the median of the replicas' wall clocks, and can step either way.
//
// The clock, by which deadlines are judged, counts real time however wall clocks are set. Every
// replica and edge that knows it keeps counting it and tells the replicas, and the highest count holds.
// So it outlasts any fault that leaves one of them running and in reach. If no count survives, or most wall clocks
// say that more time has passed, nobody can tell how long the cluster was down. The next primary then starts the clock again, a
// wire.ClockJump later than the wall clocks suggest, and so ends every earlier deadline.
//
// The expiry clock is the clock without those jumps.
package clock

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

const (
	// Patience is how long a new primary that does not know the clock waits to be told it.
	// That allows an edge to connect again and to send two counts.
	Patience = time.Second

	// disputeBeyond is how far a count may be behind most wall clocks at a cold start. The log's lead may be off by half of that.
	disputeBeyond = 2 * broker.LeadTolerance

	// slewShare of the time that passes may be gained or lost to keep step with the date.
	slewShare = 10_000
	// brakeShare may be lost once the clock is half way to a new lead. The fastest oscillator among the nodes
	// sets the rate, and time daemons put up with one that is so much too fast.
	brakeShare = 2000
	// longestTick is the most that the time between two ticks counts for in a wait. In a longer one the node was frozen.
	longestTick = 50 * time.Millisecond
)

// A Count is a reading of the cluster's clock. The zero Count says that the clock is not known.
type Count struct {
	Clock   time.Duration // since 1970
	Skipped time.Duration // the sum of the clock's jumps
}

// CountOf returns the count in an edge's frame.
func CountOf(m wire.Clock) Count {
	return Count{time.Duration(m.Millis) * time.Millisecond, time.Duration(m.Skipped) * time.Millisecond}
}

// Millis returns the clock as entries and frames carry it.
func (c Count) Millis() uint64 { return uint64(c.Clock.Milliseconds()) }

// A Log is what a node's log says of the time.
type Log struct {
	Count                 // as of the last entry
	Lead    time.Duration // of the clock over the date
	Leading bool          // this node is the primary
	// Following says that it is a backup that has rejoined, and so applies entries as they are made.
	Following bool
	Cold      bool // no primary has dated an entry since the cluster started cold
}

// Config describes a Keeper.
type Config struct {
	Replicas int
	Wall     func() time.Time     // the machine's wall clock
	Elapsed  func() time.Duration // never goes back, and counts the machine's suspends
	Log      func() Log
}

// A Keeper is one replica's knowledge of the clock and the date. It is not safe for concurrent use.
type Keeper struct {
	config   Config
	calendar calendar

	known    bool
	origin   time.Duration // the clock when Config.Elapsed was 0
	skipped  time.Duration
	unlogged bool // the count began with a jump that is not yet committed
	rumour   rumour

	tickedAt time.Duration
	waited   time.Duration // for a count, since the node was elected
}

// New returns a Keeper that does not know the clock.
func New(config Config) *Keeper { return &Keeper{config: config, tickedAt: config.Elapsed()} }

// Now returns the count by which a primary stamps its entries.
func (k *Keeper) Now() Count {
	if !k.known {
		return Count{}
	}
	return Count{k.origin + k.config.Elapsed(), k.skipped}
}

// Told returns the count that other nodes may be told. They are not told of a jump until it is committed:
// another outage could lose it, and so add it to every deadline that had been set by it.
func (k *Keeper) Told() Count {
	if k.unlogged {
		return Count{}
	}
	return k.Now()
}

// IsTold reports whether Told has a count.
func (k *Keeper) IsTold() bool { return k.known && !k.unlogged }

// HasUnappliedJump reports whether the count includes a jump from an entry that the node has yet to apply.
func (k *Keeper) HasUnappliedJump() bool { return k.Now().Skipped > k.config.Log().Skipped }

// Hear takes another node's count. Delay on the way only lowers it.
func (k *Keeper) Hear(c Count) {
	origin := c.Clock - k.config.Elapsed()
	switch {
	case c.Clock == 0:
	case k.known:
		// If a primary hears of a jump, its expiry clock must not fall by the delay.
		if c.Skipped > k.skipped && origin-k.origin > wire.ClockJump/2 && k.config.Log().Leading {
			k.origin += c.Skipped - k.skipped
		}
		k.origin, k.skipped = max(k.origin, origin), max(k.skipped, c.Skipped)
	case !k.isBehindTheLog(c) && k.rumour.confirms(c, origin):
		k.known, k.origin, k.skipped, k.rumour = true, k.rumour.highest, k.rumour.skipped, rumour{}
	}
}

// isBehindTheLog reports whether a count has missed a jump or has lost time, and so says nothing of the present.
func (k *Keeper) isBehindTheLog(c Count) bool {
	log := k.config.Log()
	return c.Clock < log.Clock-broker.LeadTolerance || c.Skipped < log.Skipped
}

// check forgets a count that the log has overtaken, as that of a node which was cut off while the others jumped.
func (k *Keeper) check() {
	if k.known && !k.config.Log().Leading && k.isBehindTheLog(k.Now()) {
		k.forget()
	}
}

func (k *Keeper) forget() { k.known, k.unlogged, k.rumour = false, false, rumour{} }

// Tick follows the wall clocks. Small differences are slewed away, so that drift needs no new lead.
func (k *Keeper) Tick() {
	now := k.config.Elapsed()
	passed := now - k.tickedAt
	k.tickedAt, k.waited = now, k.waited+min(passed, longestTick)
	k.check()
	k.tickDate(now)
	off, most := k.leadError(), passed/slewShare
	if off > broker.LeadTolerance/2 {
		most = passed / brakeShare
	}
	if off.Abs() <= broker.LeadTolerance {
		k.origin -= min(max(off, -most), most)
	}
}

// Lead reports whether a node may begin to lead, and if so makes the clock known to it. The node must be
// elected, and have applied its whole log. It then waits for a count.
// If its cluster has never served, it waits only for wall clocks that could change the median.
func (k *Keeper) Lead(elected, hasServed bool) bool {
	if !elected {
		k.waited = 0
		return false
	}
	k.check()
	if !k.known && hasServed && k.waited < Patience {
		return false
	}
	now, log := k.config.Elapsed(), k.config.Log()
	k.tickDate(now) // a primary keeps its date, so that must come from the log's last lead
	walls := k.median(now, true)
	if !k.known && k.waited < Patience && walls.high-walls.low > broker.LeadTolerance || hasServed && k.SeamAhead() > 0 {
		return false
	}
	// A count has lost time if its machine was frozen, and the wall clocks may have been set. Nobody can tell which is wrong.
	disputed := k.known && log.Cold && walls.low+log.Lead-k.origin > disputeBeyond
	if !k.known || disputed {
		k.followWalls(walls, now)
		// An expiry must be judged by the latest that the median of all the wall clocks can be.
		byWalls := max(k.dateOrigin(now), walls.high) + log.Lead
		k.known, k.origin, k.skipped = true, max(byWalls, log.Clock-now, time.Millisecond-now), log.Skipped
		if hasServed && k.Now().Millis() < wire.LastJump {
			// Only whole jumps keep the clocks of two histories either together, or too far apart to take each other's deadlines.
			jump := wire.ClockJump - wire.BegunJump(log.Skipped)
			k.origin, k.unlogged = k.origin+jump, true
			k.skipped += jump
		}
	}
	k.origin = max(k.origin, log.Clock-now)
	return true
}

// SeamAhead returns how far the wall clocks have yet to go to the date of the seam that the log ends with, if the machine
// that made the seam gave it that date. Only the replicas can tell that this machine was fast. No primary may begin
// meanwhile, since the expiry clock never falls, and would end every expiry before that date.
func (k *Keeper) SeamAhead() time.Duration {
	now, log := k.config.Elapsed(), k.config.Log()
	if wire.BegunJump(log.Skipped) < wire.LongestBegunJump {
		return 0
	}
	return max(0, log.Clock-log.Lead-now-k.median(now, true).high)
}

// Logged says that an entry which was stamped since Lead has been committed.
func (k *Keeper) Logged() { k.unlogged = false }

// Resign is called when this node stops being the primary. A jump that it has not committed is void.
func (k *Keeper) Resign() {
	if k.unlogged {
		k.forget()
	}
}

// leadError returns how far the log's lead is from dating entries rightly.
func (k *Keeper) leadError() time.Duration {
	if !k.known {
		return 0
	}
	return k.origin - k.dateOrigin(k.config.Elapsed()) - k.config.Log().Lead
}

// OverDate returns how far the clock is ahead of the date: the lead that the log has, or should be given.
func (k *Keeper) OverDate() time.Duration {
	lead := k.config.Log().Lead
	if off := k.leadError().Truncate(time.Millisecond); off.Abs() > broker.LeadTolerance {
		return lead + off
	}
	return lead
}

// ExpiryClock returns the time by which expiries are judged, in milliseconds, or 0 if it is not known.
func (k *Keeper) ExpiryClock() uint64 {
	c := k.Told()
	return uint64((c.Clock - c.Skipped).Milliseconds())
}

// DeadlineClock is vsr.Config.Clock. While the time is not known, every deadline may have passed.
func (k *Keeper) DeadlineClock() uint64 {
	if c := k.Now(); c.Clock != 0 {
		return c.Millis()
	}
	return wire.LastJump
}
