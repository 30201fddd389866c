package accept

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestTheLatestAddressesAreSparedUnlessAFleetIsBehindThem(t *testing.T) {
	f, now := favourites{}, time.Now()
	hosts := []netip.Addr{netip.MustParseAddr("127.0.0.1")}
	for range maxFavoured {
		hosts = append(hosts, hosts[len(hosts)-1].Next())
	}
	for i, host := range hosts {
		f.add(host, now.Add(time.Duration(i)))
	}
	expect := func(at time.Duration, want []netip.Addr) {
		t.Helper()
		if got := slices.SortedFunc(slices.Values(f.endSample(now.Add(at))), netip.Addr.Compare); !slices.Equal(got, want) {
			t.Errorf("after %v, %d addresses from %v are spared, want %d from %v", at, len(got), got[0], len(want), want[0])
		}
	}
	expect(0, hosts[1:])
	for range crowdDials {
		f.noteDial(hosts[1])
	}
	f.noteDial(hosts[2])
	expect(thinSample, hosts[2:])
	f.add(hosts[1], now.Add(time.Second))
	expect(crowdedFor, hosts[2:])
	expect(2*crowdedFor, hosts[1:])
}
