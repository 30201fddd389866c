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

const (
	// lineBits of a tag hold the line's number. The rest hold part of a checksum of
	// the topic and the input so far, by which --resume knows that it has the same.
	lineBits = 36

	byteOrderMark = "\ufeff"
	maxRawLine    = len(byteOrderMark) + client.MaxPayload + len("\r\n")
	readSize      = 1 << 20
)

var lineEnd = []byte("\n")

// A lineReader yields the lines of a text that are not blank, each as soon as
// its end has arrived.
type lineReader struct {
	// beforeRead is called whenever the input may keep the reader waiting. Its error ends the lines.
	beforeRead func() error

	input   *bufio.Reader
	scanner *bufio.Scanner // nil until the input's first byte is here
	failed  error          // reading the input
	sawLF   bool
	endsCR  bool // the input's lines end with CR alone

	number  uint64 // of the current line, counting blank ones
	text    []byte
	tooLong bool
	sum     uint32
	// bareSum covers the lines' bytes alone. Outboxes that commit 0f406fd wrote
	// have tags made from it.
	bareSum uint32
}

func newLineReader(r io.Reader) *lineReader {
	return &lineReader{input: bufio.NewReader(r), beforeRead: func() error { return nil }}
}

// start decodes the input only if it may be UTF-16, since the decoder holds back
// a first line that is shorter than a byte order mark.
func (l *lineReader) start() {
	var text io.Reader = l.input
	if first, err := l.input.Peek(1); err != nil {
		l.noteFailure(err)
		text = new(bytes.Reader)
	} else if first[0] >= 0xfe {
		text = transform.NewReader(text, unicode.BOMOverride(transform.Nop))
	}
	l.scanner = bufio.NewScanner(readerFunc(func(b []byte) (int, error) {
		if err := l.beforeRead(); err != nil {
			l.noteFailure(err)
			return 0, err
		}
		n, err := text.Read(b)
		l.noteFailure(err)
		return n, err
	}))
	l.scanner.Buffer(make([]byte, readSize), readSize)
	l.scanner.Split(l.split)
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

func (l *lineReader) noteFailure(err error) {
	if !errors.Is(err, io.EOF) {
		l.failed = err
	}
}

// split ends a line at LF or CRLF. A CR alone is part of a record, unless the
// input turns out to have no LF. What a failed read cut short is not a line.
func (l *lineReader) split(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if !l.sawLF && !l.endsCR {
		l.sawLF = bytes.Contains(data, lineEnd)
		l.endsCR = !l.sawLF && (atEOF || len(data) >= maxRawLine)
	}
	if l.endsCR {
		if end := bytes.IndexByte(data, '\r'); end >= 0 {
			return end + 1, data[:end], nil
		}
	}
	return bufio.ScanLines(data, atEOF && l.failed == nil)
}

func (l *lineReader) next() bool {
	if l.scanner == nil {
		l.start()
	}
	for l.number++; l.scanner.Scan(); l.number++ {
		// Files that were joined bring a byte order mark each.
		l.text = bytes.TrimPrefix(l.scanner.Bytes(), []byte(byteOrderMark))
		if l.tooLong = len(l.text) > client.MaxPayload; l.tooLong {
			return false
		}
		if len(bytes.TrimSpace(l.text)) > 0 {
			l.sum = crc32.Update(crc32.Update(l.sum, crc32.IEEETable, l.text), crc32.IEEETable, lineEnd)
			if l.number == 1 {
				l.bareSum = crc32.ChecksumIEEE(l.text)
			} else {
				l.bareSum = crc32.Update(l.bareSum, crc32.IEEETable, l.scanner.Bytes())
			}
			return true
		}
	}
	return false
}

func (l *lineReader) err() error {
	if l.tooLong || errors.Is(l.scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("stopped at line %d: it is longer than a record's %d bytes", l.number, client.MaxPayload)
	}
	if l.failed != nil {
		return fmt.Errorf("stopped at line %d: %w", l.number, l.failed)
	}
	return l.scanner.Err()
}

// bind makes the tags depend on the topic. Call it before the first line.
func (l *lineReader) bind(topic string) { l.sum = crc32.ChecksumIEEE([]byte(topic + "\n")) }

func (l *lineReader) tag() uint64 { return uint64(l.sum)<<lineBits | l.number }

func lineOf(tag uint64) uint64 { return tag & (1<<lineBits - 1) }

// skipThrough reads up to and including the line that had this tag, and returns
// how many lines that was. bare says that the tag did not cover the topic.
func (l *lineReader) skipThrough(tag uint64) (skipped uint64, bare bool, err error) {
	const anew = "to publish this input from its first line, leave --resume out"
	for ; l.number < lineOf(tag); skipped++ {
		if !l.next() {
			return 0, false, errors.Join(l.err(), fmt.Errorf("cannot resume: the outbox has taken %d lines, and this input is shorter; %s", lineOf(tag), anew))
		}
	}
	switch {
	case tag == 0 || tag == l.tag():
		return skipped, false, nil
	case tag == uint64(l.bareSum)<<lineBits|l.number:
		return skipped, true, nil
	}
	return 0, false, fmt.Errorf("cannot resume: the first %d lines are not those that the outbox has taken, or went to another topic; %s", lineOf(tag), anew)
}
