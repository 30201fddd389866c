package signing

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
)

const (
	// trailFile, in an edge's folder, has a line for each handshake with a rotation's old authority since SightingsFile was last written.
	// While that is being written, the earlier lines are in earlierTrailFile.
	trailFile, earlierTrailFile = "handshakes.log", "handshakes.log.1"
	// maxTrailBytes bounds each of those files, and the lines that wait for the disk.
	maxTrailBytes = 64 << 20
	// trailPatience is the longest that a client waits for the disk.
	trailPatience = time.Second
)

var errTrailFull = fmt.Errorf("%s has no room, since the disk is stuck or %s cannot be written", trailFile, SightingsFile)

// A trail makes a sighting durable before its client is served. Those that arrive together share one sync.
type trail struct {
	dir   string
	files sync.Mutex // held while they change

	mu   sync.Mutex
	next *trailBatch // which has yet to be written
}

type trailBatch struct {
	lines []byte
	done  chan struct{}
	err   error
}

// add returns once a sighting is on the disk, or has failed to get there in time. The desk must hold it already.
func (t *trail) add(s spilled) error {
	line, err := json.Marshal(s)
	if err != nil || t.dir == "" {
		return err
	}
	batch := t.join(line)
	if batch == nil {
		return errTrailFull
	}
	select {
	case <-batch.done:
		return batch.err
	case <-time.After(trailPatience):
		return fmt.Errorf("a write to %s has taken over %v", trailFile, trailPatience)
	}
}

// join returns nil if the next batch is full.
func (t *trail) join(line []byte) *trailBatch {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.next == nil {
		t.next = &trailBatch{done: make(chan struct{})}
		go t.flush()
	} else if len(t.next.lines) > maxTrailBytes {
		return nil
	}
	t.next.lines = append(append(t.next.lines, '\n'), line...) // the break comes first, in case the file ends in a torn line
	return t.next
}

func (t *trail) flush() {
	t.files.Lock()
	defer t.files.Unlock()
	t.mu.Lock()
	batch := t.next
	t.next = nil
	t.mu.Unlock()
	batch.err = t.write(batch.lines)
	close(batch.done)
}

func (t *trail) write(lines []byte) (err error) {
	file, err := os.OpenFile(filepath.Join(t.dir, trailFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	before, err := file.Stat()
	if err != nil {
		return err
	} else if before.Size() > maxTrailBytes {
		return errTrailFull
	}
	_, err = file.Write(lines)
	if err = errors.Join(err, file.Sync()); err == nil && before.Size() == 0 {
		err = vfs.OS(t.dir).SyncDir()
	}
	return err
}

// setAside comes before the desk's sightings are copied for a save, and dropEarlier after that save.
func (t *trail) setAside() {
	t.files.Lock()
	defer t.files.Unlock()
	earlier := filepath.Join(t.dir, earlierTrailFile)
	if _, err := os.Stat(earlier); errors.Is(err, os.ErrNotExist) && t.dir != "" {
		_ = os.Rename(filepath.Join(t.dir, trailFile), earlier) // there may be none, and one that stays is only read again
	}
}

func (t *trail) dropEarlier() {
	if t.dir != "" {
		_ = os.Remove(filepath.Join(t.dir, earlierTrailFile)) // likewise
	}
}

// each visits them, oldest first. It passes over a torn line, whose client was not served.
func (t *trail) each(visit func(spilled)) error {
	for _, name := range []string{earlierTrailFile, trailFile} {
		text, err := os.ReadFile(filepath.Join(t.dir, name))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		for line := range bytes.Lines(text) {
			if s, torn := parseSpilled(line); torn == nil {
				visit(s)
			}
		}
	}
	return nil
}
