package issuing

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAnInterruptedListGoesOnAndIssuesEachNameOnce(t *testing.T) {
	defer func(size int) { partSize = size }(partSize)
	partSize = 4
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	spec := config.Spec{Edges: []config.EdgeAddresses{{Binary: "127.0.0.4:1", HTTPS: "127.0.0.4:2"}}}
	for _, host := range []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"} {
		spec.Replicas = append(spec.Replicas, config.ReplicaAddresses{Peer: host + ":1", Link: host + ":2", Admin: host + ":3"})
	}
	cluster, err := folders.Create(t.TempDir(), spec, func(config.Cluster) error { return nil })
	must(err)
	must(os.Remove(cluster.CredentialPath(pki.AdminName))) // so that nothing is dialled
	var list namelist.List
	for i := range 30 {
		list.Names = append(list.Names, fmt.Sprintf("gw-%02d", i))
	}
	out := filepath.Join(t.TempDir(), "fleet")
	issue := func(topic string, stopAt int) error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		is := Issuer{Cluster: cluster, Out: out, Rights: Rights{Role: pki.RoleGateway, Topics: []string{topic}}, Warn: func(err error) { t.Error(err) }}
		is.Progress = func(done, _ int) {
			if done >= stopAt {
				cancel()
			}
		}
		_, err := is.All(ctx, list)
		return err
	}
	expectFailure := func(err error, words string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Fatalf("got %v, want an error with %q", err, words)
		}
	}

	expectFailure(issue("m/{name}/", 4), "run the same command again")
	expectFailure(issue("other/", 99), "other flags")
	// This stops it halfway through moving a part's files.
	obstacle := filepath.Join(out, "gw-22.pem")
	must(os.Mkdir(obstacle, 0o700))
	expectFailure(issue("m/{name}/", 99), "exists already")
	must(os.Remove(obstacle), issue("m/{name}/", 99))
	expectFailure(issue("m/{name}/", 99), "not empty")

	files, err := os.ReadDir(out)
	if must(err); len(files) != len(list.Names) {
		t.Errorf("the folder has %d entries for %d names", len(files), len(list.Names))
	}
	var listed []string
	for page := (registry.Page{Limit: 7}); ; {
		listing, err := List(t.Context(), cluster, page, false, 0)
		must(err)
		for _, c := range listing.Certificates {
			held, err := pki.Load(filepath.Join(out, c.Name+".pem"))
			if must(err); held.Issued != uint64(c.Issued.UnixNano()) {
				t.Errorf("the register has another certificate of %s than its file", c.Name)
			}
			listed = append(listed, c.Name)
		}
		if page.After = listing.Next; page.After == "" {
			break
		}
	}
	if fmt.Sprint(listed) != fmt.Sprint(list.Names) {
		t.Errorf("the pages have %v", listed)
	}
}
