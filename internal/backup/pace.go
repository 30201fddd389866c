package backup

import (
	"sync"
	"time"
)

const (
	// pieceBytes is about the size of the largest object.
	pieceBytes = 8 << 20
	// inFlight bounds the objects that one task moves at once, and so its memory.
	inFlight = 8

	// An upload that is quicker than quickUpload doubles what a task sends at once. One that fails, or is slower than slowUpload, halves it.
	quickUpload = 4 * time.Second
	slowUpload  = 10 * time.Second
)

// A pace fits a writer's uploads to its link, so that on a slow one each round still ends soon, and a failure wastes little.
type pace struct {
	largest int // object

	mu     sync.Mutex
	window int // the bytes that one task may have in flight
}

func newPace(largest int) *pace { return &pace{largest: largest, window: 2 * largest} }

// batch returns how large a task's objects are to be, and how many it may send at once.
func (p *pace) batch() (bytes, objects int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(p.window, p.largest), max(1, p.window/p.largest)
}

// time runs the upload of so many bytes.
func (p *pace) time(bytes int, upload func() error) error {
	began := time.Now()
	err := upload()
	p.mu.Lock()
	defer p.mu.Unlock()
	if took := time.Since(began); err != nil || took > slowUpload {
		p.window = max(p.window/2, p.largest/8)
	} else if took < quickUpload && bytes >= min(p.window, p.largest) {
		p.window = min(p.window*2, p.largest*inFlight)
	}
	return err
}
