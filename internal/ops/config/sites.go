package config

import (
	"maps"
	"slices"
	"strings"
)

// Sites lists, by name, the hosts that could be lost together.
type Sites map[string][]string

// Hosts lists the hosts of all sites, taking one from each in turn.
func (s Sites) Hosts() (hosts []string) {
	for nth, more := 0, true; more; nth++ {
		more = false
		for _, site := range slices.Sorted(maps.Keys(s)) {
			if nth < len(s[site]) {
				hosts, more = append(hosts, s[site][nth]), true
			}
		}
	}
	return hosts
}

// Of returns the site of a host, or "".
func (s Sites) Of(host string) string {
	for _, site := range slices.Sorted(maps.Keys(s)) {
		if slices.ContainsFunc(s[site], func(h string) bool { return strings.EqualFold(h, host) }) {
			return site
		}
	}
	return ""
}
