package outbox

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

func pinned(t *testing.T, name string) []byte {
	packed, err := os.ReadFile(filepath.Join("testdata", name+".gz"))
	check(t, err)
	r, err := gzip.NewReader(bytes.NewReader(packed))
	check(t, err)
	b, err := io.ReadAll(r)
	check(t, err)
	return b
}

// version1 returns what the files that commit 0f406fd wrote hold.
func version1() map[string]content {
	forty := content{state: "state", lastTag: 40}
	for n := 11; n <= 40; n++ {
		size := 10 * n
		if n == 30 {
			size = 5000
		}
		forty.writes = append(forty.writes, Write{Tag: uint64(n), Topic: fmt.Sprint("meters/", n), Payload: bytes.Repeat([]byte{byte(n)}, size)})
	}
	return map[string]content{
		"v1-forty-writes": forty,
		"v1-one-write":    {"state", 7, []Write{{Tag: 7, Topic: "meters/1", Payload: []byte("42.5 kWh")}}},
	}
}

func fileWith(t *testing.T, b []byte) (path string) {
	path = filepath.Join(t.TempDir(), "outbox")
	check(t, os.WriteFile(path, b, 0o600))
	return path
}

func wantContent(t *testing.T, path string, want content) {
	t.Helper()
	l, err := Open(path)
	check(t, err)
	if got := contentOf(t, l); !got.equal(want) {
		t.Errorf("got %v, want %v", got, want)
	}
	check(t, l.Close())
	if names, _ := filepath.Glob(path + "*"); len(names) != 1 {
		t.Errorf("the folder holds %v", names)
	}
}

func TestPinnedFilesOpen(t *testing.T) {
	files := version1()
	stored, want := sample(t)
	if files["v2"] = want; !bytes.Equal(stored, pinned(t, "v2")) {
		t.Error("the format has changed")
	}
	for name, want := range files {
		path := fileWith(t, pinned(t, name))
		wantContent(t, path, want)
		wantContent(t, path, want)
	}
}

func TestDamageToVersion1IsHarmlessOrRefused(t *testing.T) {
	for name, want := range version1() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stored, draft := pinned(t, name), make(image, 0, 1<<20)
			try := func(what string, n int, old image) {
				draft = draft[:0]
				if err := fill(&draft, &old); errors.Is(err, ErrDamaged) {
					return
				}
				l, err := Load(&draft)
				check(t, err)
				if got := contentOf(t, l); !got.equal(want) {
					t.Fatalf("%s %d: got %v, want %v", what, n, got, want)
				}
			}
			// A page's structure is in its first bytes. What follows has checksums, or is unused.
			for page := 0; page < len(stored) && (page == 0 || bytes.Count(stored[page:], []byte{0}) < len(stored)-page); page += 4096 {
				for bit := 8 * page; bit < 8*(page+256); bit++ {
					stored[bit/8] ^= 1 << (bit % 8)
					try("bit", bit, stored)
					stored[bit/8] ^= 1 << (bit % 8)
				}
			}
			for size := 0; size < len(stored); size += 1 + size/100 {
				try("length", size, stored[:size])
			}
		})
	}
}

func TestAFileHalfMadeAtAPowerCutOpensAsNew(t *testing.T) {
	path := filepath.Join(t.TempDir(), "outbox")
	check(t, os.WriteFile(path+".new", []byte("hgout"), 0o600))
	wantContent(t, path, content{})
	wantContent(t, fileWith(t, pinned(t, "v1-half-made")), content{})
}

func TestBadFileIsRefusedAndLeftAlone(t *testing.T) {
	stored, _ := sample(t)
	newer := slices.Clone(stored)
	newer[len(magic)]++
	seal(newer[:rootSize-sealSize], 0, 0)
	old := pinned(t, "v1-one-write")
	for want, b := range map[string][]byte{
		"version 3":               newer,
		"not a Harrowgate outbox": []byte("my notes\n"),
		"its 0 bytes":             {},
		"damaged":                 bytes.ReplaceAll(old, []byte("42.5"), []byte("43.5")),
		"cut short":               old[:8192],
		// Another program's bbolt database, and one whose pages after the first two are zeros.
		"or is not a Harrowgate outbox": bytes.ReplaceAll(old, []byte("harrowgate"), []byte("household!")),
		ErrDamaged.Error():              slices.Concat(old[:8192], make([]byte, len(old)-8192)),
	} {
		path := fileWith(t, b)
		if _, err := Open(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
		names, _ := filepath.Glob(path + "*")
		if after, _ := os.ReadFile(path); !bytes.Equal(b, after) || len(names) != 1 {
			t.Errorf("%s: the file was changed, or the folder holds %v", want, names)
		}
	}
}

func TestOnlyOneOfManyOpensAFile(t *testing.T) {
	for _, path := range []string{filepath.Join(t.TempDir(), "new"), fileWith(t, pinned(t, "v1-one-write"))} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			opened := make(chan *Log, 8)
			var rivals sync.WaitGroup
			for range cap(opened) {
				rivals.Go(func() {
					if l, err := Open(path); err == nil {
						opened <- l
					} else if !errors.Is(err, ErrInUse) {
						t.Error(err)
					}
				})
			}
			if rivals.Wait(); len(opened) != 1 {
				t.Fatalf("%d have it open", len(opened))
			}
			check(t, (<-opened).Close())
		})
	}
}
