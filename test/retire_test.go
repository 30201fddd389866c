package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/edge/signing"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

func (w workbench) issueReader(name, flags string) {
	w.t.Helper()
	w.command(append(argv("credential issue "+name+" --role consumer --all-topics "+flags+" --out"), w.path(name+".pem")))
}

// awaitRenewal reads with a credential until its file has been replaced.
func (w workbench) awaitRenewal(file string, flags ...string) {
	w.t.Helper()
	before := fileText(w.path(file))
	w.eventually(file+" is renewed", func() error {
		if w.command(append(listOf("consume", "t", "--credential", w.path(file)), flags...)); fileText(w.path(file)) == before {
			return errors.New("it is as it was")
		}
		return nil
	})
}

func (w workbench) handshake(file string) {
	w.t.Helper()
	w.run("curl -sS --cert "+file+" --cacert "+file+" $EDGE/v1/time", "ok")
}

// awaitSighting connects with a credential, and waits until the signer has recorded that certificate.
func (w workbench) awaitSighting(file string) {
	w.t.Helper()
	w.handshake(file)
	own := w.credentialIn(file)
	w.eventually(file+" is seen", func() error {
		grants, _, err := registry.Of(w.Config).Grants(registry.Page{Limit: 100})
		if err == nil && !slices.ContainsFunc(grants, func(g registry.Grant) bool {
			return g.Issued == own.Issued && g.Seen != nil && g.Seen.Renewed == own.Renewed
		}) {
			return errors.New("it is not recorded")
		}
		return err
	})
}

func TestRetireWaitsForARenewalThatWasNeverSeen(t *testing.T) {
	w := startSigning(t)
	first := w.due("meter", "meter.pem")
	// The register has the certificate as one that has ended, so that the test need not wait for that.
	grant := registry.GrantOf(first)
	grant.Lifetime.Duration = 8 * time.Hour
	w.must(registry.Of(w.Config).Record([]registry.Grant{grant}))
	w.run("request meter.pem meter | est meter.pem simplereenroll --data-binary @-", "BEGIN CERTIFICATE")
	w.command(argv("credential list meter"), "valid")
	w.command(argv("authority rotate"))
	w.commandFails(argv("authority retire"), "meter", "nothing was retired")

	// An older folder has no record of what was signed.
	w.must(os.Remove(filepath.Join(w.Dir, "authority", "signed.db")))
	w.commandFails(argv("authority retire"), "meter", "nothing was retired")
}

func TestRetireWaitsForADeviceThatARestoredFolderLacksOnceItConnects(t *testing.T) {
	w := startSigning(t)
	w.run("root factory; device factory device /CN=gw-17; cp $GRID/authority/certificate.pem trust.crt")
	w.command(w.enrolArgs("gw-17", "factory.crt", "--all-topics"))
	w.must(w.Signer.Kill())
	backup := w.copyWithAuthority()
	w.must(w.Signer.Start())
	w.eventually("the device has enrolled", func() error { _, err := w.try(enrolmentScript(w.HTTP()[0])); return err })
	w.must(w.Signer.Kill())
	backup.command(argv("authority rotate"))
	w.handshake("gw.pem")
	backup.commandFails(argv("authority retire"), "gw-17", "nothing was retired")
}

func TestRetireWaitsForEveryCopyOfACredentialAndClientsThenDropTheOldAuthority(t *testing.T) {
	w := startSigning(t)
	w.issueReader("billing", "")
	w.run("cp billing.pem copy.pem")
	w.command(argv("authority rotate --within 1s"))
	w.awaitRenewal("billing.pem")
	w.eventually("the copy counts as in use", func() error {
		w.run("curl -sS --cert copy.pem --cacert copy.pem $EDGE/v1/time", "ok")
		return mentions(w.command(argv("authority status")), listOf("billing"))
	})
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
	w.awaitRenewal("copy.pem")
	// The handshake may as well have been that of a third copy, which has not renewed.
	w.awaitSighting("copy.pem")
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
	w.command(argv("authority retire --force"))

	if w.awaitRenewal("billing.pem"); len(w.credentialIn("billing.pem").Authorities()) != 1 {
		t.Error("the client still trusts the retired authority")
	}
}

// startWithACopy begins a rotation in which billing.pem has been issued anew and not yet used. copy.pem is its predecessor.
func startWithACopy(t *testing.T) workbench {
	t.Helper()
	w := startSigning(t)
	w.issueReader("billing", "")
	w.run("cp billing.pem copy.pem")
	w.command(argv("authority rotate"))
	w.issueReader("billing", "")
	return w
}

// useTheCopy connects with copy.pem, too late for that to be a handshake that the first holder had under way.
func (w workbench) useTheCopy() {
	w.t.Helper()
	time.Sleep(3 * time.Second)
	w.handshake("copy.pem")
}

func TestRetireWaitsForACopyThatConnectedWhileTheSignerWasDown(t *testing.T) {
	w := startWithACopy(t)
	w.must(w.Signer.Kill())
	w.handshake("billing.pem") // the edge may yet give this one to the dead signer
	w.handshake("billing.pem")
	w.useTheCopy()
	w.must(w.Signer.Start())
	w.awaitSighting("billing.pem")
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")

	w.issueReader("billing", "")
	w.awaitSighting("billing.pem")
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
}

func TestRetireWaitsForACopyThatNoSignerHasHeardOf(t *testing.T) {
	w := startWithACopy(t)
	w.awaitSighting("billing.pem")
	w.must(w.Signer.Kill())
	w.useTheCopy()
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
}

func TestRetireWaitsForACopyWhoseEdgeDiedWhileTheSignerWasDown(t *testing.T) {
	w := startWithACopy(t)
	w.awaitSighting("billing.pem")
	w.must(w.Signer.Kill())
	w.useTheCopy()
	w.eventually("the edge has stored the handshake", func() error {
		if !strings.Contains(fileText(filepath.Join(w.Config.EdgeDir(0), signing.SightingsFile)), string(w.credentialIn("copy.pem").Certificate().Raw)) {
			return errors.New("it has not")
		}
		return nil
	})
	w.must(w.Edges[0].Kill(), w.Edges[0].Start())
	w.command(argv("status --wait --timeout 55s"))
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
	w.must(w.Signer.Start())
	w.awaitRecordedCopy()
}

func (w workbench) awaitRecordedCopy() {
	w.t.Helper()
	authority, err := w.Config.Authority()
	w.must(err)
	w.eventually("the signer has recorded the copy", func() error {
		var behind []renewal.Client
		err := registry.Of(w.Config).RecordedBehind(authority.Newest(), func(part []renewal.Client) error { behind = append(behind, part...); return nil })
		return errors.Join(err, mentions(fmt.Sprint(behind), listOf("billing")))
	})
}

func TestRetireWaitsForACopyWhoseSightingWasLost(t *testing.T) {
	w := startWithACopy(t)
	w.awaitSighting("billing.pem")
	w.useTheCopy()
	w.awaitRecordedCopy()
	w.must(w.Edges[0].Kill(), w.Edges[0].Start()) // so that it forgets the copy
	w.command(argv("status --wait --timeout 55s"))
	w.must(os.Remove(filepath.Join(w.Dir, "authority", "seen.db")))
	w.awaitSighting("billing.pem")
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")

	w.must(os.Remove(filepath.Join(w.Dir, "authority", "signed.db")))
	w.commandFails(argv("authority retire"), "signed.db", "nothing was retired")
	w.issueReader("billing", "")
	w.awaitSighting("billing.pem")
	w.commandFails(argv("authority retire"), "signed.db", "nothing was retired")
}

func TestConsumeLastRenewsItsCredential(t *testing.T) {
	w := startSigning(t)
	w.issueReader("board", "")
	w.command(argv("authority rotate --within 1s"))
	w.awaitRenewal("board.pem", "--last")
}

func TestACommandThatRunsWithTheFolderOutlastsARotation(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	cmd, out := c.startExec("cat")
	pass := func(word string) {
		t.Helper()
		c.pipe("publish", "t", "--timeout", "50s").send(word + "\n").end().exits(0)
		if line, err := out.ReadString('\n'); line != word+"\n" {
			t.Fatalf("the consumer printed %q for %q: %v", line, word, err)
		}
	}
	pass("before")
	c.command(argv("authority rotate"))
	c.command(argv("authority retire"))
	c.must(c.Edges[0].Kill(), c.Edges[0].Start())
	c.command(argv("status --wait --timeout 55s"))
	pass("after")
	c.must(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait())
}

func TestTwoCopiesOfTheFolderInARotation(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.run("root factory")
	copyNow := func() *cluster { return w.copyFolder("*.*", "authority/*", "edge-0/node.pem") }
	issue := append(argv("credential issue gw --role gateway --all-topics --out"), w.path("gw.pem"))
	expectStale := func(folder *cluster) {
		t.Helper()
		for _, args := range [][]string{
			argv("add-edge 127.0.0.1"), issue, w.enrolArgs("m1", "factory.crt", "--all-topics"), argv("renew admin"), argv("authority status"),
			listOf("add-operator", "night", "--out", w.path("night")),
		} {
			folder.commandFails(args, "newer copy of authority/")
		}
	}
	before := copyNow()
	w.command(argv("authority rotate"))
	expectStale(before)

	other := copyNow()
	w.run("cp " + filepath.Join(before.Dir, "edge-0", "node.pem") + " " + filepath.Join(other.Dir, "edge-0"))
	other.command(argv("authority retire"), "trusts only this authority")
	expectStale(before)
	expectStale(w.cluster)
	w.command(argv("authority retire"), "trusts only this authority")
	w.command(issue)
	w.handshake("gw.pem")
}

func TestRetireWaitsForACopyThatMakesNoHandshake(t *testing.T) {
	w := startSigning(t)
	w.issueReader("billing", "")
	w.run("cp billing.pem copy.pem")
	cmd, out := w.startExec("cat", "--credential", w.path("copy.pem"))
	defer func() { w.must(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()) }()
	w.store("r", 1)
	_, err := out.ReadString('\n')
	w.must(err, cmd.Process.Signal(syscall.SIGSTOP)) // so that it surely makes no handshake
	defer func() { w.must(cmd.Process.Signal(syscall.SIGCONT)) }()
	w.command(argv("authority rotate --within 1s"))
	w.awaitRenewal("billing.pem")
	w.awaitSighting("billing.pem")
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
}

func TestRetireWaitsForACredentialFromAnotherCopyOfTheFolder(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.run("mkdir other; cp -r $GRID/authority $GRID/cluster.toml $GRID/admin.pem other; " +
		w.folderArgs()[0] + " credential issue elsewhere --role gateway --all-topics --out elsewhere.pem --dir other")
	w.command(argv("authority rotate"))
	w.issueReader("here", "")
	w.commandFails(argv("authority retire"), "elsewhere", w.path("other"), "nothing was retired")

	w.run("grep -vxFf $GRID/authority/issued.txt other/authority/issued.txt >theirs; cat theirs >>$GRID/authority/issued.txt")
	w.commandFails(argv("authority retire"), "elsewhere", "in use: 1\n")
	w.command(argv("credential revoke elsewhere"))
	w.command(argv("authority retire"))
}

func TestRetireWaitsForAClientThatNoRegisterLists(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.due("unlisted", "unlisted.pem")
	w.command(argv("authority rotate"))
	w.handshake("unlisted.pem")
	w.commandFails(argv("authority retire"), "unlisted", "nothing was retired")
	w.command(argv("credential revoke unlisted --allow-unknown"))
	w.command(argv("authority retire"))
}

func TestRetireSucceedsOnceEveryCopyHasRenewed(t *testing.T) {
	w := startSigning(t)
	w.issueReader("billing", "")
	w.run("cp billing.pem early.pem; cp billing.pem late.pem")
	// This copy connects before any renewal is due, and then pauses.
	w.command(argv("authority rotate --within 36500d"))
	w.command(listOf("consume", "t", "--credential", w.path("early.pem")))
	w.command(argv("authority rotate --within 0s"))
	w.awaitRenewal("billing.pem")
	w.awaitSighting("billing.pem")
	time.Sleep(2 * time.Second) // so that the next handshake cannot be one that the first holder had under way
	w.awaitRenewal("late.pem")
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
	w.awaitRenewal("early.pem")
	w.eventually("the old authority is retired", func() error {
		for _, file := range listOf("billing.pem", "early.pem", "late.pem") {
			w.command(listOf("consume", "t", "--credential", w.path(file)))
		}
		_, err := w.tryCommand(argv("authority retire")...)
		return err
	})
}

func TestAProgramTakesUpTheRenewalOfAnotherWithTheSameFile(t *testing.T) {
	w := startSigning(t)
	w.issueReader("billing", "")
	running, err := client.LoadCredential(w.path("billing.pem"))
	w.must(err)
	w.command(argv("authority rotate --within 0s"))
	w.awaitRenewal("billing.pem")
	w.command(argv("authority retire --force"))
	conn, err := (&tls.Dialer{Config: running.TLSConfig()}).DialContext(w.ctx(), "tcp", w.Gateways()[0])
	w.must(err)
	_ = conn.Close()
}

func TestRetireDoesNotWaitForASecondProgramWithTheSameFile(t *testing.T) {
	w := startSigning(t)
	w.issueFile("gw", "gw.pem")
	loaded, err := client.LoadCredential(w.path("gw.pem"))
	w.must(err)
	w.command(argv("authority rotate --within 0s"))
	w.eventually("another program has renewed the file", func() error {
		w.pipe("publish", "meters/gw/a", "--credential", w.path("gw.pem")).send("x\n").end().exits(0)
		return mentions(w.command(argv("authority status")), listOf("in use: 0\n"))
	})
	time.Sleep(3 * time.Second) // see useTheCopy
	second, err := client.New(client.Config{Edges: w.Gateways(), Credential: loaded})
	w.must(err)
	defer second.Kill()
	w.publish(second, "meters/gw/b", "y")
	w.command(argv("authority retire"))
}

func TestALifetimeThatTheAuthorityCutShortIsWholeUnderTheNext(t *testing.T) {
	w := startSigning(t)
	w.command(listOf("authority", "request", "--out", w.path("grid.csr")))
	w.run("root corporate; sign corporate grid '" + intermediate + "'")
	w.command(listOf("authority", "install", w.path("grid.crt"), w.path("corporate.crt")))
	w.issueReader("billing", "--lifetime 5000d")
	w.command(argv("authority rotate --within 0s"))
	for _, replace := range []func(){func() { w.awaitRenewal("billing.pem") }, func() { w.issueReader("billing", "") }} {
		if replace(); time.Until(w.credentialIn("billing.pem").Expires) < 4999*24*time.Hour {
			t.Errorf("it ends on %v", w.credentialIn("billing.pem").Expires)
		}
	}
}

func TestACertificateThatLastsAsLongAsItsAuthorityDropsTheRetiredOne(t *testing.T) {
	w := startSigning(t)
	w.issueReader("billing", "--lifetime 36500d")
	w.command(argv("authority rotate --within 1s"))
	w.issueReader("billing", "--lifetime 36500d")
	w.command(argv("authority retire --force"))
	if w.awaitRenewal("billing.pem"); len(w.credentialIn("billing.pem").Authorities()) != 1 {
		t.Error("the client still trusts the retired authority")
	}
}

func TestRetireWaitsForACopyFromItsFirstConnection(t *testing.T) {
	w := startWithACopy(t)
	w.awaitSighting("billing.pem")
	w.useTheCopy()
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
}

func (w workbench) readWith(file string) {
	w.t.Helper()
	w.command(listOf("consume", "t", "--credential", w.path(file)))
}

// Cloned hosts have one name, machine id and path. Here they take turns in one file.
func TestRetireWaitsForACloneThatConnectsAfterTheOtherHasRenewed(t *testing.T) {
	w := startSigning(t)
	w.issueReader("billing", "")
	w.run("cp billing.pem clone.pem")
	w.command(argv("authority rotate --within 0s"))
	w.awaitRenewal("billing.pem")
	w.awaitSighting("billing.pem")
	w.command(argv("authority rotate --within 36500d"))
	time.Sleep(3 * time.Second) // see useTheCopy
	w.run("mv billing.pem renewed.pem; cp clone.pem billing.pem")
	w.readWith("billing.pem")
	w.run("cmp clone.pem billing.pem; mv renewed.pem billing.pem")
	w.readWith("billing.pem")
	w.issueReader("later", "")
	w.awaitSighting("later.pem") // and so all earlier handshakes
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
}

func TestRetireWaitsForACloneThatConnectsAgainAfterTheOtherRenewed(t *testing.T) {
	w := startSigning(t)
	w.issueReader("billing", "")
	w.run("cp billing.pem clone.pem")
	w.command(argv("authority rotate"))
	w.awaitSighting("clone.pem")
	w.issueReader("billing", "")
	w.awaitSighting("billing.pem")
	w.eventually("the clone counts as in use", func() error {
		w.handshake("clone.pem")
		return mentions(w.command(argv("authority status")), listOf("billing"))
	})
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
}

func TestRetireWaitsForAGoClientsCopyHoweverTheOtherMoves(t *testing.T) {
	w := startSigning(t)
	w.issueReader("gw-17", "")
	w.run("cp gw-17.pem gw.pem; cp gw.pem copy.pem")
	w.command(argv("authority rotate --within 36500d"))
	w.readWith("copy.pem")
	w.run(renewalScript(w.HTTP()[0]))
	w.awaitSighting("gw.pem")
	w.commandFails(argv("authority retire"), "gw-17", "nothing was retired")

	w.issueReader("gw-17", "")
	w.readWith("gw-17.pem")
	w.awaitSighting("gw-17.pem")
	w.commandFails(argv("authority retire"), "gw-17", "nothing was retired")
}

func TestARotationCanBeginAgainAfterItsNewKeyIsLost(t *testing.T) {
	w := startSigning(t)
	files := listOf("moved.pem", "stayed.pem", "unlisted.pem")
	w.issueReader("moved", "")
	w.issueReader("stayed", "")
	w.commandFails(argv("authority rotate --key-lost"), "no edge has shown")
	w.must(w.Signer.Kill())
	w.run("cp -a $GRID/authority backup")
	w.must(w.Signer.Start())
	w.command(argv("authority rotate --within 0s"))
	w.awaitRenewal("moved.pem")
	w.issueReader("unlisted", "")
	w.must(w.Signer.Kill())
	lost := w.copyWithAuthority()
	w.run("rm -r $GRID/authority; cp -a backup $GRID/authority")
	w.must(w.Signer.Start())

	w.commandFails(argv("authority rotate"), "--key-lost")
	w.command(argv("authority rotate --key-lost --within 0s"))
	lost.commandFails(argv("authority retire --force"), "newer copy of authority/")
	w.commandFails(argv("authority retire"), "moved", "stayed", "unlisted", "nothing was retired")
	for _, file := range files {
		w.handshake(file)
	}
	w.command(argv("authority status"), "in use: 3\n")
	w.eventually("all have moved", func() error {
		for _, file := range files {
			w.readWith(file)
		}
		return mentions(w.command(argv("authority status")), listOf("in use: 0\n"))
	})
	// The lost register may have had more than the one credential that has shown itself.
	w.commandFails(argv("authority retire"), "does not list")
	w.command(argv("authority retire --force"))
	w.must(w.Edges[0].Kill(), w.EachReplica((*local.Replica).Kill), w.EachReplica((*local.Replica).Start), w.Edges[0].Start())
	w.command(argv("status --wait --timeout 55s"))
	for _, file := range files {
		w.handshake(file)
	}
	if trusted := w.credentialOfEdge(0).Authorities(); len(trusted) != 1 {
		t.Errorf("the edge trusts %d authorities", len(trusted))
	}
}

func TestRetireWaitsForAGatewayThatSendsOnlyDatagrams(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	credential := c.issue("unlisted", pki.RoleGateway)
	s := c.sealer(credential)
	s.awaitReply(0, seal.Answered, wire.TypePong)
	c.command(argv("authority rotate"))
	if s.exchange(0, new(wire.Ping)).Kind == seal.Hint {
		s = c.sealer(credential) // as the protocol tells a gateway to
	}
	c.commandFails(argv("authority retire"), "unlisted", "nothing was retired")
	if s.exchange(0, new(wire.Ping)).Kind != seal.Answered { // a round of the roll call may just have ended
		c.sealer(credential).awaitReply(0, seal.Answered, wire.TypePong)
	}
}

func TestARotationDelaysNoCommandThatWaitsForAGatewayOnDatagrams(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.issueFile("gw", "gw.pem", "--follow", "commands/gw/")
	s := w.sealer(w.credentialIn("gw.pem"), wire.Protocols()...)
	w.command(argv("authority rotate"))
	w.publish(w.client("control", 1), "commands/gw/valve", "open")
	collect := &wire.Collect{Fetch: wire.Fetch{Prefix: []byte("commands/gw/"), After: s.since, Limit: 1}, Size: 400}
	w.eventually("the old ticket collects the command", func() error {
		return mentions(string(s.exchange(0, collect).Frame), listOf("open"))
	})
	s.awaitReply(0, seal.Hint, 0)
}
