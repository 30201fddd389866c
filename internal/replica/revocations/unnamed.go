package revocations

import (
	"bytes"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// unnamed has the keys whose latest revocation came without its name, from format 4 on.
//
// A primary logs one so when the log has lost it. The log may then have lost a newer certificate of that
// name too, and so may the operator's folder. So it ends no hold, nor keeps one from being made, until
// a folder that knows of it repeats it by name. There are no more of them than revoked names.
type unnamed map[wire.Key]bool

// IsUnnamed reports whether a key's latest revocation came without its name.
func (t *Table) IsUnnamed(key wire.Key) bool { return t.unnamed[key] }

// EndsHold reports whether a gateway's certificate of some date is revoked, and no successor of it can be unknown.
func (t *Table) EndsHold(gateway string, issued uint64) bool {
	key := wire.KeyOf(gateway)
	return issued < t.Before(&key) && !t.unnamed[key]
}

// NoteName follows a command that has made or repeated a key's latest revocation, and reports whether it had the name.
func (t *Table) NoteName(key wire.Key, name []byte) bool {
	if len(name) > 0 {
		delete(t.unnamed, key)
	} else if t.entry.Format.Has(rule.UnnamedRevocations) {
		if t.unnamed == nil {
			t.unnamed = unnamed{}
		}
		t.unnamed[key] = true
	}
	return len(name) > 0
}

// UnnamedSection is the keys whose latest revocation has no name.
//
//	| count | key 16... |, in order
var UnnamedSection = checkpoint.Section[*Table]{
	Name: "unnamed", Since: rule.UnnamedRevocations,
	Capture: func(t *Table) checkpoint.Image {
		keys := slices.Collect(maps.Keys(t.unnamed))
		if len(keys) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			slices.SortFunc(keys, func(x, y wire.Key) int { return bytes.Compare(x[:], y[:]) })
			e.Uint(uint64(len(keys)))
			for _, key := range keys {
				e.Raw(key[:])
			}
		}}
	},
	Load: func(t *Table, d *flat.Decoder) {
		t.unnamed = unnamed{}
		for range d.List("unnamed revocations", MaxNames) {
			t.unnamed[d.Key()] = true
		}
	},
}
