package publishing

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
	// usedSpareSize is the file's length while it holds a list, which tells so even if its content is damaged.
	usedSpareSize = spareSize - 1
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
	if list = f.loadSpare(); list != nil {
		f.inSpare = true
		return list, f.settle(list)
	}
	text, err := os.ReadFile(f.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &list)
	}
	if err != nil {
		return nil, fmt.Errorf("read the list of failed lines, %s: %w", f.path, err)
	}
	return list, nil
}

// loadSpare returns the list in the spare file, if it has one. It replaces a missing or damaged file that had none.
func (f *failureFile) loadSpare() (list []failedRun) {
	text, err := os.ReadFile(f.spare)
	if err == nil && (bytes.Equal(text, withBlanks(nil, len(text))) && len(text) >= usedSpareSize || json.Unmarshal(text, &list) == nil) {
		return list
	}
	if info, err := os.Stat(f.spare); err == nil && info.Size() == usedSpareSize {
		return []failedRun{{First: 1, Unknown: true}} // any line so far may have been in it
	}
	_ = f.write(f.spare, withBlanks(nil, spareSize)) // only a failed line on a full disk needs it
	return nil
}

func (f *failureFile) save(list []failedRun) error {
	if len(list) == 0 {
		return f.remove()
	}
	text, _ := json.Marshal(list)
	err := f.write(f.path, text)
	if err == nil {
		return f.clearSpare()
	}
	if outbox.Full(err) && f.writeSpare(withBlanks(shortened(list), usedSpareSize)) == nil {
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
	// In a read-only folder, even removing a file that is not there fails.
	if _, err := os.Lstat(f.path); !errors.Is(err, os.ErrNotExist) {
		if err := os.Remove(f.path); err != nil {
			return err
		}
	}
	return f.clearSpare()
}

func (f *failureFile) clearSpare() error {
	if !f.inSpare {
		return nil
	}
	f.inSpare = false
	blank := withBlanks(nil, spareSize)
	if f.writeSpare(blank) == nil {
		return nil
	}
	return f.write(f.spare, blank) // its page has gone bad
}

// writeSpare writes in place, which needs no room.
func (f *failureFile) writeSpare(text []byte) error {
	file, err := os.OpenFile(f.spare, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err = file.Write(text); err == nil {
		err = errors.Join(file.Truncate(int64(len(text))), file.Sync())
	}
	return errors.Join(err, file.Close())
}

func withBlanks(text []byte, size int) []byte {
	return append(text, bytes.Repeat([]byte(" "), size-len(text))...)
}

// shortened encodes a list so that it fits the spare file. Its last run may grow to cover all later failures.
func shortened(list []failedRun) []byte {
	list = slices.Clone(list)
	for n := len(list); ; n-- {
		if text, _ := json.Marshal(list[:n]); len(text) <= usedSpareSize {
			return text
		}
		list[n-2] = failedRun{First: list[n-2].First, Last: list[n-1].Last, Unknown: true}
	}
}
