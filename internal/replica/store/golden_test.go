package store

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var update = flag.Bool("update", false, "rewrite the golden folder")

const goldenDir = "testdata/v1"

var goldenState = strings.Repeat("state ", 800)

func goldenRig(t testing.TB) *rig {
	r := memRig(t)
	r.add(7)
	r.checkpoint(4, goldenState)
	check(t, r.SaveMeta(vsr.Meta{View: 3, Keep: 2, Whole: true}))
	check(t, r.Close())
	return r
}

func goldenFiles(t testing.TB) map[string][]byte {
	files := map[string][]byte{}
	for _, e := range must(os.ReadDir(goldenDir)) {
		files[e.Name()] = must(os.ReadFile(filepath.Join(goldenDir, e.Name())))
	}
	if len(files) == 0 {
		t.Fatal("no golden files")
	}
	return files
}

func folderOf(t testing.TB, files map[string][]byte) *vfs.Mem {
	mem := vfs.NewMem(1)
	for name, b := range files {
		writeFile(t, mem, name, b)
	}
	return mem
}

// goldenGeneration is how often goldenRig saves the meta record. The version that wrote the golden folder did not save it for each new segment.
const goldenGeneration = 5

// atGeneration gives each meta record that count of saves, and the sum to match.
func atGeneration(files map[string][]byte, generation uint64) map[string][]byte {
	for _, name := range metaNames {
		b := files[name]
		le.PutUint64(b[40:], generation)
		le.PutUint64(b, xxh3.Hash(b[8:metaSize]))
	}
	return files
}

// unpadded leaves out the zeros that were written ahead of each segment's entries.
func unpadded(files map[string][]byte) map[string][]byte {
	for name, b := range files {
		if strings.HasPrefix(name, segmentPrefix) {
			files[name] = bytes.TrimRight(b, "\x00")
		}
	}
	return files
}

func TestGoldenFolder(t *testing.T) {
	r := goldenRig(t)
	if *update {
		check(t, os.RemoveAll(goldenDir))
		check(t, os.MkdirAll(goldenDir, 0o750))
		for name, b := range snapshot(r.fs) {
			check(t, os.WriteFile(filepath.Join(goldenDir, name), b, 0o600))
		}
	}
	if !maps.EqualFunc(unpadded(atGeneration(goldenFiles(t), goldenGeneration)), unpadded(snapshot(r.fs)), bytes.Equal) {
		t.Error("the files differ from the golden ones: a change of format needs a new version")
	}
	r.fs = folderOf(t, goldenFiles(t))
	want := vsr.Recovered{Meta: vsr.Meta{View: 3, Keep: 2, Whole: true}, Checkpoint: r.want[4].Header, Head: r.want[7].Header}
	if found := r.open(); found != want || must(r.state()) != goldenState {
		t.Fatalf("recovered %+v", found)
	}
	r.holds(1, 7)
}

func TestUnknownVersionsAreRefusedByName(t *testing.T) {
	for text, upgrade := range map[string]func(files map[string][]byte){
		"meta record version 2 is unknown": func(files map[string][]byte) {
			b := files[metaNames[0]]
			b[14] = 2
			le.PutUint64(b, xxh3.Hash(b[8:metaSize]))
		},
		"checkpoint version 2 is unknown": func(files map[string][]byte) {
			b := files[checkpointName(4)]
			b[6] = 2
			le.PutUint64(b[pageContents:], pageSum(4, 0, b[:pageContents]))
		},
		"log segment version 2 is unknown": func(files map[string][]byte) { files["log-v2-anything"] = []byte("?") },
		"log entry version 9 is unknown": func(files map[string][]byte) {
			const name = "log-v1-000000000009-0000000000000001"
			e := child(vsr.Header{}, 0, nil).Bytes
			e[72] = 9
			le.PutUint64(e, xxh3.Hash(e[8:]))
			header := must(parseSegment(name, testID.Cluster)).key.header(0, 0, le.Uint64(e))
			files[name] = append(header[:], e...)
		},
	} {
		files := goldenFiles(t)
		upgrade(files)
		mem := folderOf(t, files)
		_, _, err := Open(mem, testID, Options{})
		wantError(t, err, text)
		if !maps.EqualFunc(files, snapshot(mem), bytes.Equal) {
			t.Errorf("%s, yet the folder changed", text)
		}
	}
}
