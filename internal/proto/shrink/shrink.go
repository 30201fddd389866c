// Package shrink compresses the large frames of an edge's feed. Every edge gets every command, and
// the commands of one broadcast are nearly alike, so they would otherwise fill the replicas' links.
package shrink

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// Smaller frames than leastFrame are left alone.
	leastFrame = 64 << 10
	// After a frame that does not shrink by a third, so many others are not tried.
	skipped = 31
)

var buffers spare.Buffers

// A Shrinker serves one link. Its zero value is ready.
type Shrinker struct{ skip int }

// Shrink returns a new frame of wire.TypeShrunk, or else its argument.
func (s *Shrinker) Shrink(frame []byte) []byte {
	if len(frame) < leastFrame || !isOneFrame(frame) {
		return frame
	}
	if s.skip > 0 {
		s.skip--
		return frame
	}
	buffer := buffers.Get()
	defer buffers.Put(buffer)
	if *buffer = s2.Encode(*buffer, frame); len(*buffer) > len(frame)*2/3 {
		s.skip = skipped
		return frame
	}
	return wire.End(slices.Concat(wire.Begin(nil, wire.TypeShrunk), *buffer), 0)
}

// Expand undoes Shrink. It gives a frame that was shrunk new memory.
func Expand(frame wire.Frame) (wire.Frame, error) {
	if frame.Type() != wire.TypeShrunk {
		return frame, nil
	}
	if size, err := s2.DecodedLen(frame.Body()); err == nil && size > wire.MaxFrame {
		return nil, fmt.Errorf("%w: a compressed frame of %d bytes", wire.ErrTooLarge, size)
	}
	plain, err := s2.Decode(nil, frame.Body())
	if err != nil {
		return nil, fmt.Errorf("%w: a compressed frame: %w", wire.ErrMalformed, err)
	}
	if !isOneFrame(plain) {
		return nil, fmt.Errorf("%w: compressed bytes that are not one frame", wire.ErrMalformed)
	}
	return plain, nil
}

func isOneFrame(b []byte) bool {
	frame, rest, err := wire.Split(b, wire.MaxFrame)
	return err == nil && frame != nil && len(rest) == 0
}
