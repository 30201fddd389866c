package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/edge/signing"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestRetireWaitsForAStoppedEdge(t *testing.T) {
	w := startWithACopy(t)
	w.awaitSighting("billing.pem")
	w.must(w.Edges[0].Stop())
	w.commandFails(argv("authority retire --offline"), "has not listed its clients", "nothing was retired")
	w.commandFails(argv("authority retire"), "has not listed its clients", "nothing was retired")
	w.must(w.Edges[0].Start())
	w.command(argv("status --wait --timeout 55s"))
	w.command(argv("authority retire"))
}

func TestRetireWaitsForAnEnrolmentThatWasLostWithTheNewKey(t *testing.T) {
	w := startSigning(t)
	w.run("root factory; device factory device /CN=gw-17; cp $GRID/authority/certificate.pem trust.crt")
	w.command(w.enrolArgs("gw-17", "factory.crt", "--all-topics"))
	w.must(w.Signer.Kill())
	w.run("cp -a $GRID/authority backup")
	w.must(w.Signer.Start())
	w.eventually("the device has enrolled", func() error { _, err := w.try(enrolmentScript(w.HTTP()[0])); return err })
	w.must(w.Signer.Kill())
	w.command(argv("authority rotate"))
	w.run("rm -r $GRID/authority; cp -a backup $GRID/authority")
	w.command(argv("authority rotate --key-lost"))
	w.commandFails(argv("authority retire"), "gw-17", "nothing was retired")
}

func TestRetireTellsApartTwoProgramsOnOneHostThatHaveNoCredentialFile(t *testing.T) {
	w := startSigning(t)
	w.issueFile("gw", "gw.pem")
	w.command(argv("authority rotate"))
	write := func() {
		parsed, err := client.ParseCredential([]byte(fileText(w.path("gw.pem"))))
		w.must(err)
		program, err := client.New(client.Config{Edges: w.Gateways(), Credential: parsed})
		w.must(err)
		defer program.Kill()
		w.publish(program, "meters/gw/a", "x")
	}
	write()
	w.issueFile("gw", "gw.pem")
	write()
	w.awaitSighting("gw.pem")
	w.commandFails(argv("authority retire"), "in use: 1\n", "nothing was retired")
}

func TestRetireWaitsForACopyThatConnectedInACrowdWhileTheSignerWasDown(t *testing.T) {
	w := startWithACopy(t)
	w.awaitSighting("billing.pem")
	w.must(w.Signer.Kill())
	w.useTheCopy()
	authority, err := w.Config.Authority()
	w.must(err)
	for i := range 1100 {
		moved, err := authority.Issue(pki.Identity{Name: fmt.Sprint("gw-", i), Role: pki.RoleGateway})
		w.must(err)
		once := http.Client{Transport: &http.Transport{TLSClientConfig: moved.ClientTLS(pki.RoleEdge), DisableKeepAlives: true}}
		w.eventually("a gateway has connected", func() error {
			response, err := once.Get(w.HTTP()[0] + "/v1/time")
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
	}
	w.eventually("they have left the edge's memory", func() error {
		_, err := os.Stat(filepath.Join(w.Config.EdgeDir(0), "handshakes.db"))
		return err
	})
	w.must(w.Edges[0].Stop(), w.Edges[0].Start())
	w.command(argv("status --wait --timeout 55s"))
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
	w.must(w.Signer.Start())
	w.awaitRecordedCopy()
}

func TestRetireWaitsForACopyThatOnlyALostAuthorityFolderHadRecorded(t *testing.T) {
	w := startWithACopy(t)
	w.awaitSighting("billing.pem")
	w.must(w.Signer.Kill())
	w.run("cp -a $GRID/authority backup")
	w.must(w.Signer.Start())
	w.useTheCopy()
	w.awaitRecordedCopy()
	w.eventually("the edge has left the handshake to the signer", func() error {
		w.command(argv("status --wait --timeout 55s"))
		w.handshake("billing.pem") // which has the signer report again
		w.must(w.Edges[0].Stop())
		if strings.Contains(fileText(filepath.Join(w.Config.EdgeDir(0), signing.SightingsFile)), string(w.credentialIn("copy.pem").Certificate().Raw)) {
			return errors.Join(errors.New("it has not"), w.Edges[0].Start())
		}
		return nil
	})
	w.must(w.Signer.Kill(), w.Edges[0].Start())
	w.run("rm -r $GRID/authority; cp -a backup $GRID/authority")
	w.command(argv("status --wait --timeout 55s"))
	w.commandFails(argv("authority retire"), "signed.db lacks a part", "nothing was retired")
}

func TestRetireWaitsForACopyThatConnectedJustBeforeItsEdgeCrashed(t *testing.T) {
	w := startWithACopy(t)
	w.awaitSighting("billing.pem")
	w.must(w.Signer.Kill())
	w.useTheCopy()
	w.must(w.Edges[0].Kill(), w.Edges[0].Start())
	w.command(argv("status --wait --timeout 55s"))
	w.commandFails(argv("authority retire"), "billing", "nothing was retired")
}
