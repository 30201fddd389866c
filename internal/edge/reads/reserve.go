package reads

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway that has no lead is woken by each of its three edges, and needs only one. Its registrations have consecutive ids,
// so the edges can rank themselves without a word. In a broadcast each first wakes the third for which it has rank 0.
// The others' wake-ups wait in the reserve, as do those of standbys. They take the place of an edge that is slow or gone, and otherwise only cost time.
const (
	ranks = 3
	// A flow is a broadcast once so many of its wake-ups wait, or fewer with a low Config.WakeRate, and for as long as it has some in the reserve.
	broadcastFrom = 64
	// Unless such wake-ups have lately been needed, each stays for leastReserve, so that a gateway's first edge gets its confirmation.
	leastReserve = 300 * time.Millisecond
	// For each other wake-up, at least leastReserveShare of the reserve's oldest leaves, which shows whether those are needed.
	leastReserveShare = 1.0 / 16
	// One that is not needed takes half as many datagrams as one that is, and no trip to the primary.
	needlessCost = 0.5
	// What wake-ups are good for is a mean of about the last useOver that were answered.
	useOver = 256
)

// longestReserve is when a wake-up of rank 1 and 2 is overdue. Two dead edges may cost a command 5 s.
var longestReserve = [ranks - 1]time.Duration{3 * time.Second, 3500 * time.Millisecond}

// A source is where a listener's last wake-up had waited, until its gateway has answered that.
type source uint8

const (
	fromQueue source = iota + 1
	fromOldest
	fromNewest
	sources
)

// uses has, for each source, the share of its wake-ups whose gateways have collected here.
type uses [sources]float64

var firstUses = uses{fromQueue: 1, fromNewest: 1}

func (u *uses) note(from source, needed bool) {
	u[from] += (float64(wire.Flag(needed, 1)) - u[from]) / useOver
}

// cost returns what a wake-up from the reserve takes of the rate.
func (u *uses) cost(from source) float64 { return needlessCost + (1-needlessCost)*u[from] }

// reserveShare returns how many of the reserve's oldest leave for each other wake-up.
func (u *uses) reserveShare() float64 { return max(leastReserveShare, u[fromOldest]) }

func (l *registered) rank() int {
	if l.lead != nil {
		return 0
	}
	return int((l.reader%ranks + uint64(l.id)) % ranks)
}

func (c *Core) isBroadcast(flow uint64) bool {
	return c.reserve.length(flow) > 0 || c.wakeQueue.length(flow) >= int(broadcastFrom*c.wakeRate.first/firstWakeRate)
}

func (c *Core) mayLeaveReserve(h heldWakeUp) bool {
	return float64(c.now-h.since) >= float64(leastReserve)*(1-c.uses[fromOldest])
}

// oldestLine returns the line of a flow whose oldest is to leave first, if any may.
func (c *Core) oldestLine(f *reservedFlow) (line *fifo[heldWakeUp]) {
	first := never
	for i, longest := range longestReserve {
		if own := &f.lines[i]; len(*own) > 0 && c.mayLeaveReserve((*own)[0]) {
			if due := (*own)[0].since + longest; line == nil || due < first && due <= c.now {
				line, first = own, due
			}
		}
	}
	return line
}

// passOver follows a wake-up that was not the reserve's oldest.
func (c *Core) passOver() {
	share := c.uses.reserveShare()
	if c.reserve.isOverdue(c.now) {
		share = ranks - 1
	}
	c.reserve.turns = min(c.reserve.turns+share, ranks)
}

// reserveDue returns the line and the end of it whose turn it is, or nil. An edge that has woken its own third
// begins with the newest, which a slower edge comes to last.
func (c *Core) reserveDue() (*fifo[heldWakeUp], source) {
	f, _ := c.nextReserved()
	if f == nil {
		return nil, 0
	}
	switch line := c.oldestLine(f); {
	case c.reserve.turns >= 1:
		return line, fromOldest
	case c.wakeQueue.count > 0:
		return nil, 0
	case !c.mayLeaveReserve((*line)[len(*line)-1]):
		return line, fromOldest
	default:
		return line, fromNewest
	}
}

func (c *Core) wakeFromReserve(line *fifo[heldWakeUp], from source) {
	r, h := &c.reserve, c.takeReserved(line, from)
	if c.wakeFrom(from, h.listener) {
		if c.wakeRate.credit -= c.uses.cost(from); from == fromOldest {
			r.turns = max(0, r.turns-1)
		} else {
			c.passOver()
		}
	} else {
		c.uses.note(from, false)
	}
	if r.count == 0 {
		*r, c.uses[fromNewest] = reserve{}, firstUses[fromNewest]
	}
}

// collects notes that a credential has come for the records of a prefix.
func (c *Core) collects(reader uint64, prefix []byte) {
	for l := c.listeners.byReader[reader]; l != nil; l = l.older {
		if l.prefix == string(prefix) {
			c.answered(l, true)
		}
	}
}

// answered learns whether a listener's wake-up was needed. It was not if its gateway registers again without having collected here.
func (c *Core) answered(l *registered, needed bool) {
	if l.wokenFrom != 0 {
		c.uses.note(l.wokenFrom, needed)
		l.wokenFrom = 0
	}
}
