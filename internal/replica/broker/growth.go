package broker

import (
	"cmp"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// The commands that size the tables, from format 5 on. Package capacity decides what they say.
const (
	kindGrow        = wire.KindBroker + 80 + iota // | a limit of 8 for each capacity.Table |
	kindFirstLimits                               // | 7 limits of 8 | fixed 1 | automatic 1 | a limit of 8 for each capacity.Table |
)

// Automatic, as an operator's new value of Limits.Receipts or Limits.Topics, lets that limit grow by itself again. It needs format 5.
const Automatic = -2

// growable are the fields of Limits that may grow by themselves.
const growable = FieldReceipts | FieldTopics

// Growth is what the state says of the tables' limits, beside Limits.
type Growth struct {
	// Fixed are the limits that an operator has set, and Automatic those that grow. One that is in neither, as after an
	// upgrade from format 4, grows if it has its default value.
	Fixed, Automatic Fields
	// Others has the limits of the tables that have no field in Limits. 0 stands for the default.
	Others capacity.Sizes
}

// AppendGrow appends the command that gives new limits to the tables whose limits are not fixed.
func AppendGrow(dst []byte, limits capacity.Sizes) []byte {
	return (&wire.Command{Kind: kindGrow, Body: appendSizes(nil, limits)}).Append(dst)
}

// AppendFirstLimits is AppendInitialLimits with a Growth. Unless that is zero it needs format 5.
func AppendFirstLimits(dst []byte, limits Limits, g Growth) []byte {
	if g == (Growth{}) {
		return AppendInitialLimits(dst, limits)
	}
	var body []byte
	for _, v := range limits.values() {
		body = le.AppendUint64(body, uint64(v))
	}
	return (&wire.Command{Kind: kindFirstLimits, Body: appendSizes(append(body, byte(g.Fixed), byte(g.Automatic)), g.Others)}).Append(dst)
}

func appendSizes(dst []byte, sizes capacity.Sizes) []byte {
	for _, size := range sizes {
		dst = le.AppendUint64(dst, uint64(size))
	}
	return dst
}

func readSizes(c *wire.Cursor) (sizes capacity.Sizes) {
	for t, most := range capacity.Largest() {
		sizes[t] = int(min(c.U64(), uint64(most)))
	}
	return sizes
}

// growthCommand runs one of the two commands above.
func (b *Broker) growthCommand() error {
	c, first := wire.NewCursor(b.entry.Command.Body), b.entry.Command.Kind == kindFirstLimits
	var values limitValues
	var g Growth
	if first {
		for i := range values {
			values[i] = int64(c.U64())
		}
		g.Fixed, g.Automatic = Fields(c.U8())&growable, Fields(c.U8())&growable
	}
	g.Others = readSizes(&c)
	err := c.Finish("a command that sizes the tables")
	switch {
	case err != nil:
		b.entry.Malformed++
	case !first:
		err = b.grow(g.Others)
	case !b.configured:
		if err = b.configure(values.limits()); err == nil {
			b.growth = g
		}
	}
	return err
}

// grow gives the tables new limits. An operator may have fixed one since the primary planned them, and a table may have filled further.
func (b *Broker) grow(planned capacity.Sizes) error {
	limits := b.limits
	for t, g := range b.Gauges() {
		if g.Fixed {
			continue
		}
		limit := max(planned[t], min(g.Used, g.Limit), 1)
		switch capacity.Table(t) {
		case capacity.Receipts:
			limits.Receipts, b.growth.Automatic = max(limit, g.Limit), b.growth.Automatic|FieldReceipts
		case capacity.Topics:
			limits.Topics, b.growth.Automatic = limit, b.growth.Automatic|FieldTopics
		default:
			b.growth.Others[t] = limit
			b.entry.Fold(uint64(t), uint64(limit))
		}
	}
	return b.configure(limits)
}

// setLimits is configure for an operator, who has set some of the fields.
func (b *Broker) setLimits(limits Limits, fields Fields) error {
	if b.entry.Format < wire.Format5 {
		if limits.Receipts == Automatic || limits.Topics == Automatic {
			return errors.New("a limit can grow by itself only once the cluster is in format 5; finish the upgrade first")
		}
		if most := max(limits.Receipts, limits.Topics); most > MaxBeforeFormat5 {
			return fmt.Errorf("before format 5, receipts and topics may be at most %d, not %d", MaxBeforeFormat5, most)
		}
		return b.configure(limits)
	}
	var automatic Fields
	if limits.Receipts == Automatic {
		automatic |= FieldReceipts
	}
	if limits.Topics == Automatic {
		automatic |= FieldTopics
	}
	err := b.configure(limits.With(b.limits, automatic))
	if g := &b.growth; err == nil {
		g.Fixed, g.Automatic = (g.Fixed|fields&growable)&^automatic, g.Automatic&^fields|automatic
	}
	return err
}

// fixed reports whether a field of Limits may not grow by itself, given whether it has its default value.
func (b *Broker) fixed(field Fields, isDefault bool) bool {
	return b.entry.Format < wire.Format5 || b.growth.Fixed&field != 0 || b.growth.Automatic&field == 0 && !isDefault
}

func (b *Broker) topicsFixed() bool {
	return b.fixed(FieldTopics, b.limits.Topics == capacity.Defaults()[capacity.Topics])
}

// limitOf returns the limit of the tags, the positions or the holds.
func (b *Broker) limitOf(t capacity.Table) int {
	return cmp.Or(b.growth.Others[t], capacity.Defaults()[t])
}

// furtherTopicsEach is how many topics beyond their makers' FirstTopics there may be for each gateway, whoever makes them.
// A control room, for example, makes one for each gateway that it sends a command.
const furtherTopicsEach = 8

// excessTopics returns how far the topics exceed what the size of the fleet explains. It is negative while they do not.
func (b *Broker) excessTopics() int {
	return b.topics.further - b.pruning.explained - furtherTopicsEach*max(b.table.Remembered(), b.table.Len(), b.follows.len())
}

// fleetExplainsTopic reports whether a credential may make a topic beyond its share.
func (b *Broker) fleetExplainsTopic() bool {
	return !b.topicsFixed() && b.excessTopics() < 0 && b.topics.len() < lessReserve(b.limits.Topics)
}

// fewMakeManyTopics reports whether one credential may have three quarters of its share, beyond what the fleet explains.
func (b *Broker) fewMakeManyTopics() bool {
	return !b.topicsFixed() && b.excessTopics() >= 0 && b.topics.further > b.limits.Topics*3/16
}

// lessReserve returns a limit without the eighth that is kept for credentials' first topics or positions.
func lessReserve(limit int) int { return limit - limit/8 }

// Gauges says how full the tables are, in a few nanoseconds.
func (b *Broker) Gauges() capacity.Gauges {
	other := func(t capacity.Table, used int) capacity.Gauge {
		return capacity.Gauge{Used: used, Limit: b.limitOf(t), Fixed: b.entry.Format < wire.Format5}
	}
	return capacity.Gauges{
		capacity.Receipts: {
			Used: b.table.Remembered(), Limit: b.limits.Receipts,
			Fixed: b.fixed(FieldReceipts, b.limits.Receipts == capacity.Defaults()[capacity.Receipts]),
		},
		capacity.Topics:    {Used: b.topics.len(), Limit: b.limits.Topics, Excess: max(0, b.excessTopics()), Fixed: b.topicsFixed()},
		capacity.Tags:      other(capacity.Tags, b.tags.last.Len()),
		capacity.Positions: other(capacity.Positions, b.consumers.len()),
		capacity.Holds:     other(capacity.Holds, b.follows.len()),
	}
}

// | fixed | automatic | a limit for each capacity.Table |
var growthSection = section{
	Name: "capacity", Since: wire.Format5,
	Capture: func(b *Broker) checkpoint.Image {
		g := b.growth
		if g == (Growth{}) {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uints(uint64(g.Fixed), uint64(g.Automatic))
			for _, limit := range g.Others {
				e.Uint(uint64(limit))
			}
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		g := &b.growth
		g.Fixed, g.Automatic = Fields(d.AtMost("a set of limits", uint64(growable))), Fields(d.AtMost("a set of limits", uint64(growable)))
		for t, most := range capacity.Largest() {
			g.Others[t] = int(d.AtMost("a table's limit", uint64(most)))
		}
	},
}
