package config

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"corvale.example/harrowgate/internal/proto/pki"
)

var update = flag.Bool("update", false, "rewrite the golden files")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func create(t *testing.T) Cluster {
	t.Helper()
	var spec Spec
	if err := spec.Place([]string{"r0", "r1", "2001:db8::2", "127.0.0.1", "localhost"}, []string{"e0"}, 2, DefaultBasePort); err != nil {
		t.Fatal(err)
	}
	return must(Create(filepath.Join(t.TempDir(), "grid"), spec, makeDataFolders))
}

func makeDataFolders(c Cluster) (err error) {
	for i := range c.Replicas {
		err = errors.Join(err, os.Mkdir(c.DataDir(i), folderMode))
	}
	return err
}

func TestCreateMakesFoldersThatLoad(t *testing.T) {
	c := create(t)
	if loaded := must(LoadCluster(c.Dir)); !reflect.DeepEqual(loaded, c) {
		t.Errorf("loaded %+v, made %+v", loaded, c)
	}
	for i, want := range []string{":7400", ":7400", ":7400", "127.0.0.1:7400", "localhost:7410"} {
		r := must(LoadReplica(c.ReplicaDir(i)))
		if index, _ := r.Credential.ReplicaIndex(); index != i || r.Listen.Peer != want || Host(r.Listen.Metrics) != "127.0.0.1" {
			t.Errorf("replica %d is %+v", i, r)
		}
	}
	first, second := must(LoadEdge(c.EdgeDir(0))), must(LoadEdge(c.EdgeDir(1)))
	if first.TicketKey != second.TicketKey || first.Listen.Binary == second.Listen.Binary || first.Credential.DrillOnly() {
		t.Errorf("edges are %+v and %+v", first, second)
	}
}

func TestSecretsStayPrivateAndWithTheOperator(t *testing.T) {
	c := create(t)
	_, key, _ := strings.Cut(string(must(c.Authority()).PEM()), "-----BEGIN PRIVATE KEY-----")
	for _, file := range must(filepath.Glob(filepath.Join(c.Dir, "*", "*.*"))) {
		if mode := must(os.Stat(file)).Mode(); mode.Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", file, mode)
		}
		if strings.Contains(string(must(os.ReadFile(file))), key) != (file == c.authorityFile(authorityKeyFile)) {
			t.Errorf("the authority's key is misplaced: %s", file)
		}
	}
}

func TestCreateOverwritesNothing(t *testing.T) {
	c := create(t)
	spec := Spec{Replicas: c.Replicas, Edges: c.Edges}
	_, err := Create(c.Dir, spec, makeDataFolders)
	wantError(t, err, "already exists")
	must(c.Authority())

	dir := t.TempDir()
	if err := os.Rename(c.ReplicaDir(3), filepath.Join(dir, "replica-3")); err != nil {
		t.Fatal(err)
	}
	_, err = Create(dir, spec, makeDataFolders)
	wantError(t, err, "replica-3 already exists")
	if left := must(os.ReadDir(dir)); len(left) != 1 || must(LoadReplica(filepath.Join(dir, "replica-3"))).Cluster != c.ID {
		t.Errorf("the failed attempt left %v", left)
	}
}

func TestGoldenFiles(t *testing.T) {
	c := create(t)
	c.ID, c.Limits.Topics = ID{0xab}, 1<<20
	c.NextEdgeID, c.ReplicasPerGroup = 0, 0 // as release 0.4.0 wrote it
	c = c.saved()
	replica, edge := c.replica(1), c.edge(1, TicketKey{0xcd})
	c.Dir, replica.Dir, edge.Dir = "", "", ""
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

func TestEditedFiles(t *testing.T) {
	c := create(t)
	file := filepath.Join(c.ReplicaDir(1), NodeFile)
	clean := string(must(os.ReadFile(file)))
	loadAs := func(text string) error {
		if err := WritePrivate(file, []byte(text)); err != nil {
			t.Fatal(err)
		}
		_, err := LoadReplica(c.ReplicaDir(1))
		return err
	}
	if err := loadAs("\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n")); err != nil {
		t.Errorf("as Windows saves it: %v", err)
	}
	if err := loadAs(strings.Replace(clean, "receipts = 1048576", "", 1)); err != nil || must(LoadReplica(c.ReplicaDir(1))).Limits != DefaultLimits() {
		t.Errorf("a limit that is left out does not have its default: %v", err)
	}
	for _, edit := range []struct{ from, to, want string }{
		{"format = 1", "format = 2\nnovelty = 1", "format 2 is unknown"},
		{"format = 1", "", `"format = 1" is missing`},
		{"index = 1", "index = 1\ndisk_buget = 1", `line 4: unknown key "disk_buget"`},
		{"index = 1", "index = 2", "node.toml is for replica-2"},
		{"index = 1", "index = '1'", "line 3: index has the wrong kind of value"},
		{"index = 1", "index =\u00a01", `line 3: the character '\u00a0'`},
		{"index = 1", "index = 1\nfailure_timeout = '149ms'", "failure_timeout is 149ms; it must be from 150ms to 10s"},
		{"index = 1", "index = 1\nfailure_timeout = '0s'", "failure_timeout is 0s"},
		{"index = 1", "index = 1\nfailure_timeout = '11s'", "failure_timeout is 11s"},
		{"index = 1", "index = 1\nfailure_timeout = 2", "not a duration"},
		{"index = 1", "index = 5", "index is 5"},
		{c.ID.String(), ID{}.String(), "of cluster 0000"},
		{"'4GiB'", "'4 gallons'", "not a size"},
		{"'4GiB'", "'1MiB'", "at least 16MiB"},
		{"'30s'", "'30'", "not a duration"},
		{"sessions = 65536", "sessions = 0", "sessions is 0"},
		{"'r1:7400'", "'r0:7400'", "given twice"},
		{"'r1:7400',", "", "5 replicas or 3, not 4"},
		{"':7401'", "':74010'", "listen.link"},
	} {
		wantError(t, loadAs(strings.Replace(clean, edit.from, edit.to, 1)), edit.want)
	}
}

func TestWrongFolders(t *testing.T) {
	c := create(t)
	_, err := LoadReplica(c.EdgeDir(0))
	wantError(t, err, "whose role is edge, not replica")
	_, err = LoadEdge(c.Dir)
	wantError(t, err, "give one of the edge-N folders")
	_, err = LoadCluster(c.EdgeDir(0))
	wantError(t, err, "it has no cluster.toml")

	old := pki.Identity{Name: "edge-0", Role: pki.RoleEdge, Issued: uint64(time.Now().Add(-2 * time.Hour).UnixNano())}
	if err := WritePrivate(c.CredentialPath("edge-0"), must(must(c.Authority()).IssueFor(time.Hour, old)).PEM()); err != nil {
		t.Fatal(err)
	}
	if _, err = LoadEdge(c.EdgeDir(0)); err != nil {
		t.Errorf("this machine's clock may be wrong, yet a certificate that has ended by it was refused: %v", err)
	}
}

func TestAddEdge(t *testing.T) {
	c := create(t)
	index := must(c.AddEdge(must(c.Authority()), c.NextEdge("e0", DefaultBasePort)))
	added := must(LoadEdge(c.EdgeDir(index)))
	if added.Listen.Binary != ":7520" || added.TicketKey != must(LoadEdge(c.EdgeDir(0))).TicketKey || len(must(LoadCluster(c.Dir)).Edges) != 3 {
		t.Errorf("added %+v", added)
	}
}

func TestReplaceReplicaOnAnotherHost(t *testing.T) {
	c := create(t)
	edited := must(LoadReplica(c.ReplicaDir(0)))
	edited.DiskBudget = TiB
	if err := errors.Join(edited.Save(), WritePrivate(filepath.Join(c.DataDir(1), "precious"), []byte("x"))); err != nil {
		t.Fatal(err)
	}
	predecessor := must(LoadReplica(c.ReplicaDir(1))).Credential

	_, err := c.ReplaceReplica(1, "r0")
	wantError(t, err, "given twice")
	successor := must(c.ReplaceReplica(1, "r9"))

	if now := must(LoadReplica(c.ReplicaDir(1))).Credential; now.Issued != successor.Issued || now.Issued <= predecessor.Issued {
		t.Error("the folder does not hold a newer certificate")
	}
	kept := must(filepath.Glob(filepath.Join(c.Dir, ReplacedFolder, "*", "data", "precious")))
	if len(must(os.ReadDir(c.DataDir(1)))) != 0 || len(kept) != 1 {
		t.Error("the old data was not moved aside")
	}
	peer, edge := must(LoadReplica(c.ReplicaDir(0))), must(LoadEdge(c.EdgeDir(0)))
	if peer.Peers[1] != "r9:7400" || peer.DiskBudget != TiB || edge.Replicas[1] != "r9:7401" || must(LoadCluster(c.Dir)).Replicas[1].Admin != "r9:7402" {
		t.Errorf("after the move: %+v, %+v", peer, edge)
	}
}

func TestAReplacementKeepsTheFailureTimeout(t *testing.T) {
	c := create(t)
	edited := must(LoadReplica(c.ReplicaDir(1)))
	edited.FailureTimeout, edited.TableMemory = &Duration{2 * time.Second}, GiB
	if err := edited.Save(); err != nil {
		t.Fatal(err)
	}
	must(c.ReplaceReplica(1, "r9"))
	if got := must(LoadReplica(c.ReplicaDir(1))); got.Silence() != 2*time.Second || got.TableMemory != GiB {
		t.Errorf("the replacement has %v, and %v for its tables", got.Silence(), got.TableMemory)
	}
	// Earlier versions refuse a key that they do not know.
	if text := string(must(os.ReadFile(filepath.Join(c.ReplicaDir(0), NodeFile)))); strings.Contains(text, "failure_timeout") {
		t.Errorf("a replica that was never given the key has it:\n%s", text)
	}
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
