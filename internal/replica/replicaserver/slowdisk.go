package replicaserver

import (
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
)

// A large folder takes long to open on any disk, so a disk is judged by its calls and not by that time.
// It is slow once it has kept them waiting for slowAfter longer than a poor but sound disk would.
const (
	slowAfter = time.Second
	soundRead = 20 * time.Millisecond // and the time for its bytes
	soundRate = 32 << 20              // bytes a second
	soundSync = 250 * time.Millisecond
)

// A diskTimer tells whether a disk is slow. It then stays so. The zero diskTimer has seen no call.
type diskTimer struct {
	mu      sync.Mutex
	allowed time.Duration // for the calls that are running; 0 if none is
	late    time.Duration // by how much the disk is behind a sound one. It banks no more than allowed.
	asOf    time.Time
	slow    bool
}

// begin notes a call for which a sound disk needs at most so long.
func (t *diskTimer) begin(allowed time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance()
	t.allowed, t.late = t.allowed+allowed, t.late-allowed
}

func (t *diskTimer) end(allowed time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance()
	t.allowed -= allowed
	t.late = max(t.late, -t.allowed)
}

func (t *diskTimer) isSlow() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance()
	return t.slow
}

func (t *diskTimer) advance() {
	now := time.Now()
	if t.allowed > 0 {
		t.late += now.Sub(t.asOf)
	}
	t.asOf, t.slow = now, t.slow || t.late >= slowAfter
}

// A timedFS shows its reads and syncs to a diskTimer.
type timedFS struct {
	vfs.FS
	timer *diskTimer
}

func (t timedFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	f, err := t.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return timedFile{f, t.timer}, nil
}

func (t timedFS) SyncDir() error {
	t.timer.begin(soundSync)
	defer t.timer.end(soundSync)
	return t.FS.SyncDir()
}

type timedFile struct {
	vfs.File
	timer *diskTimer
}

func (f timedFile) ReadAt(b []byte, offset int64) (int, error) {
	allowed := soundRead + time.Duration(len(b))*time.Second/soundRate
	f.timer.begin(allowed)
	defer f.timer.end(allowed)
	return f.File.ReadAt(b, offset)
}

func (f timedFile) Sync() error {
	f.timer.begin(soundSync)
	defer f.timer.end(soundSync)
	return f.File.Sync()
}
