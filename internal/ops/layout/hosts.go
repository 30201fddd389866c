package layout

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/ops/config"
)

// SitesInUse returns the site of each host that has a replica or is to get one, by the host's name in lower case. It is "" for a host that no site lists.
func SitesInUse(c config.Cluster) map[string]string {
	sites := map[string]string{}
	for _, r := range slices.Concat(c.Replicas, c.OtherReplicas()) {
		sites[strings.ToLower(config.Host(r.Peer))] = c.Sites.Of(config.Host(r.Peer))
	}
	return sites
}

// WithRecordedSites adds the sites that other operators have recorded for hosts in use. It refuses a file that contradicts them.
func WithRecordedSites(c config.Cluster, recorded map[string]string) (config.Cluster, error) {
	own, sites := SitesInUse(c), config.Sites{}
	maps.Copy(sites, c.Sites)
	for _, host := range slices.Sorted(maps.Keys(own)) {
		switch site := recorded[host]; {
		case site == "" || site == own[host]:
		case own[host] == "":
			sites[site], c.Sites = append(slices.Clip(sites[site]), host), sites
		default:
			return c, fmt.Errorf(`the cluster has %s at site %s, and %s has it at site %s; correct the file, or if that is right, run "harrowgate spread --site"`,
				host, site, config.ClusterFile, own[host])
		}
	}
	return c, nil
}

// CheckHosts refuses hosts for a group that break the rules of a layout.
func CheckHosts(c config.Cluster, hosts []string) error {
	atSite := map[string]int{}
	for i, host := range hosts {
		site := c.Sites.Of(host)
		switch atSite[site]++; {
		case config.CheckHost(host) != nil:
			return config.CheckHost(host)
		case slices.ContainsFunc(hosts[:i], func(other string) bool { return config.SameMachine(host, other) }):
			return fmt.Errorf("host %s is given twice, and its loss would then cost the group two replicas", host)
		case len(c.Sites) == 0:
		case site == "":
			return fmt.Errorf("no site has the host %s: add it to [sites] in %s", host, config.ClusterFile)
		case atSite[site] > len(hosts)/2:
			return fmt.Errorf("site %s would have %d of the group's %d replicas, and its loss would stop the group", site, atSite[site], len(hosts))
		}
	}
	return nil
}

// SameHosts reports whether two lists name the same hosts in the same order.
func SameHosts(a, b []string) bool { return slices.EqualFunc(a, b, strings.EqualFold) }
