package scenario

import (
	"fmt"
	"regexp"
	"strconv"
)

// maxSites is one for each replica.
const maxSites = 5

// SiteOfPrimary selects the site that has the primary of the first replication group.
const SiteOfPrimary = "site_of_primary"

var siteSelector = regexp.MustCompile(`^(?:` + SiteOfPrimary + `|site([0-4]))$`)

// siteNamed is the site that a selector names, or -1 for that of the primary.
func siteNamed(selector string) int {
	if site, err := strconv.Atoi(siteSelector.FindStringSubmatch(selector)[1]); err == nil {
		return site
	}
	return -1
}

// AtSite returns what an event on a site does to the site's replicas, and to its edges.
// Replica i of each replication group and edge i are at site i modulo the number of sites.
// A result has no selectors if the site has no such node.
func (s *Scenario) AtSite(e *Event, primary, replicas, edges int) (onReplicas, onEdges Event) {
	site := siteNamed(e.Selectors[0])
	if site < 0 {
		site = primary % s.Sites
	}
	on := func(kind TargetKind, nodes int) Event {
		part := *e
		part.On, part.Selectors = kind, nil
		for i := site; i < nodes; i += s.Sites {
			part.Selectors = append(part.Selectors, fmt.Sprint(kind, i))
		}
		return part
	}
	return on(OnReplicas, replicas), on(OnEdges, edges)
}
