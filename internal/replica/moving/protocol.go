// Package moving brings a group's log to new machines while the old ones still serve.
//
// A [Follower] copies the committed log from a [Source], and then keeps a node up to date that applies it.
// That node has no vote, and nobody counts on it. What ends this is the follower's [Goal].
//
// In a [Move] it asks the primary to shut one old machine out, and rejoins as a replica with an
// old disk does. Its disk is not whole until then, since the old machine may have acknowledged
// entries that it has not copied. Several replicas of a group may copy at once, each from its own
// old machine if it can. They take over one at a time, and the primary gives the turns.
//
// In a [Fork] a whole new lineup takes over at one entry: see package lineup.
package moving

import (
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/lineup"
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
	wantFork            // of the primary
	wantRetirement
	wantWithdrawal // of the primary; later answers on that connection say whether it is proved
)

type request struct {
	Want   want
	Op     vsr.Op
	Offset int64
	Since  uint64 // of the asker's move
	// Archived says that a tap wants the entries even if only the archive has them.
	Archived bool
	// Heir, unless it is 0, is the lineup whose fork the asker has yet to reach.
	Heir vsr.Lineup
	// Address is where its peers will dial the asker.
	Address   string
	Offer     lineup.Offer // for wantFork and wantWithdrawal
	Successor string       // for wantRetirement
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
	ShutOut  bool   // the old machine is
	Unforked bool   // no fork had begun the asker's lineup when it withdrew
	Refusal  string // why the request was not granted
	Entries  [][]byte
	Chunk    vsr.Chunk
}

// lendFork has a replica that has reached its lineup's fork serve a peer that has not, since all entries through the fork are
// committed. The old replicas may have restarted before they learned that, and cannot lend the last of them.
func (s *State) lendFork(heir vsr.Lineup) {
	if heir != 0 && s.View.Lineup() == heir && s.Current == heir && !s.Elected {
		s.Serving, s.Ended, s.Primary = true, true, -1
	}
}

// State is what a replica says of itself to a follower.
type State struct {
	Serving bool
	View    vsr.View
	Primary int // -1 if it knows of none
	// The log is committed through Applied, and retained from Keep.
	Applied, Checkpoint, Keep vsr.Op
	Archived                  archived.Claims // the entries that it reads from the archive
	Book                      []byte          // where the replicas are
	Clock                     clock.Count
	LogRate                   int64   // as in health.Status
	WritesWait                bool    // likewise
	Away                      vsr.Set // the peers that nobody hears

	Current, Next, Given vsr.Lineup // as in lineup.State
	Fork                 vsr.Fork   // likewise
	Elected              bool       // its own lineup has had a primary
	Ended                bool       // it has lent all that it ever will, at Applied
	SplitOff             bool       // the asker's lineup has become another group
	Since                uint64     // of the plan that has the number of the asker's lineup, or 0 if that is not known
}
