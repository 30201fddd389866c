package config

import (
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
)

var update = flag.Bool("update", false, "rewrite the golden files")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestSizesAndDurations(t *testing.T) {
	for text, want := range map[string]Size{"0": 0, "4GiB": 4 << 30, "1.5 gib": 3 << 29, "200GB": 200e9, "4G": -1, "-1": -1, "1,5GB": -1, "99999999TB": -1} {
		got := Size(-1)
		if err := got.Set(text); got != want || (err == nil) != (want >= 0) {
			t.Errorf("%q is %d, %v", text, got, err)
		}
	}
	for text, want := range map[string]time.Duration{"0": 0, "1h30m": 90 * time.Minute, "7d": 7 * day, "1.5d": 36 * time.Hour, "30": -1, "-1s": -1, "1h2d": -1, "999999d": -1} {
		got := Duration{-1}
		if err := got.Set(text); got.Duration != want || (err == nil) != (want >= 0) {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(must(os.ReadFile("testdata/replica.toml")))
	f.Fuzz(func(t *testing.T, text []byte) {
		var first, second Replica
		if decode(text, &first) != nil {
			return
		}
		if err := decode(must(toml.Marshal(first)), &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

func TestGoldenFiles(t *testing.T) {
	var spec Spec
	if err := spec.Place([]string{"r0", "r1", "2001:db8::2", "127.0.0.1", "localhost"}, []string{"e0"}, 2, DefaultBasePort); err != nil {
		t.Fatal(err)
	}
	// It has no NextEdgeID or ReplicasPerGroup, as release 0.4.0 wrote it.
	c := Cluster{Format: Format, ID: ID{0xab}, DiskBudget: DefaultDiskBudget, Limits: DefaultLimits(), Replicas: spec.Replicas, Edges: spec.Edges}
	c.Limits.Topics = 1 << 20
	c = c.saved()
	replica, edge := c.ReplicaFile(1), c.EdgeFile(1, TicketKey{0xcd})
	replica.Dir, edge.Dir = "", ""
	for name, want := range map[string]validator{"cluster.toml": &c, "replica.toml": &replica, "edge.toml": &edge} {
		golden, written := filepath.Join("testdata", name), filepath.Join(t.TempDir(), name)
		if *update {
			written = golden
		}
		if err := save(written, want); err != nil {
			t.Fatal(err)
		}
		if got := must(os.ReadFile(written)); !slices.Equal(got, must(os.ReadFile(golden))) {
			t.Errorf("%s is now written as:\n%s", name, got)
		}
		got := reflect.New(reflect.TypeOf(want).Elem()).Interface().(validator)
		if err := load(golden, got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s reads as %+v, %v", name, got, err)
		}
	}
}
