package dial

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// If only its question for IPv4 addresses fails, the system's resolver gives the others, and no error.
func TestALookUpThatHalfFailsKeepsTheOtherFamilysAddresses(t *testing.T) {
	var shown error
	synctest.Test(t, func(t *testing.T) {
		resolver := new(fakeResolver)
		names := NewNames(resolver.resolve)
		for _, answer := range [][]netip.Addr{{oldHome, netip.IPv6Loopback()}, {netip.IPv6Loopback()}} {
			resolver.set(0, answer...)
			addresses, err := names.Lookup(t.Context(), "replica")
			if err != nil {
				t.Fatal(err)
			}
			if !slices.Contains(addresses, oldHome) {
				shown = fmt.Errorf("only %v are left", addresses)
			}
			time.Sleep(2 * Rest)
		}
	})
	knownbug.Expect(t, shown)
}
