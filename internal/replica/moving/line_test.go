package moving

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"strings"
	"testing"
)

func TestASourceReadsOnlyRequestsOfAFollowersSize(t *testing.T) {
	var sent bytes.Buffer
	out := gob.NewEncoder(&sent)
	for _, size := range []int{0, 100, 1000, maxRequestBytes - 100, maxRequestBytes} {
		if err := out.Encode(request{Successor: strings.Repeat("x", size)}); err != nil {
			t.Fatal(err)
		}
	}
	in := newRequests(&sent)
	for _, size := range []int{0, 100, 1000, maxRequestBytes - 100} {
		if r, err := in.next(); err != nil || len(r.Successor) != size {
			t.Fatalf("a request of %d bytes has %d: %v", size, len(r.Successor), err)
		}
	}
	if _, err := in.next(); !errors.Is(err, errOversize) {
		t.Errorf("a larger one gives %v", err)
	}
}

func TestASourceHangsUpBeforeItReadsALongRequest(t *testing.T) {
	rest := strings.NewReader(strings.Repeat("x", 1<<20))
	sevenGiB := strings.NewReader("\xfb\x01\xc0\x00\x00\x00")
	new(Source).Serve(t.Context(), struct {
		io.Reader
		io.Writer
	}{Reader: io.MultiReader(sevenGiB, rest)}, 0)
	if read := rest.Size() - int64(rest.Len()); read > maxRequestBytes {
		t.Errorf("it has read %d bytes", read)
	}
}
