// Package salvaged keeps the proof that groups of a cluster have been salvaged, and so have later histories than some nodes' files say.
//
// Edges and replicas pass the proof to each other, and keep it in their folders. It needs no log and no quorum, and nobody
// need be trusted, since each statement is signed: see pki.Credential.StateHistory.
package salvaged

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// FileName is that of a node's saved Book.
const FileName = "salvaged.bin"

// A Book has, for each group, the statement of the latest history that it has been shown. It is safe for concurrent use.
type Book struct {
	own *pki.Credential

	mu      sync.Mutex
	latest  map[int]statement // by group
	version int

	saving sync.Mutex
	file   string
	saved  int // the version in the file
}

type statement struct {
	history config.ID
	signed  []byte
}

// New returns an empty book, which takes only statements about a credential's cluster.
func New(own *pki.Credential) *Book { return &Book{own: own, latest: map[int]statement{}} }

// Open returns the book of a node's folder. With an error it has those statements of the file that are sound, and can learn the rest again.
func Open(dir string, own *pki.Credential) (*Book, error) {
	b := New(own)
	b.file = filepath.Join(dir, FileName)
	encoded, err := os.ReadFile(b.file)
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	} else if err != nil {
		return b, err
	}
	if err = b.Learn(encoded); err != nil {
		return b, fmt.Errorf("%s: %w", b.file, err)
	}
	b.saved = b.version
	return b, nil
}

// Learn takes those statements of another book that are sound and are news. Its error is about the unsound ones.
func (b *Book) Learn(encoded []byte) (err error) {
	for c, count := wire.NewCursor(encoded), 0; c.Len() > 0; count++ {
		size := int(c.U16())
		if size == 0 || size > min(c.Len(), pki.MaxStatement) || count == wire.MaxGroups {
			return errors.Join(err, fmt.Errorf("%w: a list of statements about salvaged groups", wire.ErrMalformed))
		}
		err = errors.Join(err, b.Add(c.Bytes(size)))
	}
	return err
}

// Add takes one statement.
func (b *Book) Add(signed []byte) error {
	if b.has(signed) {
		return nil
	}
	group, err := b.own.HistoryStated(signed)
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if known, found := b.latest[group.Index]; !found || config.ID(group.ID).Follows(known.history) {
		b.latest[group.Index] = statement{group.ID, slices.Clone(signed)}
		b.version++
	}
	return nil
}

func (b *Book) has(signed []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(b.latest)), func(s statement) bool { return bytes.Equal(s.signed, signed) })
}

// Encode returns the statements, and a number that rises whenever they change. It is 0 for an empty book.
//
//	| (length 2 | statement)... |
func (b *Book) Encode() (encoded []byte, version int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, group := range slices.Sorted(maps.Keys(b.latest)) {
		signed := b.latest[group].signed
		encoded = append(binary.LittleEndian.AppendUint16(encoded, uint16(len(signed))), signed...)
	}
	return encoded, b.version
}

// AppendNews appends a wire.TypeSalvaged frame, unless the other side has been sent this version of the book.
func (b *Book) AppendNews(frames []byte, sent *int) []byte {
	b.mu.Lock()
	known := b.version == *sent
	b.mu.Unlock()
	if known {
		return frames
	}
	var encoded []byte
	encoded, *sent = b.Encode()
	return wire.AppendSalvaged(frames, encoded)
}

// Latest returns the latest history that a group is stated to have, if there is any.
func (b *Book) Latest(group int) (_ config.ID, stated bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s, stated := b.latest[group]
	return s.history, stated
}

// HasAny reports whether any group is stated to have been salvaged.
func (b *Book) HasAny() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.latest) > 0
}

// Check returns a ReplacedError if a later history than this one has served the group.
func (b *Book) Check(group int, history config.ID) error {
	if latest, stated := b.Latest(group); stated && latest.Follows(history) {
		return ReplacedError{group, history, latest}
	}
	return nil
}

// A ReplacedError says that a salvage has replaced a history of a group.
type ReplacedError struct {
	Group       int
	History, By config.ID
}

func (e ReplacedError) Error() string {
	return fmt.Sprintf("an operator has salvaged group %d, and so replaced its history %v by %v", e.Group, e.History, e.By)
}

// Save stores an opened book durably, if it has changed.
func (b *Book) Save() error {
	b.saving.Lock()
	defer b.saving.Unlock()
	encoded, version := b.Encode()
	if version == b.saved {
		return nil
	}
	err := config.WritePrivate(b.file, encoded)
	if err == nil {
		b.saved = version
	}
	return err
}
