// Package scenario reads the files that scenarios/FORMAT.md describes and makes their draws:
// which writes fall due, when, with which bytes, and what goes wrong. It performs nothing.
package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Scenario is a checked scenario file. Times are seconds from the start of the run.
// It is not changed once made, so any number of goroutines may draw from it.
type Scenario struct {
	Seed      uint64
	Duration  float64
	Warmup    float64
	Drain     float64
	TableCap  int
	Replicas  int // with which each group of a new cluster begins
	Sites     int
	Archive   int64   `json:",omitempty"` // the disk budget of a new cluster that is to have one, or 0
	Spares    int     `json:",omitempty"` // for each group
	HealAfter float64 `json:",omitempty"` // 0 without spares
	Warm      bool    // see Overrides
	Groups    []Group
	Consumers []Consumer
	Listeners []Listeners
	Orders    []Orders `json:",omitempty"`
	Events    []Event
}

// Range is an interval that is drawn from uniformly.
type Range struct{ Lo, Hi float64 }

// Group is a number of gateways that behave alike.
type Group struct {
	Name      string
	Count     int
	Start     Range
	Backlog   Range
	Periodic  bool
	Interval  float64
	Offset    float64
	Spread    float64
	Burst     float64
	Skew      float64
	Command   bool // kind = "command"
	Holder    bool // kind = "holder"
	Lease     bool // sessions = "lease"
	TLSOnly   bool // transport = "tls"
	Payload   []Range
	Depth     int
	Link      Link
	Listeners int // that share out its topics

	TopicChoice TopicChoice

	wholeStride, listenerStride int  // see sample
	gatewaysListen              bool // its listeners are gateways
	rivalled                    bool // some of its credentials may get a second client

	topicsEach    int
	topicSkew     float64
	topicTotals   []float64 // running totals of the weights, if they differ
	payloadTotals []float64
}

// Root begins every topic of every scenario, so that a drill on a cluster in use neither
// writes to real topics nor keeps a position on them. MQTT's "#" does not match it.
const Root = "$drill/"

// Prefix is what all of the group's topics start with.
func (g *Group) Prefix() string { return Root + g.Name + "/" }

// Link is how a gateway's network treats each message. The zero value is an ideal link.
type Link struct {
	RTT        Range
	Loss       [2]float64 // by Direction
	Duplicate  float64
	LateChance float64
	LateMost   float64
}

// Consumer is a downstream reader.
type Consumer struct {
	Name    string
	Sources []int // indexes of groups
	Start   float64
	Speed   float64 // records a second; may be infinite
}

// Overrides are a runner's changes to a file. The zero value changes nothing.
type Overrides struct {
	Scale      float64 `json:"scale,omitempty"`
	Seed       *uint64 `json:"seed,omitempty"`
	TableCap   int     `json:"table_cap,omitempty"` // taken as it is, not scaled
	IdealLinks bool    `json:"ideal_links,omitempty"`
	// Warm starts with a fleet that holds its tickets and has written before, and plays only a sample of it as whole clients.
	Warm bool `json:"warm,omitempty"`
}

// With returns a copy of s with the overrides applied.
func (s *Scenario) With(o Overrides) (*Scenario, error) {
	if o.Scale == 0 {
		o.Scale = 1
	}
	if !(o.Scale > 0) || math.IsInf(o.Scale, 0) {
		return nil, fmt.Errorf("scale is %v: it must be a finite number above 0", o.Scale)
	}
	scaled := func(n int) int { return int(min(maxCount+1, max(1, math.Floor(float64(n)*o.Scale+0.5)))) }
	c := *s
	c.TableCap = scaled(s.TableCap)
	c.Groups = slices.Clone(s.Groups)
	for i := range c.Groups {
		g := &c.Groups[i]
		g.Count = scaled(g.Count)
		if g.Count > maxCount {
			return nil, fmt.Errorf("scale %v gives group %q more than %d gateways", o.Scale, g.Name, maxCount)
		}
		if o.IdealLinks {
			g.Link = Link{}
		}
	}
	c.Consumers = slices.Clone(s.Consumers)
	for i := range c.Consumers {
		c.Consumers[i].Speed *= o.Scale
	}
	c.Listeners = slices.Clone(s.Listeners)
	c.Warm = o.Warm
	if err := c.shareTopics(); err != nil {
		return nil, err
	}
	c.sample()
	if o.Seed != nil {
		c.Seed = *o.Seed
	}
	if o.TableCap < 0 {
		return nil, fmt.Errorf("table cap is %d: it must be at least 1", o.TableCap)
	}
	if o.TableCap > 0 {
		c.TableCap = o.TableCap
	}
	return &c, nil
}

// Gateways is the size of the fleet, clones aside.
func (s *Scenario) Gateways() int {
	n := 0
	for i := range s.Groups {
		n += s.Groups[i].Count
	}
	return n
}

// Seconds converts a scenario's time. One that is too long for a Duration, such as inf, gives the longest.
func Seconds(t float64) time.Duration {
	if t >= math.MaxInt64/1e9 {
		return math.MaxInt64
	}
	return time.Duration(math.Round(t * 1e9))
}
