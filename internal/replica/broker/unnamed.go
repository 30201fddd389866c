package broker

import (
	"bytes"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// unnamed has the keys whose latest revocation came without its name, from format 4 on.
//
// A primary logs one so when the log has lost it. The log may then have lost a newer certificate of that
// name too, and so may the operator's folder. So it ends no hold, nor keeps one from being made, until
// a folder that knows of it repeats it by name. There are no more of them than revoked names.
type unnamed map[wire.Key]bool

// Unnamed reports whether a name's latest revocation is of that kind.
func (b *Broker) Unnamed(name string) bool { return b.unnamed[wire.KeyOf(name)] }

// settleHold follows a command that has made or repeated a key's latest revocation.
func (b *Broker) settleHold(v wire.Revocation, name []byte) {
	if len(name) > 0 {
		delete(b.unnamed, v.Key)
		b.topicLog.EndHold(name, v.IssuedBefore)
		b.fates.StartReview()
	} else if b.entry.Format >= wire.Format4 {
		if b.unnamed == nil {
			b.unnamed = unnamed{}
		}
		b.unnamed[v.Key] = true
	}
}

// nameAdopted ends the hold of a gateway whose revocation has come from another group, which knows only its key.
// A certificate that outlives the revocation was issued after its time, and with this group's consent.
// So the log has every such certificate, unless it has been in doubt since that time.
func (b *Broker) nameAdopted(v wire.Revocation) {
	name, follows := b.topicLog.FollowerName(v.Key)
	if l := b.lineage; follows && !l.Frozen() && v.IssuedBefore > l.DoubtedUntil() && v.IssuedBefore == b.revocations.latest[v.Key].before {
		b.settleHold(v, []byte(name))
	}
}

// | count | key 16... |, in order
var unnamedSection = section{
	Name: "unnamed", Since: wire.Format4,
	Capture: func(b *Broker) checkpoint.Image {
		keys := slices.Collect(maps.Keys(b.unnamed))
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
	Load: func(b *Broker, d *flat.Decoder) {
		b.unnamed = unnamed{}
		for range d.List("unnamed revocations", MaxRevokedNames) {
			b.unnamed[d.Key()] = true
		}
	},
}
