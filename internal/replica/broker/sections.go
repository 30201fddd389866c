package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A section is one feature's part of a checkpoint, from format 2 on.
//
//	| name | what the feature writes |
type section struct {
	name string
	// since is the format that added the section, if that was after format 2. Such
	// a section is optional: a checkpoint that lacks it leaves its state zero.
	since wire.Format
	// share is above 0 for a section that grows with the fleet, and is about its bytes for each gateway, divided by 16. From
	// format 5 on such a section is written and loaded beside the others, so its load may read only the header: see strands.go.
	share int
	// capture runs between two entries and must be quick. Its write runs later,
	// on another goroutine, so it may use only what applying no longer changes.
	capture func(*Broker) image
	// load reads what write wrote, and reports bad bytes with Decoder.Fail. The
	// state of format 1, the client table included, is loaded before it.
	load func(*Broker, *flat.Decoder)
}

// An image is a section's state at one moment.
type image struct {
	name    string              // set by captureSections
	write   func(*flat.Encoder) // nil leaves an optional section out
	release func()              // may be nil; called once, whether or not write was
}

// sections lists every section, in the checkpoint's order. What they load lives
// in the state struct, which Replace swaps as a whole.
var sections = []section{
	changesSection,
	tagsSection,
	releaseSection,
	datesSection,
	skipsSection,
	followsSection,
	mqttSection,
	discardsSection,
	writersSection,
	deletionsSection,
	unnamedSection,
	unsureSection,
	lineageSection,
	timingSection,
	upgradeJumpSection,
	viewsSection,
	directorySection,
	auditSection,
	lineupSection,
	fleetSection,
	growthSection,
	splitsSection,
	anchorsSection,
	kafkaSection,
	presenceSection,
	retainedSection,
	bindingsSection,
}

func (b *Broker) captureSections() (images []image) {
	for _, s := range sections {
		if b.format < s.since || s.isStrand(b.format) {
			continue
		}
		im := s.capture(b)
		if im.write != nil {
			im.name = s.name
			images = append(images, im)
		}
	}
	return images
}

func writeSections(e *flat.Encoder, images []image) {
	e.Uint(uint64(len(images)))
	for _, im := range images {
		e.Bytes([]byte(im.name))
		im.write(e)
	}
}

func (b *Broker) loadSections(d *flat.Decoder) {
	awaited := slices.DeleteFunc(slices.Clone(sections), func(s section) bool { return s.isStrand(b.format) })
	for range d.List("sections", uint64(len(sections))) {
		name := string(text(d))
		at := slices.IndexFunc(awaited, func(s section) bool { return s.name == name && s.since <= b.format })
		if at < 0 {
			d.Fail("it has section %q, which this build does not read there", name)
			return
		}
		requireOptional(d, awaited[:at])
		if d.Err() != nil {
			return
		}
		awaited[at].load(b, d)
		awaited = awaited[at+1:]
	}
	requireOptional(d, awaited)
}

// requireOptional fails unless a checkpoint may lack all of these sections.
func requireOptional(d *flat.Decoder, absent []section) {
	for _, s := range absent {
		if s.since == 0 {
			d.Fail("it lacks section %q", s.name)
		}
	}
}
