package folders

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func made(t *testing.T) config.Cluster {
	t.Helper()
	var spec config.Spec
	if err := spec.Place([]string{"r0", "r1", "2001:db8::2", "127.0.0.1", "localhost"}, []string{"e0"}, 2, config.DefaultBasePort); err != nil {
		t.Fatal(err)
	}
	return must(Create(filepath.Join(t.TempDir(), "grid"), spec, makeDataFolders))
}

func makeDataFolders(c config.Cluster) (err error) {
	for i := range c.Replicas {
		err = errors.Join(err, os.Mkdir(c.DataDir(i), config.FolderMode))
	}
	return err
}

func TestCreateMakesFoldersThatLoad(t *testing.T) {
	c := made(t)
	if loaded := must(config.LoadCluster(c.Dir)); !reflect.DeepEqual(loaded, c) {
		t.Errorf("loaded %+v, made %+v", loaded, c)
	}
	for i, want := range []string{":7400", ":7400", ":7400", "127.0.0.1:7400", "localhost:7410"} {
		r := must(config.LoadReplica(c.ReplicaDir(i)))
		if index, _ := r.Credential.ReplicaIndex(); index != i || r.Listen.Peer != want || config.Host(r.Listen.Metrics) != "127.0.0.1" {
			t.Errorf("replica %d is %+v", i, r)
		}
	}
	first, second := must(config.LoadEdge(c.EdgeDir(0))), must(config.LoadEdge(c.EdgeDir(1)))
	if first.TicketKey != second.TicketKey || first.Listen.Binary == second.Listen.Binary || first.Credential.DrillOnly() {
		t.Errorf("edges are %+v and %+v", first, second)
	}
}

func TestSecretsStayPrivateAndWithTheOperator(t *testing.T) {
	c := made(t)
	_, key, _ := strings.Cut(string(must(c.Authority()).PEM()), "-----BEGIN PRIVATE KEY-----")
	for _, file := range must(filepath.Glob(filepath.Join(c.Dir, "*", "*.*"))) {
		if mode := must(os.Stat(file)).Mode(); mode.Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", file, mode)
		}
		if strings.Contains(string(must(os.ReadFile(file))), key) != (file == c.AuthorityFile(config.AuthorityKeyFile)) {
			t.Errorf("the authority's key is misplaced: %s", file)
		}
	}
}

func TestCreateOverwritesNothing(t *testing.T) {
	c := made(t)
	spec := config.Spec{Replicas: c.Replicas, Edges: c.Edges}
	_, err := Create(c.Dir, spec, makeDataFolders)
	wantError(t, err, "already exists")
	must(c.Authority())

	dir := t.TempDir()
	if err := os.Rename(c.ReplicaDir(3), filepath.Join(dir, "replica-3")); err != nil {
		t.Fatal(err)
	}
	_, err = Create(dir, spec, makeDataFolders)
	wantError(t, err, "replica-3 already exists")
	if left := must(os.ReadDir(dir)); len(left) != 1 || must(config.LoadReplica(filepath.Join(dir, "replica-3"))).Cluster != c.ID {
		t.Errorf("the failed attempt left %v", left)
	}
}

func TestEditedFiles(t *testing.T) {
	c := made(t)
	file := filepath.Join(c.ReplicaDir(1), config.NodeFile)
	clean := string(must(os.ReadFile(file)))
	loadAs := func(text string) error {
		if err := config.WritePrivate(file, []byte(text)); err != nil {
			t.Fatal(err)
		}
		_, err := config.LoadReplica(c.ReplicaDir(1))
		return err
	}
	if err := loadAs("\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n")); err != nil {
		t.Errorf("as Windows saves it: %v", err)
	}
	if err := loadAs(strings.Replace(clean, "receipts = 1048576", "", 1)); err != nil || must(config.LoadReplica(c.ReplicaDir(1))).Limits != config.DefaultLimits() {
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
		{c.ID.String(), config.ID{}.String(), "of cluster 0000"},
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
	c := made(t)
	_, err := config.LoadReplica(c.EdgeDir(0))
	wantError(t, err, "whose role is edge, not replica")
	_, err = config.LoadEdge(c.Dir)
	wantError(t, err, "give one of the edge-N folders")
	_, err = config.LoadCluster(c.EdgeDir(0))
	wantError(t, err, "it has no cluster.toml")

	old := pki.Identity{Name: "edge-0", Role: pki.RoleEdge, Issued: uint64(time.Now().Add(-2 * time.Hour).UnixNano())}
	if err := config.WritePrivate(c.CredentialPath("edge-0"), must(must(c.Authority()).IssueFor(time.Hour, old)).PEM()); err != nil {
		t.Fatal(err)
	}
	if _, err = config.LoadEdge(c.EdgeDir(0)); err != nil {
		t.Errorf("this machine's clock may be wrong, yet a certificate that has ended by it was refused: %v", err)
	}
}

func TestAddEdge(t *testing.T) {
	c := made(t)
	index := must(AddEdge(&c, must(c.Authority()), c.NextEdge("e0", config.DefaultBasePort)))
	added := must(config.LoadEdge(c.EdgeDir(index)))
	if added.Listen.Binary != ":7520" || added.TicketKey != must(config.LoadEdge(c.EdgeDir(0))).TicketKey || len(must(config.LoadCluster(c.Dir)).Edges) != 3 {
		t.Errorf("added %+v", added)
	}
}

func TestReplaceReplicaOnAnotherHost(t *testing.T) {
	c := made(t)
	edited := must(config.LoadReplica(c.ReplicaDir(0)))
	edited.DiskBudget = config.TiB
	if err := errors.Join(edited.Save(), config.WritePrivate(filepath.Join(c.DataDir(1), "precious"), []byte("x"))); err != nil {
		t.Fatal(err)
	}
	predecessor := must(config.LoadReplica(c.ReplicaDir(1))).Credential

	_, err := ReplaceReplica(&c, 1, "r0")
	wantError(t, err, "given twice")
	successor := must(ReplaceReplica(&c, 1, "r9"))

	if now := must(config.LoadReplica(c.ReplicaDir(1))).Credential; now.Issued != successor.Issued || now.Issued <= predecessor.Issued {
		t.Error("the folder does not hold a newer certificate")
	}
	kept := must(filepath.Glob(filepath.Join(c.Dir, ReplacedFolder, "*", "data", "precious")))
	if len(must(os.ReadDir(c.DataDir(1)))) != 0 || len(kept) != 1 {
		t.Error("the old data was not moved aside")
	}
	peer, edge := must(config.LoadReplica(c.ReplicaDir(0))), must(config.LoadEdge(c.EdgeDir(0)))
	if peer.Peers[1] != "r9:7400" || peer.DiskBudget != config.TiB || edge.Replicas[1] != "r9:7401" || must(config.LoadCluster(c.Dir)).Replicas[1].Admin != "r9:7402" {
		t.Errorf("after the move: %+v, %+v", peer, edge)
	}
}

func TestANewReplicaDoesNotGetASparesPorts(t *testing.T) {
	c := made(t)
	c.Spares = c.FreeAddresses([]string{"r9"})
	if at := c.Spares[0].Peer; c.AddressesOn("r9", 1).Peer == at || c.FreeAddresses([]string{"r9"})[0].Peer == at {
		t.Errorf("a replica may get %s", at)
	}
}

func TestNoResizeGetsThePortsOfAnEarlierLineup(t *testing.T) {
	c, taken := made(t), map[string]bool{}
	for number := 1; number <= 4; number++ {
		for _, r := range c.Replicas {
			if taken[r.Peer] {
				t.Fatalf("lineup %d has %s, which a retired replica holds", number-1, r.Peer)
			}
			taken[r.Peer] = true
		}
		next := config.Lineup{Number: number, Since: uint64(number), Replicas: c.FreeAddresses(c.Lineup(0).Hosts())}
		c = must(PlanLineup(c, 0, next, config.DefaultCopyRate, Running{}))
	}
}

func TestAReplicasCertificatesFollowARebuildThatIsDatedAhead(t *testing.T) {
	c := made(t)
	seat := uint64(time.Now().Add(30 * time.Second).UnixNano())
	c.MovedAt = map[string]uint64{"replica-1": seat, "replica-2": seat + uint64(time.Hour)}
	renewed := must(Renew(c, must(c.Authority()), "replica-1"))
	time.Sleep(2 * time.Millisecond)
	if replaced := must(ReplaceReplica(&c, 1, "r9")); renewed.Issued <= seat || replaced.Issued <= renewed.Issued {
		t.Errorf("the seat is dated %d, the renewal %d, and the replacement %d", seat, renewed.Issued, replaced.Issued)
	}
	last := must(Renew(c, must(c.Authority()), "replica-2"))
	for range 2 {
		next := must(ReplaceReplica(&c, 2, "r10"))
		if last.Issued < seat+uint64(time.Hour) || next.Issued <= last.Issued {
			t.Errorf("an hour after %d, a certificate is dated %d, and its replacement %d", seat, last.Issued, next.Issued)
		}
		last = next
	}
}

func TestAReplacementKeepsTheFailureTimeout(t *testing.T) {
	c := made(t)
	edited := must(config.LoadReplica(c.ReplicaDir(1)))
	edited.FailureTimeout, edited.TableMemory = &config.Duration{Duration: 2 * time.Second}, config.GiB
	if err := edited.Save(); err != nil {
		t.Fatal(err)
	}
	must(ReplaceReplica(&c, 1, "r9"))
	if got := must(config.LoadReplica(c.ReplicaDir(1))); got.Silence() != 2*time.Second || got.TableMemory != config.GiB {
		t.Errorf("the replacement has %v, and %v for its tables", got.Silence(), got.TableMemory)
	}
	// Earlier versions refuse a key that they do not know.
	if text := string(must(os.ReadFile(filepath.Join(c.ReplicaDir(0), config.NodeFile)))); strings.Contains(text, "failure_timeout") {
		t.Errorf("a replica that was never given the key has it:\n%s", text)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
