package main

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
)

func expectOfflineRefusal(t *testing.T, line, want string) {
	t.Helper()
	if out, err := offline(line); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%s: got %q, %v; want an error with %q", line, out, err, want)
	}
}

func TestNoDevicesPrefixCoversAnothers(t *testing.T) {
	enterNewCluster(t)
	const issue = "credential issue --dir grid --role gateway "
	writeText(t, "fleet", "name\nPS12/1\nPS12-1\nPS12\n")
	expectOfflineRefusal(t, issue+"--list fleet --topics meters/{name}/ --out out", `"meters/PS12/", which covers the "meters/PS12/1/"`)
	if _, err := os.Stat("out"); err == nil {
		t.Error("something was written")
	}
	mustOffline(t, issue+"--list fleet --topics meters/{name}: --out out")

	for range 2 {
		mustOffline(t, issue+"b/1 --topics commands/{name}/ --out a.pem")
	}
	expectOfflineRefusal(t, issue+"b --all-topics --follow commands/{name}/ --out b.pem", "covers")
	cluster, err := config.LoadCluster("grid")
	if err == nil { // only a running cluster lets such a gateway be issued
		err = registry.Of(cluster).Record([]registry.Grant{{
			Name: "a/1", Role: "gateway", Follow: []string{"commands/a/1/"}, Issued: uint64(time.Now().UnixNano()), Lifetime: config.Duration{Duration: time.Hour},
		}})
	}
	if err != nil {
		t.Fatal(err)
	}
	expectOfflineRefusal(t, issue+"a --topics commands/{name}/ --out b.pem", "covers")
	expectOfflineRefusal(t, issue+"a --all-topics --follow commands/{name}/ --out b.pem", "covers")
	expectOfflineRefusal(t, issue+"a/1/x --all-topics --follow commands/{name}/ --out b.pem", "covers")
	mustOffline(t, issue+"gw-1 --topics m/{name} --out b.pem")
	expectOfflineRefusal(t, issue+"gw-17 --topics m/{name} --out c.pem", "covers")
}

func TestPrefixesFromPatternsThatBeginAlikeAreKeptApart(t *testing.T) {
	enterNewCluster(t)
	const issue = "credential issue --dir grid --role gateway "
	mustOffline(t, issue+"B --topics y/{name}/ --out b.pem")
	expectOfflineRefusal(t, issue+"B/1 --topics y/{name}/data/ --out c.pem", "covers")
	mustOffline(t, issue+"C --topics y/B/{name}/ --out c.pem") // put under B on purpose
	mustOffline(t, issue+"a --topics d/{name}/data/{name} --out a.pem")
	expectOfflineRefusal(t, issue+"a/data/a --topics d/{name}/data/{name} --out d.pem", "covers")
}

func TestAPrefixIsNestedUnderANameThatBeginsWithItsOwn(t *testing.T) {
	enterNewCluster(t)
	const issue = "credential issue --dir grid --role gateway "
	mustOffline(t, issue+"12 --topics s/{name}/ --out station.pem")
	mustOffline(t, issue+"2 --topics s/12/{name}/ --out second.pem")
	mustOffline(t, issue+"1 --topics s/12/{name}/ --out first.pem")
	mustOffline(t, issue+"12 --topics s/{name}/ --out station.pem")
	expectOfflineRefusal(t, issue+"12/1 --topics s/{name}/ --out other.pem", "covers")
	mustOffline(t, issue+"a/b --topics t/{name}/ --out ab.pem")
	expectOfflineRefusal(t, issue+"a --topics t/{name}/b/ --out a.pem", "covers")
}

func TestAConsumerIsNotWidenedUnasked(t *testing.T) {
	enterNewCluster(t)
	const issue = "credential issue --dir grid --role consumer "
	mustOffline(t, issue+"first --out first.pem")
	mustOffline(t, issue+"billing --topics meters/ --out billing.pem")
	expectOfflineRefusal(t, issue+"biling --out new.pem", "--all-topics")
	mustOffline(t, issue+"first --out again.pem")
	if err := os.Remove("grid/authority/issued.txt"); err != nil {
		t.Fatal(err)
	}
	expectOfflineRefusal(t, issue+"billing --out new.pem", "--all-topics")
	mustOffline(t, issue+"audit --all-topics --out new.pem")
}

func TestTheNameAdminIsNotIssued(t *testing.T) {
	enterNewCluster(t)
	expectOfflineRefusal(t, "credential issue admin --dir grid --role admin --out second.pem", "reserved")
}

func TestAListFlagRefusesASecondLine(t *testing.T) {
	root := newRootCommand()
	root.SetArgs([]string{"credential", "issue", "gw", "--follow", "commands/gw/\ncommands/all/"})
	if err := root.Execute(); err == nil || !strings.Contains(err.Error(), "several lines") {
		t.Error(err)
	}
}

func TestAPrefixThatIsKeptFromARevokedCertificateCoversNobodys(t *testing.T) {
	enterNewCluster(t)
	const issue = "credential issue --dir grid --role gateway --out gw.pem "
	mustOffline(t, issue+"PS12 --topics meters/{name}/")
	cluster, err := config.LoadCluster("grid")
	if err != nil {
		t.Fatal(err)
	}
	revoked := []registry.Revocation{{Name: "PS12", IssuedBefore: uint64(time.Now().UnixNano())}}
	if err := errors.Join(registry.Of(cluster).RecordRevocations(registry.RevocationAsked, revoked), registry.Of(cluster).RecordRevocations(registry.RevocationApplied, revoked)); err != nil {
		t.Fatal(err)
	}
	mustOffline(t, issue+"PS12/1 --topics meters/{name}/ --out narrow.pem")
	expectOfflineRefusal(t, issue+"PS12", `"meters/PS12/", which covers the "meters/PS12/1/"`)

	// An overlap that was asked for in so many words does not stop either from being rotated.
	mustOffline(t, issue+"PS12 --topics meters/PS12/")
	mustOffline(t, issue+"PS12")
	mustOffline(t, issue+"PS12/1 --out narrow.pem")
}
