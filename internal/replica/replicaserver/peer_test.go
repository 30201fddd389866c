package replicaserver

import (
	"bytes"
	"io"
	"strings"
	"testing"
)

func TestAMessageThatComesInPartsIsReportedBeforeItIsWhole(t *testing.T) {
	var seen []string
	report := func(start []byte) { seen = append(seen, string(start)) }
	stream := io.MultiReader(bytes.NewReader([]byte{6, 0, 0, 0}), strings.NewReader("abc"), strings.NewReader("def\x02\x00\x00\x00gh"))
	for _, want := range []string{"abcdef", "gh"} {
		if b, err := readReporting(stream, 6, report); string(b) != want || err != nil {
			t.Fatalf("read %q, %v; want %q", b, err, want)
		}
	}
	if len(seen) != 1 || seen[0] != "abc" {
		t.Errorf("it reported %q", seen)
	}
}
