package moving

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// ServeTap answers a [Tap] until the connection fails, or allowed says no. It only ever reads.
func (s *Source) ServeTap(ctx context.Context, conn io.ReadWriter, allowed func() bool) {
	var next request
	for l := newLine(conn); ; {
		var r request
		if l.Decode(&r) != nil || !allowed() {
			return
		}
		if r.Want == wantNext {
			r = next
		}
		if r.Want != wantState && r.Want != wantEntries && r.Want != wantCheckpoint {
			return
		}
		a := answer{State: s.Replica.State()}
		if err := s.grant(ctx, -1, &r, &a); err != nil {
			a.Refusal = err.Error()
		}
		if l.Encode(&a) != nil {
			return
		}
		next = r.following(&a)
	}
}

// tapPatience is how long a tap waits for one source to apply an entry that is committed.
const tapPatience = 500 * time.Millisecond

// A Tap is a [Follower] that never becomes a replica: it hands what it copies to its caller. It is for one goroutine.
type Tap struct{ f Follower }

// NewTap returns one that copies from a group of so many replicas, at so many bytes a second.
func NewTap(replicas int, rate int64, dial func(ctx context.Context, replica int) (net.Conn, error)) *Tap {
	home := replicas - 1 // which is the least likely to lead
	return &Tap{Follower{
		Goal: noGoal{}, Home: home, Rate: rate, Book: noBook(replicas), Clock: SystemClock{}, peers: make([]peer, replicas), source: home,
		Dial: func(ctx context.Context, replica int, _ string) (net.Conn, error) { return dial(ctx, replica) },
	}}
}

// Close ends its connections.
func (t *Tap) Close() {
	for i := range t.f.peers {
		t.f.hangUp(i)
	}
}

// State returns that of the replica which it copies from.
func (t *Tap) State(ctx context.Context) (State, error) { return t.f.chooseSource(ctx) }

// Entries passes consecutive committed entries to take, in pieces. It returns ErrLeftBehind if no replica has the next one any more.
func (t *Tap) Entries(ctx context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error {
	return t.entries(ctx, from, through, false, take)
}

// WithArchived is Entries, but the replicas also read from their archive.
func (t *Tap) WithArchived(ctx context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error {
	return t.entries(ctx, from, through, true, take)
}

func (t *Tap) entries(ctx context.Context, from, through vsr.Op, withArchived bool, take func([]vsr.Entry) error) error {
	f := &t.f
	var failures int
	var released bool
	for gained := f.Clock.Now(); from <= through; {
		state, err := f.streamEntries(ctx, request{Want: wantEntries, Op: from, Archived: withArchived}, func(entries []vsr.Entry, _ State) (bool, error) {
			if len(entries) == 0 {
				return false, nil
			}
			entries = entries[:min(vsr.Op(len(entries)), through-from+1)]
			err := take(entries)
			from, gained, failures, released = from+vsr.Op(len(entries)), f.Clock.Now(), 0, false
			return from <= through, err
		})
		if err == nil && from <= through {
			if err = f.Clock.Sleep(ctx, pollPause); err == nil && f.Clock.Now().Sub(gained) > tapPatience {
				err, gained = f.leaveLaggingSource(), f.Clock.Now()
			}
		}
		if isSetback(err) {
			inArchive := withArchived && slices.ContainsFunc(state.Archived, func(c archived.Claim) bool { return c.First <= from && from <= c.Last })
			failures, released = failures+1, released || state.Serving && from < state.Keep && !inArchive
			if failures <= len(f.peers) {
				continue
			} else if released {
				return ErrLeftBehind
			}
		}
		if err != nil {
			return err
		}
	}
	f.failed = 0
	return nil
}

// Checkpoint passes the file of one replica's newest checkpoint to take, in order. It returns that replica's State afterwards.
func (t *Tap) Checkpoint(ctx context.Context, take func(vsr.Chunk) error) (State, error) {
	if _, err := t.f.chooseSource(ctx); err != nil {
		return State{}, err
	}
	var whole bool
	state, err := t.f.stream(ctx, request{Want: wantCheckpoint}, func(a answer) (time.Duration, bool, error) {
		if len(a.Chunk.Data) == 0 {
			return 0, false, nil
		}
		whole = a.Chunk.Offset+int64(len(a.Chunk.Data)) >= a.Chunk.Size
		return t.f.timeFor(len(a.Chunk.Data), &a.State), !whole, take(a.Chunk)
	})
	if err == nil && !whole {
		err = errors.New("the replica broke off its checkpoint")
	}
	return state, err
}

type noGoal struct{ Move }

func (noGoal) judge(*answer) error { return nil }

// A noBook is for a follower whose Dial knows where the replicas are.
type noBook int

func (b noBook) Len() int                  { return int(b) }
func (noBook) Address(int, int) string     { return "" }
func (noBook) Learn([]byte) ([]int, error) { return nil, nil }
