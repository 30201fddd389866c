// Package record defines what each part of a drill writes down. A run leaves one record
// for each shard and witness and one for its observer, and the audit and the report need nothing else.
package record

import (
	"time"

	"corvale.example/harrowgate/internal/lab/scenario"
)

// Window is the span of due times over which latencies are reported.
const Window = 10 * time.Second

// Record is one file. It holds a Shard, an Observer or a Witness.
type Record struct {
	Format   int
	Run      Run
	Ended    time.Duration // all times count from Run.Start
	Shard    *Shard        `json:",omitempty"`
	Observer *Observer     `json:",omitempty"`
	Others   []*Observer   `json:",omitempty"` // of further logs, if one process watched several
	Witness  *Witness      `json:",omitempty"`
}

// Run is what all the records of a run have in common.
type Run struct {
	Name      string // of the scenario
	Text      string // the scenario file
	Overrides scenario.Overrides
	Cluster   string
	Start     time.Time
}

// Scenario parses the run's scenario and applies its overrides.
func (r *Run) Scenario() (*scenario.Scenario, error) {
	s, err := scenario.Parse([]byte(r.Text))
	if err != nil {
		return nil, err
	}
	return s.With(r.Overrides)
}

// Shard is what one share of the fleet sent and was told.
type Shard struct {
	Index, Of int
	Groups    []Group
	Devices   DeviceList  // those that made no write may be left out
	Listeners []Listeners `json:",omitempty"`
	Orders    []Orders    `json:",omitempty"`
	Frontier  Frontier
	Frontiers []Frontier `json:",omitempty"` // in its place, by log, if there are several
	Acked     Instants   `json:",omitempty"` // when acknowledgements arrived, in a record that has no Frontier
	Seconds   []Second
	Traffic   Traffic
	Behind    Histogram // how late the shard's own timers ran
	CPU       time.Duration
	PeakBytes uint64   `json:",omitempty"` // of resident memory
	Warm      *Warm    `json:",omitempty"`
	Findings  Findings `json:",omitempty"`
}

// Warm counts the gateways of a warm run that were not whole clients.
type Warm struct {
	Gateways int `json:"gateways"`
	// Written is how many of them had a write acknowledged before the run.
	Written int `json:"written_before"`
	// MostAwake is the most that were awake at once. Over several shards it is the sum of each one's most.
	MostAwake int `json:"most_awake"`
	// WokenLate counts the times that one had to wait for another to fall asleep.
	WokenLate int `json:"woken_late"`
	// DialsNotMade counts the connections that they wanted while their shard had no socket to spare.
	DialsNotMade int `json:"dials_not_made"`
}

// Add adds o to w.
func (w *Warm) Add(o *Warm) {
	w.Gateways += o.Gateways
	w.Written += o.Written
	w.MostAwake += o.MostAwake
	w.WokenLate += o.WokenLate
	w.DialsNotMade += o.DialsNotMade
}

// Group holds one group's waits. Writes due in the warm-up are left out.
type Group struct {
	Windows     []Latencies   // by due time
	LongestWait time.Duration // Forever if some wait never ended
	// Counted from a gateway's return from an outage, disconnect or reboot with writes waiting.
	FirstAck, Backlog Histogram
}

// Latencies are the two latencies of the scenario format. Done is from the start of a write's window to its acknowledgement.
type Latencies struct{ Due, Ready, Done Histogram }

// Second is one second of the run, for all groups.
type Second struct {
	Acked uint64    // acknowledgements that arrived in it
	Ready Histogram // of the writes due in it, coarsely
}

// Traffic counts what the gateways' clients did.
type Traffic struct {
	Messages, Bytes uint64 // sent by either end, lost ones included
	Connections     uint64
	FailedDials     uint64
	Datagrams       uint64 // of Messages
	Registrations   uint64
	Refusals        uint64
	SessionsLost    uint64
	Retransmits     uint64
	EndsChecked     uint64 // sessions taken from a gateway, whose idle time was compared with the lease
}

// Add adds o to t.
func (t *Traffic) Add(o Traffic) {
	t.Messages += o.Messages
	t.Bytes += o.Bytes
	t.Connections += o.Connections
	t.FailedDials += o.FailedDials
	t.Datagrams += o.Datagrams
	t.Registrations += o.Registrations
	t.Refusals += o.Refusals
	t.SessionsLost += o.SessionsLost
	t.Retransmits += o.Retransmits
	t.EndsChecked += o.EndsChecked
}

// Outcome is how a write ended, if not with a reply.
type Outcome string

// The outcomes. ReplyLost is an acknowledgement, given on the strength of a receipt.
const (
	ReplyLost Outcome = "reply_lost"
	Rejected  Outcome = "rejected"
	Unknown   Outcome = "unknown"
	Abandoned Outcome = "abandoned"
	Pending   Outcome = "pending"
)

// Device is what one gateway or clone was told. Each write outside the exceptions had a reply.
type Device struct {
	ID         scenario.ID
	Writes     uint64
	Replies    uint64      // the sum of the replies' hashes
	Marks      uint64      // the sum of their marks
	LastCommit uint64      // of the replies
	Exceptions []Exception `json:",omitempty"` // ascending
}

// Exception is a run of writes that ended alike.
type Exception struct {
	From, Count uint64
	Outcome     Outcome
}

// Observer is what the replicas and consumers held of one log. A cluster has a log for each
// of its replication groups; in this package a group is always one of the scenario's.
type Observer struct {
	Index, Of  int    `json:",omitempty"` // which log, if there are several
	After, End uint64 // the commit numbers that the run lies between
	Unread     uint64 // how many of the last of them no replica was read for
	NoPrimary  bool   // none answered at the end, so the run may have gone on past End
	Stored     StoredList
	Groups     []Sequence // every group's records
	Replicas   []Replica
	Rereads    []Replica `json:",omitempty"` // of those that were away, after the run
	Log        *Replica  `json:",omitempty"` // the observer's one reading, if it left Replicas and Rereads to witnesses
	Away       []bool    `json:",omitempty"` // with Log: by replica, whether it was ever seen not serving
	Consumers  []Consumer
	Heard      []Heard `json:",omitempty"` // by group, if the scenario has listeners
	OutOfOrder uint64  // pairs of one device's consecutive writes to one topic
	Table      Table
	Samples    []Sample
	Lags       [][]time.Duration `json:",omitempty"` // by second and replica: the worst, or NotServing
	Down       []int             `json:",omitempty"` // the replicas that were not serving at the end
	Faults     []Fault           `json:",omitempty"`
	Changes    []Change          `json:",omitempty"`
	Usage      []Process         `json:",omitempty"`
	Edges      int
	CPU        time.Duration
	PeakBytes  uint64   `json:",omitempty"` // of its process's resident memory
	Findings   Findings `json:",omitempty"`
}

// Witness is what one replica held, when the observer did not read it.
type Witness struct {
	Log        int    `json:",omitempty"` // the Index of its observer
	After, End uint64 // as the observer's
	Replica    Replica
	Rereads    []Replica `json:",omitempty"`
}

// NotServing is the lag of a replica that did not report as serving.
const NotServing time.Duration = -1

// AnyReplica is the Index of a reading that moved between replicas.
const AnyReplica = -1

// Stored is the records of one device.
type Stored struct {
	ID      scenario.ID
	Replies uint64 // the sum of the hashes of the replies that the records call for
	Marks   []byte `json:",omitempty"` // by write number: the reply's mark, or 0 if there is no record
	Count   uint64 `json:",omitempty"` // in place of Marks: the writes from 0 up to this have records
}

// Sequence sums up some records and their order.
type Sequence struct{ Count, Digest uint64 }

// Replica is what was read from one replica.
type Replica struct {
	Index   int
	Through uint64
	Blocks  []Sequence  // of consecutive commit numbers
	Skipped [][2]uint64 `json:",omitempty"` // commit numbers (after, through] retired while it was away
	// Stopped says why a witness's reading ends before the run does.
	Stopped string `json:",omitempty"`
}

// Consumer is what one of the scenario's consumers saw.
type Consumer struct {
	Sources    []Sequence // in the order of the scenario's sources
	Unfinished bool       // it had not reached the end of the run
	MostBehind uint64     // in records
	Lag        Histogram  // from a record first being readable to its processing
}

// Table is what the replicas said of the session table.
type Table struct {
	Peak          int
	Registrations uint64
	Evictions     uint64
	Compared      int // times that two replicas' state digests were seen at one commit number
}

// Sample is the cluster at one moment.
type Sample struct {
	At       time.Duration
	Sessions int
}

// Fault is an action on replicas or edges.
type Fault struct {
	At      float64 `json:"at"`
	Until   float64 `json:"until"`
	What    string  `json:"what"`
	Forever bool    `json:"forever,omitempty"`
	Outside bool    `json:"outside"` // not applied by the drill
}

// Change is a change of view or of a replica's status, as the observer saw it.
type Change struct {
	At   float64 `json:"at"`
	What string  `json:"what"`
}

// Process is what one of the cluster's processes used.
type Process struct {
	Name      string  `json:"name"`
	CPU       float64 `json:"cpu_s,omitempty"` // known only in a drill's own cluster
	PeakBytes uint64  `json:"peak_memory_bytes"`
}
