package retained

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Capture returns what writes the table into a checkpoint, on any goroutine, or nil if it is empty.
//
//	| messages | sweeps | the next topic to check for expiry |
//	message: | topic | writer | commit | session | time, from format 6 on | expiry | headers | payload |
//	sweep:   | prefix | from | through |
func (t *Table) Capture(format wire.Format) func(*flat.Encoder) {
	if t.byTopic == nil {
		return nil
	}
	messages, sweeps, expireFrom := t.byTopic.Copy(), slices.Clone(t.sweeps), t.expireFrom
	return func(e *flat.Encoder) {
		e.Uint(uint64(messages.Len()))
		messages.Scan(func(m *message) bool {
			e.Bytes([]byte(m.topic))
			e.Bytes([]byte(m.writer))
			e.Uints(uint64(m.commit), uint64(m.session))
			if format.Has(rule.MQTTDatedRetained) {
				e.Uint(uint64(m.time))
			}
			e.Uint(m.Expiry)
			e.Bytes(m.Headers)
			e.Bytes(m.payload)
			return true
		})
		e.Uint(uint64(len(sweeps)))
		for _, s := range sweeps {
			e.Bytes([]byte(s.prefix))
			e.Bytes([]byte(s.from))
			e.Uint(uint64(s.through))
		}
		e.Bytes([]byte(expireFrom))
	}
}

// Load reads what Capture wrote into an empty table.
func (t *Table) Load(d *flat.Decoder, format wire.Format) {
	text := func() string { return string(d.Bytes("a name", math.MaxUint8+1)) }
	content := func() []byte { return slices.Clone(d.Bytes("a retained message", wire.MaxMQTTRetained)) }
	for range d.List("retained messages", math.MaxInt32) {
		m := &message{topic: text(), writer: text(), commit: wire.Commit(d.Uint()), session: wire.SessionID(d.Uint())}
		if format.Has(rule.MQTTDatedRetained) {
			m.time = int64(d.Uint())
		}
		m.Extras, m.payload = wire.Extras{Expiry: d.Uint(), Headers: content()}, content()
		t.add(m)
	}
	for range d.List("sweeps of retained messages", math.MaxInt32) {
		t.sweeps = append(t.sweeps, sweep{text(), text(), wire.Commit(d.Uint())})
	}
	t.expireFrom = text()
}
