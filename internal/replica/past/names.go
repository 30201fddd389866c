package past

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

const (
	// namesFile lies in the replica's folder. It is not JSON, since a name need not be UTF-8.
	namesFile = "names.bin"
	// MaxNames bounds the names that are remembered. Of a log that has more, none is.
	MaxNames = 1 << 14
)

// Names are the consumers' names that a log had at a commit number. They outlast a restore of the data folder.
type Names struct {
	Commit wire.Commit
	List   []broker.MadeName // by name; its elements never change
}

// ReadNames returns those of a replica's folder, if it has any.
func ReadNames(dir string) (n Names, err error) {
	file := filepath.Join(dir, namesFile)
	saved, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return n, nil
	} else if err == nil {
		err = gob.NewDecoder(bytes.NewReader(saved)).Decode(&n)
	}
	if err != nil {
		return Names{}, fmt.Errorf("%s: %w", file, err)
	}
	return n, nil
}

// Save stores them there, durably.
func (n Names) Save(dir string) error {
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(n); err != nil {
		return err
	}
	return config.WritePrivate(filepath.Join(dir, namesFile), b.Bytes())
}

// LostBy returns those that were made after a log with these skips had branched off.
func (n Names) LostBy(skips wire.Skips) (lost []broker.Name) {
	// A copy is of this installation even if it knew none of its entries to be committed.
	skips = slices.Clone(skips)
	for i := range skips {
		skips[i].Unsure = 0
	}
	for _, name := range n.List {
		if skips.Holds(name.Made) && skips.Shared(name.Made) != 0 { // or else it is of an earlier installation
			lost = append(lost, name.Name)
		}
	}
	return lost
}
