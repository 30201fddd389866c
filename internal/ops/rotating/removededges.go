package rotating

import (
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// accountedFile, beside the authority's key, has the removed edges that have taken no handshake of a rotation with them:
// those that were removed before it began, and those whose handshakes this folder has recorded. Each line has the new authority's pin, and some edges' ids.
const accountedFile = "edges-accounted.txt"

func accountFor(c config.Cluster, rotation pki.Pin, edges ...int) error {
	line := string(rotation)
	for _, id := range edges {
		line += fmt.Sprint(" ", id)
	}
	return config.Notes(c.AuthorityFile(accountedFile)).Add(line)
}

// unaccounted names the other removed edges. It names none in a rotation of which the folder has no line, as if version 0.7.0 began it.
func unaccounted(c config.Cluster, rotation pki.Pin) (names []string, _ error) {
	lines, err := config.Notes(c.AuthorityFile(accountedFile)).Read()
	var words []string
	for _, line := range lines {
		if strings.HasPrefix(line, string(rotation)) {
			words = append(words, strings.Fields(line)...)
		}
	}
	for _, id := range c.RemovedEdges {
		if words != nil && !slices.Contains(words, fmt.Sprint(id)) {
			names = append(names, pki.EdgeName(id))
		}
	}
	return names, err
}
