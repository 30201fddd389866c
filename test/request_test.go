package test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestADeviceKeepsItsOwnKey(t *testing.T) {
	c, dir := startCalm(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	request := func(key crypto.Signer, err error) (keyPEM []byte) {
		c.must(err)
		der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: "admin"}}, key)
		private, keyErr := x509.MarshalPKCS8PrivateKey(key)
		c.must(err, keyErr, os.WriteFile(filepath.Join(dir, "gw.csr"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: der}), 0o600))
		return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})
	}
	connect := func(file string, key []byte) {
		certificates, err := os.ReadFile(file)
		if c.must(err); strings.Contains(string(certificates), "KEY-----") {
			t.Fatalf("%s has a key", file)
		}
		credential, err := pki.Parse(append(certificates, key...))
		if c.must(err); credential.Name != "gw" {
			t.Fatalf("the request chose the name %q", credential.Name)
		}
		p := c.connectMQTT(credential, 0)
		p.ask(p.Publish(nil, 1, 1, "gw/1", nil), mqtt.PubAck)
	}
	file := filepath.Join(dir, "gw.pem")
	issue := append(argv("credential issue gw --role gateway --topics gw/ --out"), file, "--csr", filepath.Join(dir, "gw.csr"))

	key := request(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	c.command(issue)
	connect(file, key)

	key = request(rsa.GenerateKey(rand.Reader, 2048))
	c.command(append(argv("credential issue --role gateway --csr"), dir, "--list", c.writeList("gw\n"), "--out", filepath.Join(dir, "fleet")))
	c.command(append(argv("credential revoke gw --keep"), filepath.Join(dir, "fleet")))
	connect(filepath.Join(dir, "fleet", "gw.pem"), key)
	c.expectRevoked("gw", file, true)
	c.command(argv("credential list gw"), "revoked", "valid")

	request(rsa.GenerateKey(rand.Reader, 1024))
	c.commandFails(issue, "RSA of 2048")
	c.must(os.WriteFile(filepath.Join(dir, "gw.csr"), key, 0o600))
	c.commandFails(issue, "not a certificate signing request")
}
