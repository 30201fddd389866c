package scenario

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
)

// Occurrence is one happening of an event to one gateway. It covers [Begin, End).
type Occurrence struct {
	Event      int
	Action     Action
	Begin, End float64
}

// Device is the schedule of one gateway or clone.
type Device struct {
	ID      ID
	Start   float64
	Backlog int
	// Occurrences are sorted by Begin. Vanish never ends.
	Occurrences []Occurrence

	s      *Scenario
	weight float64
	place  Place
	left   uint64 // writes that it may still make
	phase  float64
}

// A Place is how far a device's ticks have been played.
type Place struct {
	tick uint64  // the next tick's number
	last float64 // Poisson: the time of the tick before it
}

// Place returns how far NextTick has got.
func (d *Device) Place() Place { return d.place }

// Resume takes a device that has not been played to a place, by which it had made so many writes, backlog included.
func (d *Device) Resume(p Place, made uint64) {
	d.place, d.left = p, d.left-(max(made, uint64(d.Backlog))-uint64(d.Backlog))
}

// Name describes a device to a person.
func (s *Scenario) Name(id ID) string {
	name := fmt.Sprintf("%s gateway %d", s.Groups[id.Group()].Name, id.Index())
	if id.Copy() > 0 {
		name += fmt.Sprintf(" (copy made by event %d)", id.Copy()-1)
	}
	return name
}

// Has reports whether id could be one of the scenario's devices that write.
func (s *Scenario) Has(id ID) bool {
	if id.Group() >= len(s.Groups) || id.Index() >= s.Groups[id.Group()].Count || id.Copy() > len(s.Events) {
		return false
	}
	if id.Copy() == 0 {
		return true
	}
	e := &s.Events[id.Copy()-1]
	return e.Action == Clone && e.Index == id.Group()
}

// Devices yields the gateways of one shard, and the clones that they get.
func (s *Scenario) Devices(shard, shards int) iter.Seq[*Device] {
	return s.devices(shard, shards, func(int, int) bool { return true })
}

func (s *Scenario) devices(shard, shards int, wanted func(group, i int) bool) iter.Seq[*Device] {
	return func(yield func(*Device) bool) {
		for g := range s.Groups {
			for i := shard; i < s.Groups[g].Count; i += shards {
				if !wanted(g, i) {
					continue
				}
				d := s.Gateway(g, i)
				if !yield(d) {
					return
				}
				for _, o := range d.Occurrences {
					if o.Action == Clone && !yield(d.clone(o)) {
						return
					}
				}
			}
		}
	}
}

// Gateway is the schedule of gateway i of a group.
func (s *Scenario) Gateway(group, i int) *Device {
	g, id := &s.Groups[group], NewID(group, 0, i)
	d := s.device(id, g.Start.at(s.draws(tagDevice, id, 0).unit(0)))
	for e := range s.Events {
		if s.Events[e].On == OnGroup && s.Events[e].Index == group {
			d.drawOccurrences(e)
		}
	}
	slices.SortStableFunc(d.Occurrences, func(a, b Occurrence) int { return cmp.Compare(a.Begin, b.Begin) })
	vanished := slices.ContainsFunc(d.Occurrences, func(o Occurrence) bool { return o.Action == Vanish && o.Begin < d.Start })
	if d.Start < s.Duration && !vanished {
		d.Backlog = int(min(d.left, uint64(g.Backlog.integerAt(s.draws(tagDevice, id, 1).unit(0)))))
		d.left -= uint64(d.Backlog)
	}
	return d
}

func (d *Device) clone(o Occurrence) *Device {
	c := d.s.device(NewID(d.ID.Group(), o.Event+1, d.ID.Index()), o.Begin)
	c.Occurrences = []Occurrence{{Event: o.Event, Action: Vanish, Begin: o.End, End: math.Inf(1)}}
	return c
}

func (s *Scenario) device(id ID, start float64) *Device {
	g := &s.Groups[id.Group()]
	d := &Device{ID: id, Start: start, s: s, weight: 1, place: Place{last: start}, left: g.mostWrites(id.Index())}
	if g.Skew != 1 {
		d.weight = math.Pow(g.Skew, (float64(id.Index())+0.5)/float64(g.Count)) * math.Log(g.Skew) / (g.Skew - 1)
	}
	if g.Periodic {
		d.phase = g.Offset + Range{0, g.Spread}.at(s.draws(tagDevice, id, 2).unit(0))
		d.place.tick = uint64(max(0, (start-d.phase)/g.Interval-1))
	}
	return d
}

func (d *Device) drawOccurrences(index int) {
	e, draw := &d.s.Events[index], d.s.draws(tagEvent, d.ID, uint64(index))
	if draw.unit(0) >= e.Fraction {
		return
	}
	begin := e.At.at(draw.unit(1))
	for r := uint64(0); r == 0 || e.Every > 0; r++ {
		begin += exponential(e.Every, draw.unit(2+2*r))
		if begin >= d.s.Duration {
			return
		}
		end := min(begin+e.Length.at(draw.unit(3+2*r)), d.s.Duration)
		if e.Action == Vanish {
			end = math.Inf(1)
		}
		d.Occurrences = append(d.Occurrences, Occurrence{Event: index, Action: e.Action, Begin: begin, End: end})
		begin = end
	}
}

// NextTick advances to the next tick that makes any writes. It gives a count of 0 once none is left.
func (d *Device) NextTick() (at float64, writes int) {
	g := &d.s.Groups[d.ID.Group()]
	for {
		draw := d.s.draws(tagTick, d.ID, d.place.tick)
		if g.Periodic {
			at = float64(float64(d.place.tick)*g.Interval) + d.phase
		} else {
			at = d.place.last + exponential(g.Interval, draw.unit(0))
		}
		if at >= d.s.Duration || g.Holder || d.left == 0 {
			return math.Inf(1), 0
		}
		d.place = Place{d.place.tick + 1, at}
		writes = int(float64(g.Burst*d.weight*d.factor(at)) + draw.unit(1))
		if writes > 0 {
			writes = int(min(uint64(writes), d.left))
			d.left -= uint64(writes)
			return at, writes
		}
	}
}

// factor is the surge factor at a time, or 0 if the device has no power then.
func (d *Device) factor(at float64) float64 {
	if at < d.Start {
		return 0
	}
	f := 1.0
	for _, o := range d.Occurrences {
		if at < o.Begin || at >= o.End {
			continue
		}
		if o.Action == Surge {
			f *= d.s.Events[o.Event].Factor
		} else if o.Action.CutsPower() {
			return 0
		}
	}
	return f
}

// CutsPower reports whether a gateway is off during the action.
func (a Action) CutsPower() bool { return a == Reboot || a == Reset || a == Vanish }

// Writes counts all the writes that the device makes. It must come before any call of NextTick.
func (d *Device) Writes() uint64 {
	rest, total := *d, d.Backlog
	for _, n := rest.NextTick(); n > 0; _, n = rest.NextTick() {
		total += n
	}
	return uint64(total)
}
