// Package cmeter builds and runs the programs of clients/c for tests, and gives them a network that misbehaves.
package cmeter

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"corvale.example/harrowgate/internal/lab/slow"
)

// MbedTLSVariable names the environment variable that has the folder in which Mbed TLS 4.1 is installed.
const MbedTLSVariable = "HARROWGATE_MBEDTLS"

// The TLS libraries that the port can be built on.
const (
	OpenSSL = "openssl"
	MbedTLS = "mbedtls"
)

// sanitizers makes a program stop at its first misuse of memory or undefined behaviour. AddressSanitizer
// before GCC 13 fails at random in a position-independent program, where Linux randomizes 32 bits of addresses.
const sanitizers = "CFLAGS=-O1 -g -fsanitize=address,undefined -fno-sanitize-recover=all -fno-pie -no-pie"

// Build returns the folder that has meter, month, power_cut.so and wrong_clock.so, built from this source. It skips the test if they cannot be built here.
func Build(t testing.TB, library string) string {
	t.Helper()
	return build(t, library, "plain", "meter month power_cut.so wrong_clock.so")
}

// BuildSanitized returns the path of a meter that has the address and undefined-behaviour sanitizers.
func BuildSanitized(t testing.TB, library string) string {
	t.Helper()
	return filepath.Join(build(t, library, "sanitized", "meter", sanitizers), "meter")
}

// BuildRelease returns the path of an earlier release's meter, built with OpenSSL in the folder that has that release's source.
func BuildRelease(t testing.TB, source string) string {
	t.Helper()
	dir := filepath.Join(source, "bin", "c")
	makeIn(t, filepath.Join(source, "clients", "c"), dir, OpenSSL, "meter", needs(t, OpenSSL))
	return filepath.Join(dir, "meter")
}

func build(t testing.TB, library, variant, programs string, settings ...string) string {
	t.Helper()
	slow.Skip(t)
	settings = append(settings, needs(t, library)...)
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		t.Fatalf("find the module: %v", err)
	}
	module := strings.TrimSpace(string(root))
	source, dir := filepath.Join(module, "clients", "c"), filepath.Join(module, "bin", "test", "c-"+library+"-"+variant)
	// A cached test result depends only on what the test imports or looks at.
	if err := filepath.WalkDir(source, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
		t.Fatal(err)
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		t.Fatal(err)
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	if err := lock.Lock(); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = lock.Unlock() }()
	makeIn(t, source, dir, library, programs, settings)
	return dir
}

func makeIn(t testing.TB, source, dir, library, programs string, settings []string) {
	t.Helper()
	args := append([]string{"-s", "-j4", "-C", source, "BUILD=" + dir, "TLS=" + library}, settings...)
	for program := range strings.FieldsSeq(programs) {
		args = append(args, filepath.Join(dir, program))
	}
	if out, err := exec.Command("make", args...).CombinedOutput(); err != nil {
		t.Fatalf("make %q: %v\n%s", args, err, out)
	}
}

// needs returns the settings with which make finds a library.
func needs(t testing.TB, library string) (settings []string) {
	t.Helper()
	for _, program := range []string{"make", "cc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("the C client needs %s", program)
		}
	}
	if library == MbedTLS {
		prefix := os.Getenv(MbedTLSVariable)
		if prefix == "" {
			t.Skipf("needs Mbed TLS 4.1, in the folder that %s names; .ci/c installs it", MbedTLSVariable)
		}
		return []string{"TLS_PREFIX=" + prefix}
	}
	probe := exec.Command("cc", "-fsyntax-only", "-x", "c", "-")
	probe.Stdin = strings.NewReader("#include <openssl/core.h>\n")
	if probe.Run() != nil {
		t.Skip("the C client needs the headers of OpenSSL 3, which Debian has in libssl-dev")
	}
	return nil
}
