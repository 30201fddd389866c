package blocklist

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// FileName is the list's file in a replica's folder. It lies beside the data folder, so that
// emptying or restoring that leaves it alone. It is a series of records, little-endian:
//
//	| version 1 | key 16 | issued before 8 | crc32 of all that 4 |
//
// The first has the cluster's id as its key, and 0 as its time. Version 0.7.0 and earlier ones pass over that, and do not write it.
const FileName = "revoked.bin"

const (
	version    = 1
	recordSize = 29
)

type file struct {
	path    string
	cluster config.ID // zero if it names none
	records int
	sound   bool // it exists, and holds only whole records
}

// Open reads the list in a node's folder. It passes over damaged records, and reports
// whether the file was there and had none. It sets another cluster's file aside.
func Open(folder config.Folder) (l *List, sound bool, err error) {
	empty := &List{file: file{path: filepath.Join(folder.Dir, FileName), cluster: folder.Cluster}}
	data, err := os.ReadFile(empty.file.path)
	switch {
	case errors.Is(err, fs.ErrNotExist), vfs.IsUnreadable(err):
		return empty, false, nil
	case err != nil:
		return nil, false, fmt.Errorf("%w; remove it, and the replica learns the same from its log and its peers", err)
	}
	if l, err = Decode(folder.Dir, data); err != nil {
		return nil, false, err
	}
	named := l.file.cluster
	if len(data) > 0 && !folder.Owns(FileName, named) {
		return empty, false, config.SetAside(l.file.path, config.Foreign)
	}
	sound = l.file.records*recordSize == len(data)
	l.file.cluster, l.file.sound = folder.Cluster, sound && (named == folder.Cluster || len(data) == 0) // or else the next Save adds the name
	return l, sound, nil
}

// Decode reads a file of any cluster, for a caller that has its contents. The next Save writes it anew.
func Decode(dir string, data []byte) (*List, error) {
	l := &List{file: file{path: filepath.Join(dir, FileName)}}
	var list []wire.Revocation
	for r := range slices.Chunk(data, recordSize) {
		switch {
		case len(r) < recordSize || crc32.ChecksumIEEE(r[:25]) != binary.LittleEndian.Uint32(r[25:]):
		case r[0] != version:
			return nil, fmt.Errorf("%s has version %d, and this build reads version %d", l.file.path, r[0], version)
		default:
			list = append(list, wire.Revocation{Key: wire.Key(r[1:17]), IssuedBefore: binary.LittleEndian.Uint64(r[17:])})
		}
	}
	if len(list) > 0 && list[0].IssuedBefore == 0 {
		l.file.cluster = config.ID(list[0].Key)
	}
	l.Add(list)
	l.unsaved, l.file.records = nil, len(list)
	return l, nil
}

// Cluster returns the one that a decoded file names, or zero.
func (l *List) Cluster() config.ID { return l.file.cluster }

// DamagedBytes returns how much Decode has just passed over, of a file of some size. A last record that a crash has cut short does not count.
func (l *List) DamagedBytes(size int) int { return (size/recordSize - l.file.records) * recordSize }

// Save makes durable all that was added before the call. Only one goroutine may call it.
func (l *List) Save() (err error) {
	l.mu.Lock()
	unsaved, names := l.unsaved, l.names
	l.unsaved = nil
	l.mu.Unlock()
	f := &l.file
	switch {
	case !f.sound || f.records+len(unsaved) > 2*names || f.records == 0 && len(unsaved) > 0:
		all := l.All()
		if len(all) > 0 {
			all = slices.Insert(all, 0, wire.Revocation{Key: wire.Key(f.cluster)})
		}
		f.records, err = len(all), config.WritePrivate(f.path, encode(all))
	case len(unsaved) > 0:
		f.records, err = f.records+len(unsaved), f.append(encode(unsaved))
	}
	f.sound = err == nil
	return err
}

func (f *file) append(data []byte) error {
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = out.Write(data)
	return errors.Join(err, out.Sync(), out.Close())
}

func encode(list []wire.Revocation) []byte {
	data := make([]byte, 0, recordSize*len(list))
	for _, r := range list {
		start := len(data)
		data = binary.LittleEndian.AppendUint64(append(append(data, version), r.Key[:]...), r.IssuedBefore)
		data = binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data[start:]))
	}
	return data
}
