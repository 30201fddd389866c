package test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/signer"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// enrolling is the script by which a device enrols under a name, and saves its credential.
func enrolling(device, name string) string {
	return fmt.Sprintf("request %[1]s.key %[2]s | est %[1]s.pem simpleenroll --data-binary @- >got; "+
		"grep -q BEGIN got || { cat got; exit 1; }; { cat got %[1]s.key; est %[1]s.pem cacerts; } >%[1]s-own.pem", device, name)
}

func (w workbench) enrolArgs(name, trust, flags string) []string {
	return append(argv("enrol "+name+" "+flags+" --trust"), w.path(trust))
}

func (w workbench) expectTaken(device, name string) {
	w.t.Helper()
	w.refuse(fmt.Sprintf("request %[1]s.key %[2]s | est %[1]s.pem simpleenroll --data-binary @-", device, name), "another device")
}

func TestAnEnrolledNameStaysWithItsKey(t *testing.T) {
	w := startSigning(t)
	w.run(`root factory; root other; cat factory.crt other.crt >both.crt; device factory m1 /CN=m1; device factory twin /CN=m1`)
	const rights = "--topics meters/{name}/"
	w.command(w.enrolArgs("m1", "factory.crt", rights))
	w.run(enrolling("m1", "m1"))

	w.command(w.enrolArgs("m1", "both.crt", rights))
	w.expectTaken("twin", "m1")
	w.run("request m1.key m1 | est m1-own.pem simplereenroll --data-binary @-", "BEGIN CERTIFICATE")

	w.command(w.enrolArgs("m1", "both.crt", rights+" --lifetime 30d"))
	w.must(os.Remove(filepath.Join(w.Dir, "authority", "seen.db")))
	w.expectTaken("twin", "m1")
	w.run(enrolling("m1", "m1"))
}

func TestTheNewestEnrolmentDecidesTheRole(t *testing.T) {
	w := startSigning(t)
	w.run(`root factory; device factory m1 /CN=m1`)
	meant := w.enrolArgs("m1", "factory.crt", "--topics meters/{name}/")
	w.command(meant)
	w.command(w.enrolArgs("m1", "factory.crt", "--role consumer --all-topics"))
	w.run(enrolling("m1", "m1") + "; mv m1-own.pem mistaken.pem")
	w.command(meant, "1 are new")
	if w.run(enrolling("m1", "m1")); w.credentialIn("m1-own.pem").Role != pki.RoleGateway {
		t.Error("the device has not become a gateway")
	}
	w.refuse("request m1.key m1 | est mistaken.pem simplereenroll --data-binary @-", "enrol again")
}

func TestAnEnrolmentOutlastsItsCertificate(t *testing.T) {
	w := startSigning(t)
	w.run(`root factory; root rival; device factory m1 /CN=m1; device factory twin /CN=m1`)
	const rights = "--topics meters/{name}/ --lifetime 4s"
	w.command(w.enrolArgs("m1", "factory.crt", rights))
	w.run(enrolling("m1", "m1") + "; since m1-own.pem || true")
	w.eventually("the certificate ends", func() error { return mentions(w.command(argv("credential list m1")), listOf("expired")) })

	w.command(w.enrolArgs("m1", "factory.crt", rights), "0 are new")
	w.commandFails(w.enrolArgs("m1", "rival.crt", rights), "another factory")
	w.commandFails(append(argv("credential issue m1/1 --role gateway --topics meters/{name}/ --out"), w.path("part.pem")), "covers")
	w.expectTaken("twin", "m1")
}

func TestDeletingTheLastFactoryStopsOnlyItsEnrolments(t *testing.T) {
	w := startSigning(t)
	w.run(`root factory; root next; device factory m1 /CN=m1; device factory m2 /CN=m2; printf 'm1\nm2\n' >fleet`)
	w.command(append(w.enrolArgs("", "factory.crt", "--all-topics"), "--list", w.path("fleet")))
	w.run(enrolling("m1", "m1") + "; : >$GRID/authority/factories.pem")
	w.run("request m1.key m1 | est m1-own.pem simplereenroll --data-binary @-", "BEGIN CERTIFICATE")
	if out, err := w.try(enrolling("m2", "m2")); err == nil {
		t.Errorf("a device of the deleted factory has enrolled: %s", out)
	}
	w.command(w.enrolArgs("m3", "next.crt", "--all-topics"))
}

func TestAJoinedTrustFileIsReadWholeOrRefused(t *testing.T) {
	w := startSigning(t)
	w.run(`root one; root two; { printf '\357\273\277'; cat one.crt; printf '\357\273\277'; cat two.crt; } >joined.crt
		{ head -3 one.crt; cat two.crt; } >cut.crt; device two m1 /CN=m1`)
	w.commandFails(w.enrolArgs("m1", "cut.crt", "--all-topics"), "line 1", "cut short")
	w.run(`wide() { printf '\377\376'; iconv -t UTF-16LE $1; }; der() { openssl x509 -in $1 -outform DER; }
		pkcs7() { openssl crl2pkcs7 -nocrl -certfile $1; }; trusted() { openssl x509 -in $1 -trustout; }; dashless() { tail -c +2 $1; }
		described() { openssl x509 -in $1 -text; }
		for a in cat wide der pkcs7 described; do for b in cat wide der pkcs7 trusted dashless; do { $a one.crt; $b two.crt; } >$a+$b; done; done`)
	for _, mixed := range argv("cat+wide wide+cat cat+der der+cat wide+der cat+pkcs7 pkcs7+pkcs7 cat+trusted cat+dashless") {
		w.commandFails(w.enrolArgs("m1", mixed, "--all-topics"), mixed, "cannot be read whole")
	}
	for _, alike := range argv("wide+wide der+der described+cat") {
		w.command(w.enrolArgs("m2", alike, "--all-topics"))
	}
	w.command(w.enrolArgs("m1", "joined.crt", "--all-topics"))
	w.run(enrolling("m1", "m1"))
}

func TestARevokedEnrolmentIsNotRenewedOnceItsReplacementHasEnded(t *testing.T) {
	w := startSigning(t)
	w.run(`root factory`)
	enrol := w.enrolArgs("m1", "factory.crt", "--all-topics")
	w.command(enrol)
	w.command(argv("credential revoke m1"))
	w.command(append(argv("credential issue m1 --role gateway --lifetime 1s --out"), w.path("m1.pem")))
	w.eventually("the replacement ends", func() error { return mentions(w.command(argv("credential list m1")), listOf("expired")) })
	w.commandFails(enrol, "--readmit")
}

func TestEnrolTakesNoNameThatMayHaveBeenRenewedUnrecorded(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.run("root factory; rm $GRID/authority/signed.db")
	w.command(append(argv("credential issue m1 --role gateway --all-topics --lifetime 1s --out"), w.path("m1.pem")))
	w.eventually("the certificate ends", func() error { return mentions(w.command(argv("credential list m1")), listOf("expired")) })
	w.commandFails(w.enrolArgs("m1", "factory.crt", "--all-topics"), "have a credential")
}

func TestAFileThatWasJoinedByHandIsNotPartlyRead(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.issueFile("gw", "gw.pem")
	w.run(`root one; root two; openssl x509 -in two.crt -outform DER >two.der; cat two.der >>gw.pem; cat one.crt two.der >$GRID/authority/factories.pem`)
	w.commandFails(w.enrolArgs("m1", "one.crt", "--all-topics"), "factories.pem", "cannot be read whole")
	w.commandFails(listOf("consume", "t", "--credential", w.path("gw.pem")), "gw.pem", "cannot be read whole")
}

func TestASuccessorFromAnOldCopyOfTheFolderKeepsEnrolledNames(t *testing.T) {
	w := start(t, local.Options{Replicas: 3, Edges: 1, Signer: true}).workbench()
	w.run(`root factory; device factory m1 /CN=m1; device factory twin /CN=m1`)
	w.command(w.enrolArgs("m1", "factory.crt", "--all-topics"))
	old, store, out := w.copyFolder("*.*", "authority/*"), w.path("store"), w.path("next")
	w.run(enrolling("m1", "m1"))
	w.command(listOf("backup", "--to", store))
	w.must(w.Close())
	old.command(listOf("restore", "--from", store, "--out", out))

	next := workbench{w.launchSuccessor(out), w.dir}
	next.ready()
	next.runSigner(next.Config)
	next.expectTaken("twin", "m1")
	next.run(enrolling("m1", "m1"))
	next.eventually("the restore is audited", func() error { return mentions(next.command(listOf("consume", wire.AuditPrefix)), listOf(`["restore"`)) })
}

// runSigner runs one in this process, and waits until it answers the device of m1.pem.
func (w workbench) runSigner(folder config.Cluster) {
	w.t.Helper()
	var signing sync.WaitGroup
	w.t.Cleanup(signing.Wait)
	signing.Go(func() { _ = signer.Run(w.t.Context(), folder, slog.New(slog.DiscardHandler)) })
	w.eventually("the signer answers", func() error {
		_, err := w.try("curl -fsS --cert m1.pem --cacert $GRID/authority/certificate.pem $EDGE/.well-known/est/signedcacerts")
		return err
	})
}

func TestASignerThatReachesOnlyTheEdgesEnrols(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.run(`root factory; device factory m1 /CN=m1; device factory twin /CN=m1`)
	w.command(w.enrolArgs("m1", "factory.crt", "--all-topics"))

	// An edge could send this too, so it must bind nothing.
	forger, err := pki.NewAuthority(false)
	w.must(err)
	order, err := forger.SignOrder([]byte(`[{"name":"m1","issued":18000000000000000000}]`))
	w.must(err)
	edge := admin.NewNode(w.issue(renewal.SignerName, pki.RoleAdmin), pki.RoleEdge, w.Config.HTTPSAddresses()[0])
	defer edge.Close()
	_, err = admin.Post[renewal.Bound](w.ctx(), edge, time.Minute, renewal.BindPath, order)
	w.must(mentions(fmt.Sprint(err), listOf("has not signed")))

	walled := w.copyFolder("*.*", "authority/*").Dir
	for i, replica := range w.Config.Replicas {
		w.run(fmt.Sprintf(`sed -i 's/%s\b/127.0.0.1:%d/' %s/cluster.toml`, replica.Admin, i+1, walled))
	}
	folder, err := config.LoadCluster(walled)
	w.must(err)
	w.runSigner(folder)
	w.run("request m1.key m1 | est m1.pem simpleenroll --retry 0 --data-binary @-", "BEGIN CERTIFICATE")
	w.run("rm " + walled + "/authority/*.db") // so that only the cluster knows the device
	w.expectTaken("twin", "m1")
}

func TestADeviceEnrolsWhileTheDiskIsFull(t *testing.T) {
	w := startCalm(t, local.Options{Replicas: 3, DiskBudget: config.MinDiskBudget}).workbench()
	w.run(`root factory; device factory m1 /CN=m1`)
	w.command(w.enrolArgs("m1", "factory.crt", "--all-topics"))
	_, err := w.consumer(client.ConsumerConfig{Name: "billing", Prefix: "meters/"}).Next(w.ctx())
	w.must(err)
	w.fillDisk()
	w.runSigner(w.Config)
	w.run(enrolling("m1", "m1"))
}
