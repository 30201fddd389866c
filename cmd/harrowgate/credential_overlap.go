package main

import (
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/ops/config"
)

// nameField stands for the credential's name in a prefix.
const nameField = "{name}"

// checkApart refuses names that a pattern such as "meters/{name}/" would not keep apart, from
// each other or from the devices that have it already: "meters/PS12/" covers "meters/PS12/1/".
func (op *operator) checkApart(names, patterns []string) error {
	patterns = slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return !strings.Contains(pattern, nameField) })
	if len(patterns) == 0 {
		return nil
	}
	grants, err := op.grantsInForce()
	for i := 0; i < len(patterns) && err == nil; i++ {
		err = checkPattern(patterns[i], names, grants)
	}
	return err
}

// grantsInForce returns the recorded certificates that are not known to have ended.
func (op *operator) grantsInForce() ([]config.Grant, error) {
	revocations, err := op.cluster.Revocations()
	if err != nil {
		return nil, err
	}
	revokedBefore := make(map[string]uint64, len(revocations))
	for _, r := range revocations {
		revokedBefore[r.Name] = r.Applied
	}
	grants, _, err := op.cluster.Grants("")
	return slices.DeleteFunc(grants, func(g config.Grant) bool { return g.Expired() || g.Issued < revokedBefore[g.Name] }), err
}

func checkPattern(pattern string, names []string, grants []config.Grant) error {
	type claim struct {
		prefix, name string
		asked        bool
	}
	var claims []claim
	for _, name := range names {
		claims = append(claims, claim{prefixFor(name, pattern), name, true})
	}
	for _, g := range grants {
		if prefix := prefixFor(g.Name, pattern); slices.Contains(g.Topics, prefix) || slices.Contains(g.Follow, prefix) {
			claims = append(claims, claim{prefix, g.Name, false})
		}
	}
	slices.SortFunc(claims, func(a, b claim) int { return strings.Compare(a.prefix, b.prefix) })
	var covering []claim // each is a prefix of the next
	for _, c := range claims {
		covering = slices.DeleteFunc(covering, func(wider claim) bool { return !strings.HasPrefix(c.prefix, wider.prefix) })
		for _, wider := range covering {
			if wider.name != c.name && (wider.asked || c.asked) {
				return fmt.Errorf("nothing was issued: %s would have %q, which covers the %q of %s. Rename one of them, or follow %s with a character that no name has",
					quote(wider.name), wider.prefix, c.prefix, quote(c.name), nameField)
			}
		}
		covering = append(covering, c)
	}
	return nil
}

func prefixFor(name, pattern string) string {
	return strings.ReplaceAll(strings.TrimSpace(pattern), nameField, name)
}
