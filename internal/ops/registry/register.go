package registry

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
)

// A registerReader reads the register's lines: by name as far as its index goes, and in order from there.
type registerReader struct {
	io.ReaderAt
	path  string
	index registerIndex
}

// A lineVisitor gets a line with its end, which is valid during the call. It returns io.EOF to get no more.
type lineVisitor func(line []byte) error

func (folder Folder) readRegister(read func(*registerReader) error) error {
	return folder.guardIndex(func() error { return folder.openRegister(read) })
}

func (folder Folder) openRegister(read func(*registerReader) error) error {
	r := &registerReader{ReaderAt: strings.NewReader(""), path: folder.file(RegisterFile)}
	file, err := os.Open(r.path)
	if errors.Is(err, os.ErrNotExist) {
		return read(r)
	} else if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	r.ReaderAt, r.index = file, openIndex(folder.file(indexFile), file)
	defer r.index.close()
	return read(r)
}

// complete reports whether the register is as old as its authority.
func (r *registerReader) complete() bool {
	start := make([]byte, len(RegisterStart))
	_, _ = r.ReadAt(start, 0) // a shorter file lacks it
	return string(start) == RegisterStart
}

// each visits the lines from an offset on.
func (r *registerReader) each(offset int64, visit lineVisitor) error {
	lines := bufio.NewReaderSize(io.NewSectionReader(r, offset, math.MaxInt64), 1<<20)
	for {
		line, err := lines.ReadSlice('\n')
		if errors.Is(err, io.EOF) && isWhole(line) {
			line, err = slices.Concat(line, []byte("\n")), nil
		}
		if errors.Is(err, bufio.ErrBufferFull) {
			err = errDamagedLine
		} else if err == nil {
			err = visit(line)
		}
		if err != nil {
			return r.explain(offset, err)
		}
		offset += int64(len(line))
	}
}

// eachUnindexed visits the lines that the index lacks.
func (r *registerReader) eachUnindexed(visit lineVisitor) error { return r.each(r.index.Size, visit) }

// eachIndexed visits by name the indexed grants that begin with a prefix, from the first that is not below start.
func (r *registerReader) eachIndexed(prefix, start string, visit lineVisitor) error {
	for entry := range r.index.entries(prefix, start) {
		if entry.length == 0 {
			continue
		}
		line := make([]byte, entry.length)
		_, err := r.ReadAt(line, entry.offset)
		if err != nil || !bytes.HasPrefix(line, entry.head) {
			return fmt.Errorf("%s has been edited, so delete %s beside it", r.path, indexFile)
		}
		if err := visit(line); err != nil {
			return r.explain(entry.offset, err)
		}
	}
	return nil
}

// explain adds the number of the line at an offset to an error that is about it.
func (r *registerReader) explain(offset int64, err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	} else if !errors.Is(err, errDamagedLine) {
		return err
	}
	number := 1
	for before := bufio.NewScanner(io.NewSectionReader(r, 0, offset)); before.Scan(); {
		number++
	}
	return fmt.Errorf("%s: line %d %w", r.path, number, err)
}
