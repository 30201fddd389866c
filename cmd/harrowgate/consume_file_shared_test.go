package main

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
