package client

import (
	"slices"
	"sync"
)

const maxFailedSends = 1024

// failedSends has the newest ids whose last [Commander.Send] failed.
type failedSends struct {
	mu   sync.Mutex
	list []failedSend // oldest first
}

type failedSend struct {
	id     string
	digest [16]byte
}

func (f *failedSends) note(id string, digest [16]byte, failed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.list = slices.DeleteFunc(f.list, func(s failedSend) bool { return s.id == id }); failed {
		f.list = append(f.list[max(0, len(f.list)+1-maxFailedSends):], failedSend{id, digest})
	}
}

func (f *failedSends) find(id string) (digest [16]byte, failed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.list {
		if s.id == id {
			return s.digest, true
		}
	}
	return digest, false
}
