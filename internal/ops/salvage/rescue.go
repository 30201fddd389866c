package salvage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/blocklist"
)

// sectorSize is the step in which a part of a file that cannot be read is given up.
const sectorSize = 4 << 10

// An Unreadable is a file of the survivor's that its disk would not give whole.
type Unreadable struct {
	File  string `json:"file"`
	Bytes int64  `json:"bytes,omitempty"` // that were taken for zeros; 0 if the file could not even be opened
}

// rescueFolder copies the files of a data folder to a new one. It leaves out
// folders, such as the lost+found of a mount point, which only root may read.
func rescueFolder(from fs.FS, to string) (unreadable []Unreadable, err error) {
	entries, err := fs.ReadDir(from, ".")
	if err == nil {
		err = os.MkdirAll(to, 0o700)
	}
	for ; err == nil && len(entries) > 0; entries = entries[1:] {
		name := entries[0].Name()
		var bad []Unreadable
		bad, err = rescueFile(from, name, func(contents io.Reader) error {
			out, err := os.OpenFile(filepath.Join(to, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			_, err = io.Copy(out, contents)
			return errors.Join(err, out.Close())
		})
		unreadable = append(unreadable, bad...)
	}
	return unreadable, err
}

// rescueBlocklist returns what can be read of the blocklist in a replica's folder, which is at dir.
func rescueBlocklist(folder fs.FS, dir string) (_ *blocklist.List, unreadable []Unreadable, err error) {
	var data []byte
	unreadable, err = rescueFile(folder, blocklist.FileName, func(contents io.Reader) (err error) {
		data, err = io.ReadAll(contents)
		return err
	})
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", dir, err)
	}
	for i := range unreadable {
		unreadable[i].File = filepath.Join(dir, blocklist.FileName)
	}
	list, err := blocklist.Decode(dir, data)
	if err == nil && len(unreadable) == 0 && list.DamagedBytes(len(data)) > 0 {
		unreadable = []Unreadable{{File: filepath.Join(dir, blocklist.FileName), Bytes: int64(list.DamagedBytes(len(data)))}}
	}
	return list, unreadable, err
}

// rescueFile passes a file to use, with zeros for the sectors that cannot be read, and lists it if there are any.
// Every file of a replica has checksums, so the damage is seen later. It passes over a file that is not there.
func rescueFile(from fs.FS, name string, use func(io.Reader) error) (unreadable []Unreadable, err error) {
	info, err := fs.Stat(from, name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !info.Mode().IsRegular() {
		return nil, nil
	}
	var in fs.File
	if err == nil {
		in, err = from.Open(name)
	}
	if vfs.IsUnreadable(err) {
		return []Unreadable{{File: name}}, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = in.Close() }()
	reader := &patient{file: in.(io.ReaderAt)}
	err = use(io.NewSectionReader(reader, 0, info.Size()))
	if reader.bytes > 0 {
		unreadable = []Unreadable{{name, reader.bytes}}
	}
	return unreadable, err
}

// A patient reader goes over a stretch that fails sector by sector, and counts the bytes that it has to give up.
type patient struct {
	file  io.ReaderAt
	bytes int64
}

// ReadAt implements io.ReaderAt.
func (p *patient) ReadAt(buf []byte, off int64) (n int, err error) {
	if n, err = p.file.ReadAt(buf, off); !vfs.IsUnreadable(err) {
		return n, err
	}
	for n = 0; n < len(buf); {
		sector := buf[n:min(n+sectorSize-int((off+int64(n))%sectorSize), len(buf))]
		if got, err := p.file.ReadAt(sector, off+int64(n)); vfs.IsUnreadable(err) {
			clear(sector[got:])
			p.bytes += int64(len(sector) - got)
		} else if err != nil {
			return n + got, err
		}
		n += len(sector)
	}
	return len(buf), nil
}
