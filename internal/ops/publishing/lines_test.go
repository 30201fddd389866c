package publishing

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"corvale.example/harrowgate/client"
)

func TestNoCredentialGetsMuchMoreThanItsShare(t *testing.T) {
	for _, clients := range []int{1, 2, 64, maxParallel} {
		deal, shares, most := dealer{clients: clients}, make([]int, clients), 0
		for n := 1; n <= 1_000_000; n++ {
			i := deal.next(20)
			shares[i]++
			if most = max(most, shares[i]); most > 3*n/2/clients+2 {
				t.Fatalf("one of %d credentials has %d of the first %d lines", clients, most, n)
			}
		}
	}
}

func TestLinesAsPeopleSaveThem(t *testing.T) {
	for name, text := range map[string]string{
		"clean":        "a\n b\n",
		"CR alone":     "a\r b\r",
		"joined files": "\ufeffa\n\ufeff b\n",
		"spreadsheet":  "\ufeffa\r\n\r\n \t\r\n b",
		"UTF-16":       "\xff\xfea\x00\r\x00\n\x00 \x00b\x00",
	} {
		var got []string
		lines := newLineReader(strings.NewReader(text))
		for lines.next() {
			got = append(got, string(lines.text))
		}
		if err := lines.err(); err != nil || !slices.Equal(got, []string{"a", " b"}) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestLongestLine(t *testing.T) {
	longest := strings.Repeat("x", client.MaxPayload)
	for _, extra := range []string{"x", longest} {
		lines := newLineReader(strings.NewReader(longest + "\r\n\n" + longest + extra + "\n"))
		if !lines.next() || lines.next() || !strings.Contains(fmt.Sprint(lines.err()), "line 3: it is longer") {
			t.Errorf("with %d bytes too many: %v", len(extra), lines.err())
		}
	}
}

func TestALineCutShortByAFailedReadIsNotPublished(t *testing.T) {
	lines := newLineReader(io.MultiReader(strings.NewReader("41.5\n41."), iotest.ErrReader(io.ErrUnexpectedEOF)))
	if !lines.next() || lines.next() || !errors.Is(lines.err(), io.ErrUnexpectedEOF) {
		t.Errorf("the last line is %q, with %v", lines.text, lines.err())
	}
}

func TestATagWithoutItsTopicStillResumes(t *testing.T) {
	lines := newLineReader(strings.NewReader("\ufeffone\r\n\r\ntwo\r\nthree\r\n"))
	lines.bind("meter")
	r, err := lines.skipThrough(uint64(crc32.ChecksumIEEE([]byte("onetwo")))<<lineBits | 3)
	if err != nil || r.skipped != 2 || !r.bare || !lines.next() || string(lines.text) != "three" {
		t.Errorf("resumed with %+v at %q: %v", r, lines.text, err)
	}
}

func TestALongFirstLineWithCRsDoesNotJoinLaterLines(t *testing.T) {
	bar := strings.Repeat("progress\r", client.MaxPayload/8)
	lines := newLineReader(io.MultiReader(strings.NewReader(bar), strings.NewReader("\none\ntwo\r\n")))
	for lines.next() {
		if string(lines.text) != "progress" {
			t.Errorf("it made the record %q", lines.text)
		}
	}
	if !errors.Is(lines.err(), errMixedEnds) {
		t.Errorf("it ended with %v", lines.err())
	}
}

func TestALongFirstLineWithoutCRsIsCalledTooLong(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r", ""} {
		lines := newLineReader(io.MultiReader(strings.NewReader(strings.Repeat("x", 1_000_000)), strings.NewReader(end)))
		if lines.next() || !strings.Contains(fmt.Sprint(lines.err()), "line 1: it is longer than") {
			t.Errorf("before %q it ended with %v", end, lines.err())
		}
	}
}
