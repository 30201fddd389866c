package broker

import (
	"bytes"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
)

func TestTheFirstDeviceKeepsANameUntilItIsReadmitted(t *testing.T) {
	b := New()
	b.enterFormat(max(wire.Format6, leastFormat))
	for _, c := range []struct {
		Binding
		granted bool
	}{
		{Binding{"m", [16]byte{1}, 10, 0}, true},
		{Binding{"m", [16]byte{2}, 20, 0}, false},
		{Binding{"n", [16]byte{2}, 20, 0}, true},
		{Binding{"m", [16]byte{2}, 30, 25}, true},
		{Binding{"m", [16]byte{1}, 10, 0}, false},
	} {
		b.entry.Step = new(apply.Step)
		if _, err := b.entry.Command.Next(AppendBind(nil, c.Binding)); err != nil {
			t.Fatal(err)
		}
		b.bindings.bind(b.entry)
		b.entry.Step = nil
		var saved bytes.Buffer
		_, err := b.Snapshot().WriteTo(&saved)
		if err == nil {
			b, err = Load(&saved)
		}
		if err != nil {
			t.Fatal(err)
		}
		if own, taken := b.Bound(c.Binding); own != c.granted || taken == own {
			t.Errorf("%+v: own %v, taken %v", c, own, taken)
		}
	}
}
