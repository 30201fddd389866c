package dial

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// If only its question for one family fails, the system's resolver gives the other's addresses, and no error.
func TestALookUpThatHalfFailsKeepsTheOtherFamilysAddresses(t *testing.T) {
	v6 := netip.IPv6Loopback()
	failed, none := &net.DNSError{Err: "server misbehaving", IsTemporary: true}, &net.DNSError{Err: "no such host", IsNotFound: true}
	for name, c := range map[string]struct {
		left  netip.Addr
		again []netip.Addr // the answer to the question for the missing family alone
		err   error
		want  []netip.Addr
	}{
		"IPv4 fails":              {v6, nil, failed, []netip.Addr{v6, oldHome}},
		"IPv6 fails":              {oldHome, nil, failed, []netip.Addr{oldHome, v6}},
		"IPv4 fails once":         {v6, []netip.Addr{newHome}, nil, []netip.Addr{v6, newHome}},
		"IPv4 has been withdrawn": {v6, nil, none, []netip.Addr{v6}},
		"a hosts file lacks IPv4": {v6, nil, &net.AddrError{Err: "no suitable address found"}, []netip.Addr{v6}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				answer := []netip.Addr{oldHome, v6}
				names := NewNames(func(_ context.Context, network, _ string) ([]netip.Addr, error) {
					if network == "ip" {
						return answer, nil
					}
					return c.again, c.err
				})
				expect(t, names, 0, oldHome, v6)
				answer = []netip.Addr{c.left}
				for range 2 {
					time.Sleep(2 * Rest)
					if got, err := names.Lookup(t.Context(), "r0.test"); !slices.Equal(got, c.want) {
						t.Errorf("got %v, %v, want %v", got, err, c.want)
					}
				}
			})
		})
	}
}
