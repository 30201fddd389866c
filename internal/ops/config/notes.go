package config

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/textfile"
)

// maxNotes bounds the lines of Notes. The oldest give way.
const maxNotes = 1024

// Notes is the path of a small file that has a set of lines.
type Notes string

// Read returns the lines, oldest first. A missing file has none.
func (n Notes) Read() (lines []string, _ error) {
	text, err := textfile.Read(string(n))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for line := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return r == '\n' || r == '\r' }) {
		if line = strings.TrimSpace(line); line != "" {
			lines = append(lines, line)
		}
	}
	return lines, err
}

// Add adds the lines that the file lacks, durably.
func (n Notes) Add(more ...string) error {
	lines, err := n.Read()
	had := len(lines)
	for _, line := range more {
		if !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	if err != nil || len(lines) == had {
		return err
	}
	if err := MakeFolder(filepath.Dir(string(n))); err != nil {
		return err
	}
	return WritePrivate(string(n), []byte(strings.Join(lines[max(0, len(lines)-maxNotes):], "\n")+"\n"))
}
