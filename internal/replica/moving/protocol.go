// Package moving brings a replica to a new machine while the old one still serves.
//
// The new machine first copies the committed log from a backup, and is no replica yet:
// it has no vote, and nobody counts on it. When it has caught up it asks the primary to
// shut the old machine out. It then rejoins as a replica with an old disk does, and lacks
// only the last moments. Its disk is not whole until then, since the old machine may have
// acknowledged entries that it has not copied.
//
// Several replicas of a group may copy at once, each from its own old machine if it can.
// They take over one at a time, and the primary gives the turns.
package moving

import (
	"encoding/gob"
	"io"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// pieceBytes is about the most that one answer carries.
const pieceBytes = 2 << 20

// A want is what a request asks for, beside the State that every answer has.
type want uint8

const (
	wantState      want = iota
	wantEntries         // from Op
	wantCheckpoint      // that of Op, or the newest for 0, from Offset
	wantTakeOver        // of the primary
	wantNext            // the piece after the last that this connection carried
)

type request struct {
	Want   want
	Op     vsr.Op
	Offset int64
	Since  uint64 // of the asker's move
	// Address is where its peers will dial the asker. Version 0.3.0 gives none.
	Address string
}

// following returns the request for the piece after the one that answered r.
func (r request) following(a *answer) request {
	if r.Want == wantEntries {
		r.Op += vsr.Op(len(a.Entries))
	} else if len(a.Chunk.Data) > 0 {
		r.Op, r.Offset = a.Chunk.Op, r.Offset+int64(len(a.Chunk.Data))
	}
	return r
}

type answer struct {
	State
	ShutOut bool   // the old machine is
	Refusal string // why the request was not granted
	Entries [][]byte
	Chunk   vsr.Chunk
}

// State is what a replica says of itself to one that is moving.
type State struct {
	Serving bool
	View    vsr.View
	Primary int // -1 if it knows of none
	// The log is committed through Applied, and retained from Keep.
	Applied, Checkpoint, Keep vsr.Op
	Book                      []byte // where the replicas are
}

// A line carries requests, and their answers in the same order.
type line struct {
	*gob.Encoder
	*gob.Decoder
}

func newLine(conn io.ReadWriter) line { return line{gob.NewEncoder(conn), gob.NewDecoder(conn)} }
