package splitting

import (
	"fmt"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
)

// A Census is what the register says of the gateways that have to do with commands. Only group 0 stores those, so that
// each listener gets its own in one order. Each list is of names, in order.
type Census struct {
	Writers  []string // have a right to topics of commands, and so must stay in group 0
	Strays   []string // follow a prefix that is not one of commands, and would miss the other groups' records
	Complete bool     // as in config.Register
}

// Survey reads the register, for these prefixes of commands. It goes by every certificate that is not revoked, since
// a device may go on using and renewing its old one after its name has been issued again.
func Survey(c config.Cluster, commands []string) (census Census, err error) {
	c.Commands = commands
	writers, strays := map[string]uint64{}, map[string]uint64{} // when each was issued
	census.Complete, err = registry.Of(c).EachGrant(func(g registry.Grant) {
		if c.MayWriteCommands(g.Identity()) {
			writers[g.Name] = max(writers[g.Name], g.Issued)
		}
		if slices.ContainsFunc(g.Follow, func(prefix string) bool { return !c.IsCommand(prefix) }) {
			strays[g.Name] = max(strays[g.Name], g.Issued)
		}
	})
	if err != nil {
		return census, err
	}
	revocations, err := registry.Of(c).Revocations()
	for _, r := range revocations {
		for _, names := range []map[string]uint64{writers, strays} {
			if names[r.Name] < r.Applied {
				delete(names, r.Name)
			}
		}
	}
	census.Writers, census.Strays = slices.Sorted(maps.Keys(writers)), slices.Sorted(maps.Keys(strays))
	return census, err
}

// Some lists the first few of some names.
func Some(names []string) string {
	const most = 5
	if len(names) > most {
		return fmt.Sprintf("%q and %d more", names[:most], len(names)-most)
	}
	return fmt.Sprintf("%q", names)
}
