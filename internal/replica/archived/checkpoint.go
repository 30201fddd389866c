package archived

import (
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/directory"
)

// Encode writes the list for a checkpoint. A store's URL is empty if it is that of the volume before.
//
//	| count | (store | group | label)... | proved |
func (l List) Encode(e *flat.Encoder) {
	e.Uint(uint64(len(l.volumes)))
	for i := range l.volumes {
		v := &l.volumes[i]
		if i > 0 && v.Store == l.volumes[i-1].Store {
			e.Bytes(nil)
		} else {
			e.Bytes([]byte(v.Store))
		}
		e.Uint(uint64(v.Group))
		e.Bytes(v.Append(nil))
	}
	e.Uint(uint64(l.proved))
}

// Decode is the reverse of Encode.
func Decode(d *flat.Decoder) (l List) {
	var v Volume
	for range d.List("volumes", MaxVolumes) {
		if store := d.Bytes("a store's URL", directory.MaxValue); len(store) > 0 {
			v.Store = string(store)
		}
		v.Group = int(d.AtMost("a group", wire.MaxGroups))
		label, err := volume.ReadLabel(d.Bytes("a volume's label", 1<<10))
		if err != nil || label.First <= v.Last {
			d.Fail("the archive's volume after entry %d makes no sense", v.Last)
		}
		v.Label = label
		l.volumes = append(l.volumes, v)
	}
	l.proved = int(d.AtMost("the proved volumes", uint64(len(l.volumes))))
	return l
}
