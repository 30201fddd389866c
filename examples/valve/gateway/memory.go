package main

import (
	"fmt"
	"hash/fnv"
	"slices"

	"corvale.example/harrowgate/client"
)

// maxViews is how many views a memory tells apart.
const maxViews = 16

// maxWrites is how many of the last commands it knows by their senders' numbers.
const maxWrites = 16

// A memory knows which commands have been dealt with. A commit number alone would do, until the cluster goes back in
// time. The restored log may then end in commands that a later primary had replaced, whose numbers went to others.
// So it also keeps the last command of each recent view, since one view never uses a number twice.
type memory struct {
	Command uint64 `json:"command"` // the commands through this commit number have run, or never will
	Views   []view `json:"views,omitempty"`
	// Before is the commit number through which the commands' views are not known.
	Before uint64 `json:"before,omitempty"`
	// Trusted is the last client.Record.Uncertain number of a command that has run.
	Trusted uint64 `json:"trusted,omitempty"`
	// Writes has the last commands. Two histories can each have a copy of one, under different numbers.
	Writes []write `json:"writes,omitempty"`
}

// A write is a command as its sender numbered it. A later command of the same history has a higher offset.
type write struct {
	Sum    uint64 `json:"sum"`
	Offset uint64 `json:"offset"`
}

func writeOf(r *client.Record) write {
	sum := fnv.New64a()
	fmt.Fprintf(sum, "%q %d %d %q %q", r.Credential, r.Session, r.Request, r.Topic, r.Payload)
	return write{sum.Sum64(), r.Offset}
}

type view struct {
	ID   uint64 `json:"id"`
	Last uint64 `json:"last"`
}

type verdict int

const (
	isNew verdict = iota
	isRepeat
	// isOvertaken: the cluster that this gateway last heard had dropped it, and a later command has run.
	// That may have been its sender's repeat, so to run it now could run it twice, or undo the later one.
	isOvertaken
)

func (m *memory) judge(command *client.Record) verdict {
	at := slices.IndexFunc(m.Views, func(v view) bool { return v.ID == command.View })
	switch earlier := command.Commit <= m.Command; {
	case earlier && (command.View == 0 || len(m.Views) == 0 || command.Commit <= m.Before):
		return isRepeat
	case at >= 0 && command.Commit <= m.Views[at].Last:
		return isRepeat
	case earlier:
		return isOvertaken
	}
	this := writeOf(command)
	if command.Session != 0 && slices.ContainsFunc(m.Writes, func(w write) bool { return w.Sum == this.Sum && this.Offset <= w.Offset }) {
		return isRepeat
	}
	// A last command that is after the shared part, and not of this one's view, is of a branch that lacked this one.
	inLastView := at >= 0 && at == len(m.Views)-1
	if shared, uncertain := command.Uncertain(); uncertain && m.Command > shared && !inLastView && m.Trusted != shared {
		return isOvertaken
	}
	return isNew
}

// add notes a command that judge has called new.
func (m *memory) add(command *client.Record) {
	switch last := len(m.Views) - 1; {
	case command.View == 0:
		m.Views = nil
	case last >= 0 && m.Views[last].ID == command.View:
		m.Views[last].Last = command.Commit
	default:
		if last < 0 {
			m.Before = m.Command
		} else if len(m.Views) == maxViews {
			m.Before, m.Views = m.Views[0].Last, m.Views[1:]
		}
		m.Views = append(m.Views, view{command.View, command.Commit})
	}
	if shared, uncertain := command.Uncertain(); uncertain {
		m.Trusted = shared
	}
	m.Command, m.Writes = command.Commit, append(m.Writes[max(0, len(m.Writes)+1-maxWrites):], writeOf(command))
}
