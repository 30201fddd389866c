package test

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// These spell out what a release printed, so that a renamed field cannot hide a loss.
type (
	releasedStatus struct {
		Cluster  config.ID
		Replicas []struct {
			Sessions, Receipts, Topics, Consumers, Revocations int
			Limits, Retention                                  map[string]int64
		}
	}
	releasedConsumers struct {
		Consumers []struct {
			Name, Prefix, Owner string
			Position            uint64
		}
	}
	releasedCredential struct {
		Replicas []struct {
			Session *struct {
				Number  wire.SessionID
				Window  uint64
				Nonce   string
				Replies []struct {
					Request uint64
					Commit  wire.Commit
					Offset  uint64
				}
			}
			Receipts []struct {
				Session uint64
				Nonce   string
				Through uint64 `json:"applied_through"`
			}
			Horizon       uint64
			RevokedBefore int64 `json:"revoked_before"`
		}
	}
)

// released is today's build, running on the data folders that testdata/make-released packed.
type released struct {
	*cluster
	files fs.FS
}

func (r *released) read(name string) []byte {
	r.t.Helper()
	data, err := fs.ReadFile(r.files, name)
	r.must(err)
	return data
}

// expectAsReleased requires a command to say what the release said, after any changes.
func expectAsReleased[T any](r *released, file, command string, changes ...func(*T)) {
	r.t.Helper()
	// The default limit of topics doubles when a cluster leaves format 1, which it does at once.
	said := regexp.MustCompile(`("topics": *)1048576`).ReplaceAll(r.read(file), []byte("${1}2097152"))
	var then T
	r.must(json.Unmarshal(said, &then))
	for _, change := range changes {
		change(&then)
	}
	out := r.output(argv(command + " --json"))
	var now T
	if r.must(json.Unmarshal([]byte(out), &now)); !reflect.DeepEqual(now, then) {
		r.t.Errorf("%s says %+v, and the release said %s", command, now, r.read(file))
	}
}

// openReleased gives a new cluster the packed one's id and data. Its keys stay new, so none expires.
func openReleased(t *testing.T, files fs.FS) *released {
	r := &released{start(t, local.Options{Dir: t.TempDir(), Edges: 1, DiskBudget: 16 * config.MiB}), files}
	var status releasedStatus
	r.must(json.Unmarshal(r.read("status.json"), &status), r.Close())

	folder, edge := r.Config, r.Config.Edges[0]
	r.must(os.RemoveAll(folder.EdgeDir(0)))
	folder.Origin, folder.ID, folder.Edges = new(folder.AuthorityID()), status.Cluster, nil
	authority := r.Authority.For(folder.ID)
	_, err := folders.AddEdge(&folder, authority, edge)
	r.must(err)
	_, err = folders.Renew(folder, authority, "admin")
	r.must(err)
	for i := range folder.Replicas {
		_, err := folders.ReplaceReplica(&folder, i, "127.0.0.1")
		r.must(err)
		data, err := fs.Sub(files, "data-"+strconv.Itoa(i))
		r.must(err, os.CopyFS(folder.DataDir(i), data))
	}
	r.cluster = r.launchSuccessor(folder.Dir)
	_, in4 := fs.Stat(files, "data-0/original")
	_, later := fs.Stat(files, "data-0/marker")
	if in4 == nil || later == nil { // from 0.4.0 on, a folder shows that it has been copied
		r.expectStopped("are copies")
		r.command(argv("start --disks-are-current"))
	}
	r.ready()
	return r
}

func TestReleasedDataOpensWhole(t *testing.T) {
	archives, err := filepath.Glob("testdata/released-*.zip")
	if err != nil || len(archives) == 0 {
		t.Fatal("no released data:", err)
	}
	for _, path := range archives {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, err := zip.OpenReader(path)
			if err != nil {
				t.Fatal(err)
			}
			defer archive.Close() //nolint:errcheck // only read
			r := openReleased(t, archive)
			r.expectStoredState()
			r.expectWorkToResume()
		})
	}
}

// expectStoredState looks at "early" state, which is in a checkpoint, and "late" state, which is only in the log.
func (r *released) expectStoredState() {
	// openReleased has replaced each replica, so the primary revokes their predecessors.
	var predecessors []string
	for _, replica := range r.Replicas {
		predecessors = append(predecessors, replica.Name)
	}
	r.eventually("the predecessors are revoked", func() error {
		shutOut := r.primaryOf(0).ShutOut
		if slices.ContainsFunc(predecessors, func(name string) bool { return shutOut[name] == 0 }) {
			return fmt.Errorf("only these are: %v", shutOut)
		}
		return nil
	})
	r.agree()
	expectAsReleased(r, "status.json", "status", func(s *releasedStatus) {
		for i := range s.Replicas {
			s.Replicas[i].Revocations += len(predecessors)
		}
	})
	expectAsReleased[releasedConsumers](r, "consumers.json", "consumers")
	for _, name := range argv("ended-early ended-late live-early live-late revoked-early revoked-late") {
		expectAsReleased[releasedCredential](r, name+".json", "credential inspect "+name)
	}
	for i, replica := range r.Replicas {
		if r.command(argv("consume --json --replica "+strconv.Itoa(i))) != string(r.read("records.jsonl")) {
			r.t.Errorf("replica %d's records differ from the release's", i)
		}
		if s := r.status(replica); !s.Whole || s.Checkpoint == 0 || s.Counters.Transfers > 0 {
			r.t.Errorf("replica %d did not open its own folder whole: %+v", i, s)
		}
	}
}

func (r *released) expectWorkToResume() {
	for _, name := range argv("live-early live-late") {
		var then releasedCredential
		r.must(json.Unmarshal(r.read(name+".json"), &then))
		session := then.Replicas[0].Session
		g := r.gateway(name)
		g.session = session.Number
		g.expectSameReply(g.write(3, "reading é 3", wire.Replayed), wire.Reply{Commit: session.Replies[2].Commit, Offset: 2})
		g.write(4, "today", wire.Applied)
		r.expectRecords(name, "reading é 1", "reading é 2", "reading é 3", "today")
	}

	outbox, credential := filepath.Join(r.t.TempDir(), "outbox"), filepath.Join(r.t.TempDir(), "boxed.pem")
	r.must(os.WriteFile(outbox, r.read("outbox"), 0o600), os.WriteFile(credential, r.issue("boxed", pki.RoleGateway).PEM(), 0o600))
	r.command([]string{"publish", "boxed", os.DevNull, "--outbox", outbox, "--credential", credential})
	r.expectRecords("boxed", "acknowledged", "waiting 1", "waiting 2")
}
