package config

import (
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// IsCommand reports whether only the first group takes writes to all the topics of a prefix.
func (c Cluster) IsCommand(prefix string) bool {
	return slices.ContainsFunc(c.Commands, func(commands string) bool { return strings.HasPrefix(prefix, commands) })
}

// MayWriteCommands reports whether an identity is a gateway's, with a right to any topic of commands.
func (c Cluster) MayWriteCommands(g pki.Identity) bool {
	meetsCommands := func(right string) bool {
		return c.IsCommand(right) || slices.ContainsFunc(c.Commands, func(prefix string) bool { return strings.HasPrefix(prefix, right) })
	}
	return g.Role == pki.RoleGateway && (len(g.Topics) == 0 || slices.ContainsFunc(g.Topics, meetsCommands))
}

// CheckRights refuses a gateway's rights that a cluster of several groups could not honour.
func (c Cluster) CheckRights(g pki.Identity) error {
	if c.Splitting != nil && c.Splitting.Parent == 0 && c.AfterSplitting().MayWriteCommands(g) && wire.Owner(c.AfterSplitting().Map(), g.Name) == c.GroupCount() {
		return fmt.Errorf("%q may write commands, and the split that is under way would move it to a group that refuses them: name it %q, give it fewer topics, or let the split finish",
			g.Name, g.Name+wire.GroupSuffix+"0")
	}
	if c = c.AfterSplitting(); c.GroupCount() == 1 || g.Role != pki.RoleGateway {
		return nil
	}
	for _, prefix := range g.Follow {
		if !c.IsCommand(prefix) {
			return fmt.Errorf("a gateway can follow only commands, which in this cluster begin with %q, and not %q: read other topics with a consumer's credential",
				c.Commands, prefix)
		}
	}
	if at := slices.IndexFunc(g.Topics, c.IsCommand); at >= 0 && wire.Owner(c.Map(), g.Name) != 0 {
		return fmt.Errorf("only a gateway of the first group can write commands such as %q: name it %q", g.Topics[at], g.Name+wire.GroupSuffix+"0")
	}
	return nil
}

// CommandPrefixes returns the prefixes that are known to have commands. On one group, gateways may follow others too.
func (c Cluster) CommandPrefixes() []string {
	if len(c.Commands) == 0 {
		return []string{DefaultCommands}
	}
	return c.Commands
}

func checkCommands(prefixes []string) error {
	for _, prefix := range prefixes {
		if err := wire.CheckTopic([]byte(prefix)); err != nil {
			return fmt.Errorf("commands: %w", err)
		}
	}
	return nil
}
