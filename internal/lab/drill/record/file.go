package record

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// Format is the version of the record files, which are gzipped JSON. Format 1, which is still
// read, differs only in that its lists of devices are not packed.
const Format = 2

// Extension ends the name of a record's file.
const Extension = ".json.gz"

// maxBytes limits the JSON of one record.
const maxBytes = 4 << 30

// Encode gives the bytes of r's file.
func (r *Record) Encode() ([]byte, error) {
	r.Format = Format
	var file bytes.Buffer
	zipper, _ := gzip.NewWriterLevel(&file, gzip.BestSpeed) // the level is valid; most of a large record is hashes
	err := errors.Join(json.NewEncoder(zipper).Encode(r), zipper.Close())
	return file.Bytes(), err
}

// Save writes r to a file, whole or not at all.
func (r *Record) Save(path string) error {
	data, err := r.Encode()
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o644)
}

// Decode reads what Encode wrote.
func Decode(data []byte) (*Record, error) {
	zipped, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, fmt.Errorf("not a drill record: %w", err)
	}
	text, err := io.ReadAll(io.LimitReader(zipped, maxBytes))
	if err != nil {
		return nil, fmt.Errorf("damaged drill record: %w", err)
	}
	var r Record
	err = json.Unmarshal(text, &r)
	switch {
	case r.Format < 0 || r.Format > Format:
		return nil, fmt.Errorf("drill record of format %d: this build reads formats up to %d", r.Format, Format)
	case err != nil:
		return nil, fmt.Errorf("not a drill record: %w", err)
	case r.Format == 0 || r.parts() != 1:
		return nil, errors.New("not a drill record: it is neither a shard's nor an observer's nor a witness's")
	}
	return &r, nil
}

func (r *Record) parts() (n int) {
	for _, has := range []bool{r.Shard != nil, r.Observer != nil, r.Witness != nil} {
		if has {
			n++
		}
	}
	return n
}

// Load reads a record's file.
func Load(path string) (*Record, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r, err := Decode(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// LoadAll reads the files named, and those with the Extension anywhere under the folders named.
func LoadAll(paths []string) ([]*Record, error) {
	var records []*Record
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || path != root && !strings.HasSuffix(path, Extension) {
				return err
			}
			r, err := Load(path)
			records = append(records, r)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}
