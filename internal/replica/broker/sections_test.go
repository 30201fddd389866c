package broker

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

func TestALaterSectionIsOptionalAndKeptOutOfEarlierFormats(t *testing.T) {
	known := sections
	t.Cleanup(func() { sections = known })
	var held, loaded uint64
	extended := append(slices.Clone(known), section{
		Name: "novelty", Since: rule.SkippedNumbers,
		Capture: func(*Broker) checkpoint.Image {
			if held == 0 {
				return checkpoint.Image{}
			}
			return checkpoint.Image{Write: func(e *flat.Encoder) { e.Uint(held) }}
		},
		Load: func(_ *Broker, d *flat.Decoder) { loaded = d.Uint() },
	})
	for _, c := range []struct {
		format     wire.Format
		held, want uint64
	}{{wire.Format2, 7, 0}, {wire.Format3, 0, 0}, {wire.Format3, 7, 7}} {
		sections, held, loaded = extended, c.held, 0
		b := New()
		b.enterFormat(c.format)
		var saved bytes.Buffer
		if _, err := b.Snapshot().WriteTo(&saved); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(bytes.NewReader(saved.Bytes())); err != nil || loaded != c.want {
			t.Errorf("%+v: loaded %d, %v", c, loaded, err)
		}
		sections = known
		_, err := Load(&saved)
		if refused := err != nil && strings.Contains(err.Error(), "section"); refused != (c.want != 0) {
			t.Errorf("%+v: a build without the section says %v", c, err)
		}
	}
}
