package admin

import (
	"encoding/json"
	"errors"
	"time"

	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/directory"
)

// A FolderCommand tells the audit trail of a command that has done its work in an operator's folder. Only the first group takes one.
type FolderCommand struct {
	Line    []string  `json:"line"`  // its name, arguments and flags
	Began   time.Time `json:"began"` // by its own machine's clock
	Outcome string    `json:"outcome"`
	// Names begins the list of names that it has read, which had NameCount.
	Names     []string `json:"names,omitempty"`
	NameCount int      `json:"name_count,omitempty"`
	// Register, if it is set, also goes into the directory.
	Register *RegisterEnd `json:"register,omitempty"`
}

// SetNames keeps as much of a list as an audit record shows.
func (c *FolderCommand) SetNames(names []string) {
	if c.Names, c.NameCount = names, len(names); len(names) > wholeList {
		c.Names = names[:listStart]
	}
}

// Decision returns the command's changes to the directory.
func (c *FolderCommand) Decision() []directory.Change {
	if c.Register == nil {
		return nil
	}
	value, _ := json.Marshal(c.Register)
	return []directory.Change{{Verb: directory.Set, Key: directory.Register.Key(c.Register.Copy), Value: string(value)}}
}

func (c *FolderCommand) validate() (err error) {
	if len(c.Line) == 0 {
		return errors.New("the record names no command")
	}
	for _, change := range c.Decision() {
		err = errors.Join(err, directory.Fact{Key: change.Key, Value: change.Value, Stamp: 1}.Validate())
	}
	return err
}

// A RegisterEnd is the last grant in one copy of the authority's register.
type RegisterEnd struct {
	Copy      string  `json:"copy"` // drawn at random
	Folder    string  `json:"folder"`
	Name      string  `json:"name"`
	Issued    uint64  `json:"issued"`
	Authority pki.Pin `json:"authority"` // the newest that the folder had
}

// Is reports whether g is that grant.
func (e RegisterEnd) Is(g registry.Grant) bool { return g.Name == e.Name && g.Issued == e.Issued }

// RegisterEnds returns those that the directory has.
func (d Directory) RegisterEnds() (ends []RegisterEnd) {
	for _, f := range d.Facts {
		var e RegisterEnd
		if _, isEnd := directory.Register.Name(f.Key); isEnd && json.Unmarshal([]byte(f.Value), &e) == nil {
			ends = append(ends, e)
		}
	}
	return ends
}
