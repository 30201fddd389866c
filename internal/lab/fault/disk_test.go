package fault

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestDisk(t *testing.T) *Disk {
	path := filepath.Join(t.TempDir(), "data")
	must(t, os.Mkdir(path, 0o700))
	d, err := NewDisk(path)
	must(t, err)
	return d
}

func create(t *testing.T, d *Disk, name, text string) vfs.File {
	f, err := d.Open(name, vfs.Create)
	must(t, err)
	t.Cleanup(func() { must(t, f.Close()) })
	write(t, f, 0, text)
	return f
}

func write(t *testing.T, f vfs.File, offset int64, text string) {
	_, err := f.WriteAt([]byte(text), offset)
	must(t, err)
}

func contents(t *testing.T, d *Disk) map[string]string {
	names, err := d.List()
	must(t, err)
	files := map[string]string{}
	for _, name := range names {
		data, err := os.ReadFile(d.join(name))
		must(t, err)
		files[name] = string(data)
	}
	return files
}

func TestPowerLossKeepsExactlyWhatWasSynced(t *testing.T) {
	d := newTestDisk(t)
	synced := map[string]string{"edited": "one two", "cut": "three", "removed": "four", "replaced": "five", "emptied": "six"}
	files := map[string]vfs.File{}
	for name, text := range synced {
		files[name] = create(t, d, name, text)
		must(t, files[name].Sync())
	}
	must(t, d.SyncDir())

	write(t, files["edited"], 4, "and more")
	write(t, files["edited"], 0, "ONE TWO")
	must(t, files["cut"].Truncate(2))
	write(t, files["removed"], 0, "x")
	must(t, d.Remove("removed"))
	must(t, create(t, d, "new", "synced, but not its name").Sync())
	must(t, d.Rename("new", "replaced"))
	create(t, d, "emptied", "7")

	must(t, d.losePower(0))
	if got := contents(t, d); !maps.Equal(got, synced) {
		t.Fatalf("after the power loss: %q, want %q", got, synced)
	}
}

func TestPowerLossTearsBySector(t *testing.T) {
	const sectors = 64
	d := newTestDisk(t)
	f := create(t, d, "log", strings.Repeat("a", sectors*sectorSize))
	must(t, errors.Join(f.Sync(), d.SyncDir()))
	write(t, f, 0, strings.Repeat("b", sectors*sectorSize))
	must(t, d.losePower(1))
	got := []byte(contents(t, d)["log"])
	old, fresh := bytes.Count(got, bytes.Repeat([]byte("a"), sectorSize)), bytes.Count(got, bytes.Repeat([]byte("b"), sectorSize))
	if old == 0 || fresh == 0 || old+fresh != sectors {
		t.Fatalf("%d old and %d new sectors, want a mixture of %d", old, fresh, sectors)
	}
}

func TestFailedSyncLosesDataAndThenSucceeds(t *testing.T) {
	d := newTestDisk(t)
	f := create(t, d, "log", "kept")
	must(t, f.Sync())
	write(t, f, 4, " lost")
	d.apply(Order{FailSync: true})
	if err := f.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("sync returned %v, want EIO", err)
	}
	must(t, f.Sync())
	if got := contents(t, d)["log"]; got != "kept" {
		t.Fatalf("the file holds %q", got)
	}
}

func TestFullDiskAllowsOnlyOverwrites(t *testing.T) {
	d := newTestDisk(t)
	f := create(t, d, "log", "1234")
	d.apply(Order{Settings: Settings{FullDisk: true}})
	write(t, f, 0, "abcd")
	if _, err := f.WriteAt([]byte("e"), 4); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("append returned %v, want ENOSPC", err)
	}
	if _, err := d.Open("other", vfs.Create); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("create returned %v, want ENOSPC", err)
	}
	d.apply(Order{})
	write(t, f, 4, "e")
}
