// Package report merges a run's records into figures, and writes them as JSON, a summary or a page.
package report

import (
	"encoding/json"
	"math"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// Report is the result of a drill. docs/reference/drill.md describes its fields.
type Report struct {
	Scenario          string             `json:"scenario"`
	Overrides         scenario.Overrides `json:"overrides"`
	Seed              uint64             `json:"seed"`
	Start             time.Time          `json:"start"`
	Duration          float64            `json:"duration_s"`
	Warmup            float64            `json:"warmup_s"`
	Gateways          int                `json:"gateways"`
	ReplicationGroups int                `json:"replication_groups,omitempty"` // if there are several; Replicas counts those of all
	Replicas          int                `json:"replicas"`
	Edges             int                `json:"edges"`

	// Passed is whether the audit found no violation, and no write was rejected, unknown or pending.
	Passed     bool            `json:"passed"`
	Violations record.Findings `json:"violations"`
	Notes      []string        `json:"notes,omitempty"`
	Writes     Writes          `json:"writes"`
	Records    uint64          `json:"records"`
	OutOfOrder uint64          `json:"out_of_order_pairs"`

	AckedPerSecond   float64 `json:"acked_per_s"`
	ArrivedPerSecond float64 `json:"acks_arrived_per_s"`
	LongestGap       Millis  `json:"longest_gap_ms"`
	LongestGapAt     float64 `json:"longest_gap_at_s"`
	MessagesPerWrite float64 `json:"messages_per_write"`
	BytesPerWrite    float64 `json:"bytes_per_write"`

	// By replica. The worst lag is of the seconds after the warm-up in which the replica served.
	WorstLag []Millis `json:"worst_replica_lag_ms,omitempty"`
	Unread   []int    `json:"replicas_unread,omitempty"`

	Table     Table                `json:"table"`
	Clients   Clients              `json:"clients"`
	Groups    map[string]*Group    `json:"groups"`
	Consumers map[string]Consumer  `json:"consumers"`
	Listeners map[string]Listeners `json:"listeners,omitempty"`
	Orders    map[string]Orders    `json:"orders,omitempty"`
	Faults    []record.Fault       `json:"faults"`
	Events    []record.Fault       `json:"events,omitempty"` // on gateways and consumers
	Observed  []record.Change      `json:"observed"`
	Processes []record.Process     `json:"processes,omitempty"`
	Runner    Runner               `json:"runner"`
	Timeline  []Second             `json:"timeline"`
}

// Writes counts how writes ended. ByReceipt is a part of Acknowledged.
type Writes struct {
	Acknowledged uint64 `json:"acknowledged"`
	Rejected     uint64 `json:"rejected"`
	Unknown      uint64 `json:"unknown"`
	Abandoned    uint64 `json:"abandoned"`
	Pending      uint64 `json:"pending"`
	ByReceipt    uint64 `json:"acknowledged_by_receipt"`
}

func (w Writes) failed() uint64 { return w.Rejected + w.Unknown + w.Pending }

// Table is the session table's part in the run.
type Table struct {
	Cap           int    `json:"cap"`
	Peak          int    `json:"peak"`
	Registrations uint64 `json:"registrations"`
	Refusals      uint64 `json:"refusals"`
	Evictions     uint64 `json:"evictions"`
	EndsChecked   uint64 `json:"ends_checked"`
	Compared      int    `json:"digests_compared"`
}

// Clients is what the gateways' clients went through.
type Clients struct {
	Connections   uint64 `json:"connections"`
	FailedDials   uint64 `json:"failed_dials"`
	Datagrams     uint64 `json:"datagrams"` // both ways; the other messages went by TLS
	Registrations uint64 `json:"registrations"`
	SessionsLost  uint64 `json:"sessions_lost"`
	Retransmits   uint64 `json:"retransmits"`
}

// Group is one group's figures.
type Group struct {
	Gateways int    `json:"gateways"`
	Writes   Writes `json:"writes"`
	Latencies
	LongestWait    Millis `json:"longest_wait_ms"`
	WorstWindowP99 Millis `json:"worst_window_ready_p99_ms"`
	// LinksAloneP99 is the p99 that its links would give if the cluster took no time, and no event happened.
	LinksAloneP99  Millis     `json:"links_alone_p99_ms"`
	ReturnFirstAck *Quantiles `json:"return_first_ack_ms,omitempty"`
	ReturnBacklog  *Quantiles `json:"return_backlog_ms,omitempty"`
	Windows        []Window   `json:"windows"`
}

// Latencies are the two latencies of the scenario format.
type Latencies struct {
	Latency      Quantiles `json:"latency_ms"`
	ReadyLatency Quantiles `json:"ready_latency_ms"`
}

// Window is the writes due in ten seconds.
type Window struct {
	From float64 `json:"from_s"`
	Latencies
	Done Quantiles `json:"done_ms"` // from the window's start to each acknowledgement
}

// Quantiles describes some durations. All are 0 if Count is.
type Quantiles struct {
	Count uint64 `json:"count"`
	P50   Millis `json:"p50"`
	P90   Millis `json:"p90"`
	P99   Millis `json:"p99"`
	P999  Millis `json:"p999"`
	Max   Millis `json:"max"`
}

// Consumer is one consumer's figures.
type Consumer struct {
	Records    uint64    `json:"records"`
	MostBehind uint64    `json:"most_records_behind"`
	Lag        Quantiles `json:"lag_ms"`
}

// Runner is how the drill itself coped.
type Runner struct {
	Shards      int       `json:"shards"`
	Behind      Quantiles `json:"behind_ms"`
	ShardCPU    float64   `json:"shard_cpu_s"`
	ObserverCPU float64   `json:"observer_cpu_s"`
	// Resident memory. The shards' is the sum of their peaks, and the observer's leaves out the final audit.
	ShardPeakBytes    uint64       `json:"shard_peak_memory_bytes"`
	ObserverPeakBytes uint64       `json:"observer_peak_memory_bytes"`
	Warm              *record.Warm `json:"warm,omitempty"`
}

// Second is one second of the run.
type Second struct {
	Acked    uint64   `json:"acked"`
	ReadyP99 Millis   `json:"ready_p99_ms"`
	Gap      Millis   `json:"gap_ms"` // the longest that began in it
	Sessions int      `json:"sessions"`
	Lag      []Millis `json:"replica_lag_ms,omitempty"` // by replica; infinite for one that is not serving
}

// Millis is a time in milliseconds. In JSON an infinite one is null.
type Millis float64

func millis(d time.Duration) Millis {
	if d == record.Forever {
		return Millis(math.Inf(1))
	}
	return Millis(d.Microseconds()) / 1000
}

func (m Millis) infinite() bool { return math.IsInf(float64(m), 1) }

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m.infinite() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(text []byte) error {
	*m = Millis(math.Inf(1)) // null leaves it so
	return json.Unmarshal(text, (*float64)(m))
}

// JSON is the report's file.
func (r *Report) JSON() ([]byte, error) {
	text, err := json.MarshalIndent(r, "", "  ")
	return append(text, '\n'), err
}
