package checkpoint

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Series writes or reads the commit numbers that a checkpoint has for each topic. From format 4 on
// numbers have 15 digits, and whole ones would be half of the checkpoint. As steps, 0 stands for
// itself, and any other number is one more than its zigzag distance from the last that was not 0.
type Series struct {
	Steps bool
	last  wire.Commit
}

// SeriesOf returns an empty series of topics' commit numbers, as a format writes them.
func SeriesOf(format wire.Format) Series { return Series{Steps: format.Has(rule.CommitNumbersAsSteps)} }

// Write writes the next numbers.
func (s *Series) Write(e *flat.Encoder, numbers ...wire.Commit) {
	for _, n := range numbers {
		if !s.Steps || n == 0 {
			e.Uint(uint64(n))
			continue
		}
		step := int64(n - s.last)
		e.Uint(uint64(step<<1^step>>63) + 1)
		s.last = n
	}
}

// Read reads the next number.
func (s *Series) Read(d *flat.Decoder) wire.Commit {
	v := d.Uint()
	if !s.Steps || v == 0 {
		return wire.Commit(v)
	}
	v--
	s.last += wire.Commit(v>>1 ^ -(v & 1))
	return s.last
}
