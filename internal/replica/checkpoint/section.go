// Package checkpoint has what the state machine's tables need in order to write and load their parts of a checkpoint.
// Package broker puts those parts in order.
package checkpoint

import (
	"math"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
)

// A Section is the part of a checkpoint that holds one feature of a table of type T.
//
//	| name | what the feature writes |
type Section[T any] struct {
	Name string
	// Since is the rule that added the section, if that was after format 2. Such
	// a section is optional: a checkpoint that lacks it leaves its state zero.
	Since rule.Rule
	// Share is above 0 for a section that grows with the fleet, and is about its bytes for each gateway, divided by 16. From
	// format 5 on such a section is written and loaded in parallel with the others, so its Load may read only the checkpoint's header.
	Share int
	// Capture runs between two entries and must be quick. The image is written later,
	// on another goroutine, so it may use only what applying no longer changes.
	Capture func(T) Image
	// Load reads what the image wrote, and reports bad bytes with Decoder.Fail. The
	// state of format 1, the client table included, is loaded before it.
	Load func(T, *flat.Decoder)
}

// An Image is a section's state at one moment.
type Image struct {
	Write   func(*flat.Encoder) // nil leaves an optional section out
	Release func()              // may be nil; called once, whether or not Write was
}

// Text reads a name of at most 255 bytes.
func Text(d *flat.Decoder) []byte { return d.Bytes("a name's length", math.MaxUint8) }

// Bounded reads a number that fits an int64.
func Bounded(d *flat.Decoder) uint64 { return d.AtMost("a number", math.MaxInt64) }
