package broker

import (
	"bufio"
	"fmt"
	"io"
	"slices"

	"corvale.example/harrowgate/internal/base/braid"
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// From format 5 on, each part of a checkpoint that grows with the fleet is a strand of a braid, so that they are
// written and loaded in parallel. The fixed parts come first, then the sections. One that is left out is an empty strand.
//
//	| the number of strands 1 | braid |

// shareBytes is the block size of a strand whose section.share is 1.
const shareBytes = 64 << 10

func isStrand(s *section, format wire.Format) bool {
	return s.Share > 0 && format.Has(s.Since) && format.Has(rule.BraidedTables)
}

func strandSections(format wire.Format) []section {
	return slices.DeleteFunc(slices.Concat(fixedParts, sections), func(s section) bool { return !isStrand(&s, format) })
}

// strands writes the images of some sections as a braid. It releases each as soon as it has been written.
type strands struct {
	sections []section
	images   []checkpoint.Image
}

func (s strands) WriteTo(w io.Writer) (int64, error) {
	var list []braid.Strand
	for i := range s.images {
		im := &s.images[i]
		list = append(list, braid.Strand{BlockSize: s.sections[i].Share * shareBytes, Write: func(w io.Writer) error {
			e := flat.NewEncoder(w)
			if im.Write != nil {
				im.Write(e)
			}
			if im.Release != nil {
				im.Release()
			}
			*im = checkpoint.Image{}
			_, err := e.Flush()
			return err
		}})
	}
	if len(list) == 0 {
		return 0, nil
	}
	if _, err := w.Write([]byte{byte(len(list))}); err != nil {
		return 0, err
	}
	written, err := braid.Write(w, list)
	return 1 + written, err
}

func (b *Broker) loadStrands(d *flat.Decoder) {
	if d.Err() != nil {
		return
	}
	var readers []func(io.Reader) error
	for _, s := range strandSections(b.entry.Format) {
		readers = append(readers, func(strand io.Reader) error {
			if err := b.loadStrand(&s, bufio.NewReaderSize(strand, 8<<10)); err != nil {
				return fmt.Errorf("%s: %w", s.Name, err)
			}
			return nil
		})
	}
	if len(readers) == 0 {
		return
	}
	if count := d.Uint(); count != uint64(len(readers)) {
		d.Fail("it has %d strands, and this build reads %d", count, len(readers))
	} else if err := braid.Read(d.Rest(), readers); err != nil {
		d.Fail("%w", err)
	}
}

func (b *Broker) loadStrand(s *section, r *bufio.Reader) error {
	if _, err := r.Peek(1); err != nil && s.Since != 0 {
		return nil
	}
	d := flat.NewDecoder(r)
	s.Load(b, d)
	if _, err := d.Rest().Peek(1); err == nil {
		d.Fail("there are bytes after its end")
	}
	return d.Err()
}
