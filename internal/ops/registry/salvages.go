package registry

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"corvale.example/harrowgate/internal/ops/config"
)

// SalvagesFile lists the salvages that were made from this folder, each as a word, a tab and JSON.
// It lies beside the authority's key, so that it is backed up with that.
const SalvagesFile = "salvages.txt"

// A Salvage is where a salvaged history left the one that it was made from.
type Salvage struct {
	Group  int    `json:"group"`
	First  uint64 `json:"first"`  // the lowest position that only the new history has
	Shared uint64 `json:"shared"` // the last commit number that both have
	// Folder is the successor's, if that is a whole cluster. Only the first group's record has it.
	Folder string `json:"folder,omitempty"`
	// Successor is its id, if the operator said that it replaces this cluster.
	Successor *config.ID `json:"successor,omitempty"`
	// Cluster is the id of a successor that is a whole cluster, in each group's record. Version 0.5.0 left it out.
	Cluster *config.ID `json:"cluster,omitempty"`
}

// RecordSalvage adds a salvage to the folder's list, durably.
func (folder Folder) RecordSalvage(s Salvage) error {
	text, _ := json.Marshal(s)
	return appendLines(folder.file(SalvagesFile), func(out io.Writer) { fmt.Fprintf(out, "salvage\t%s\n", text) })
}

// Salvages returns those that the folder has recorded, of all groups, oldest first.
func (folder Folder) Salvages() (salvages []Salvage, err error) {
	file := folder.file(SalvagesFile)
	text, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for line := range strings.Lines(string(text)) {
		if strings.TrimSpace(line) == "" || !strings.HasSuffix(line, "\n") && !isWhole([]byte(line)) { // cut short, by a salvage that did not finish
			continue
		}
		var s Salvage
		if _, text, _ := strings.Cut(line, "\t"); json.Unmarshal([]byte(text), &s) != nil {
			return nil, fmt.Errorf("%s: the line %q %w", file, line, errDamagedLine)
		}
		salvages = append(salvages, s)
	}
	return salvages, err
}
