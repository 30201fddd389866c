package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"corvale.example/harrowgate/client"
)

// lineBits of a tag hold the line's number. The rest hold part of a checksum of
// the input so far, by which --resume knows that it has the same input.
const lineBits = 36

// A lineReader yields the lines of a text that are not blank.
type lineReader struct {
	scanner *bufio.Scanner
	number  uint64 // of the current line, counting blank ones
	text    []byte
	sum     uint32
	tooLong bool
}

func newLineReader(r io.Reader) *lineReader {
	scanner := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(make([]byte, 64<<10), client.MaxPayload+len("\r\n"))
	return &lineReader{scanner: scanner}
}

func (l *lineReader) next() bool {
	for l.number++; l.scanner.Scan(); l.number++ {
		l.text = l.scanner.Bytes()
		if l.tooLong = len(l.text) > client.MaxPayload; l.tooLong {
			return false
		}
		if len(bytes.TrimSpace(l.text)) > 0 {
			l.sum = crc32.Update(l.sum, crc32.IEEETable, l.text)
			return true
		}
	}
	return false
}

func (l *lineReader) err() error {
	err := l.scanner.Err()
	if l.tooLong || errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("stopped at line %d: it is longer than a record's %d bytes", l.number, client.MaxPayload)
	}
	if err != nil {
		return fmt.Errorf("stopped at line %d: %w", l.number, err)
	}
	return nil
}

func (l *lineReader) tag() uint64 { return uint64(l.sum)<<lineBits | l.number }

func lineOf(tag uint64) uint64 { return tag & (1<<lineBits - 1) }

// skipThrough reads up to and including the line that had this tag.
func (l *lineReader) skipThrough(tag uint64) error {
	for l.number < lineOf(tag) {
		if !l.next() {
			return errors.Join(l.err(), fmt.Errorf("cannot resume: the outbox has taken %d lines, and this input is shorter", lineOf(tag)))
		}
	}
	if l.tag() != tag {
		return fmt.Errorf("cannot resume: the first %d lines are not those that the outbox has taken", lineOf(tag))
	}
	return nil
}
