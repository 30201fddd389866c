// Package scenarios holds the scenario files that are built into the drill. FORMAT.md describes them.
package scenarios

import (
	"embed"
	"strings"
)

// Default names the scenario that a drill runs if it is given none.
const Default = "quick"

// Files holds NAME.toml for each of Names.
//
//go:embed *.toml
var Files embed.FS

// Names lists the built-in scenarios.
func Names() []string {
	entries, _ := Files.ReadDir(".") // the root always exists
	var names []string
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), ".toml"))
	}
	return names
}
