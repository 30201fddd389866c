// Package config reads, checks and writes the files of a cluster's folders:
//
//	cluster.toml    every node's addresses     \
//	authority/      the key that issues         > stay with the operator
//	admin.pem       the operator's credential  /
//	replica-N/      node.toml, node.pem, data/    copied to the replica's host
//	edge-N/         node.toml, node.pem           copied to the edge's host
package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"

	"corvale.example/harrowgate/internal/base/textfile"
	"corvale.example/harrowgate/internal/base/vfs"
)

// Format is the version of the configuration files that this build reads and writes.
const Format = 1

// Names in a cluster's folder and in a node's.
const (
	ClusterFile    = "cluster.toml"
	AdminFile      = "admin.pem"
	NodeFile       = "node.toml"
	CredentialFile = "node.pem"

	AuthorityFolder = "authority"
	DataFolder      = "data"
)

// Only their owner reads a cluster's files: most hold a key.
const (
	FileMode   = 0o600
	FolderMode = 0o700
)

type validator interface{ Validate() error }

func load(file string, into validator) error {
	text, err := textfile.Read(file)
	if err != nil {
		return err
	}
	if err := decode(text, into); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}

func decode(text []byte, into validator) error {
	// The version comes first, since another version's keys would mislead.
	var header struct {
		Format int `toml:"format"`
	}
	if err := toml.Unmarshal(text, &header); err != nil {
		return describe(err, text)
	}
	if header.Format == 0 {
		return fmt.Errorf("the line \"format = %d\" is missing", Format)
	}
	if header.Format != Format {
		return fmt.Errorf("configuration format %d is unknown; this build reads format %d", header.Format, Format)
	}
	// A limit that is left out has its default: 0 receipts is valid, and would keep none.
	switch file := into.(type) {
	case *Cluster:
		file.Limits = DefaultLimits()
	case *Replica:
		file.Limits = DefaultLimits()
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into); err != nil {
		return describe(err, text)
	}
	return into.Validate()
}

// describe adds the line and the key to a TOML error.
func describe(err error, text []byte) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := malformed.Position()
		lines := strings.Split(string(text), "\n")
		row := lines[min(line, len(lines))-1]
		switch next, _ := utf8.DecodeRuneInString(row[min(column-1, len(row)):]); {
		case next > unicode.MaxASCII && next != utf8.RuneError:
			return fmt.Errorf("line %d: the character %+q is not allowed there; type the line again with plain spaces and quotes", line, next)
		case strings.Contains(err.Error(), "struct field"):
			key, _, _ := strings.Cut(row, "=")
			return fmt.Errorf("line %d: %s has the wrong kind of value; a number has no quotes, and text has them", line, strings.TrimSpace(key))
		}
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

func save(file string, value validator) error {
	if err := value.Validate(); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	text, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	return WritePrivate(file, text)
}

// WritePrivate replaces file, whole or not at all, with one that only its owner
// can read, whatever the mode of the old one. The result survives a power cut, and keeps the old one's owner.
func WritePrivate(file string, data []byte) error {
	pending, err := renameio.NewPendingFile(file, renameio.WithStaticPermissions(FileMode), renameio.WithTempDir(filepath.Dir(file)))
	if err != nil {
		return err
	}
	if old, err := os.Stat(file); err == nil {
		giveLike(pending.Name(), old)
	} else {
		Adopt(pending.Name())
	}
	if _, err = pending.Write(data); err == nil {
		err = pending.CloseAtomicallyReplace()
	}
	if err == nil {
		err = vfs.OS(filepath.Dir(file)).SyncDir()
	}
	return errors.Join(err, pending.Cleanup())
}
