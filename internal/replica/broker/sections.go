package broker

import "corvale.example/harrowgate/internal/base/flat"

// A section is one feature's part of a checkpoint, from format 2 on.
//
//	| name | what the feature writes |
type section struct {
	name string
	// capture runs between two entries and must be quick. Its write runs later,
	// on another goroutine, so it may use only what applying no longer changes.
	capture func(*Broker) image
	// load reads what write wrote, and reports bad bytes with Decoder.Fail. The
	// state of format 1, the client table included, is loaded before it.
	load func(*Broker, *flat.Decoder)
}

// An image is a section's state at one moment.
type image struct {
	write   func(*flat.Encoder)
	release func() // may be nil; called once, whether or not write was
}

// sections lists every section, in the checkpoint's order. What they load lives
// in the state struct, which Replace swaps as a whole.
var sections = []section{
	changesSection,
	tagsSection,
	releaseSection,
}

func (b *Broker) captureSections() []image {
	images := make([]image, len(sections))
	for i, s := range sections {
		images[i] = s.capture(b)
	}
	return images
}

func writeSections(e *flat.Encoder, images []image) {
	e.Uint(uint64(len(images)))
	for i, im := range images {
		e.Bytes([]byte(sections[i].name))
		im.write(e)
	}
}

func (b *Broker) loadSections(d *flat.Decoder) {
	if n := d.Uint(); n != uint64(len(sections)) {
		d.Fail("it has %d sections, and this build reads %d", n, len(sections))
	}
	for _, s := range sections {
		if name := text(d); string(name) != s.name {
			d.Fail("it has section %q where this build reads %q", name, s.name)
		}
		if d.Err() != nil {
			return
		}
		s.load(b, d)
	}
}
