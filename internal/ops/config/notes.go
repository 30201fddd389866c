package config

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/textfile"
	"corvale.example/harrowgate/internal/base/vfs"
)

const (
	// backupsFile, beside the authority's key, has the URLs of the stores to which the cluster and its ancestors have been backed up.
	backupsFile = "backups.txt"
	// maxNotes bounds the lines of Notes. The oldest give way.
	maxNotes = 1024
)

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
	if err := vfs.MakeDir(filepath.Dir(string(n))); err != nil {
		return err
	}
	return WritePrivate(string(n), []byte(strings.Join(lines[max(0, len(lines)-maxNotes):], "\n")+"\n"))
}

// Backups returns the URLs that NoteBackup has been given, in this folder or those that it was made from.
// It returns none if the file cannot be read, since that must not stop a salvage.
func (c Cluster) Backups() []string {
	urls, _ := Notes(c.authorityFile(backupsFile)).Read()
	return urls
}

// NoteBackup notes a store's URL, if the folder has the authority's key and so can go back in time.
func (c Cluster) NoteBackup(url string) error {
	if _, err := os.Stat(c.authorityFile(authorityKeyFile)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return Notes(c.authorityFile(backupsFile)).Add(url)
}

// bequeathNotes adds the folder's notes of its stores to another folder's.
func (c Cluster) bequeathNotes(to Cluster) error {
	return Notes(to.authorityFile(backupsFile)).Add(c.Backups()...)
}
