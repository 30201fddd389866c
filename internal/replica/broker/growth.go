package broker

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/limits"
)

// The commands that size the tables, from format 5 on. Package capacity decides what they say.
const (
	kindGrow        = wire.KindBroker + 80 + iota // | a limit of 8 for each capacity.Table |
	kindFirstLimits                               // | 7 limits of 8 | fixed 1 | automatic 1 | a limit of 8 for each capacity.Table |
)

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
	for _, v := range limits.Values() {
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
	var values limits.Values
	var g Growth
	if first {
		for i := range values {
			values[i] = int64(c.U64())
		}
		g.Fixed, g.Automatic = Fields(c.U8())&limits.Growable, Fields(c.U8())&limits.Growable
	}
	g.Others = readSizes(&c)
	err := c.Finish("a command that sizes the tables")
	switch {
	case err != nil:
		b.entry.Malformed++
	case first:
		err = b.limits.SetFirst(b.table, values.Limits(), g)
	default:
		err = b.limits.Grow(b.table, g.Others, gaugesOf(b, b.tags.Len()))
	}
	return err
}

// Gauges says how full the tables are, in a few nanoseconds. The count of tags may be an entry behind.
func (b *Broker) Gauges() capacity.Gauges { return gaugesOf(b, b.tags.RecentLen()) }

// sessionBytes is about what a live session adds to a checkpoint.
const sessionBytes = 70

// Weight returns a sum that grows by about as much as a checkpoint would, and what freeing the log will add to it.
func (b *Broker) Weight() (now, coming int64) {
	gauges := b.Gauges()
	now, coming = b.topicLog.Weight()
	return now + gauges.CheckpointBytes() + sessionBytes*int64(b.Admission().Sessions), coming
}

func gaugesOf(b *Broker, tags int) capacity.Gauges {
	counts := b.topicLog.Counts()
	gauges := capacity.Gauges{
		capacity.Receipts:  b.limits.Gauge(capacity.Receipts, b.table.Remembered()),
		capacity.Topics:    b.limits.Gauge(capacity.Topics, counts.Topics),
		capacity.Tags:      b.limits.Gauge(capacity.Tags, tags),
		capacity.Positions: b.limits.Gauge(capacity.Positions, counts.Positions),
		capacity.Holds:     b.limits.Gauge(capacity.Holds, counts.Holds),
	}
	gauges[capacity.Topics].Excess = counts.ExcessTopics
	return gauges
}
