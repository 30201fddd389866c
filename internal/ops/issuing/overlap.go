package issuing

import (
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/ops/registry"
)

// nameField stands for the credential's name in a prefix.
const nameField = "{name}"

// A claim is a device's own prefix: one that has its name in it.
type claim struct {
	prefix, name string
	asked        bool // it is about to be issued
}

// claimsOf returns those of the prefixes that have the name in them.
func claimsOf(name string, prefixes []string, asked bool) (claims []claim) {
	for _, prefix := range prefixes {
		if strings.Contains(prefix, name) {
			claims = append(claims, claim{prefix, name, asked})
		}
	}
	return claims
}

// sharesHead reports whether both prefixes have their names after the same text, so that only the names
// can keep them apart. The register does not keep patterns. The other prefix begins with this one.
func (c claim) sharesHead(other claim) bool {
	for at := range len(c.prefix) {
		head, tail := c.prefix[:at], c.prefix[at:]
		if !strings.HasPrefix(tail, c.name) || !strings.HasPrefix(other.prefix, head+other.name) {
			continue
		}
		// In "s/12/1/" under "s/12/", the first 1 is only part of the name 12.
		if len(other.name) >= len(c.name) || !strings.Contains(other.prefix[at+len(c.name):], other.name) {
			return true
		}
	}
	return false
}

// checkApart refuses names that a pattern such as "meters/{name}/" would not keep apart, from
// each other or from the devices that have it already: "meters/PS12/" covers "meters/PS12/1/".
// A prefix that is kept from an earlier certificate counts as new unless its name still has it.
func (is *Issuer) checkApart(names []string, given, kept []claim) error {
	if len(given)+len(kept) == 0 {
		return nil
	}
	grants, err := is.grantsInForce(names)
	if err != nil {
		return err
	}
	claims, held := given, map[claim]bool{}
	for _, g := range grants {
		for _, c := range claimsOf(g.Name, slices.Concat(g.Topics, g.Follow), false) {
			if !held[c] {
				claims, held[c] = append(claims, c), true
			}
		}
	}
	for _, c := range kept {
		if !held[claim{c.prefix, c.name, false}] {
			claims = append(claims, c)
		}
	}
	return checkClaims(claims)
}

// grantsInForce returns the recorded certificates that are not known to have ended. It may leave out those
// whose claims cannot share a head with these names', since that takes one name that begins with the other.
func (is *Issuer) grantsInForce(names []string) ([]registry.Grant, error) {
	revocations, err := registry.Of(is.Cluster).Revocations()
	if err != nil {
		return nil, err
	}
	revokedBefore := make(map[string]uint64, len(revocations))
	for _, r := range revocations {
		revokedBefore[r.Name] = r.Applied
	}
	grants, err := registry.Of(is.Cluster).RelatedGrants(names)
	return slices.DeleteFunc(grants, func(g registry.Grant) bool {
		return g.Expired() && !g.IsEnrolment() || g.IsRevoked(revokedBefore[g.Name])
	}), err
}

func checkClaims(claims []claim) error {
	slices.SortFunc(claims, func(a, b claim) int { return strings.Compare(a.prefix, b.prefix) })
	var covering []claim // each is a prefix of the next
	for _, c := range claims {
		covering = slices.DeleteFunc(covering, func(wider claim) bool { return !strings.HasPrefix(c.prefix, wider.prefix) })
		for _, wider := range covering {
			if wider.name != c.name && (wider.asked || c.asked) && wider.sharesHead(c) {
				return fmt.Errorf("nothing was issued: %s would have %q, which covers the %q of %s. Rename one of them, or follow %s with a character that no name has",
					namelist.Quote(wider.name), wider.prefix, c.prefix, namelist.Quote(c.name), nameField)
			}
		}
		covering = append(covering, c)
	}
	return nil
}

func prefixFor(name, pattern string) string {
	return strings.ReplaceAll(strings.TrimSpace(pattern), nameField, name)
}
