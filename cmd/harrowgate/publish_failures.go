package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"corvale.example/harrowgate/internal/gateway/outbox"
	"corvale.example/harrowgate/internal/ops/config"
)

const (
	// These make the names of an outbox's list of failed lines, and of the room that is kept for it.
	failuresSuffix = ".failed"
	spareSuffix    = ".spare"
	// spareSize is one sector, which a disk writes whole or not at all.
	spareSize = 512
)

// A failureFile stores the list of failed lines. No line leaves the outbox until that is done, and on a
// full disk nothing else may make room. So the list then goes into a spare file, which was made in advance.
type failureFile struct {
	path, spare string
	inSpare     bool
	write       func(path string, text []byte) error
}

// newFailureFile keeps the list beside the target of a link, since the link's own folder
// may not outlast a reboot. Version 0.3.0 may have left one beside the link.
func newFailureFile(outboxPath string) *failureFile {
	target := outbox.Target(outboxPath)
	f := &failureFile{path: outboxPath + failuresSuffix, spare: target + spareSuffix, write: config.WritePrivate}
	if _, err := os.Stat(f.path); err != nil {
		f.path = target + failuresSuffix
	}
	return f
}

// name returns the file that has the list.
func (f *failureFile) name() string {
	if f.inSpare {
		return f.spare
	}
	return f.path
}

func (f *failureFile) load() (list []failedRun, err error) {
	text, err := os.ReadFile(f.spare)
	if errors.Is(err, os.ErrNotExist) {
		if err = f.write(f.spare, padToSpare(nil)); outbox.Full(err) {
			err = nil // the lines may well be sent without a failure
		}
	}
	if f.inSpare = len(bytes.Trim(text, " \x00")) > 0; err == nil && !f.inSpare {
		if text, err = os.ReadFile(f.path); errors.Is(err, os.ErrNotExist) {
			return nil, nil
		}
	}
	if err == nil {
		err = json.Unmarshal(text, &list)
	}
	if err != nil {
		return nil, fmt.Errorf("read the list of failed lines, %s: %w", f.name(), err)
	}
	return list, f.settle(list)
}

func (f *failureFile) save(list []failedRun) error {
	text, _ := json.Marshal(list)
	err := f.write(f.path, text)
	if err == nil {
		return f.clearSpare()
	}
	if outbox.Full(err) && f.writeSpare(shortened(list)) == nil {
		f.inSpare = true
		return nil
	}
	return err
}

// settle moves the list out of the spare file, if there is room.
func (f *failureFile) settle(list []failedRun) error {
	if !f.inSpare {
		return nil
	}
	return f.save(list)
}

func (f *failureFile) remove() error {
	if err := os.Remove(f.path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return f.clearSpare()
}

func (f *failureFile) clearSpare() error {
	if !f.inSpare {
		return nil
	}
	f.inSpare = false
	return f.writeSpare(nil)
}

// writeSpare writes in place, which needs no room.
func (f *failureFile) writeSpare(text []byte) error {
	file, err := os.OpenFile(f.spare, os.O_WRONLY|os.O_SYNC, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(padToSpare(text))
	return errors.Join(err, file.Close())
}

func padToSpare(text []byte) []byte {
	return append(text, bytes.Repeat([]byte(" "), spareSize-len(text))...)
}

// shortened encodes a list so that it fits the spare file. Its last run may grow to cover all later failures.
func shortened(list []failedRun) []byte {
	list = slices.Clone(list)
	for n := len(list); ; n-- {
		if text, _ := json.Marshal(list[:n]); len(text) <= spareSize {
			return text
		}
		list[n-2] = failedRun{First: list[n-2].First, Last: list[n-1].Last, Unknown: true}
	}
}
