package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// The signer logs in the first group which device has enrolled under each name, from format 6 on. Its folder
// has the same, but only the log reaches a backup and a standby. Nothing but the signer reads these bindings.

// kindBind has a name's key, and | from 8 | issued 8 | device 16 |.
const kindBind = wire.KindBroker + 64

const (
	bindSize = 32
	// MaxBindings bounds the names that have one. Any more are bound only in the signer's folder.
	MaxBindings = 1 << 24
)

// A Binding gives an enrolled name to a device.
type Binding struct {
	Name   string   `json:"name"`
	Device [16]byte `json:"device"` // the start of the hash of its factory key
	Issued uint64   `json:"issued"` // the date of the enrolment
	From   uint64   `json:"from"`   // bindings by enrolments before this date no longer hold
}

// AppendBind appends the command that makes a binding, unless another device has the name.
func AppendBind(dst []byte, n Binding) []byte {
	body := append(le.AppendUint64(le.AppendUint64(nil, n.From), n.Issued), n.Device[:]...)
	return (&wire.Command{Kind: kindBind, Key: wire.KeyOf(n.Name), Body: body}).Append(dst)
}

type bound struct {
	device [16]byte
	issued uint64
}

type bindings struct{ byName flat.LRU[bound] }

// judge reports whether a binding that still holds gives the name to this device, or to another.
func (t *bindings) judge(key *wire.Key, n Binding) (own, taken bool) {
	ref := t.byName.Find(key)
	if ref == 0 || t.byName.At(ref).issued < n.From {
		return false, false
	}
	own = t.byName.At(ref).device == n.Device
	return own, !own
}

// Bound reports whether a binding has been made, or another device has the name.
func (b *Broker) Bound(n Binding) (own, taken bool) {
	return b.bindings.judge(new(wire.KeyOf(n.Name)), n)
}

// bind runs a command of kindBind, whose body has bindSize bytes.
func (t *bindings) bind(entry *apply.Entry) {
	cmd, table := &entry.Command, &t.byName
	n := Binding{From: le.Uint64(cmd.Body), Issued: le.Uint64(cmd.Body[8:]), Device: [16]byte(cmd.Body[16:])}
	if own, taken := t.judge(&cmd.Key, n); own || taken {
		return
	}
	ref := table.Find(&cmd.Key)
	if ref == 0 && table.Len() < MaxBindings {
		ref, _ = table.Add(&cmd.Key)
	}
	if ref != 0 {
		*table.Edit(ref) = bound{n.Device, n.Issued}
		entry.Fold(flat.Hash(&cmd.Key), flat.Mix(flat.Hash(&n.Device), n.Issued))
	}
}

// | count | key 16 | device 16 | issued 8 |..., in the order in which the names were first bound
var bindingsSection = section{
	Name: "bindings", Since: rule.Bindings,
	Capture: func(b *Broker) checkpoint.Image {
		if b.bindings.byName.Len() == 0 {
			return checkpoint.Image{}
		}
		view := b.bindings.byName.Freeze()
		return checkpoint.Image{Release: view.Release, Write: func(e *flat.Encoder) {
			e.Uint(uint64(view.Len()))
			for key, v := range view.All() {
				e.Raw(key[:])
				e.Raw(v.device[:])
				e.Word(v.issued)
			}
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		table := &b.bindings.byName
		for range d.List("bindings", MaxBindings) {
			_, v := table.Load(new(d.Key()))
			*v = bound{d.Key(), d.Word()}
		}
		if ref := table.Loaded(); ref != 0 {
			d.Fail("name %x has two bindings", table.Key(ref))
		}
	},
}
