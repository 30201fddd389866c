package salvage

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/fstest"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/blocklist"
)

// A badDisk fails to read the second sector of every file, and to open the one called "gone".
type badDisk struct {
	fstest.MapFS
	err error
}

type badFile struct {
	fs.File
	err error
}

func (d badDisk) Open(name string) (fs.File, error) {
	if name == "gone" {
		return nil, d.err
	}
	f, err := d.MapFS.Open(name)
	return badFile{f, d.err}, err
}

func (f badFile) ReadAt(buf []byte, off int64) (int, error) {
	if off < 2*sectorSize && off+int64(len(buf)) > sectorSize {
		return 0, f.err
	}
	return f.File.(io.ReaderAt).ReadAt(buf, off)
}

func TestSectorsThatCannotBeReadAreCopiedAsZeros(t *testing.T) {
	long := bytes.Repeat([]byte{7}, 40*sectorSize+1)
	files := fstest.MapFS{"gone": {}, "long": {Data: long}, "short": {Data: long[:10]}, "lost+found/x": {}}
	to := t.TempDir()
	unreadable, err := rescueFolder(badDisk{files, syscall.EIO}, to)
	if want := []Unreadable{{File: "gone"}, {"long", sectorSize}}; err != nil || !slices.Equal(unreadable, want) {
		t.Fatalf("got %v, %v, want %v", unreadable, err, want)
	}
	for name, want := range map[string][]byte{"short": long[:10], "long": slices.Concat(long[:sectorSize], make([]byte, sectorSize), long[2*sectorSize:])} {
		if got, err := os.ReadFile(filepath.Join(to, name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("the copy of %s differs: %v", name, err)
		}
	}
	if _, err := rescueFolder(badDisk{files, syscall.EACCES}, t.TempDir()); !errors.Is(err, syscall.EACCES) {
		t.Errorf("a lack of rights was taken for damage: %v", err)
	}
}

func TestRevocationsAroundABadSectorAreRescued(t *testing.T) {
	dir := t.TempDir()
	list, _, err := blocklist.Open(config.Folder{Dir: dir})
	if err != nil {
		t.Fatal(err)
	}
	for i := range 500 {
		list.Add([]wire.Revocation{{Key: wire.Key{byte(i), byte(i >> 8)}, IssuedBefore: 1}})
	}
	err = list.Save()
	data, readErr := os.ReadFile(filepath.Join(dir, blocklist.FileName))
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	list, unreadable, err := rescueBlocklist(badDisk{fstest.MapFS{blocklist.FileName: {Data: data}}, syscall.EIO}, dir)
	if err != nil || len(unreadable) != 1 {
		t.Fatal(unreadable, err)
	}
	if got := len(list.All()); got != 358 {
		t.Errorf("%d revocations were rescued, and 358 lie outside the sector", got)
	}
	data[5] ^= 1
	if _, unreadable, err = rescueBlocklist(fstest.MapFS{blocklist.FileName: {Data: data}}, dir); len(unreadable) != 1 {
		t.Errorf("a changed bit is reported as %v: %v", unreadable, err)
	}
}
