package limits

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// HeaderSection is the limits' part of a checkpoint's header.
//
//	| 7 limits | configured |
var HeaderSection = checkpoint.Section[*Table]{
	Capture: func(t *Table) checkpoint.Image {
		values, configured := t.current.Values(), t.configured
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			for _, v := range values {
				e.Uint(uint64(v))
			}
			e.Bool(configured)
		}}
	},
	Load: func(t *Table, d *flat.Decoder) {
		var values Values
		for i := range values {
			values[i] = int64(d.Uint())
		}
		t.current, t.configured = values.Limits(), d.Bool()
		if err := t.current.Validate(); err != nil {
			d.Fail("%w", err)
		}
	},
}

// ChangeSection is the commit number of an operator's last change.
var ChangeSection = checkpoint.Section[*Table]{
	Capture: func(t *Table) checkpoint.Image {
		at := t.changedAt
		return checkpoint.Image{Write: func(e *flat.Encoder) { e.Uint(uint64(at)) }}
	},
	Load: func(t *Table, d *flat.Decoder) {
		t.changedAt = wire.Commit(d.AtMost("the commit number of a change", uint64(t.entry.Commit)))
	},
}

// GrowthSection is the Growth, unless that is zero.
//
//	| fixed | automatic | a limit for each capacity.Table |
var GrowthSection = checkpoint.Section[*Table]{
	Name: "capacity", Since: rule.GrowingLimits,
	Capture: func(t *Table) checkpoint.Image {
		g := t.growth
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
	Load: func(t *Table, d *flat.Decoder) {
		g := &t.growth
		g.Fixed, g.Automatic = Fields(d.AtMost("a set of limits", uint64(Growable))), Fields(d.AtMost("a set of limits", uint64(Growable)))
		for table, most := range capacity.Largest() {
			g.Others[table] = int(d.AtMost("a table's limit", uint64(most)))
		}
	},
}
