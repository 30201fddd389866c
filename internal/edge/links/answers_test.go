package links

import (
	"bufio"
	"bytes"
	"io"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestOnlyWholeAnswersAreTakenBehindAFrameAndNoneIsWaitedFor(t *testing.T) {
	answers := func(id uint64) []byte { return wire.End(wire.BeginAnswers(nil, id), 0) }
	for name, rest := range map[string][]byte{
		"nothing":           nil,
		"part of a header":  answers(3)[:2],
		"part of an answer": answers(3)[:wire.HeaderSize+1],
		"another frame":     slices.Concat((&wire.Grant{Bytes: 1}).Append(nil), answers(3)),
	} {
		unread := bytes.NewReader(answers(4))
		reader := bufio.NewReader(io.MultiReader(bytes.NewReader(slices.Concat(answers(1), answers(2), rest)), unread))
		_, _ = reader.Peek(1)
		for _, want := range [][]byte{answers(1), answers(2), nil} {
			if got := nextAnswers(reader); !bytes.Equal(got, want) {
				t.Errorf("before %s it takes %x, want %x", name, got, want)
			}
		}
		if reader.Buffered() != len(rest) || unread.Len() != len(answers(4)) {
			t.Errorf("before %s it leaves %d bytes of %d, and %d unread", name, reader.Buffered(), len(rest), unread.Len())
		}
	}
}
