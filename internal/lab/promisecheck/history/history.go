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
	Header        Header
	Calls         []Call
	Answers       []Answer
	Handed        []Handed
	Outcomes      []Outcome
	Records       []Record
	Readings      []Reading
	Inspections   []Inspection
	Positions     []Position
	Tables        []Table
	Accesses      []Access
	Faults        []Fault
	Packets       []Packet
	Puts          []Put
	Tags          []Tag
	Damages       []Damage
	Commands      []Command
	Settings      []Setting
	Reopenings    []Reopening
	StaleCommits  []StaleCommit
	Messages      []Message
	Wills         []Wills
	Resumptions   []Resumption
	Subscriptions []Subscription
	Shifts        []Shift
	Discards      []Discard
	OldTickets    []OldTicket
	Orders        []Order
	Hearings      []Hearing
	End           *End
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
	Skew     time.Duration // how far the cluster's clock may be from the recorder's
	Reissued []string      // credentials that were issued again, with no word about their rights
}

// Clock returns a time of the record in Unix milliseconds.
func (h *Header) Clock(t Time) int64 { return h.Start.Add(t).UnixMilli() }

// A Write stands for a topic and a payload.
type Write struct {
	ID        string // unique in the run, and the payload's first line
	Topic     string
	Sum       uint64 // the protocol's checksum
	Forbidden bool   `json:",omitzero"` // the credential has no right to the topic
	Tag       uint64 `json:",omitzero"`
	Deadline  int64  `json:",omitzero"` // in Unix milliseconds
	Payload   []byte `json:"-"`
}

// The tenures that a registration may ask for.
const (
	Lease = iota
	Yield
	LeaseOrYield
)

// A Call is a request sent without the client library. It is a registration if
// it has a nonce, a close if it says so, and otherwise a submit or keep-alive.
type Call struct {
	ID         int
	At         Time
	Credential string
	HTTP       bool    `json:",omitzero"`
	Format2    bool    `json:",omitzero"` // on a connection that chose harrowgate/2, or in a datagram
	Datagram   bool    `json:",omitzero"`
	Close      bool    `json:",omitzero"`
	Quiet      bool    `json:",omitzero"`
	Session    uint64  `json:",omitzero"`
	Nonce      string  `json:",omitzero"`
	Since      uint64  `json:",omitzero"`
	Window     int     `json:",omitzero"`
	Tenure     int     `json:",omitzero"`
	AsksTag    bool    `json:",omitzero"`
	Finished   string  `json:",omitzero"`
	First      uint64  `json:",omitzero"`
	Writes     []Write `json:",omitzero"`
	// Probe marks writes that must never run: their numbers are taken, or their
	// session has ended, is another credential's or does not exist, or their
	// datagram has the wrong time.
	Probe bool `json:",omitzero"`
	// Barred says why the certificate was no longer valid when the call was made.
	Barred string `json:",omitzero"`
}

// The reasons for which a call is Barred.
const (
	Revoked = "revoked"
	Expired = "expired"
)

// ShutOut is the Result of an answer that refuses the certificate.
const ShutOut = "shut_out"

// An Answer is in the binary protocol's terms, whichever way it came.
type Answer struct {
	// Call is the earliest call on the connection that it fits, since the protocol
	// lets any of them be answered more than once. It is 0 if there is none.
	Call    int
	At      Time
	Result  string
	Session uint64   `json:",omitzero"`
	Commit  uint64   `json:",omitzero"`
	Flags   uint8    `json:",omitzero"` // of a frame
	Receipt *Receipt `json:",omitzero"`
	LastTag *LastTag `json:",omitzero"`
	First   uint64   `json:",omitzero"` // the request that the first reply is for
	Replies []Reply  `json:",omitzero"`
	Status  int      `json:",omitzero"` // of an HTTPS answer
	Word    string   `json:",omitzero"` // an HTTPS answer's own result, or an error's text
}

// The flags of an answer.
const (
	FlagNonce   = 2
	FlagKnown   = 4
	FlagYielded = 16
	FlagEnded   = 32
	FlagLastTag = 128

	ReleasedFlags = 15 // all that the first release has
)

// Live reports whether the answer says that the session took the call.
func (a *Answer) Live() bool { return a.Result == "ok" || a.Result == "registered" }

// A LastTag is the tag of a credential's latest record that has one.
type LastTag struct {
	Tag, Commit uint64
	Forgotten   bool `json:",omitzero"`
}

// A Reply is the answer to one write.
type Reply struct {
	Result string
	Commit uint64 `json:",omitzero"`
	Offset uint64 `json:",omitzero"`
}

// The causes of a refusal, which its reply gives as the offset.
const (
	NoRight     = 1
	TooLate     = 3
	TimeUnknown = 4
	TooSlow     = 5
)

// Ran reports whether the reply says that the write took effect.
func (r Reply) Ran() bool {
	return r.Result == "applied" || r.Result == "replayed" || r.Result == "already_applied"
}

// Final reports whether the reply says that the write has used up its number.
func (r Reply) Final() bool { return r.Ran() || r.Result == "refused" }

// A Receipt is what the cluster says of an ended session.
type Receipt struct {
	Session uint64 `json:",omitzero"` // HTTPS does not give it
	Through uint64
	Digest  uint64
	Refused []uint64         `json:",omitzero"`
	Replies map[uint64]Reply `json:",omitzero"` // the kept ones, by request
}

// Handed is a write given to the client library.
type Handed struct {
	At         Time
	Credential string
	Write      Write
	Outbox     bool `json:",omitzero"`
	Leases     bool `json:",omitzero"` // its client is not willing to yield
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
	Late      bool   `json:",omitzero"`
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
	Time       int64  // in Unix milliseconds
	Tag        uint64 `json:",omitzero"`
}

// A Reading claims to be every record above After, up to Through.
type Reading struct {
	Reader  string
	Asked   Time
	After   uint64
	Since   int64 `json:",omitzero"` // records of an earlier time are left out
	Through uint64
	Header  uint64 `json:",omitzero"` // where to resume if an HTTPS answer breaks before its first line
	Records []int  // indexes into History.Records
	Fresh   bool   `json:",omitzero"` // it must hold every write acknowledged before Asked
	Final   bool   `json:",omitzero"` // one replica's whole log, after the load
	Follows bool   `json:",omitzero"` // a consumer that read from the start until it had all, or the settling time was up
	// CaughtUp marks a consumer that began at Asked, and said at Through that it had caught up.
	CaughtUp bool `json:",omitzero"`

	// The rest is for a reading made after the log was released.
	Released  bool   `json:",omitzero"`
	Prefix    string `json:",omitzero"` // within the run's
	Unread    bool   `json:",omitzero"` // no named position has passed a record of the prefix
	Truncated bool   `json:",omitzero"` // the answer, in place of records
	Gone      bool   `json:",omitzero"` // the answer said that some of the prefix had been released

	// Remade marks a reading of Prefix under a position that was deleted, and made anew after
	// the release. If it is Truncated, that came after its records.
	Remade string `json:",omitzero"`
	Kept   string `json:",omitzero"` // a prefix whose records no position has passed
}

// The positions that a Remade reading can come from.
const (
	OfOld = "old"
	OfNew = "new"
)

// A StaleCommit is a running consumer's commit, after its position was deleted and made anew.
type StaleCommit struct {
	Before, After uint64 // where the new position stood
	Error         string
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

// Hog names the Fault in which other gateways lease every slot, and take no turns.
const Hog = "hog"

// A Fault is one that the recorder applied and healed.
type Fault struct {
	Name     string
	Detail   string
	From, To Time
	// Outage, if not zero, is a span in which no replica ran.
	Outage [2]Time `json:",omitzero"`
	// Hardship, if not zero, is a span in which others held every slot or an edge was of
	// no use. It lasted until all gateways that yield had been served, or for a minute.
	Hardship [2]Time `json:",omitzero"`
	// Stuck says what did not happen that the documents promise.
	Stuck string `json:",omitzero"`
}

// The kinds of Packet.
const (
	Request   = "request"
	Copy      = "copy"      // of a request that its edge has answered
	Elsewhere = "elsewhere" // the same, sent to another edge
	Damaged   = "damaged"
	Untimely  = "untimely" // its time is far behind or ahead
)

// A Packet is one datagram, and what came back.
type Packet struct {
	At    Time
	Kind  string
	Sent  int      // bytes
	Bytes int      `json:",omitzero"`
	Got   []string `json:",omitzero"` // "hint", "bare", "frame", or what is wrong with it
}

// A Put is one try of a write in one HTTPS call.
type Put struct {
	At, Answered Time // Answered is 0 if it was not
	Credential   string
	Write        Write
	Reused       bool    `json:",omitzero"` // its nonce belongs to another write
	Barred       string  `json:",omitzero"`
	Status       int     `json:",omitzero"`
	Result       string  `json:",omitzero"`
	Commit       uint64  `json:",omitzero"`
	Offset       uint64  `json:",omitzero"`
	Through      *uint64 `json:",omitzero"`
}

// A Tag is what the library gave as its credential's last applied tag, just after a reboot.
type Tag struct {
	Asked      Time
	Credential string
	Tag        uint64
}

// A Damage was done to an outbox while its gateway was off, or is one that the library reported.
type Damage struct {
	At         Time
	Credential string
	Kind       string
}

// The kinds of Damage.
const (
	FlippedBit = "flipped bit"
	LostPage   = "lost page" // one of the first two
	CutShort   = "cut short"
	LostWrite  = "reported a lost write"
)

// The names of a Command.
const (
	Publish = "publish --resume"
	Revoke  = "credential revoke"
	Wait    = "status --wait"
)

// A Command is one run of the harrowgate command.
type Command struct {
	At   Time
	Name string
	OK   bool // it exited with 0
	// Obstacle, if set, is what the recorder had arranged, and held throughout, so that it must fail.
	Obstacle   string  `json:",omitzero"`
	Credential string  `json:",omitzero"`
	Writes     []Write `json:",omitzero"` // its input
}

// A Setting is a limit as an operator's command showed it. The recorder only ever
// asks for higher values, one command at a time.
type Setting struct {
	At    Time
	Shown uint64
}

// A Reopening is a position that was deleted and opened again, after a first call to
// delete it had gone unanswered. It is looked at when the faults are over.
type Reopening struct {
	Name      string
	Abandoned Time // that first call
	Result    string
}

// End closes a record that is complete.
type End struct {
	At        Time
	Datagrams uint64   // that the library sent
	Problems  []string // what the recorder's clients could not do
}
