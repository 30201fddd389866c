// Package past remembers, beside a replica's data folder, what that folder cannot say of itself once
// it has been put back to a copy: that it is a copy, and where the histories began that it lacks.
package past

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// fileName lies in the replica's folder.
	fileName = "past.json"
	// markerName is an empty file in the data folder. No copy of it has the same birth time.
	markerName = "original"
)

// Known is what a replica knows of its earlier runs.
type Known struct {
	Copied bool   // its data folder is not the one that it last served from
	Starts Starts // of every history that it has served, or has heard of
}

// A Record is the file. It is not safe for concurrent use.
type Record struct {
	dir, data string
	saved     contents
}

type contents struct {
	Marker string `json:"marker"`
	Starts Starts `json:"starts"`
}

// Open reads the record of a replica's folder and its data folder. One that
// cannot be read is reported, and begins anew: the Record is usable in any case.
func Open(dir, data string) (*Record, Known, error) {
	r, file := &Record{dir: dir, data: data}, filepath.Join(dir, fileName)
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	} else if err == nil {
		if err = json.Unmarshal(text, &r.saved); err != nil {
			r.saved, err = contents{}, fmt.Errorf("%s: %w", file, err)
		}
	}
	return r, Known{Copied: r.marker() != r.saved.Marker, Starts: r.saved.Starts}, err
}

// marker names the very file that the data folder has, or is empty if it has none.
func (r *Record) marker() string {
	name := filepath.Join(r.data, markerName)
	if born, known := birthTime(name); known {
		return fmt.Sprint(born)
	}
	// Without birth times only the change time tells, though chown moves that too.
	var s unix.Stat_t
	if unix.Stat(name, &s) != nil {
		return ""
	}
	return fmt.Sprint(s.Ctim.Nano())
}

// Serving records, durably, that the replica serves from its present data folder, and a log with these skips.
// It also keeps the starts that the replica has heard of.
func (r *Record) Serving(skips wire.Skips, heard Starts) error {
	if r.marker() == "" {
		if err := config.WritePrivate(filepath.Join(r.data, markerName), nil); err != nil {
			return err
		}
	}
	starts := slices.Clone(heard)
	for _, s := range skips {
		starts = append(starts, Start{First: s.To, Shared: s.Sure()})
	}
	next := contents{Marker: r.marker(), Starts: r.saved.Starts.With(starts)}
	if next.Marker == r.saved.Marker && slices.Equal(next.Starts, r.saved.Starts) {
		return nil
	}
	text, _ := json.Marshal(next)
	if err := config.WritePrivate(filepath.Join(r.dir, fileName), text); err != nil {
		return err
	}
	r.saved = next
	return nil
}
