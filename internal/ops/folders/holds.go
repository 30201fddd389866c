package folders

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/archived"
)

// owedHoldsFile is in the folder of a cluster that was made from another, until all of its holds are stored.
const owedHoldsFile = "owed-holds.json"

// An OwedHold is one that a group has yet to store. Until then that store's own backup may delete records which the group needs.
type OwedHold struct {
	Group  int             `json:"group"`
	Store  string          `json:"store"`
	Claims archived.Claims `json:"claims"`
}

// OwedHolds returns a cluster's.
func OwedHolds(c config.Cluster) (owed []OwedHold, _ error) {
	file := filepath.Join(c.Dir, owedHoldsFile)
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(text, &owed)
	}
	if err != nil {
		return nil, fmt.Errorf("%s lists the holds that this cluster has yet to store in an archive, and cannot be read: %w", file, err)
	}
	return owed, nil
}

// SaveOwedHolds replaces them.
func SaveOwedHolds(c config.Cluster, owed []OwedHold) error {
	file := filepath.Join(c.Dir, owedHoldsFile)
	if len(owed) == 0 {
		return os.RemoveAll(file)
	}
	text, _ := json.MarshalIndent(owed, "", "  ")
	return config.WritePrivate(file, append(text, '\n'))
}
