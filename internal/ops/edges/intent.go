package edges

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
)

// intentFile, in the operator's folder, has the edge that Add is adding, from before the cluster is asked until its folder is made.
const intentFile = "adding-edge.json"

type intent struct {
	Name   string `json:"name"`
	Binary string `json:"binary"`
}

func (l *List) intentPath() string { return filepath.Join(l.Cluster.Dir, intentFile) }

func (l *List) saveIntent(edge config.EdgeAddresses) error {
	text, _ := json.Marshal(intent{edge.Name, edge.Binary})
	return config.WritePrivate(l.intentPath(), text)
}

func (l *List) dropIntent() error { return os.RemoveAll(l.intentPath()) }

// resumeIntent returns the edge on a host whose id an interrupted Add has reserved. It takes that out of the list, to be added again.
func (l *List) resumeIntent(host string) (edge config.EdgeAddresses, found bool) {
	var begun intent
	text, err := os.ReadFile(l.intentPath())
	if err != nil || json.Unmarshal(text, &begun) != nil || config.Host(begun.Binary) != host {
		return edge, false
	}
	for place, e := range l.Cluster.Edges {
		if (intent{e.Name, e.Binary}) == begun {
			l.Cluster.Edges = slices.Delete(slices.Clone(l.Cluster.Edges), place, place+1)
			return e, true
		}
	}
	return edge, false
}
