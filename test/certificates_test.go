package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

func startSigning(t *testing.T) workbench {
	t.Helper()
	w := startCalm(t, local.Options{Replicas: 3, Edges: 1, Signer: true, EdgeNames: []string{"meters.example.net"}}).workbench()
	w.eventually("the signer is linked", func() error { return mentions(w.Signer.LogTail(), listOf("is linked")) })
	return w
}

func (w workbench) credentialIn(file string) *pki.Credential {
	w.t.Helper()
	credential, err := pki.Load(w.path(file))
	w.must(err)
	return credential
}

const intermediate = `basicConstraints=critical,CA:TRUE,pathlen:0\nkeyUsage=keyCertSign,cRLSign`

func TestAUtilitysOwnAuthority(t *testing.T) {
	w := startSigning(t)
	w.run("root corporate; cp $GRID/admin.pem old-admin.pem")
	w.commandFails(listOf("authority", "install", w.path("corporate.crt")), "authority request")
	w.command(listOf("authority", "request", "--out", w.path("grid.csr")))
	install := listOf("authority", "install", w.path("grid.crt"), w.path("corporate.crt"))
	for extensions, why := range map[string]string{
		"basicConstraints=CA:FALSE":                                   "may not sign others",
		intermediate + `\nextendedKeyUsage=serverAuth`:                "key usage",
		intermediate + `\nnameConstraints=permitted;DNS:corp.example`: "not authorized to sign",
	} {
		w.run(fmt.Sprintf("sign corporate grid '%s'", extensions))
		w.commandFails(install, why)
	}
	w.commandFails(listOf("authority", "install", w.path("corporate.crt")), "none of its certificates")
	w.commandFails(listOf("authority", "install", w.path("grid.csr")), "has no certificates")

	w.run(fmt.Sprintf("sign corporate grid '%s'; openssl crl2pkcs7 -nocrl -certfile corporate.crt -certfile grid.crt -out chain.p7b", intermediate))
	w.command(listOf("authority", "install", w.path("chain.p7b")), "trusts only this authority")
	w.command(install, "trusts only this authority")
	w.issueFile("gw", "gw.pem")
	check := func() {
		w.run(`since gw.pem corporate.crt; since gw.pem
			curl -sS --fail --cert gw.pem --cacert corporate.crt --connect-to ::${EDGE#https://} https://meters.example.net/v1/since`, "commit")
		w.refuse("since old-admin.pem corporate.crt", "curl: (")
		// Whatever else the root signs is a stranger, though it claim to be of the cluster.
		w.run(fmt.Sprintf("device corporate sibling /CN=gw 'subjectAltName=URI:harrowgate://%v/v1/gateway?issued=1'", w.Config.ID))
		w.refuse("since sibling.pem corporate.crt", "curl: (")
	}
	check()
	for _, n := range append(slices.Clone(w.Edges), w.Replicas[0].Node, w.Replicas[1].Node, w.Replicas[2].Node) {
		w.must(n.Stop(), n.Start())
	}
	w.command(listOf("status", "--wait", "--timeout", "55s"))
	check()
	if _, err := exec.LookPath("mosquitto_pub"); err != nil {
		t.Skip("its last step needs mosquitto_pub")
	}
	w.run(`for trusted in corporate.crt gw.pem; do
		mosquitto_pub -h localhost -p $MQTT_PORT --cafile $trusted --cert gw.pem --key gw.pem -q 1 -t meters/gw/a -m $trusted
	done`)
	w.command(listOf("consume", "meters/"), "corporate.crt", "gw.pem")
}

func TestRenewalByEST(t *testing.T) {
	w := startSigning(t)
	w.issueFile("gw", "gw.pem", "--follow", "commands/{name}/")
	w.issueFile("other", "other.pem")
	const renew = "request gw.pem gw | est gw.pem simplereenroll --data-binary @-"
	w.run("{ "+renew+"; openssl pkey -in gw.pem; est gw.pem cacerts; } >renewed.pem; since renewed.pem", "commit")
	first, renewed := w.credentialIn("gw.pem"), w.credentialIn("renewed.pem")
	if !renewed.SameGrant(first.Identity) || renewed.Renewed <= first.Issued {
		t.Fatalf("%+v was renewed as %+v", first.Identity, renewed.Identity)
	}

	w.run("openssl req -new $key -keyout new.key -subj /CN=gw -outform DER -out new.der; openssl base64 -in new.der -out new.b64")
	rekey := func(prover string) string {
		return `est gw.pem simplereenroll --data-binary @new.b64 -H "Harrowgate-Proof: $(request ` + prover + ` $(openssl sha256 -r new.der | cut -c-64) | tr -d '\n')"`
	}
	w.refuse("est gw.pem simplereenroll --data-binary @new.b64", "another key")
	w.refuse(rekey("other.pem"), "not by the certificate's key")
	w.run("{ "+rekey("gw.pem")+"; cat new.key; est gw.pem cacerts; } >rekeyed.pem; since rekeyed.pem", "commit")
	w.refuse("request gw.pem other | est gw.pem simplereenroll --data-binary @-", "for the name")
	w.refuse("est gw.pem simplereenroll --data-binary nonsense", "not a certificate signing request")
	for _, call := range listOf("signer", "certificate") {
		w.refuse("curl -sS --fail-with-body --cert gw.pem --cacert gw.pem -d {} $EDGE/v1/admin/"+call, "forbidden")
	}

	w.issueFile("gw", "anew.pem")
	w.refuse(renew, "issued anew")
	w.must(mentions(w.Edges[0].LogTail(), listOf("refused a certificate")))
	w.command(listOf("credential", "revoke", "gw", "--keep", w.path("anew.pem")))
	w.eventually("the revocation covers the renewals", func() error {
		out, _ := w.try("since rekeyed.pem")
		return mentions(out, listOf("revoked"))
	})

	w.must(w.Signer.Stop())
	w.refuse("request anew.pem gw | est anew.pem simplereenroll --retry 0 --data-binary @-", "retry_later", "signer")
	w.run("since anew.pem", "commit")
}

func TestEnrolment(t *testing.T) {
	w := startSigning(t)
	w.run(fmt.Sprintf(`root factory; root rival; printf 'name\r\nm1\r\nm3\r\n' >fleet.csv
		device factory m1 /CN=m1; device factory twin /CN=m1; device factory m2 /CN=Meter/serialNumber=m2; device factory m3 /CN=m3
		device factory unlisted /CN=m9/serialNumber=m3; device rival copy /CN=m3
		device factory poser /CN=admin 'subjectAltName=URI:harrowgate://%v/v1/admin?issued=1'`, w.Config.ID))
	enrol := func(device, name string) string {
		return fmt.Sprintf("request %[1]s.key %[2]s | est %[1]s.pem simpleenroll --data-binary @-", device, name)
	}
	w.refuse(enrol("m1", "m1")+" --retry 0", "curl: (")
	list := listOf("enrol", "--trust", w.path("factory.crt"), "--list", w.path("fleet.csv"), "--topics", "meters/{name}/", "--follow", "commands/{name}/")
	w.command(list, "2 are new")
	w.command(listOf("enrol", "m2", "--by-serial", "--trust", w.path("factory.crt"), "--topics", "meters/{name}/"))
	w.command(listOf("enrol", "r1", "--trust", w.path("rival.crt"), "--topics", "meters/{name}/"))
	w.commandFails(listOf("enrol", "m3", "--trust", w.path("rival.crt"), "--topics", "meters/{name}/"), "another factory")

	for _, name := range listOf("m1", "m1", "m2") { // a device whose answer was lost asks again
		w.run(fmt.Sprintf("{ %s; cat %s.key; est %[2]s.pem cacerts; } >%[2]s-own.pem; since %[2]s-own.pem", enrol(name, name), name), "commit")
		if got := w.credentialIn(name + "-own.pem"); got.Name != name || !slices.Equal(got.Topics, listOf("meters/"+name+"/")) {
			t.Fatalf("%s was enrolled as %+v", name, got.Identity)
		}
	}
	w.command(list, "0 are new")
	w.run("request m1.key m1 | est m1-own.pem simplereenroll --data-binary @-", "BEGIN CERTIFICATE")
	w.command(listOf("credential", "list", "m3"), "unclaimed")

	w.refuse(enrol("m1", "m3"), "for the name")
	w.refuse(enrol("twin", "m1"), "another device")
	w.refuse(enrol("unlisted", "m9"), "not enrolled")
	w.refuse(enrol("copy", "m3"), "not enrolled")
	w.refuse("since m3.pem m1-own.pem", "can only be traded")
	w.refuse("curl -sS --cert poser.pem --cacert m1-own.pem $EDGE/v1/admin/status", "curl: (")

	w.command(listOf("credential", "revoke", "m1"))
	w.eventually("the edge refuses the revoked name", func() error {
		out, _ := w.try(enrol("m1", "m1"))
		return mentions(out, listOf("revoked"))
	})
	w.commandFails(list, "revoked", "--readmit")
	w.command(append(list, "--readmit"), "1 are new")
	w.run(enrol("twin", "m1"), "BEGIN CERTIFICATE")
}

// due writes a gateway's credential that has a tenth of its ten hours left.
func (w workbench) due(name, file string) *pki.Credential {
	id := pki.Identity{Name: name, Role: pki.RoleGateway, Issued: uint64(time.Now().Add(-9 * time.Hour).UnixNano())}
	credential, err := w.Authority.IssueFor(10*time.Hour, id)
	w.must(err, os.WriteFile(w.path(file), credential.PEM(), 0o600))
	return credential
}

func (w workbench) troubleIs(credential *client.Credential, word string) {
	w.t.Helper()
	w.eventually("the renewal fails", func() error { return mentions(fmt.Sprint(credential.RenewalTrouble()), listOf(word)) })
}

func TestAClientRenewsWithoutLosingAnything(t *testing.T) {
	w := startSigning(t)
	connect := func(credential *client.Credential) {
		gateway, err := client.Dial(w.ctx(), client.Config{Edges: w.Gateways(), Credential: credential})
		w.must(err)
		t.Cleanup(gateway.Kill)
	}

	// A program that runs only for moments, with an outbox, and a link to its credential.
	first := w.due("brief", "target.pem")
	w.run("ln -s target.pem brief.pem; chmod 640 target.pem")
	var sent []string
	publish := func() {
		sent = append(sent, fmt.Sprint(len(sent)))
		w.run(fmt.Sprintf("echo %d | %s publish a --dir $GRID --credential brief.pem --outbox outbox", len(sent)-1, w.Signer.Command[0]))
	}
	w.eventually("publish renews", func() error {
		if publish(); !w.credentialIn("target.pem").Expires.After(first.Expires) {
			return errors.New("it has not")
		}
		return nil
	})
	publish()
	w.expectRecords("a", sent...)
	w.run("test -L brief.pem; ls -l target.pem", "-rw-r-----")

	// A renewal that cannot be saved is not used.
	first = w.due("unsaved", "unsaved.pem")
	credential, err := client.ParseCredential(first.PEM())
	w.must(err)
	var mended atomic.Bool
	credential.SaveRenewals(func([]byte) error {
		if !mended.Load() {
			return errors.New("the flash is worn out")
		}
		return nil
	})
	connect(credential)
	w.troubleIs(credential, "worn out")
	if !credential.Expires().Equal(first.Expires) {
		t.Error("the client uses a certificate that it has not saved")
	}
	mended.Store(true)
	w.troubleIs(credential, "<nil>")
	if !credential.Expires().After(first.Expires) {
		t.Error("the client has not renewed")
	}

	// An operator's newer file is not overwritten.
	w.due("replaced", "replaced.pem")
	credential, err = client.LoadCredential(w.path("replaced.pem"))
	w.must(err)
	newer := w.due("replaced", "replaced.pem")
	connect(credential)
	w.troubleIs(credential, "another credential")
	if got := w.credentialIn("replaced.pem"); got.Issued != newer.Issued {
		t.Errorf("the file holds %+v", got.Identity)
	}
}

func TestTheSignerHearsOfARenewalThoughItAndTheEdgeDieJustThen(t *testing.T) {
	w := startSigning(t)
	first := w.due("gw", "gw.pem")
	credential, err := client.ParseCredential(first.PEM())
	w.must(err, registry.Of(w.Config).Record([]registry.Grant{registry.GrantOf(first)}))
	saved := make(chan error, 1)
	credential.SaveRenewals(func([]byte) error {
		saved <- errors.Join(w.Signer.Kill(), w.Edges[0].Kill())
		return nil
	})
	idle, err := client.NewCommander(client.CommanderConfig{Edges: w.Gateways(), Credential: credential}) // it makes no handshake of its own
	w.must(err)
	defer idle.Close()
	w.eventually("the client renews", func() error { return mentions(fmt.Sprint(len(saved)), listOf("1")) })
	w.must(<-saved, w.Edges[0].Start())
	w.command(listOf("status", "--wait", "--timeout", "55s"))
	w.must(w.Edges[0].Kill(), w.Edges[0].Start(), w.Signer.Start())
	w.eventually("the renewal is recorded", func() error {
		register, err := registry.Of(w.Config).Register(listOf("gw"))
		if err == nil && register.Grants["gw"][0].Seen == nil {
			err = errors.New("it is not")
		}
		return err
	})
}
