// Package history is the record of a run: what clients sent and got back, the
// faults, and what readers saw. It holds observations and no judgements.
package history

import "time"

// Time is how long after the start of the run something happened, on the
// recorder's monotonic clock. A call is stamped before it is sent and an answer
// after it arrives, so "answer before call" in the record is so in fact.
type Time = time.Duration

// A History is a whole record.
type History struct {
	Header      Header
	Calls       []Call
	Answers     []Answer
	Handed      []Handed
	Outcomes    []Outcome
	Records     []Record
	Readings    []Reading
	Inspections []Inspection
	Positions   []Position
	Tables      []Table
	Accesses    []Access
	Faults      []Fault
	End         *End
}

// A Header describes the cluster and the run.
type Header struct {
	Version  int
	Start    time.Time // by the recorder's wall clock
	Seed     uint64
	Prefix   string // of every topic of the run
	Replicas int
	Slots    int
	Lease    time.Duration
}

// A Write stands for a topic and a payload.
type Write struct {
	ID        string // unique in the run, and the payload's first line
	Topic     string
	Sum       uint64 // the protocol's checksum
	Forbidden bool   `json:",omitzero"` // the credential has no right to the topic
	Payload   []byte `json:"-"`
}

// A Call is a request sent without the client library. It is a registration if
// it has a nonce, a close if it says so, and otherwise a submit or keep-alive.
type Call struct {
	ID         int
	At         Time
	Credential string
	HTTP       bool    `json:",omitzero"`
	Close      bool    `json:",omitzero"`
	Quiet      bool    `json:",omitzero"`
	Session    uint64  `json:",omitzero"`
	Nonce      string  `json:",omitzero"`
	Since      uint64  `json:",omitzero"`
	Window     int     `json:",omitzero"`
	Finished   string  `json:",omitzero"`
	First      uint64  `json:",omitzero"`
	Writes     []Write `json:",omitzero"`
	// Probe marks writes that must never run: their numbers are taken, or their
	// session has ended, is another credential's or does not exist.
	Probe bool `json:",omitzero"`
}

// An Answer is in the binary protocol's terms, whichever way it came.
type Answer struct {
	// Call is the earliest identical call on the connection, since the protocol
	// lets any of them be answered more than once. It is 0 if there is none.
	Call     int
	At       Time
	Result   string
	Session  uint64   `json:",omitzero"`
	Commit   uint64   `json:",omitzero"`
	Pressure bool     `json:",omitzero"`
	Receipt  *Receipt `json:",omitzero"`
	Replies  []Reply  `json:",omitzero"`
	Status   int      `json:",omitzero"` // of an HTTPS answer
	Word     string   `json:",omitzero"` // an HTTPS answer's own result, or an error's text
}

// A Reply is the answer to one write.
type Reply struct {
	Result string
	Commit uint64 `json:",omitzero"`
	Offset uint64 `json:",omitzero"`
}

// Ran reports whether the reply says that the write took effect.
func (r Reply) Ran() bool {
	return r.Result == "applied" || r.Result == "replayed" || r.Result == "already_applied"
}

// Final reports whether the reply says that the write has used up its number.
func (r Reply) Final() bool { return r.Ran() || r.Result == "refused" }

// A Receipt is what the cluster says of an ended session.
type Receipt struct {
	Through uint64
	Digest  uint64
	Refused []uint64 `json:",omitzero"`
}

// Handed is a write given to the client library.
type Handed struct {
	At         Time
	Credential string
	Write      Write
	Outbox     bool `json:",omitzero"`
}

// The results of an Outcome.
const (
	Ran        = "ran"
	DidNotRun  = "did_not_run"
	MayHaveRun = "may_have_run"
	Unknown    = "unknown" // may have run, because the cluster could not tell
)

// An Outcome is what the client library said of a write.
type Outcome struct {
	At        Time
	ID        string
	Result    string
	Commit    uint64 `json:",omitzero"`
	Offset    uint64 `json:",omitzero"`
	Session   uint64 `json:",omitzero"`
	Request   uint64 `json:",omitzero"`
	ReplyLost bool   `json:",omitzero"`
	Recovered bool   `json:",omitzero"` // found in the outbox after a reboot
	Error     string `json:",omitzero"`
}

// A Record is one that some reader saw. Identical sightings share one.
type Record struct {
	Commit     uint64
	Offset     uint64
	Session    uint64
	Request    uint64
	Credential string
	Topic      string
	ID         string
	Sum        uint64
}

// A Reading claims to be every record above After, up to Through.
type Reading struct {
	Reader  string
	Asked   Time
	After   uint64
	Through uint64
	Records []int // indexes into History.Records
	Fresh   bool  `json:",omitzero"` // it must hold every write acknowledged before Asked
	Final   bool  `json:",omitzero"` // one replica's whole log, after the load
	Follows bool  `json:",omitzero"` // a consumer that read from the start until it had all, or the settling time was up
}

// An Inspection is one replica's view of a credential.
type Inspection struct {
	At         Time
	Credential string
	Replica    int
	Commit     uint64
	Session    uint64 // 0 if it has none
	Nonce      string
}

// A Position is an acknowledged opening or raising of the run's named position.
// They are made one at a time.
type Position struct {
	Raised  uint64 // what it was raised to; 0 for an opening
	Commit  uint64
	Highest uint64 `json:",omitzero"` // that any call has asked for, answered or not
}

// A Table is one replica's status.
type Table struct {
	Replica  int
	Sessions int
	Status   string
	View     uint64
	Whole    bool
	Commit   uint64
	Digest   string
	Final    bool `json:",omitzero"` // after the load, and time to heal
}

// Healed reports whether the replica serves, with a whole disk.
func (t Table) Healed() bool { return t.Status == "normal" && t.Whole }

// An Access is whether one node shut a credential out, after the load.
type Access struct {
	Credential string
	Node       string
	Revoked    bool // a revocation was acknowledged; otherwise none was tried
	Refused    bool
}

// A Fault is one that the recorder applied and healed.
type Fault struct {
	Name     string
	Detail   string
	From, To Time
	// Outage, if not zero, is a span in which no replica ran.
	Outage [2]Time `json:",omitzero"`
	// Stuck says what did not happen that the documents promise.
	Stuck string `json:",omitzero"`
}

// End closes a record that is complete.
type End struct {
	At       Time
	Problems []string // what the recorder's clients could not do
}
