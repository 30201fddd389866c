package past

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
)

const (
	// NamesFile lies in the replica's folder. It is not JSON, since a name need not be UTF-8.
	NamesFile = "names.bin"
	// MaxNames bounds the names that are remembered. Of a log that has more, none is.
	MaxNames = 1 << 14
)

// Names are the consumers' names, and the directory, that a log had at a commit number. They outlast a restore of the data folder.
type Names struct {
	Commit wire.Commit
	List   []broker.MadeName // by name; its elements never change
	Facts  []directory.Fact
}

// ReadNames returns those of a replica's folder, if it has any.
func ReadNames(dir string) (Names, error) {
	n, err := ReadNamesFile(filepath.Join(dir, NamesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return n, nil
	}
	return n, err
}

// ReadNamesFile returns those of a file that Save has written.
func ReadNamesFile(file string) (Names, error) {
	saved, err := os.ReadFile(file)
	if err != nil {
		return Names{}, err
	}
	n, err := ParseNames(saved)
	if err != nil {
		return Names{}, fmt.Errorf("%s is not a list of consumers' names: %w", file, err)
	}
	return n, nil
}

// ParseNames is the reverse of Bytes.
func ParseNames(saved []byte) (n Names, err error) {
	err = gob.NewDecoder(bytes.NewReader(saved)).Decode(&n)
	return n, err
}

// Bytes returns them as their file has them.
func (n Names) Bytes() []byte {
	var b bytes.Buffer
	_ = gob.NewEncoder(&b).Encode(n) // it fails only for types that Names does not have
	return b.Bytes()
}

// Save stores them in a replica's folder, durably.
func (n Names) Save(dir string) error {
	return config.WritePrivate(filepath.Join(dir, NamesFile), n.Bytes())
}

// MadeAfter returns the names that were made after a commit number.
func (n Names) MadeAfter(commit wire.Commit) (newer []broker.Name) {
	for _, name := range n.List {
		if name.Made > commit {
			newer = append(newer, name.Name)
		}
	}
	return newer
}
