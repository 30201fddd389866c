package test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// forgetIssued makes the folder one from before the authority kept a register.
func (c *cluster) forgetIssued() {
	c.must(os.RemoveAll(filepath.Join(c.Dir, "authority", "issued.txt")))
}

func (c *cluster) writeList(names string) string {
	list := filepath.Join(c.t.TempDir(), "list.csv")
	c.must(os.WriteFile(list, []byte(names), 0o600))
	return list
}

func (c *cluster) expectRevoked(name, file string, want bool) {
	c.t.Helper()
	c.agree()
	words := map[bool]string{true: "that certificate is revoked", false: "show nothing against"}
	c.command([]string{"credential", "inspect", name, "--file", file}, words[want])
}

func TestRotationWidensNothing(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	first, file := c.issueByCommand("gw --role gateway --topics meters/{name}/ --priority --lifetime 30d")
	expectSame := func(next *pki.Credential) {
		t.Helper()
		if !slices.Equal(next.Topics, []string{"meters/gw/"}) || !next.Priority || next.Expires.Sub(first.Expires).Abs() > time.Hour {
			t.Fatalf("rotated to %+v until %v", next.Identity, next.Expires)
		}
	}
	second, _ := c.issueByCommand("gw --role gateway")
	expectSame(second)
	fleet := filepath.Join(t.TempDir(), "fleet")
	c.command([]string{"credential", "issue", "--list", c.writeList("gw\n"), "--role", "gateway", "--out", fleet})
	third, err := pki.Load(filepath.Join(fleet, "gw.pem"))
	c.must(err)
	expectSame(third)
	if wide, _ := c.issueByCommand("gw --role gateway --all-topics --priority=false"); len(wide.Topics) > 0 || wide.Priority {
		t.Errorf("asked for every topic and no priority, got %+v", wide.Identity)
	}
	elsewhere := filepath.Join(t.TempDir(), "new")
	c.commandFails([]string{"credential", "issue", "--list", c.writeList("name,topics\ngw-2,a/\n"), "--role", "gateway", "--out", elsewhere}, `column "topics"`)

	c.forgetIssued()
	c.gatewayWith(first, 0).register(1)
	c.commandFails(append(argv("credential issue gw --role gateway --out"), elsewhere), "no record of its topics")
	c.command(append(argv("credential issue gw --role gateway --out"), file))
	fourth, err := pki.Load(file)
	c.must(err)
	expectSame(fourth)
	c.commandFails(append(argv("credential issue newcomer --role consumer --out"), elsewhere), "no record of whether it was issued before")
	c.issueByCommand("newcomer --role consumer --all-topics")
}

func TestRevokeFailsForANameThatNobodyHas(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	credential, _ := c.issueByCommand("gw --role gateway --all-topics")
	g := c.gatewayWith(credential, 0).register(1)
	c.commandFails(argv("credential revoke GW"), `"GW"`, "may still be working")
	g.write(1, "still here", wire.Applied)
	c.commandFails([]string{"credential", "revoke", "--list", c.writeList("name\ngw\ngw-typo\n")}, `["gw-typo"]`)
	g.expectHangUp(wire.CodeRevoked)

	c.gateway("unrecorded").register(1)
	c.command(argv("credential revoke unrecorded edge-0"))

	tomorrow := uint64(time.Now().Add(24 * time.Hour).UnixNano())
	c.must(registry.Of(c.Config).Record([]registry.Grant{{Name: "early", Role: pki.RoleGateway, Issued: tomorrow}}))
	c.command(argv("credential revoke early"))
	if seen, err := c.Admin.InspectPrimary(c.ctx(), "early"); err != nil || seen.RevokedBefore <= tomorrow {
		t.Errorf("it is revoked only before %d: %v", seen.RevokedBefore, err)
	}
}

func TestKeepEndsOnlyPredecessors(t *testing.T) {
	shared := startCalm(t, local.Options{Replicas: 3, Edges: 1}).Cluster
	keep := func(name string, files ...string) []string {
		args := []string{"credential", "revoke", name}
		for _, file := range files {
			args = append(args, "--keep", file)
		}
		return args
	}
	t.Run("a later role is spared", func(t *testing.T) {
		c := &cluster{shared, t}
		_, old := c.issueByCommand("a --role gateway --all-topics")
		reader, _ := c.issueByCommand("a --role consumer")
		_, next := c.issueByCommand("a --role gateway --all-topics")
		c.command(keep("a", next))
		c.expectRevoked("a", old, true)
		c.expectCode(reader, http.MethodGet, "/v1/records", http.StatusOK)
	})
	t.Run("an earlier role must be rotated too", func(t *testing.T) {
		c := &cluster{shared, t}
		_, reader := c.issueByCommand("b --role consumer")
		_, old := c.issueByCommand("b --role gateway --all-topics")
		_, next := c.issueByCommand("b --role gateway --all-topics")
		c.commandFails(keep("b", next), "consumer certificate")
		c.expectRevoked("b", reader, false)
		_, nextReader := c.issueByCommand("b --role consumer")
		c.command(keep("b", next, nextReader))
		for file, revoked := range map[string]bool{reader: true, old: true, next: false, nextReader: false} {
			c.expectRevoked("b", file, revoked)
		}
	})
	t.Run("an empty or old file", func(t *testing.T) {
		c := &cluster{shared, t}
		_, old := c.issueByCommand("c --role gateway --all-topics")
		_, next := c.issueByCommand("c --role gateway --all-topics")
		c.commandFails(keep("c", ""), "--keep is empty")
		c.commandFails(keep("c", old), "there is a newer")
		c.expectRevoked("c", next, false)
	})
	t.Run("a list", func(t *testing.T) {
		c := &cluster{shared, t}
		list, folders := c.writeList("gw-1\ngw-2\n"), t.TempDir()
		for _, folder := range argv("old new") {
			c.command([]string{"credential", "issue", "--list", list, "--role", "gateway", "--all-topics", "--out", filepath.Join(folders, folder)})
		}
		c.command([]string{"credential", "revoke", "--list", list, "--keep", filepath.Join(folders, "new")}, "2 names")
		for _, name := range argv("gw-1 gw-2") {
			c.expectRevoked(name, filepath.Join(folders, "old", name+".pem"), true)
			c.expectRevoked(name, filepath.Join(folders, "new", name+".pem"), false)
		}
	})
	t.Run("a role that only the cluster knows of", func(t *testing.T) {
		c := &cluster{shared, t}
		reader, _ := c.issueByCommand("d --role consumer")
		c.expectCode(reader, http.MethodPost, "/v1/positions/d", http.StatusOK)
		c.forgetIssued()
		_, next := c.issueByCommand("d --role gateway --topics d/")
		c.commandFails(keep("d", next), "consumer certificate")
	})
}

func TestLeavingSomethingOutDestroysNothing(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.commandFails(argv("retention --max-size 300"), "needs a unit")
	c.commandFails(argv("retention --max-age 500us"), "the least is 1ms")
	c.command(argv("retention"), "no age or size limit")
	c.command(argv("retention --max-size 2GiB"), "at most 2 GiB")
	c.command(argv("retention --max-size 0"), "no age or size limit")
	c.commandFails([]string{"publish", "t", "--credential", ""}, "--credential is empty")
	c.commandFails([]string{"publish", "t", "--outbox", ""}, "--outbox is empty")
}

func TestRotatingAListReadmitsNoRevokedName(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	list := c.writeList("kept\nstolen\n")
	issue := func(flags ...string) []string {
		return append(argv("credential issue --role gateway --topics meters/{name}/ --list "+list+" --out "+filepath.Join(t.TempDir(), "fleet")), flags...)
	}
	c.command(issue())
	_, file := c.issueByCommand("kept --role gateway")
	c.command(argv("credential revoke kept --keep " + file))
	c.command(argv("credential revoke stolen"))
	c.commandFails(issue(), "1 of the list's names", "stolen", "--readmit")

	// Now only the cluster knows, as when the revocation was made from another folder.
	c.must(os.RemoveAll(filepath.Join(c.Dir, "authority", "revoked.txt")))
	c.commandFails(issue(), "1 of the list's names", "stolen")
	c.command(issue("--readmit"))
	c.command(issue())
}

func TestAnMQTTGatewayIsKnownWithoutTheRegister(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.connectMQTT(c.issue("meter", pki.RoleGateway), 0)
	c.command(argv("credential revoke meter"))
}
