package consume

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAShareThatIsKilledInMidLineSpoilsNoRecordOfAnother(t *testing.T) {
	path, notes := filepath.Join(t.TempDir(), "all"), &strings.Builder{}
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	share, err := asOutput(file, notes)
	if err != nil {
		t.Fatal(err)
	}
	_, first := io.WriteString(share, "one\n")
	_, killed := file.WriteString("tor")
	_, second := io.WriteString(share, "two\nthree\n")
	text, err := os.ReadFile(path)
	if err := errors.Join(first, killed, second, err, file.Close()); err != nil {
		t.Fatal(err)
	}
	if !strings.HasSuffix(string(text), "\ntwo\nthree\n") || strings.Count(string(text), "one") != 1 || !strings.Contains(notes.String(), "middle of a line") {
		t.Errorf("the file has %q, and the notes say %q", text, notes)
	}
}

func TestAShareNoticesACutThatOtherSharesHaveFilledAgain(t *testing.T) {
	for _, later := range []string{"", "two\n"} {
		for _, kept := range []int64{0, 4} {
			file, err := os.Create(filepath.Join(t.TempDir(), "all"))
			if err != nil {
				t.Fatal(err)
			}
			share, err := asOutput(file, io.Discard)
			if err != nil {
				t.Fatal(err)
			}
			_, first := io.WriteString(share, "one\n")
			cut := file.Truncate(kept)
			_, other := file.WriteString("another share's\n")
			_, second := io.WriteString(share, later)
			verdict := share.(*outputFile).secure()
			if err := errors.Join(first, cut, other, second, file.Close()); err != nil {
				t.Fatal(err)
			}
			if (verdict != nil) != (kept == 0) {
				t.Errorf("after a cut to %d bytes and a write of %q, the verdict is %v", kept, later, verdict)
			}
		}
	}
}
