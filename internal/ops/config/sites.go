package config

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// SitesInUse returns the site of each host that has a replica or is to get one, by the host's name in lower case. It is "" for a host that no site lists.
func (c Cluster) SitesInUse() map[string]string {
	sites := map[string]string{}
	for _, r := range slices.Concat(c.Replicas, c.otherReplicas()) {
		sites[strings.ToLower(Host(r.Peer))] = c.Sites.Of(Host(r.Peer))
	}
	return sites
}

// WithRecordedSites adds the sites that other operators have recorded for hosts in use. It refuses a file that contradicts them.
func (c Cluster) WithRecordedSites(recorded map[string]string) (Cluster, error) {
	own, sites := c.SitesInUse(), Sites{}
	maps.Copy(sites, c.Sites)
	for _, host := range slices.Sorted(maps.Keys(own)) {
		switch site := recorded[host]; {
		case site == "" || site == own[host]:
		case own[host] == "":
			sites[site], c.Sites = append(slices.Clip(sites[site]), host), sites
		default:
			return c, fmt.Errorf(`the cluster has %s at site %s, and %s has it at site %s; correct the file, or if that is right, run "harrowgate spread --site"`,
				host, site, ClusterFile, own[host])
		}
	}
	return c, nil
}
