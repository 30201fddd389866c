package signing

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

const (
	// SightingsFile, in an edge's folder, has a rotation's sightings until the signer has recorded them.
	SightingsFile = "handshakes.bin"
	// maxSeen bounds the sightings outside a rotation. One that finds no room is made up for by a later handshake.
	maxSeen = 8192
	// maxSeenInRotation bounds those in memory in one, if the overflow cannot take them. Any more make "authority retire" refuse.
	maxSeenInRotation = 1 << 17
	// recordPatience is how long one signer has to record a sighting before another is shown it.
	recordPatience = time.Second
	// The file is written at most once in savePause, plus saveRest for each sighting in it.
	savePause, saveRest = time.Second, time.Millisecond
	// maxReceipts bounds the runs of signers in one rotation.
	maxReceipts = 1 << 14

	cannotStore = "cannot store the handshakes of this rotation, so keep the signer running"
)

type sightingKey struct {
	Signature string
	Mark      renewal.Mark
}

// A sighting is a certificate, in DER, and the times of its first and last handshake.
type sighting struct {
	Certificate []byte
	First, Last time.Time
	Rotation    pki.Pin         // the old authority, if it was made in a rotation
	Behind      *renewal.Client // if the certificate is of that authority
	shown       showing
}

// A showing says which renewal.Report a sighting has answered. It is zero if none.
type showing struct {
	run    string
	number uint64
	at     time.Time
}

// sightings are those that the signer has yet to record.
type sightings struct {
	Held   map[sightingKey]sighting
	Lost   pki.Pin // the old authority of the last rotation in which one was lost
	Latest pki.Pin // and of the last in which one was made
	// Receipts are for those of the old authority ReceiptsOf that signers have taken.
	Receipts   renewal.Receipts
	ReceiptsOf pki.Pin

	unshown bool // some may be
	unsaved bool
}

func (s *sightings) note(key sightingKey, seen sighting) {
	earlier, known := s.Held[key]
	s.Latest = cmp.Or(seen.Rotation, s.Latest)
	switch {
	case known:
		seen.First = earlier.First
	case seen.Rotation == "" && len(s.Held) >= maxSeen:
		return
	case len(s.Held) >= maxSeenInRotation:
		s.lose(seen.Rotation)
		return
	}
	s.Held[key], s.unshown, s.unsaved = seen, true, s.unsaved || seen.Rotation != ""
}

// takeBack adds one that is older than any that is held under its key.
func (s *sightings) takeBack(key sightingKey, seen sighting) {
	if later, known := s.Held[key]; known {
		later.First, later.shown = seen.First, showing{}
		seen = later
	}
	s.Held[key], s.unshown, s.unsaved = seen, true, true
}

func (s *sightings) lose(rotation pki.Pin) {
	if rotation != "" && rotation != s.Lost {
		s.Lost, s.unsaved = rotation, true
	}
}

// settle drops those that the signer has recorded. Any that another run of it has left unrecorded are shown again.
func (s *sightings) settle(report *renewal.Report, now time.Time) {
	for key, seen := range s.Held {
		switch {
		case seen.shown.number == 0:
		case seen.shown.run != report.Run && now.Sub(seen.shown.at) >= recordPatience:
			seen.shown = showing{}
			s.Held[key], s.unshown = seen, true
		case seen.shown.run == report.Run && seen.shown.number <= report.Recorded:
			delete(s.Held, key)
			s.unsaved = s.unsaved || seen.Rotation != ""
			if seen.Behind != nil && seen.Rotation == s.Latest && report.Receipt.Count > 0 {
				s.keep(report.Receipt)
			}
		}
	}
}

// keep notes a receipt for sightings of the latest rotation.
func (s *sightings) keep(r renewal.Receipt) {
	if s.ReceiptsOf != s.Latest || s.Receipts == nil {
		s.ReceiptsOf, s.Receipts = s.Latest, renewal.Receipts{}
	}
	if _, known := s.Receipts[r.Series]; known || len(s.Receipts) < maxReceipts {
		s.Receipts[r.Series] = max(s.Receipts[r.Series], r.Count)
	} else {
		s.lose(s.Latest)
	}
}

// show adds some to the answer to a report.
func (s *sightings) show(work *renewal.Work, report *renewal.Report, now time.Time) {
	for key, seen := range s.Held {
		if len(work.Seen) == maxSeen {
			return
		} else if seen.shown.number != 0 {
			continue
		}
		work.Seen = append(work.Seen, seen.Certificate)
		work.Ages = append(work.Ages, renewal.Age{First: now.Sub(seen.First), Last: now.Sub(seen.Last), Mark: key.Mark})
		seen.shown = showing{report.Run, report.Number, now}
		s.Held[key] = seen
	}
	s.unshown = false
}

// Load reads the sightings in an edge's folder, before any other use of the desk. rotation is as for Saw.
func (d *Desk) Load(dir string, rotation []pki.Pin) {
	d.overflow.path, d.trail.dir = filepath.Join(dir, overflowFile), dir
	text, err := os.ReadFile(filepath.Join(dir, SightingsFile))
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(text)).Decode(&d.seen)
	} else if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	err = errors.Join(err, d.trail.each(func(s spilled) {
		if key := (sightingKey{string(s.Signature), s.Mark}); s.Seen.Last.After(d.seen.Held[key].Last) {
			d.seen.note(key, s.Seen)
		}
	}))
	if err != nil && len(rotation) > 0 {
		d.log.Warn(`cannot read the handshakes of this rotation, so "authority retire" will refuse`, "file", SightingsFile, "error", err)
		d.seen.lose(rotation[0])
	}
	d.seen.unshown = len(d.seen.Held) > 0
}

// KeepSaving writes them there whenever they have changed, and once more when ctx ends.
func (d *Desk) KeepSaving(ctx context.Context, dir string) {
	var due time.Time
	for ended := false; !ended; {
		var err error
		select {
		case <-ctx.Done():
			ended = true
		case <-time.After(savePause):
			err = d.balance(dir)
		}
		if ended || time.Now().After(due) {
			count, unsaved := d.save(dir)
			err, due = errors.Join(err, unsaved), time.Now().Add(saveRest*time.Duration(count))
		}
		if err != nil {
			d.log.Warn(cannotStore, "error", err)
		}
	}
}

func (d *Desk) save(dir string) (count int, _ error) {
	d.mu.Lock()
	unsaved := d.seen.unsaved
	d.mu.Unlock()
	if !unsaved {
		return 0, nil
	}
	d.trail.setAside()
	d.mu.Lock()
	copied := d.seen
	copied.Held, copied.Receipts = maps.Clone(copied.Held), maps.Clone(copied.Receipts)
	d.seen.unsaved = false
	d.mu.Unlock()
	var text bytes.Buffer
	err := gob.NewEncoder(&text).Encode(copied)
	if err == nil {
		err = errors.Join(renameio.WriteFile(filepath.Join(dir, SightingsFile), text.Bytes(), 0o600, renameio.WithTempDir(dir)), vfs.OS(dir).SyncDir())
	}
	if err == nil {
		d.trail.dropEarlier()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.seen.unsaved = d.seen.unsaved || err != nil
	return len(copied.Held), err
}
