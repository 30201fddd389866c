package braid

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
)

func strands(texts ...string) (list []Strand) {
	for i, text := range texts {
		list = append(list, Strand{BlockSize: i + 2, Write: func(w io.Writer) error {
			_, err := io.WriteString(w, text)
			return err
		}})
	}
	return list
}

func unbraid(stream []byte, count int) (texts []string, rest []byte, err error) {
	texts = make([]string, count)
	var readers []func(io.Reader) error
	for i := range texts {
		readers = append(readers, func(r io.Reader) error {
			all, err := io.ReadAll(r)
			texts[i] = string(all)
			return err
		})
	}
	r := bufio.NewReader(bytes.NewReader(stream))
	err = Read(r, readers)
	rest, _ = io.ReadAll(r)
	return texts, rest, err
}

func TestLayout(t *testing.T) {
	const want = "\x02ab\x00\x04ABCD" + "\x02cd\x00" + "\x01e" + "\x00"
	var stream bytes.Buffer
	if n, err := Write(&stream, strands("abcde", "", "ABCD")); err != nil || stream.String() != want || n != int64(len(want)) {
		t.Fatalf("wrote %d bytes, %q: %v", n, stream.String(), err)
	}
	for end := range len(want) {
		if _, _, err := unbraid([]byte(want[:end]), 3); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("cut to %d bytes: %v", end, err)
		}
	}
}

func TestAnErrorOnEitherSideEndsEveryStrand(t *testing.T) {
	long, broken := strands(strings.Repeat("a", 1000), strings.Repeat("b", 1000)), errors.New("broken")
	r, w := io.Pipe()
	r.CloseWithError(broken)
	if _, err := Write(w, long); !errors.Is(err, broken) {
		t.Errorf("writing gave %v", err)
	}
	var stream bytes.Buffer
	_, _ = Write(&stream, long)
	err := Read(bufio.NewReader(&stream), []func(io.Reader) error{func(io.Reader) error { return broken }, func(io.Reader) error { return nil }})
	if !errors.Is(err, broken) || !strings.Contains(err.Error(), "part 2 has 1000 bytes after its end") {
		t.Errorf("reading gave %v", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte("\x02ab\x00\x04ABCD\x02cd\x00\x01e\x00rest"))
	f.Add([]byte("\x7f" + strings.Repeat("0123456789", 13)[:127] + "\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		texts, rest, err := unbraid(stream, 3)
		if err != nil {
			return
		}
		var again bytes.Buffer
		_, _ = Write(&again, strands(texts...))
		if read, after, err := unbraid(append(again.Bytes(), rest...), 3); err != nil || !slices.Equal(read, texts) || !bytes.Equal(after, rest) {
			t.Fatalf("%q and %q came back as %q and %q: %v", texts, rest, read, after, err)
		}
	})
}
