package test

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/registry"
)

// The parent's signer may have renewed one and enrolled the other, from a copy of the folder that is lost.
func TestASuccessorsRetireWaitsForWhatItsParentMayHaveSigned(t *testing.T) {
	w := startParent(t).workbench()
	w.must(registry.Of(w.Config).BeginSigned(time.Unix(0, 0)))
	w.issueFile("ended", "ended.pem", "--lifetime", "1000h")
	grant := registry.GrantOf(w.credentialIn("ended.pem"))
	// Its last sighting has ended, so that the test need not wait for that.
	grant.Seen = &registry.Sighting{Renewed: grant.Issued + 1, Expires: time.Now().Add(-time.Minute).Unix()}
	w.must(registry.Of(w.Config).RecordSightings([]registry.Grant{grant}))
	w.run("root factory")
	w.command(w.enrolArgs("unclaimed", "factory.crt", "--all-topics"))
	next := w.standby()
	w.command(argv("authority rotate"), "in use: 0\n")
	next.command(argv("authority rotate"))
	next.commandFails(argv("authority retire"), "ended", "unclaimed", "nothing was retired")
}

func TestASuccessorWorksUnderAnAuthorityThatAllowsOnlyItsParentsID(t *testing.T) {
	meetConstrainedSuccessor(t)
}

func TestAnOldClientWithItsOwnFoldersAcceptsAConstrainedSuccessor(t *testing.T) {
	release, w := buildRelease(t, releases.Format5), meetConstrainedSuccessor(t)
	publish := fmt.Sprintf("echo x | %s publish meters/gw/a --edges %s ", release.binary, w.Gateways()[0])
	w.run("mkdir apart; cp gw.pem apart; export XDG_STATE_HOME=$PWD/apart; " + publish + "--credential apart/gw.pem --timeout 50s")
}

// meetConstrainedSuccessor returns one whose authority allows only its parent's id. A client has written to it with gw.pem.
func meetConstrainedSuccessor(t *testing.T) workbench {
	w := startParent(t).workbench()
	w.command(listOf("authority", "request", "--out", w.path("grid.csr")))
	w.run(fmt.Sprintf(`root corporate; sign corporate grid '%s\nnameConstraints=critical,permitted;URI:%v'`, intermediate, w.Config.ID))
	w.command(listOf("authority", "install", w.path("grid.crt"), w.path("corporate.crt")))
	w.issueFile("gw", "gw.pem")
	w.must(w.Edges[0].Kill(), w.EachReplica((*local.Replica).Kill))
	w.command(listOf("salvage", "0", "--data", w.Replicas[0].Data, "--out", w.path("next"), "--replace-parent"))
	w.must(w.Close())
	next := w.launchSuccessor(w.path("next"))
	next.ready()
	credential, err := client.LoadCredential(w.path("gw.pem"))
	next.must(err)
	gateway, err := client.New(client.Config{Edges: next.Gateways(), Credential: credential})
	next.must(err)
	defer gateway.Kill()
	next.publish(gateway, "meters/gw/a", "x")
	workbench{next, w.dir}.run(fmt.Sprintf("ls harrowgate-*-%v.replaced; since gw.pem", w.Config.ID), "commit")
	return workbench{next, w.dir}
}
