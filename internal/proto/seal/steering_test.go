package seal

import (
	"crypto/fips140"
	"crypto/rand"
	"os"
	"os/exec"
	"testing"
)

// An edge that is short of time keeps a datagram by that mark. The test runs itself again in the restricted mode.
func TestPriorityTicketsAreMarkedWithOnlyApprovedCryptography(t *testing.T) {
	fill := func(b []byte) { _, _ = rand.Read(b) }
	ring := new(Ring).Draw(1, fill)
	for i := range 4096 { // enough for ordinary tickets to draw the mark by chance
		var pass Pass
		priority := i%256 == 0
		pass.Ticket, _ = ring.Issue(1, &Holder{Name: "gateway", Priority: priority, Expires: Period}, &pass.Keys, fill)
		if marked := NewSender(pass, 1, fill).Seal(nil, Clock{}, 0, make([]byte, 100))[ClassAt] == PriorityClass; marked != priority {
			t.Fatalf("a credential's priority is %v, and its datagram's mark is %v", priority, marked)
		}
		var r Request
		if err := ring.openTicket(1, pass.Ticket, &r); err != nil || r.Priority != priority {
			t.Fatalf("the ticket opens with priority %v, and the error %v", r.Priority, err)
		}
	}
	if fips140.Enforced() {
		return
	}
	restricted := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	restricted.Env = append(os.Environ(), "GODEBUG=fips140=only")
	if out, err := restricted.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
