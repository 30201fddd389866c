package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A checkpoint's file is pages of 4096 bytes, the last of them shorter:
//
//	| contents, up to 4088 | sum 8 |
//
// The sum is XXH3-64 of the page's contents, seeded with op<<32 + page number,
// so any chunk can be checked before it is sent. Put together, the contents are
//
//	| "HGCKPT" | version 2 | cluster 16 | entry header 80 | state | sum 8 |
//
// where the sum is XXH3-64 of all before it. Little-endian.
const (
	checkpointMagic   = "HGCKPT"
	checkpointVersion = 1
	prologueSize      = 24 + vsr.HeaderSize
	pageSize          = 4096
	pageContents      = pageSize - 8

	// checkpointPiece is how much of a checkpoint is written between syncs, unless a Pacer changes that. A
	// sync of the log flushes the device's whole cache, so it pays for at most
	// this much of a checkpoint.
	checkpointPiece = 256 << 10
)

var errBadCheckpoint = fmt.Errorf("the checkpoint is damaged, so %w", vsr.ErrMissing)

func pageSum(op vsr.Op, off int64, contents []byte) uint64 {
	return xxh3.HashSeed(contents, uint64(op)<<32+uint64(off/pageSize))
}

// checkPage returns the contents of the page at the start of b, and what follows it.
func checkPage(op vsr.Op, off int64, b []byte) (contents, rest []byte, err error) {
	n := min(len(b), pageSize) - 8
	if n <= 0 || le.Uint64(b[n:]) != pageSum(op, off, b[:n]) {
		return nil, nil, errBadCheckpoint
	}
	return b[:n], b[n+8:], nil
}

// A Pacer sizes and spaces the pieces of one checkpoint.
type Pacer interface {
	// Pace calls write, which writes and syncs a piece, and may then wait. It returns the size of
	// the next piece, which is that of the first times a power of two.
	Pace(size int, write func() error) (next int, err error)
}

func (s *Store) checkpointAppender(f vfs.File) appender {
	a := appender{file: f, block: s.fs.BlockSize(), buf: s.checkpointBuffer()}
	if s.opts.NewPacer != nil {
		a.pacer = s.opts.NewPacer()
	}
	return a
}

// writePiece writes and syncs a full buffer.
func writePiece(a *appender) error {
	if a.pacer == nil {
		return a.sync(0)
	}
	next, err := a.pacer.Pace(len(a.buf), func() error { return a.sync(0) })
	if err == nil && next != len(a.buf) {
		a.buf = vfs.Aligned(next, a.block) // a full one leaves nothing buffered
	}
	return err
}

// appendPaced appends b and syncs each time the buffer fills.
func appendPaced(a *appender, b []byte) error {
	for len(b) > 0 {
		if a.n == len(a.buf) {
			if err := writePiece(a); err != nil {
				return err
			}
		}
		n := min(len(b), len(a.buf)-a.n)
		if err := a.append(b[:n]); err != nil {
			return err
		}
		b = b[n:]
	}
	return nil
}

// A pageWriter cuts a checkpoint's contents into pages.
type pageWriter struct {
	out  *appender
	op   vsr.Op
	page []byte
	sum  xxh3.Hasher
	err  error // kept in case the state's WriteTo drops it
}

func (w *pageWriter) Write(b []byte) (int, error) {
	_, _ = w.sum.Write(b)
	for rest := b; len(rest) > 0 && w.err == nil; {
		n := min(len(rest), pageContents-len(w.page))
		w.page, rest = append(w.page, rest[:n]...), rest[n:]
		if len(w.page) == pageContents {
			w.endPage()
		}
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(b), nil
}

func (w *pageWriter) endPage() {
	if len(w.page) > 0 && w.err == nil {
		w.page = le.AppendUint64(w.page, pageSum(w.op, w.out.end(), w.page))
		w.err, w.page = appendPaced(w.out, w.page), w.page[:0]
	}
}

// encodeCheckpoint writes and syncs a whole file.
func encodeCheckpoint(out *appender, cluster [16]byte, at vsr.Header, state io.WriterTo) error {
	w := &pageWriter{out: out, op: at.Op}
	prologue := append(le.AppendUint16([]byte(checkpointMagic), checkpointVersion), cluster[:]...)
	if _, err := w.Write(at.Append(prologue)); err != nil {
		return err
	}
	if _, err := state.WriteTo(w); err != nil {
		return err
	}
	if _, err := w.Write(le.AppendUint64(nil, w.sum.Sum64())); err != nil {
		return err
	}
	w.endPage()
	if w.err != nil {
		return w.err
	}
	return out.finish()
}

// A pageReader yields a checkpoint's contents, each page checked first.
type pageReader struct {
	folder   vfs.FS
	file     vfs.File
	op       vsr.Op
	buf      []byte // whole pages
	off      int64  // of pages in the file
	pages    []byte // read but not yet checked
	contents []byte // checked but not yet yielded
	err      error
}

func (r *pageReader) Read(b []byte) (n int, _ error) {
	for n < len(b) && r.err == nil {
		switch {
		case len(r.contents) > 0:
			copied := copy(b[n:], r.contents)
			n, r.contents = n+copied, r.contents[copied:]
		case len(r.pages) > 0:
			r.contents, r.pages, r.err = checkPage(r.op, r.off, r.pages)
			r.off += pageSize
		default:
			r.pages, r.err = readAt(r.folder, r.file, r.buf, r.off, readPiece)
			if r.err == nil && len(r.pages) == 0 {
				r.err = errBadCheckpoint
			}
		}
	}
	return n, r.err
}

// decodeCheckpoint verifies a whole file, passing its state to load if that is
// not nil. Damage gives vsr.ErrMissing, whatever load made of it.
func decodeCheckpoint(folder vfs.FS, f vfs.File, buf []byte, cluster [16]byte, op vsr.Op, load func(io.Reader) error) (vsr.Header, error) {
	size, err := f.Size()
	if err != nil {
		return vsr.Header{}, err
	}
	pages := &pageReader{folder: folder, file: f, op: op, buf: buf}
	sum := xxh3.New()
	summed := io.TeeReader(pages, sum)
	at, err := decodePrologue(summed, cluster)
	if err != nil {
		return vsr.Header{}, err
	}
	state := io.LimitReader(summed, size-8*roundUp(size, pageSize)/pageSize-prologueSize-8)
	var loadErr error
	if load != nil {
		loadErr = load(state)
	}
	var last [8]byte
	_, _ = io.Copy(io.Discard, state) // pages.err keeps any failure
	if _, err := pages.Read(last[:]); err != nil {
		return vsr.Header{}, err
	}
	if at.Op != op || le.Uint64(last[:]) != sum.Sum64() {
		return vsr.Header{}, errBadCheckpoint
	}
	return at, loadErr
}

func decodePrologue(r io.Reader, cluster [16]byte) (vsr.Header, error) {
	b := make([]byte, prologueSize)
	if _, err := io.ReadFull(r, b); err != nil {
		return vsr.Header{}, err
	}
	switch version := le.Uint16(b[6:]); {
	case !bytes.HasPrefix(b, []byte(checkpointMagic)):
		return vsr.Header{}, errBadCheckpoint
	case version != checkpointVersion:
		return vsr.Header{}, &versionError{"checkpoint", int(version), checkpointVersion}
	case [16]byte(b[8:]) != cluster:
		return vsr.Header{}, &clusterError{[16]byte(b[8:]), cluster}
	}
	at, err := vsr.DecodeHeader(b[24:])
	if errors.Is(err, vsr.ErrDamaged) {
		err = errBadCheckpoint
	}
	return at, err
}
