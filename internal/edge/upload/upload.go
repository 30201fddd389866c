// Package upload bounds the memory of the requests that are still arriving at
// an edge's doors.
//
// An upload that finds room keeps it for as long as its bytes keep coming, however
// long that takes. One that finds none is put on trial: it may use a smaller room
// until newer ones push it out. So slow uploads always finish, as many as fit, and
// a crowd of them cannot keep out one that is quick.
package upload

import (
	"container/list"
	"fmt"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// Small is the most that a door may gather for a request without an Upload.
	Small = 8 << 10

	keptBytes  = 96 << 20
	trialBytes = 32 << 20
	// priorityBytes may be kept beyond keptBytes, by priority credentials.
	priorityBytes = 16 << 20
	// credentialBytes is two windows of the largest writes.
	credentialBytes = 2 * wire.MaxWindow * wire.MaxClientFrame

	// An upload has stalled once it is slack behind one byte every slowestByte.
	// Slack is about the time of one TLS record, which is opened only when whole.
	slowestByte = time.Millisecond
	slack       = 20 * time.Second
	// stallSamples is how many kept uploads a newcomer looks at for a stalled one.
	stallSamples = 8
)

var errNoRoom = &wire.Error{Code: wire.CodeBusy, Text: "this edge has no room for more unfinished uploads; this one did not run"}

// A Room holds uploads. It is safe for concurrent use, and its zero value is ready.
type Room struct {
	mu           sync.Mutex
	kept, trial  part
	byCredential map[string]int
	refused      uint64
}

// A part is uploads in the order in which they are looked at, and their bytes.
// A complete upload is only counted.
type part struct {
	list.List
	bytes int
}

// An Upload is one request's bytes so far.
type Upload struct {
	room       *Room
	credential string
	size       int
	pushedOut  func(*wire.Error)

	// Guarded by room.mu.
	part  *part // nil once ended
	place *list.Element

	mu    sync.Mutex
	data  *[]byte // taken at the first Write, and reused so that a crowd leaves no garbage
	ended bool
	until time.Time
}

// Begin makes room for a request of at most size bytes,
// or returns why not. If the upload is pushed out later, its
// bytes are dropped and pushedOut is called.
// The caller must call End, and must hold no lock that a pushedOut takes.
func (r *Room) Begin(credential string, priority bool, size int, pushedOut func(*wire.Error)) (*Upload, *wire.Error) {
	now := time.Now()
	u := &Upload{room: r, credential: credential, size: spare.Capacity(size), pushedOut: pushedOut, until: now.Add(slack)}
	r.mu.Lock()
	losers, refusal := r.admit(now, u, priority)
	r.refused += uint64(len(losers))
	if refusal != nil {
		r.refused++
		u = nil
	}
	r.mu.Unlock()
	for _, loser := range losers {
		loser.pushedOut(errNoRoom)
	}
	return u, refusal
}

func (r *Room) admit(now time.Time, u *Upload, priority bool) (losers []*Upload, refusal *wire.Error) {
	if r.byCredential[u.credential]+u.size > credentialBytes {
		return nil, &wire.Error{Code: wire.CodeBusy, Text: fmt.Sprintf(
			"credential %q has over %d MiB of unfinished uploads at this edge; this one did not run", u.credential, credentialBytes>>20)}
	}
	limit := keptBytes
	if priority {
		limit += priorityBytes
	}
	for i := 0; i < stallSamples && r.kept.bytes+u.size > limit && r.kept.Len() > 0; i++ {
		if old := r.kept.Front().Value.(*Upload); old.stalled(now) {
			losers = append(losers, old)
			r.end(old)
		} else {
			r.kept.MoveToBack(old.place)
		}
	}
	to := &r.kept
	if r.kept.bytes+u.size > limit {
		to = &r.trial
		for r.trial.bytes+u.size > trialBytes {
			if r.trial.Len() == 0 {
				return losers, errNoRoom
			}
			old := r.trial.Front().Value.(*Upload)
			losers = append(losers, old)
			r.end(old)
		}
	}
	if r.byCredential == nil {
		r.byCredential = make(map[string]int)
	}
	r.byCredential[u.credential] += u.size
	u.enter(to)
	return losers, nil
}

func (u *Upload) enter(p *part) {
	u.part, u.place = p, p.PushBack(u)
	p.bytes += u.size
}

func (u *Upload) leave() {
	u.part.Remove(u.place)
	u.part.bytes -= u.size
	u.part = nil
}

func (r *Room) end(u *Upload) {
	if u.part == nil {
		return
	}
	u.leave()
	r.byCredential[u.credential] -= u.size
	if r.byCredential[u.credential] == 0 {
		delete(r.byCredential, u.credential)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ended = true
	if u.data != nil {
		spare.Return(u.data)
		u.data = nil
	}
}

func (u *Upload) stalled(now time.Time) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return now.After(u.until)
}

// Patience returns how much longer a transfer may pause before it has stalled, given what was left of that
// and the bytes that have moved since. It holds for answers too.
func Patience(left time.Duration, moved int) time.Duration {
	return min(left+time.Duration(moved)*slowestByte, slack)
}

// Write adds bytes, which must not exceed the size. It fails if the upload has ended.
func (u *Upload) Write(p []byte) (int, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended {
		return 0, errNoRoom
	}
	if u.data == nil {
		u.data = spare.Sized(u.size)
	}
	*u.data = append(*u.data, p...)
	now := time.Now()
	u.until = now.Add(Patience(u.until.Sub(now), len(p)))
	return len(p), nil
}

// Complete returns the bytes, unless the upload has ended. From now on it cannot
// be pushed out. The bytes are valid, and count, until End.
func (u *Upload) Complete() ([]byte, error) {
	u.room.mu.Lock()
	defer u.room.mu.Unlock()
	if u.part == nil {
		return nil, errNoRoom
	}
	u.part.Remove(u.place)
	if u.data == nil {
		return nil, nil
	}
	return *u.data, nil
}

// End gives the room back, to the upload that has been on trial longest if it
// fits. It may be repeated.
func (u *Upload) End() {
	r := u.room
	r.mu.Lock()
	defer r.mu.Unlock()
	r.end(u)
	if front := r.trial.Front(); front != nil {
		if next := front.Value.(*Upload); r.kept.bytes+next.size <= keptBytes {
			next.leave()
			next.enter(&r.kept)
		}
	}
}

// Usage is a room's state at one moment, and its count since it started.
type Usage struct {
	UploadBytes    int    `json:"upload_bytes"`
	RefusedUploads uint64 `json:"refused_uploads"` // those pushed out included
}

// Usage returns the room's state and count.
func (r *Room) Usage() Usage {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Usage{UploadBytes: r.kept.bytes + r.trial.bytes, RefusedUploads: r.refused}
}
