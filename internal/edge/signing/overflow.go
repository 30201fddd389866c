package signing

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/renewal"
)

const (
	// overflowFile, in an edge's folder, has the sightings of a rotation that are too many for its memory.
	overflowFile     = "handshakes.db"
	maxOverflowBytes = 2<<30 - 1
	// Sightings move there when memory has more than spillLinked, or without a signer spillAlone, which keeps saves frequent.
	spillLinked, spillAlone = maxSeen + 2*refillBatch, 1 << 10
	// refillBatch is how many come back at a time, when a signer has left fewer than that in memory.
	refillBatch = 1 << 12
)

var (
	overflowBucket     = []byte("sightings")
	errOverflowDamaged = errors.New(overflowFile + " is damaged")
)

// An overflow is that file. It has each certificate and mark once, however often they connect.
type overflow struct {
	sync.Mutex // held while sightings move, and taken before Desk.mu
	path       string
}

// A spilled sighting is one value of the file, in JSON.
type spilled struct {
	Signature []byte       `json:"signature"`
	Mark      renewal.Mark `json:"mark"`
	Seen      sighting     `json:"seen"`
}

// place orders those of the old authority by name, after all others.
func (s *spilled) place() []byte {
	var name string
	if s.Seen.Behind != nil {
		name = s.Seen.Behind.Name
	}
	return append(binary.BigEndian.AppendUint64([]byte(name+"\x00"), uint64(s.Mark)), s.Signature...)
}

// use runs one transaction. It skips one that only reads, if nothing has been stored.
func (o *overflow) use(writes bool, do func(*bbolt.Bucket) error) (err error) {
	if info, err := os.Stat(o.path); !writes && (errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0) {
		return nil
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil { // which is how bbolt reports most damage
			err = fmt.Errorf("%w: %v", errOverflowDamaged, cause)
		} else if errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum) {
			err = fmt.Errorf("%w: %w", errOverflowDamaged, err)
		}
	}()
	db, err := bbolt.Open(o.path, 0o600, &bbolt.Options{ReadOnly: !writes, Timeout: time.Second, MaxSize: maxOverflowBytes, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if writes {
		return db.Update(func(tx *bbolt.Tx) error {
			b, err := tx.CreateBucketIfNotExists(overflowBucket)
			if err != nil {
				return err
			}
			return do(b)
		})
	}
	return db.View(func(tx *bbolt.Tx) error {
		if b := tx.Bucket(overflowBucket); b != nil {
			return do(b)
		}
		return nil
	})
}

func parseSpilled(text []byte) (s spilled, _ error) {
	if err := json.Unmarshal(text, &s); err != nil {
		return s, fmt.Errorf("%w: %w", errOverflowDamaged, err)
	}
	return s, nil
}

// add stores some durably.
func (o *overflow) add(list []spilled) error {
	// A page is split only at the commit, so in any other order each insertion would move many entries.
	slices.SortFunc(list, func(a, b spilled) int { return bytes.Compare(a.place(), b.place()) })
	err := o.use(true, func(b *bbolt.Bucket) error {
		for _, s := range list {
			if text := b.Get(s.place()); text != nil {
				earlier, err := parseSpilled(text)
				if err != nil {
					return err
				}
				s.Seen.First = earlier.Seen.First
			}
			text, err := json.Marshal(s)
			if err := errors.Join(err, b.Put(s.place(), text)); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(err, vfs.OS(filepath.Dir(o.path)).SyncDir())
}

// each visits them in order from a place, for as long as visit returns true.
func (o *overflow) each(from string, visit func(spilled) bool) error {
	return o.use(false, func(b *bbolt.Bucket) error {
		cursor := b.Cursor()
		for place, text := cursor.Seek([]byte(from)); place != nil; place, text = cursor.Next() {
			if s, err := parseSpilled(text); err != nil || !visit(s) {
				return err
			}
		}
		return nil
	})
}

// balance moves sightings between memory and the overflow.
func (d *Desk) balance(dir string) (err error) {
	d.overflow.Lock()
	defer d.overflow.Unlock()
	d.mu.Lock()
	held, linked := len(d.seen.Held), d.linked()
	d.mu.Unlock()
	switch {
	case held > spillLinked || held > spillAlone && !linked:
		err = d.spill()
	case held < refillBatch && linked:
		err = d.refill(dir)
	}
	if errors.Is(err, errOverflowDamaged) {
		d.mu.Lock()
		d.seen.lose(d.seen.Latest)
		d.mu.Unlock()
		if _, unsaved := d.save(dir); unsaved == nil {
			err = errors.Join(err, os.Remove(d.overflow.path))
		}
	}
	return err
}

// spill moves all of a rotation's sightings to the overflow.
func (d *Desk) spill() error {
	var list []spilled
	d.mu.Lock()
	held := maps.Clone(d.seen.Held)
	d.mu.Unlock()
	for key, seen := range held {
		if seen.Rotation != "" {
			list = append(list, spilled{[]byte(key.Signature), key.Mark, seen})
		}
	}
	if len(list) == 0 {
		return nil
	}
	if err := d.overflow.add(list); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.seen.Held, func(key sightingKey, now sighting) bool { return now.Rotation != "" && now.Last.Equal(held[key].Last) })
	d.seen.unsaved = true
	return nil
}

// refill moves some back. They leave the overflow only once SightingsFile has them.
func (d *Desk) refill(dir string) error {
	var list []spilled
	var more bool
	err := d.overflow.each("", func(s spilled) bool {
		if more = len(list) == refillBatch; !more {
			list = append(list, s)
		}
		return !more
	})
	if err != nil || len(list) == 0 {
		return err
	}
	d.mu.Lock()
	for _, s := range list {
		d.seen.takeBack(sightingKey{string(s.Signature), s.Mark}, s.Seen)
	}
	d.mu.Unlock()
	nowait.Send(d.news)
	if _, err := d.save(dir); err != nil {
		return err
	} else if !more {
		return os.Remove(d.overflow.path)
	}
	return d.overflow.use(true, func(b *bbolt.Bucket) (err error) {
		for _, s := range list {
			err = errors.Join(err, b.Delete(s.place()))
		}
		return err
	})
}
