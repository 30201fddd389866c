package scenario

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
)

// A composed scenario has the same outline whatever its seed. These are seconds, for
// a fleet that starts within shortestRamp. A longer ramp makes all of them later.
const (
	shortestRamp     = 1.5
	composedWarmup   = 3
	firstTrouble     = 6
	lastTrouble      = 10 // begins by then
	composedDuration = 28
)

// Drawn stands in place of a file's name for a scenario that Compose draws.
const Drawn = "drawn"

// fullRate is about the writes a second that five of the machines in docs/performance.md can carry.
const fullRate = 500_000

// Compose draws a scenario in which capacity runs short, and returns its file. Two to five
// fleets offer up to half of what five machines can carry. Then up to two of the fleets surge,
// and up to two replicas become slow or go away, so a quorum always remains.
//
// The fleets are at full size, for Overrides.Scale to shrink.
func Compose(seed uint64, c Composition) []byte {
	return (&composer{Composition: c, rand: rand.New(rand.NewPCG(seed, 0x63_6f6d_706f_7365))}).compose(seed)
}

// A Composition fits a composed scenario to its runner. The zero value changes nothing.
type Composition struct {
	// RateScale multiplies the rates in events, which Overrides.Scale leaves as they are.
	RateScale float64
	// Ramp is how many seconds longer the gateways take to start. The warm-up grows by half as much again.
	Ramp float64
}

func (c *composer) compose(seed uint64) []byte {
	c.printf("# Drawn from seed %d.\nseed = %d\nduration = %v\nwarmup = %v\n", seed, seed, c.at(composedDuration), c.at(composedWarmup))
	fleets := c.fleets()
	surges, faults := c.pick(0, 1, 1, 1, 2), c.pick(0, 1, 1, 2, 2)
	if surges == 0 {
		faults = max(faults, 1)
	}
	for _, i := range c.rand.Perm(len(fleets))[:surges] {
		c.surge(fleets[i])
	}
	for i := range faults {
		c.fault(i)
	}
	if c.chance(0.7) {
		c.printf("\n[[consumer]]\nname = \"archive\"\n")
	}
	if c.chance(0.3) {
		c.printf("\n[[consumer]]\nname = \"billing\"\nstart = %.1f\n", c.at(c.between(firstTrouble, 2*lastTrouble)))
	}
	return c.text.Bytes()
}

type composer struct {
	Composition
	rand *rand.Rand
	text bytes.Buffer
}

// A fleet is a group that may surge.
type fleet struct {
	name       string
	rate, most float64 // writes a second: its usual, and what its gateways' windows could carry
}

func (c *composer) printf(format string, args ...any) { fmt.Fprintf(&c.text, format, args...) }

func (c *composer) at(seconds float64) float64 { return seconds + 1.5*c.Ramp }

// rate draws the bytes a second that a link or a disk is held to.
func (c *composer) rate(lo, hi float64) string {
	return fmt.Sprintf("rate = %.0f\n", max(aRate.lo, c.between(lo, hi)*cmp.Or(c.RateScale, 1)))
}

func (c *composer) chance(p float64) bool { return c.rand.Float64() < p }

func (c *composer) pick(choices ...int) int { return choices[c.rand.IntN(len(choices))] }

// between draws so that each doubling is as likely as any other.
func (c *composer) between(lo, hi float64) float64 { return lo * math.Pow(hi/lo, c.rand.Float64()) }

func (c *composer) fleets() (fleets []fleet) {
	total, shares, sum := c.between(0.12, 0.45)*fullRate, make([]float64, c.pick(2, 2, 3, 4)), 0.0
	for i := range shares {
		shares[i] = c.between(1, 10)
		sum += shares[i]
	}
	for i, share := range shares {
		// The first is always many quiet gateways. Others may be few and busy.
		name, each, depth := fmt.Sprint("meters", i), c.between(0.5, 3), c.pick(8, 12, 16)
		if i > 0 && c.chance(0.6) {
			name, each, depth = fmt.Sprint("telemetry", i), c.between(5, 50), 32
		}
		fleets = append(fleets, c.group(name, total*share/sum, each, depth, ""))
	}
	if c.chance(0.7) {
		c.group("controls", c.between(1500, 25_000), c.between(0.5, 2), 8, "kind = \"command\"\npayload = [[1, 32, 64]]\n")
	}
	return fleets
}

// group writes a fleet that makes so many writes a second, in all and for each gateway.
func (c *composer) group(name string, rate, each float64, depth int, kind string) fleet {
	skew, slowest := c.pick(1, 3, 10), c.between(0.02, 0.15)
	window := float64(min(depth, 16)) / slowest
	each = min(each, window/8) // so that the busiest gateway's own window does not hold it up
	count := math.Ceil(rate / each)
	if size := int(c.between(64, 320)); kind == "" {
		kind = fmt.Sprintf("payload = [[%d, %d, %d], [1, %d, 900]]\n", c.pick(30, 1000), size/2, size*3/2, size*3/2)
	}
	c.printf("\n[[group]]\nname = %q\ncount = %.0f\nstart = [0, %v]\ninterval = %.4f\nskew = %d\ntopics = %d\ndepth = %d\n%s",
		name, count, shortestRamp+c.Ramp, 1/each, skew, c.pick(16, 256, 4096), depth, kind)
	c.printf("rtt = [%.3f, %.3f]\nloss = [%[3]v, %[3]v]\n", slowest/3, slowest, float64(c.pick(0, 1))/1000)
	return fleet{name, rate, min(count, rate) * window / 4}
}

// surge has a fleet offer up to three times the cluster's rate, and at most about six seconds of its work.
func (c *composer) surge(f fleet) {
	rate := min(c.between(0.7, 3)*fullRate, f.most)
	c.printf("\n[[event]]\nat = %.1f\naction = \"surge\"\ntarget = %q\nfactor = %.1f\nlength = %.1f\n",
		c.at(c.between(firstTrouble, lastTrouble)), f.name, max(1, rate/f.rate), min(8, c.between(2, 6)*fullRate/rate))
}

// fault writes the first or the second action on a replica.
func (c *composer) fault(index int) {
	target := fmt.Sprint("backup", 1+c.rand.IntN(3))
	if c.chance(0.6 - 0.3*float64(index)) {
		target = "primary"
	}
	// The second begins later, so that it finds the cluster after the first.
	at, length := c.between(firstTrouble, lastTrouble-1.5), fmt.Sprintf("%.1f", c.between(3, 12))
	if index > 0 {
		at = c.between(lastTrouble-1, lastTrouble+2)
	}
	action, details := Kill, ""
	switch c.rand.IntN(10) {
	case 0, 1, 2:
		action, details = Cap, c.rate(20e6, 200e6)
	case 3, 4:
		action, details = Slow, fmt.Sprintf("factor = %.2f\nperiod = %v\n", c.between(0.1, 0.6), float64(c.pick(4, 4, 100))/1000)
	case 5, 6:
		action, details = SlowDisk, c.rate(20e6, 150e6)
	case 7:
		action = Pause
	case 8:
		action = Wipe
	default:
	}
	if details != "" && c.chance(0.4) {
		length = "inf"
	}
	c.printf("\n[[event]]\nat = %.1f\naction = %q\ntarget = %q\n%slength = %s\n", c.at(at), action, target, details, length)
}
