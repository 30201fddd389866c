package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"

	"corvale.example/harrowgate/internal/ops/config"
)

// The index finds the lines of a large register by name. It covers the start of the register, and holds nothing
// that cannot be read there, so it may be missing or behind.
//
//	lines: name, tab, offset 8 -> follows 1, length 4; a hold's note has length 0
//	holds: name -> time 8, of each unfinished hold
const (
	indexFile = "issued.index"
	// indexPatience is how long a reader waits for the writer of the index, and the writer for readers.
	indexPatience = 10 * time.Second
	// endSample is how much of the covered lines' end shows that the register has not been edited or replaced.
	endSample = 4096
)

var (
	// leastIndexed is the size from which a register gets an index, and indexStep the most of it that one transaction adds.
	leastIndexed, indexStep int64 = 16 << 20, 256 << 20

	linesBucket, holdsBucket, coverBucket = []byte("lines"), []byte("holds"), []byte("cover")
)

// A cover says which part of the register an index covers.
type cover struct {
	Size int64
	End  uint64 // the hash of its last bytes
	// Followed is the end of the last line that the cluster must be told of.
	Followed int64
	// Mark is what the cluster has once it is told of that line.
	Mark RegisterMark
}

// The zero registerIndex covers nothing.
type registerIndex struct {
	cover
	tx *bbolt.Tx
}

type indexEntry struct {
	head    []byte // the name and a tab
	offset  int64
	length  uint32
	follows bool
}

// hashMore adds some of a register's lines to a hash. An editor may have left the last without its end.
func hashMore(hash *xxh3.Hasher, register io.ReaderAt, from, to int64) {
	lines := io.MultiReader(io.NewSectionReader(register, from, to-from), strings.NewReader("\n"))
	_, _ = io.CopyBuffer(hash, io.LimitReader(lines, to-from), make([]byte, 256<<10)) // a failure gives another hash
}

func hashOf(register io.ReaderAt, from, to int64) *xxh3.Hasher {
	hash := xxh3.New()
	hashMore(hash, register, from, to)
	return hash
}

func endOf(register io.ReaderAt, size int64) uint64 {
	return hashOf(register, max(0, size-endSample), size).Sum64()
}

// guardIndex runs work that uses the index. bbolt meets a damaged file with a panic, or a fault in its mapping.
func (folder Folder) guardIndex(work func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s is damaged (%v); delete it, which loses nothing", folder.file(indexFile), cause)
		}
	}()
	return work()
}

// openIndex returns the zero index unless there is one of this register.
func openIndex(path string, register io.ReaderAt) (x registerIndex) {
	db, err := bbolt.Open(path, config.FileMode, &bbolt.Options{ReadOnly: true, Timeout: indexPatience})
	if err != nil {
		return x
	}
	x.tx, _ = db.Begin(false) // it fails only on a closed database
	if b := x.tx.Bucket(coverBucket); b == nil || json.Unmarshal(b.Get(coverBucket), &x.cover) != nil || x.End != endOf(register, x.Size) {
		x.close()
		return registerIndex{}
	}
	return x
}

func (x registerIndex) close() {
	if x.tx != nil {
		db := x.tx.DB()
		_, _ = x.tx.Rollback(), db.Close() // nothing was written
	}
}

// entries yields in order those whose name and tab begin with a prefix, and are not below start.
func (x registerIndex) entries(prefix, start string) iter.Seq[indexEntry] {
	return func(yield func(indexEntry) bool) {
		if x.tx == nil {
			return
		}
		cursor := x.tx.Bucket(linesBucket).Cursor()
		for key, value := cursor.Seek([]byte(max(prefix, start))); key != nil && bytes.HasPrefix(key, []byte(prefix)); key, value = cursor.Next() {
			head := key[:len(key)-8]
			if !yield(indexEntry{head, int64(binary.BigEndian.Uint64(key[len(head):])), binary.BigEndian.Uint32(value[1:]), value[0] != 0}) {
				return
			}
		}
	}
}

// hasFollowed reports whether a name has a hold's note or a prefix to follow before an offset.
func (x registerIndex) hasFollowed(name []byte, before int64) bool {
	for entry := range x.entries(string(name)+"\t", "") {
		if entry.follows && entry.offset < before {
			return true
		}
	}
	return false
}

func (x registerIndex) holds() unfinishedHolds {
	holds := unfinishedHolds{}
	if x.tx != nil {
		_ = x.tx.Bucket(holdsBucket).ForEach(func(name, since []byte) error {
			holds[string(name)] = binary.BigEndian.Uint64(since)
			return nil
		})
	}
	return holds
}

// IndexRegister brings the index of a large register up to date. The caller holds the lock of the cluster's folder.
func (folder Folder) IndexRegister() (err error) {
	for more := folder.RegisterSize() >= leastIndexed; more && err == nil; {
		var step indexChange
		if err = folder.readRegister(step.read); err == nil && step.Size > step.from {
			err = folder.guardIndex(func() error { return step.write(folder.file(indexFile)) })
		}
		more = step.more
	}
	return err
}

// An indexChange adds some lines to the index.
type indexChange struct {
	cover
	from    int64
	more    bool // lines remain
	entries []indexEntry
	holds   unfinishedHolds
}

func (s *indexChange) read(r *registerReader) error {
	s.from, s.cover, s.holds = r.index.Size, r.index.cover, r.index.holds()
	following := map[string]bool{}
	notes := map[string]int64{} // that no grant has followed
	err := r.eachUnindexed(func(line []byte) error {
		if s.more = s.Size-s.from >= indexStep; s.more {
			return io.EOF
		}
		s.holds.take(line)
		if name, _, ok := parseHoldNote(line); ok {
			notes[name], following[name] = cmp.Or(notes[name], s.Size), true
		} else if name, text, ok := bytes.Cut(line, []byte("\t")); ok {
			follows := bytes.Contains(text, followField)
			s.entries = append(s.entries, indexEntry{slices.Clone(line[:len(name)+1]), s.Size, uint32(len(line) - 1), follows})
			if at, noted := notes[string(name)]; noted && !follows {
				s.addNote(string(name), at)
			}
			delete(notes, string(name))
			if follows {
				following[string(name)] = true
			}
			if following[string(name)] || r.index.hasFollowed(name, s.from) {
				s.Followed = s.Size + int64(len(line))
			}
		}
		s.Size += int64(len(line))
		return nil
	})
	for name, offset := range notes {
		s.addNote(name, offset)
	}
	if s.End = endOf(r, s.Size); int64(s.Mark.Size) < s.Followed && !s.more {
		s.Mark = RegisterMark{uint64(s.Size), hashOf(r, 0, s.Size).Sum64()}
	}
	return err
}

// addNote is for a hold's note that no grant with a prefix to follow stands for.
func (s *indexChange) addNote(name string, offset int64) {
	s.entries = append(s.entries, indexEntry{head: []byte(name + "\t"), offset: offset, follows: true})
}

func (s *indexChange) write(path string) (err error) {
	if s.from == 0 {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	db, err := bbolt.Open(path, config.FileMode, &bbolt.Options{Timeout: indexPatience, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	config.Adopt(path)
	// A page is split only at the commit, so in any other order each insertion would move many entries.
	slices.SortFunc(s.entries, func(a, b indexEntry) int { return bytes.Compare(a.head, b.head) })
	return db.Update(func(tx *bbolt.Tx) error {
		_ = tx.DeleteBucket(holdsBucket) // a new index has none
		lines, linesErr := tx.CreateBucketIfNotExists(linesBucket)
		holds, holdsErr := tx.CreateBucket(holdsBucket)
		covered, coverErr := tx.CreateBucketIfNotExists(coverBucket)
		text, err := json.Marshal(s.cover)
		if err = errors.Join(err, linesErr, holdsErr, coverErr); err != nil {
			return err
		}
		lines.FillPercent = 0.9
		for _, e := range s.entries {
			value := binary.BigEndian.AppendUint32([]byte{0}, e.length)
			if e.follows {
				value[0] = 1
			}
			err = cmp.Or(err, lines.Put(binary.BigEndian.AppendUint64(e.head, uint64(e.offset)), value))
		}
		for _, name := range slices.Sorted(maps.Keys(s.holds)) {
			err = cmp.Or(err, holds.Put([]byte(name), binary.BigEndian.AppendUint64(nil, s.holds[name])))
		}
		return cmp.Or(err, covered.Put(coverBucket, text))
	})
}
