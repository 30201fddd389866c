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
	"corvale.example/harrowgate/internal/lab/knownbug"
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

// renewalScript returns the manual's script for EST, for an edge's URL.
func renewalScript(edge string) string {
	script := regexp.MustCompile("(?s)\nest=.*?\n```").FindString(fileText("../docs/manual/certificates.md"))
	return strings.NewReplacer("https://edge1:7501", edge, "```", "").Replace(script)
}

func TestTheManualsScriptTakesNoAuthorityFromAStolenEdge(t *testing.T) {
	w := startSigning(t)
	w.issueFile("gw-17", "gw.pem")
	first := fileText(w.path("gw.pem"))
	stolen, err := pki.Load(w.Config.CredentialPath("edge-0"))
	w.must(err)
	thief := w.pose(stolen).URL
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

func TestAClientThatMeetsOnlyTheThiefRefusesARevokedEdge(t *testing.T) {
	w := start(t, local.Options{Replicas: 3, Edges: 2}).workbench()
	w.issueFile("gw", "gw.pem")
	thief := w.pose(w.issue(pki.EdgeName(1), pki.RoleEdge)).Listener.Addr().String()
	w.command(argv("remove-edge 1 --stolen"))
	var shown error
	if w.shakeHands("gw.pem", thief) == nil {
		shown = errors.New("the client took the revoked certificate for an edge's")
	}
	knownbug.Expect(t, shown)
}
