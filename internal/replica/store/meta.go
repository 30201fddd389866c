package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The meta record is kept twice and written one copy after the other, so a
// torn write leaves a good copy, and damage to one cannot bring back an older
// view.
var metaNames = [2]string{"meta-a", "meta-b"}

const (
	metaMagic   = "HGMETA"
	metaVersion = 1
	metaSize    = 128
)

// metaRecord is the contents of a meta file.
//
//	| sum 8 | "HGMETA" | version 2 | cluster 16 | replica 4 | whole 1 | capped 1 | replicas 1 | unused 1 |
//	| generation 8 | view 8 | keep 8 | sealed 8 | folder 8 | left 8 | recalled 8 x 5 |
//
// Little-endian. The sum is XXH3-64 of the other 120 bytes, in every version.
type metaRecord struct {
	vsr.Meta
	id         Identity
	generation uint64 // counts saves, from 1
	sealed     vsr.Op // the log was synced through here
	left       uint64 // no segment through this sequence number was appended to after op sealed
	capped     bool   // and it ends there, though the files have yet to be cut
}

func (m *metaRecord) encode(b []byte) {
	clear(b)
	copy(b[8:], metaMagic)
	le.PutUint16(b[14:], metaVersion)
	copy(b[16:], m.id.Cluster[:])
	le.PutUint32(b[32:], uint32(m.id.Replica))
	if m.Whole {
		b[36] = 1
	}
	if m.capped {
		b[37] = 1
	}
	b[38] = byte(m.Replicas)
	if m.Unused {
		b[39] = 1
	}
	for i, v := range [...]uint64{m.generation, uint64(m.View), uint64(m.Keep), uint64(m.sealed), m.Folder, m.left} {
		le.PutUint64(b[40+8*i:], v)
	}
	for i, view := range m.Recalled {
		le.PutUint64(b[88+8*i:], uint64(view))
	}
	le.PutUint64(b, xxh3.Hash(b[8:metaSize]))
}

// decodeMeta returns the zero record if b is torn or damaged.
func decodeMeta(b []byte) (metaRecord, error) {
	if len(b) < metaSize || le.Uint64(b) != xxh3.Hash(b[8:metaSize]) || string(b[8:14]) != metaMagic {
		return metaRecord{}, nil
	}
	if v := le.Uint16(b[14:]); v != metaVersion {
		return metaRecord{}, &versionError{"meta record", int(v), metaVersion}
	}
	var recalled vsr.Recalls
	for i := range recalled {
		recalled[i] = vsr.View(le.Uint64(b[88+8*i:]))
	}
	return metaRecord{
		Meta: vsr.Meta{
			View: vsr.View(le.Uint64(b[48:])), Keep: vsr.Op(le.Uint64(b[56:])),
			Whole: b[36] == 1, Replicas: int(b[38]), Unused: b[39] == 1, Folder: le.Uint64(b[72:]), Recalled: recalled,
		},
		id:         Identity{Cluster: [16]byte(b[16:]), Replica: int(le.Uint32(b[32:]))},
		generation: le.Uint64(b[40:]),
		sealed:     vsr.Op(le.Uint64(b[64:])),
		left:       le.Uint64(b[80:]),
		capped:     b[37] == 1,
	}, nil
}

// readMeta returns the newer good copy, or the zero record, and which copy can
// be overwritten first without risk.
func readMeta(fsys vfs.FS, id Identity) (newest metaRecord, expendable int, err error) {
	for i, name := range metaNames {
		var m metaRecord
		err := withSyncedFile(fsys, name, func(f vfs.File, _ int64) (err error) {
			m, err = readMetaCopy(fsys, f)
			return err
		})
		switch {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return metaRecord{}, 0, err
		case m.generation == 0:
		case m.id.Cluster != id.Cluster:
			return metaRecord{}, 0, &clusterError{m.id.Cluster, id.Cluster}
		case m.id.Replica != id.Replica:
			return metaRecord{}, 0, fmt.Errorf("it belongs to replica %d, and this is replica %d", m.id.Replica, id.Replica)
		case m.generation > newest.generation:
			newest, expendable = m, 1-i
		}
	}
	return newest, expendable, nil
}

func readMetaCopy(fsys vfs.FS, f vfs.File) (metaRecord, error) {
	buf := newBuffer(fsys, metaSize)
	b, err := readAt(fsys, f, buf, 0, len(buf))
	if err != nil {
		return metaRecord{}, err
	}
	return decodeMeta(b)
}

// writeMeta overwrites both copies in place, so it works on a full disk.
func writeMeta(fsys vfs.FS, m *metaRecord, first int) error {
	m.generation++
	if err := writeMetaCopy(fsys, metaNames[first], m); err != nil {
		return err
	}
	return writeMetaCopy(fsys, metaNames[1-first], m)
}

func writeMetaCopy(fsys vfs.FS, name string, m *metaRecord) error {
	buf := newBuffer(fsys, metaSize)
	m.encode(buf)
	write := func(f vfs.File) error {
		if _, err := f.WriteAt(buf, 0); err != nil {
			return err
		}
		return f.Sync()
	}
	err := withFile(fsys, name, write)
	if errors.Is(err, fs.ErrNotExist) {
		return createFile(fsys, name, write)
	}
	return err
}

func createFile(fsys vfs.FS, name string, write func(vfs.File) error) error {
	f, err := fsys.Open(name, vfs.Create|vfs.Direct)
	if err != nil {
		return err
	}
	if err := errors.Join(write(f), f.Close()); err != nil {
		return err
	}
	return fsys.SyncDir()
}

// SaveMeta implements vsr.Disk.
func (s *Store) SaveMeta(m vsr.Meta) error {
	return s.changeLog("saving the meta record", func() error {
		if err := s.leaveSpoiltSegment(); err != nil {
			return err
		}
		s.meta.Meta, s.meta.sealed = m, s.headOp()
		return s.storeMeta(0)
	})
}

// seal records that the log is synced through op, and perhaps no further.
func (s *Store) seal(op vsr.Op) error {
	if s.meta.sealed == op {
		return nil
	}
	s.meta.sealed = op
	return s.storeMeta(0)
}

// storeMeta writes both copies of Store.meta, beginning with the given one.
func (s *Store) storeMeta(first int) error {
	s.writingMeta.Lock()
	defer s.writingMeta.Unlock()
	err := writeMeta(s.fs, &s.meta, first)
	s.storedMeta = s.meta
	return err
}

// MendMeta implements vsr.Disk. A slow read holds up no write.
func (s *Store) MendMeta() (mended bool, _ error) {
	if s.Provisional() {
		return false, nil
	}
	s.writingMeta.Lock()
	stored := s.storedMeta
	s.writingMeta.Unlock()
	for _, name := range metaNames {
		var found metaRecord
		err := withFile(s.fs, name, func(f vfs.File) (err error) {
			found, err = readMetaCopy(s.fs, f)
			return err
		})
		// Somebody has removed or replaced such a file. This record could make an emptied folder pass for a whole one.
		if errors.Is(err, fs.ErrNotExist) || found.generation > 0 {
			continue
		}
		err = s.change("mending the meta record", func() error {
			s.writingMeta.Lock()
			defer s.writingMeta.Unlock()
			if err != nil || s.storedMeta != stored { // then the read may have met a write
				return err
			}
			mended = true
			return writeMetaCopy(s.fs, name, &stored)
		})
		if err != nil {
			return false, err
		}
	}
	return mended, nil
}
