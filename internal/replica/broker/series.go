package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// stepsFlag in a checkpoint's format says that its series are written as steps. Early format 4 lacks it.
const stepsFlag = 1 << 6

// A series writes or reads the commit numbers that a checkpoint has for each topic. From format 4 on
// numbers have 15 digits, and whole ones would be half of the checkpoint. As steps, 0 stands for
// itself, and any other number is one more than its zigzag distance from the last that was not 0.
type series struct {
	steps bool
	last  wire.Commit
}

func seriesOf(format wire.Format) series { return series{steps: format >= wire.Format4} }

func (s *series) write(e *flat.Encoder, numbers ...wire.Commit) {
	for _, n := range numbers {
		if !s.steps || n == 0 {
			e.Uint(uint64(n))
			continue
		}
		step := int64(n - s.last)
		e.Uint(uint64(step<<1^step>>63) + 1)
		s.last = n
	}
}

func (s *series) read(d *flat.Decoder) wire.Commit {
	v := d.Uint()
	if !s.steps || v == 0 {
		return wire.Commit(v)
	}
	v--
	s.last += wire.Commit(v>>1 ^ -(v & 1))
	return s.last
}
