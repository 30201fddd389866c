package store

import (
	"errors"

	"corvale.example/harrowgate/internal/base/vfs"
)

func roundDown(n int64, block int) int64 { return n &^ int64(block-1) }
func roundUp(n int64, block int) int64   { return roundDown(n+int64(block)-1, block) }

// newBuffer returns a buffer for direct I/O of at least n bytes.
func newBuffer(fsys vfs.FS, n int64) []byte {
	return vfs.Aligned(int(roundUp(n, fsys.BlockSize())), fsys.BlockSize())
}

// withFile opens a file for direct I/O around use.
func withFile(fsys vfs.FS, name string, use func(vfs.File) error) error {
	f, err := fsys.Open(name, vfs.Direct)
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

// An appender writes a file from its start by direct I/O.
type appender struct {
	file  vfs.File
	block int
	buf   []byte // the file from base on, of which n bytes are filled
	base  int64
	n     int
	size  int64 // of the file, which may hold older contents after the end

	pacer Pacer // if set, for appendPaced
}

// end returns the number of bytes appended.
func (a *appender) end() int64 { return a.base + int64(a.n) }

func (a *appender) append(b []byte) error {
	for len(b) > 0 {
		if a.n == len(a.buf) {
			if err := a.flush(0); err != nil {
				return err
			}
		}
		n := copy(a.buf[a.n:], b)
		a.n, b = a.n+n, b[n:]
	}
	return nil
}

// flush writes what is buffered. A last partial block is padded with zeros and
// stays buffered, to be written again with what follows it. If the file has to
// grow, it grows by up to ahead more bytes of zeros.
func (a *appender) flush(ahead int64) error {
	n := roundUp(int64(a.n), a.block)
	if a.base+n > a.size {
		n = min(roundUp(n+ahead, a.block), int64(len(a.buf)))
	}
	clear(a.buf[a.n:n])
	if _, err := a.file.WriteAt(a.buf[:n], a.base); err != nil {
		return err
	}
	a.size = max(a.size, a.base+n)
	whole := roundDown(int64(a.n), a.block)
	a.base, a.n = a.base+whole, copy(a.buf, a.buf[whole:a.n])
	return nil
}

func (a *appender) sync(ahead int64) error {
	if err := a.flush(ahead); err != nil {
		return err
	}
	return a.file.Sync()
}

// finish leaves the file synced and exactly as long as what was appended.
func (a *appender) finish() error {
	if err := a.flush(0); err != nil {
		return err
	}
	return truncate(a.file, a.end())
}

func truncate(f vfs.File, size int64) error {
	if err := f.Truncate(size); err != nil {
		return err
	}
	return f.Sync()
}
