package folders

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
)

// earlierFile, beside a successor's authority's key, tells "restore finish" of its parent's earlier successors.
const earlierFile = "earlier-successors.json"

// An EarlierSuccessor replaced a cluster's parent first, and may have made consumers and set limits of its own.
type EarlierSuccessor struct {
	Folder    string      `json:"folder"`
	Histories []config.ID `json:"histories"`
	// NamesUnknown says that neither its folder nor a backup showed its names.
	NamesUnknown bool `json:"names_unknown,omitempty"`
}

type earlierNote struct {
	For        []config.ID        `json:"for"` // the histories that the cluster began with
	Successors []EarlierSuccessor `json:"successors"`
}

// NoteEarlierSuccessors saves a list of them, if there are any.
func NoteEarlierSuccessors(c config.Cluster, earlier []EarlierSuccessor) error {
	if len(earlier) == 0 {
		return nil
	}
	text, _ := json.Marshal(earlierNote{c.Histories(), earlier})
	return config.WritePrivate(c.AuthorityFile(earlierFile), text)
}

// EarlierSuccessors returns that list, unless the group has gone back in time again since.
func EarlierSuccessors(c config.Cluster, group int) ([]EarlierSuccessor, error) {
	file := c.AuthorityFile(earlierFile)
	var note earlierNote
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &note)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	if !slices.Contains(note.For, c.History(group)) {
		return nil, nil
	}
	return note.Successors, nil
}
