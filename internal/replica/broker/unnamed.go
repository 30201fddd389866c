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

// endsHold reports whether a gateway's certificate is revoked, and no successor of it can be unknown.
func (b *Broker) endsHold(f Follower) bool {
	key := wire.KeyOf(f.Name)
	return f.Issued < b.revocations.latest[key].before && !b.unnamed[key]
}

// settleHold follows a command that has made or repeated a key's latest revocation.
func (b *Broker) settleHold(v wire.Revocation, name []byte) {
	if len(name) > 0 {
		delete(b.unnamed, v.Key)
		b.revokeFollower(name, v.IssuedBefore)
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
	ref, l := b.follows.findKey(v.Key), b.lineage
	if ref != 0 && !l.Frozen() && v.IssuedBefore > l.DoubtedUntil() && v.IssuedBefore == b.revocations.latest[v.Key].before {
		b.settleHold(v, []byte(b.follows.at(ref).Name))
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
