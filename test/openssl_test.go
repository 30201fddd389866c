package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A workbench is a folder in which a test runs stock tools, as a user would.
type workbench struct {
	*cluster
	dir string
}

// workbenchTools are shell functions for scripts.
const workbenchTools = `set -euo pipefail
key='-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'
# root NAME makes a root authority.
root() { openssl req -x509 -newkey rsa:2048 -nodes -keyout $1.key -out $1.crt -subj /CN=$1 -days 7300; }
# sign ISSUER NAME EXTENSIONS signs NAME.csr.
sign() { openssl x509 -req -CA $1.crt -CAkey $1.key -CAcreateserial -in $2.csr -out $2.crt -days 3650 -extfile <(printf "%b" "$3"); }
# device ISSUER FILE SUBJECT [EXTENSIONS] makes FILE.pem, with a certificate and its key.
device() {
	openssl req -new $key -keyout $2.key -out $2.csr -subj "$3"
	sign $1 $2 "${4:-extendedKeyUsage=clientAuth}"
	cat $2.crt $2.key >$2.pem
}
# est CREDENTIAL CALL [CURL'S ARGUMENTS] prints the certificates that an edge answers with.
est() {
	curl -sS --fail-with-body --retry 5 --cert $1 --cacert $GRID/authority/certificate.pem -o answer -H 'Content-Type: application/pkcs10' \
		"${@:3}" $EDGE/.well-known/est/$2 || { cat answer >&2; return 1; }
	openssl base64 -d -in answer | openssl pkcs7 -inform DER -print_certs
}
# request KEY NAME prints a signing request as EST wants it.
request() { openssl req -new -key $1 -subj "/CN=$2" -outform DER | openssl base64; }
since() { curl -sS --fail-with-body --cert $1 --cacert ${2:-$1} $EDGE/v1/since; }
`

func (c *cluster) workbench() workbench {
	for _, program := range []string{"bash", "curl", "openssl"} {
		if _, err := exec.LookPath(program); err != nil {
			c.t.Skipf("needs %s", program)
		}
	}
	return workbench{c, c.t.TempDir()}
}

func (w workbench) path(file string) string { return filepath.Join(w.dir, file) }

func (w workbench) try(script string) (string, error) {
	cmd := exec.CommandContext(w.ctx(), "bash", "-c", workbenchTools+script)
	_, mqttPort, _ := strings.Cut(w.Config.MQTTAddresses()[0], ":")
	cmd.Dir, cmd.Env = w.dir, append(os.Environ(), "GRID="+w.Dir, "EDGE="+w.HTTP()[0], "MQTT_PORT="+mqttPort, "no_proxy=*")
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s", script, err, out)
	}
	return string(out), err
}

// run requires a script to succeed, and to print the words.
func (w workbench) run(script string, words ...string) {
	w.t.Helper()
	out, err := w.try(script)
	w.must(err, mentions(out, words))
}

// refuse requires a script to fail, and to print the words.
func (w workbench) refuse(script string, words ...string) {
	w.t.Helper()
	out, err := w.try(script)
	if err == nil {
		w.t.Fatalf("%s succeeded:\n%s", script, out)
	}
	w.must(mentions(out, words))
}

func (w workbench) issueFile(name, file string, flags ...string) {
	w.t.Helper()
	w.command(append(listOf("credential", "issue", name, "--role", "gateway", "--topics", "meters/{name}/", "--out", w.path(file)), flags...))
}

func listOf(items ...string) []string { return items }
