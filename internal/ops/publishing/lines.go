package publishing

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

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

var (
	errMixedEnds = errors.New("it has an LF, but the input began with more than a record's worth of lines that end in CR alone")
	errTooLong   = fmt.Errorf("it is longer than a record's %d bytes", client.MaxPayload)
)

// A lineReader yields the lines of a text that are not blank, each as soon as
// its end has arrived.
type lineReader struct {
	// beforeRead is called whenever the input may keep the reader waiting. Its error ends the lines.
	beforeRead func() error
	// arrived returns the time of the input's latest read.
	arrived func() time.Time

	input   *bufio.Reader
	scanner *bufio.Scanner // nil until the input's first byte is here
	failed  error          // reading the input
	sawLF   bool
	endsCR  bool // the input's lines end with CR alone
	ended   bool

	number uint64 // of the current line, counting blank ones
	text   []byte
	at     time.Time // when its end arrived, or earlier
	open   bool      // the input ended before this line did
	again  bool      // next yields this line once more
	owed   bool      // it has no outcome yet, which is for the caller to change
	unfit  error     // why it cannot be a record
	sum    uint32
	// sumBefore is sum without the current line.
	sumBefore uint32
	// bareSum covers the lines' bytes alone. Outboxes that commit 0f406fd wrote
	// have tags made from it.
	bareSum uint32
}

func newLineReader(r io.Reader) *lineReader {
	return &lineReader{input: bufio.NewReader(r), beforeRead: func() error { return nil }, arrived: time.Now}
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
		// Until it is known how lines end, any that end in CR are held back with the first read's.
		if n > 0 && (l.at.IsZero() || l.sawLF || l.endsCR || bytes.Contains(b[:n], lineEnd)) {
			l.at = l.arrived()
		}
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
// input turns out to have no LF. A line that a failed read cut short is unfit.
func (l *lineReader) split(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if !l.sawLF && !l.endsCR {
		l.sawLF = bytes.Contains(data, lineEnd)
		l.endsCR = !l.sawLF && (atEOF || len(data) >= maxRawLine) && bytes.IndexByte(data, '\r') >= 0
	}
	if l.endsCR {
		if end := bytes.IndexAny(data, "\r\n"); end >= 0 {
			if data[end] == '\n' {
				l.unfit = errMixedEnds
			}
			l.open = false
			return end + 1, data[:end], nil
		}
	}
	advance, line, err = bufio.ScanLines(data, atEOF || len(data) == readSize)
	if l.open = advance > 0 && data[advance-1] != '\n'; l.open && atEOF {
		l.unfit = l.failed
	}
	return advance, line, err
}

// next goes to the next line that is not blank. It reports false at the end, and at an unfit line.
func (l *lineReader) next() bool {
	if l.again {
		l.again = false
		return true
	}
	if l.scanner == nil {
		l.start()
	}
	for l.number++; l.scan(); l.number++ {
		// Files that were joined bring a byte order mark each.
		l.text = bytes.TrimPrefix(l.scanner.Bytes(), []byte(byteOrderMark))
		if len(l.text) > client.MaxPayload {
			l.unfit = errTooLong
		}
		if l.owed = len(bytes.TrimSpace(l.text)) > 0; l.unfit != nil {
			return false
		}
		if l.owed {
			l.sumBefore, l.sum = l.sum, endLine(crc32.Update(l.sum, crc32.IEEETable, l.text))
			if l.number == 1 {
				l.bareSum = crc32.ChecksumIEEE(l.text)
			} else {
				l.bareSum = crc32.Update(l.bareSum, crc32.IEEETable, l.scanner.Bytes())
			}
			return true
		}
	}
	l.owed, l.ended = false, true
	return false
}

// scan goes to the next line. Of one that does not fit the buffer it gives only the start.
func (l *lineReader) scan() bool {
	for l.open {
		if !l.scanner.Scan() {
			return false
		}
	}
	l.unfit = nil
	return l.scanner.Scan()
}

// rest reads to the end, and returns the numbers of the lines that are owed an outcome, from the current one on.
func (l *lineReader) rest() (numbers []uint64) {
	for l.again = false; !l.ended; l.next() {
		if l.owed {
			numbers = append(numbers, l.number)
		}
	}
	return numbers
}

func (l *lineReader) err() error {
	if why := cmp.Or(l.unfit, l.failed); why != nil {
		return fmt.Errorf("stopped at line %d: %w", l.number, why)
	}
	return l.scanner.Err()
}

// bind makes the tags depend on the topic. Call it before the first line.
func (l *lineReader) bind(topic string) { l.sum = crc32.ChecksumIEEE([]byte(topic + "\n")) }

func endLine(sum uint32) uint32 { return crc32.Update(sum, crc32.IEEETable, lineEnd) }

func (l *lineReader) tag() uint64 { return l.tagWith(l.sum) }

func (l *lineReader) tagWith(sum uint32) uint64 { return uint64(sum)<<lineBits | l.number }

// beginsInput reports whether a line's tag is that of the first in its input that is not blank.
func beginsInput(w client.Write) bool {
	l := lineReader{number: lineOf(w.Tag)}
	l.bind(w.Topic)
	return w.Tag == l.tagWith(endLine(crc32.Update(l.sum, crc32.IEEETable, w.Payload)))
}

func lineOf(tag uint64) uint64 { return tag & (1<<lineBits - 1) }

// A resumption says how an input's first lines agree with those that an outbox has taken.
type resumption struct {
	skipped uint64
	bare    bool // the tag did not cover the topic
	cutAt   int  // if not 0, only so many bytes of the last line were taken, and that line is not skipped
}

// skipThrough reads up to and including the line that had this tag.
func (l *lineReader) skipThrough(tag uint64) (r resumption, err error) {
	const anew = "give it the input and topic of the earlier run. Without --resume every line is published, also one that was published before"
	for ; l.number < lineOf(tag); r.skipped++ {
		if !l.next() {
			return r, errors.Join(l.err(), fmt.Errorf("cannot resume: the outbox has taken %d lines, and this input is shorter; %s", lineOf(tag), anew))
		}
	}
	if tag == 0 || tag == l.tag() {
		return r, nil
	}
	if tag == l.tagWith(l.bareSum) {
		r.bare = true
		return r, nil
	}
	sum := l.sumBefore
	for i := range l.text {
		sum = crc32.Update(sum, crc32.IEEETable, l.text[i:i+1])
		if tag == l.tagWith(endLine(sum)) {
			l.again = true
			return resumption{skipped: r.skipped - 1, cutAt: i + 1}, nil
		}
	}
	return r, fmt.Errorf("cannot resume: the first %d lines are not those that the outbox has taken, or went to another topic; %s", lineOf(tag), anew)
}
