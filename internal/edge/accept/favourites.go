package accept

import (
	"net/netip"
	"time"
)

const (
	// Dials from the last maxFavoured addresses that Favours has chosen are always answered.
	maxFavoured = 200
	// One that makes crowdDials in a sample has a fleet behind it, as a carrier's NAT has. It loses that favour for crowdedFor.
	crowdDials, crowdedFor = 10, time.Minute
)

// favourites are the addresses that Thin spares.
type favourites map[netip.Addr]*favourite

type favourite struct {
	seen, crowdedUntil time.Time
	dials              int // in this sample
}

func (f favourites) add(host netip.Addr, now time.Time) {
	if f[host] == nil {
		f[host] = new(favourite)
	}
	if f[host].seen = now; len(f) <= maxFavoured {
		return
	}
	for other, o := range f {
		if o.seen.Before(f[host].seen) {
			host = other
		}
	}
	delete(f, host)
}

func (f favourites) noteDial(host netip.Addr) {
	if one := f[host]; one != nil {
		one.dials++
	}
}

// endSample returns those that are to be spared in the next.
func (f favourites) endSample(now time.Time) (spared []netip.Addr) {
	for host, one := range f {
		if one.dials >= crowdDials {
			one.crowdedUntil = now.Add(crowdedFor)
		}
		if one.dials = 0; now.After(one.crowdedUntil) {
			spared = append(spared, host)
		}
	}
	return spared
}
