package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// pose serves the workbench's files, by the last part of each path, with an edge's credential.
func (w workbench) pose(stolen *pki.Credential) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		fmt.Fprint(out, fileText(w.path(r.URL.Path[strings.LastIndex(r.URL.Path, "/"):])))
	}))
	server.TLS = stolen.ServerTLS(pki.RoleGateway)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	w.t.Cleanup(server.Close)
	return server
}

// shakeHands makes a handshake as a Go program does that has just loaded its credential.
func (w workbench) shakeHands(file, address string) error {
	credential, err := client.LoadCredential(w.path(file))
	w.must(err)
	conn, err := (&tls.Dialer{Config: credential.TLSConfig()}).DialContext(w.ctx(), "tcp", address)
	if err == nil {
		_ = conn.Close()
	}
	return err
}

func TestAClientRefusesARevokedEdge(t *testing.T) {
	w := start(t, local.Options{Replicas: 3, Edges: 2}).workbench()
	w.issueFile("older", "older.pem")
	for _, id := range []int{1, 0} {
		file := w.Config.CredentialPath(pki.EdgeName(id))
		stolen, err := pki.Load(file)
		thief := w.pose(stolen).Listener.Addr().String()
		w.must(err, w.shakeHands("older.pem", thief), w.Edges[id].Kill())
		if id == 1 {
			w.command(argv("remove-edge 1 --stolen"))
		} else {
			w.command(argv("renew edge-0"))
			w.must(w.Edges[0].Start())
			w.eventually("the edge serves", func() error { _, err := w.try("since older.pem"); return err })
			w.command(append(argv("credential revoke edge-0 --keep"), file))
		}
		w.issueFile("newer", "newer.pem")
		if err := w.shakeHands("newer.pem", thief); !errors.Is(err, pki.ErrRevokedEdge) {
			t.Errorf("a credential that is newer than the revocation of edge %d meets it with %v", id, err)
		}
		w.must(w.shakeHands("older.pem", w.Gateways()[0]))
		if err := w.shakeHands("older.pem", thief); !errors.Is(err, pki.ErrRevokedEdge) {
			t.Errorf("a credential that has met an edge since the revocation of edge %d meets it with %v", id, err)
		}
	}
}

func renewalScript(edge string) string   { return manualsScript(0, edge) }
func enrolmentScript(edge string) string { return manualsScript(1, edge) }

// manualsScript returns one of the manual's scripts for EST, for an edge's URL.
func manualsScript(index int, edge string) string {
	script := regexp.MustCompile("(?s)\nest=.*?\n```").FindAllString(fileText("../docs/manual/certificates.md"), -1)[index]
	return strings.NewReplacer("https://edge1:7501", edge, "```", "").Replace(script)
}

func TestTheManualsScriptTakesNoAuthorityFromAStolenEdge(t *testing.T) {
	w := startSigning(t)
	w.issueFile("gw-17", "gw.pem")
	first := fileText(w.path("gw.pem"))
	thief := w.pose(w.credentialOfEdge(0)).URL
	w.run(`root false; openssl req -new -key gw.pem -subj /CN=gw-17 -out forged.csr; sign false forged extendedKeyUsage=clientAuth
		pack() { openssl crl2pkcs7 -nocrl -certfile $1 -outform DER | openssl base64; }
		pack forged.crt >simplereenroll; pack false.crt >cacerts`)
	for _, message := range listOf(
		"openssl cms -sign -nodetach -outform PEM -in false.crt -signer false.crt -inkey false.key",
		"openssl cms -sign -nodetach -outform PEM -in false.crt -signer $GRID/edge-0/node.pem",
		"curl -fsS --retry 5 --cert gw.pem --cacert gw.pem $EDGE/.well-known/est/signedcacerts",
	) {
		w.run(message + " >signedcacerts")
		if out, err := w.try(renewalScript(thief)); err == nil || fileText(w.path("gw.pem")) != first {
			t.Fatalf("the script has taken a thief's answer, with %s:\n%s", message, out)
		}
	}

	w.command(listOf("authority", "request", "--out", w.path("grid.csr")))
	w.run(fmt.Sprintf("root corporate; sign corporate grid '%s'", intermediate))
	for _, step := range [][]string{
		argv("authority rotate"), argv("authority retire --force"),
		listOf("authority", "install", w.path("grid.crt"), w.path("corporate.crt")), argv("authority retire --force"),
	} {
		w.command(step)
		w.run(renewalScript(w.HTTP()[0])+"since gw.pem", "commit")
	}
}

func TestAChangeOfAuthorityEndsAStolenEdgeForEveryClient(t *testing.T) {
	w := start(t, local.Options{Replicas: 3, Edges: 2}).workbench()
	w.issueFile("gw", "gw.pem")
	thief := w.pose(w.credentialOfEdge(1)).Listener.Addr().String()
	w.command(argv("remove-edge 1 --stolen"))
	w.run("curl -sS --cert gw.pem --cacert gw.pem https://" + thief + "/gw.pem") // a stock client knows of no revocation
	w.replaceAuthorityByForce()
	w.issueFile("gw", "gw.pem")
	w.run("cp $GRID/authority/certificate.pem trust.crt")
	w.eventually("a stock client reaches an edge", func() error {
		_, err := w.try("curl -fsS --cert gw.pem --cacert trust.crt $EDGE/v1/time")
		return err
	})
	if out, err := w.try("curl -sS --cert gw.pem --cacert trust.crt https://" + thief + "/trust.crt"); err == nil || w.shakeHands("gw.pem", thief) == nil {
		t.Errorf("a client took the stolen certificate for an edge's: %s", out)
	}
}

func TestAClientRefusesARevokedEdgeThatTheFolderDoesNotList(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.issueFile("gw", "gw.pem")
	thief := w.pose(w.issue(pki.EdgeName(100), pki.RoleEdge)).Listener.Addr().String() // as a standby has
	w.must(w.shakeHands("gw.pem", thief))
	w.command(argv("credential revoke edge-100 --allow-unknown"))
	w.must(w.shakeHands("gw.pem", w.Gateways()[0]))
	if err := w.shakeHands("gw.pem", thief); !errors.Is(err, pki.ErrRevokedEdge) {
		t.Errorf("the client meets the revoked edge with %v", err)
	}
}

func TestTheManualsScriptEnrolsWithOnlyTheRoot(t *testing.T) {
	w := startSigning(t)
	w.run(`root corporate; root factory; device factory device /CN=gw-17; cp $GRID/authority/certificate.pem trust.crt`)
	w.command(w.enrolArgs("gw-17", "factory.crt", "--all-topics"))
	enrol := func() { w.run("rm -f gw.pem"+enrolmentScript(w.HTTP()[0])+"since gw.pem", "commit") }
	enrol()
	w.run("cp corporate.crt trust.crt")
	for _, hasRoot := range []bool{false, true} {
		w.command(listOf("authority", "request", "--out", w.path("grid.csr")))
		w.run(fmt.Sprintf("sign corporate grid '%s'; rm grid.csr", intermediate))
		if w.command(listOf("authority", "install", w.path("grid.crt"), w.path("corporate.crt"))); hasRoot {
			enrol()
		}
		w.command(argv("authority retire --force"))
		enrol()
	}

	thief := w.pose(w.credentialOfEdge(0)).URL
	w.run(`mv gw.pem device.pem # which the thief admits
		root false; openssl req -new -key device.pem -subj /CN=gw-17 -out forged.csr; sign false forged extendedKeyUsage=clientAuth
		openssl crl2pkcs7 -nocrl -certfile forged.crt -outform DER | openssl base64 >simpleenroll; cat false.crt grid.crt >list`)
	for signer, word := range map[string]string{"false.crt -inkey false.key": "verification failed", "$GRID/edge-0/node.pem": "signer.crt: OK"} {
		w.run("openssl cms -sign -nodetach -outform PEM -in list -signer " + signer + " >signedcacerts")
		w.refuse(enrolmentScript(thief), word)
		w.run("test ! -e gw.pem")
	}
}

func (w workbench) credentialOfEdge(id int) *pki.Credential {
	w.t.Helper()
	credential, err := pki.Load(w.Config.CredentialPath(pki.EdgeName(id)))
	w.must(err)
	return credential
}
