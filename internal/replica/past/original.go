// Package past keeps two facts outside a replica's log, because an old copy of the log cannot
// have them: whether the data folder is a copy, and which named consumers were made since.
package past

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/ops/config"
)

const (
	// markerFile is an empty file in the data folder, and birthFile holds its birth time. No call sets
	// that time, so the two differ in any copy of the files. They do not in a copy of the whole file system.
	markerFile = "marker"
	birthFile  = "marker.born"

	// Version 0.4.0 has a marker of its own, whose birth time is in a file beside the data folder.
	oldMarkerFile = "original"
	oldBirthFile  = "past.json"
)

// IsCopy reports whether a data folder is a copy of one that a replica has run on. The replica's own folder is dir.
func IsCopy(dir, data string) bool {
	if born, err := os.ReadFile(filepath.Join(data, birthFile)); err == nil {
		return string(born) != birthOf(filepath.Join(data, markerFile))
	}
	var old struct {
		Marker string `json:"marker"`
	}
	if text, err := os.ReadFile(filepath.Join(dir, oldBirthFile)); err == nil {
		_ = json.Unmarshal(text, &old) // a damaged file vouches for no marker
	}
	born := birthOf(filepath.Join(data, oldMarkerFile))
	return born != "" && born != old.Marker
}

// MarkOriginal records, durably, that a data folder is current. IsCopy is then false of it, and true of its copies.
func MarkOriginal(data string) error {
	marker, file := filepath.Join(data, markerFile), filepath.Join(data, birthFile)
	if birthOf(marker) == "" {
		if err := config.WritePrivate(marker, nil); err != nil {
			return err
		}
	}
	born := birthOf(marker)
	if saved, err := os.ReadFile(file); err == nil && string(saved) == born {
		return nil
	}
	return config.WritePrivate(file, []byte(born))
}

// birthOf returns a text that names the very file, or "" if there is none.
func birthOf(name string) string {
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
