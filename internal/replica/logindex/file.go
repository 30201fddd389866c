package logindex

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A run's file is never synced: one that a crash has torn fails its checksums.
//
//	| pages | directory | directory length 8 | directory sum 8 |
//	directory: | version 1 | level 1 | from 8 | until 8 | last 8 | entry sum 8 | log bytes 8 |
//	           | unjudged 8 | unlisted 1 | pages of verdicts 4 | for each page of topics, and then of verdicts... |
//	page:      | length 4 | sum 8 | key's length 1 | key |
//
// Little-endian. Sums are XXH3-64. Version 1 has no verdicts, and lacks the three fields before the pages.
const (
	fileVersion = 2
	filePrefix  = "index-"
	trailerSize = 16
)

var le = binary.LittleEndian

func (s *stretch) name() string { return fmt.Sprintf("%s%016x-%016x", filePrefix, s.from, s.until) }

// save makes a file of a run that nobody else has yet.
func (r *run) save(fs vfs.FS) error {
	directory := []byte{fileVersion, byte(r.level)}
	for _, v := range [...]uint64{uint64(r.from), uint64(r.until), uint64(r.last), r.sum, uint64(r.logBytes)} {
		directory = le.AppendUint64(directory, v)
	}
	directory = le.AppendUint32(append(le.AppendUint64(directory, uint64(r.unjudged)), wire.Flag(r.unlisted, 1)), uint32(len(r.verdicts)))
	for _, pages := range [...][]page{r.pages, r.verdicts} {
		for i := range pages {
			p := &pages[i]
			p.sum = xxh3.Hash(r.data[p.offset:p.end])
			directory = wire.AppendText(le.AppendUint64(le.AppendUint32(directory, uint32(p.end-p.offset)), p.sum), p.first)
		}
	}
	data := le.AppendUint64(le.AppendUint64(append(r.data, directory...), uint64(len(directory))), xxh3.Hash(directory))
	f, err := fs.Open(r.name(), vfs.Create)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	if err = errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, fs.Remove(r.name()))
	}
	r.data, r.fileBytes = nil, int64(len(data))
	return nil
}

// open reads a file's directory.
func open(fs vfs.FS, name string) (*run, error) {
	f, err := fs.Open(name, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	trailer := make([]byte, trailerSize)
	if err != nil || size < trailerSize {
		return nil, errors.Join(errDamaged, err)
	}
	if _, err = f.ReadAt(trailer, size-trailerSize); err != nil || le.Uint64(trailer) > uint64(size-trailerSize) {
		return nil, errors.Join(errDamaged, err)
	}
	directory := make([]byte, le.Uint64(trailer))
	if _, err = f.ReadAt(directory, size-trailerSize-int64(len(directory))); err != nil || xxh3.Hash(directory) != le.Uint64(trailer[8:]) {
		return nil, errors.Join(errDamaged, err)
	}

	c := wire.NewCursor(directory)
	version, r := c.U8(), &run{fileBytes: size}
	r.stretch = stretch{level: int(c.U8()), from: vsr.Op(c.U64()), until: vsr.Op(c.U64()), last: c.Commit(), sum: c.U64(), logBytes: int64(c.U64())}
	var verdictPages int
	if version > 1 {
		r.unjudged, r.unlisted, verdictPages = vsr.Op(c.U64()), c.U8() != 0, int(c.U32())
	}
	for offset := int64(0); c.Len() > 0; offset = r.pages[len(r.pages)-1].end {
		r.pages = append(r.pages, page{offset: offset, end: offset + int64(c.U32()), sum: c.U64(), first: c.Text()})
	}
	if version == 0 || version > fileVersion || c.Short() || name != r.name() || verdictPages > len(r.pages) {
		return nil, errDamaged
	}
	topicPages := len(r.pages) - verdictPages
	r.pages, r.verdicts = r.pages[:topicPages], r.pages[topicPages:]
	return r, nil
}
