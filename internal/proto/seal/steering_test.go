package seal

import (
	"crypto/fips140"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// An edge that is short of time keeps a datagram by that mark. The test runs itself again in the restricted mode.
func TestPriorityTicketsAreMarkedWithOnlyApprovedCryptography(t *testing.T) {
	const unmarked = "a priority credential's datagram is not marked"
	fill := func(b []byte) { _, _ = rand.Read(b) }
	ring := new(Ring).Draw(1, fill)
	for range 16 {
		var pass Pass
		pass.Ticket, _ = ring.Issue(1, &Holder{Name: "gateway", Priority: true}, &pass.Keys, fill)
		if NewSender(pass, 1, fill).Seal(nil, Clock{}, 0, make([]byte, 100))[ClassAt] != PriorityClass {
			t.Fatal(unmarked)
		}
	}
	if fips140.Enforced() {
		return
	}
	restricted := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	restricted.Env = append(os.Environ(), "GODEBUG=fips140=only")
	var shown error
	if out, err := restricted.CombinedOutput(); strings.Contains(string(out), unmarked) {
		shown = errors.New(unmarked)
	} else if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	knownbug.Expect(t, shown)
}
