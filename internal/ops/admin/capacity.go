package admin

import (
	"fmt"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/replica/capacity"
)

// Capacity describes the tables that grow with the fleet.
type Capacity struct {
	Tables   []Table `json:"tables"`           // in the order of capacity.Table
	Bytes    int64   `json:"bytes"`            // an estimate of their memory
	Memory   int64   `json:"memory_bytes"`     // the most that they may take on the smallest replica
	Smallest int     `json:"smallest_replica"` // its index
	// FewMakeManyTopics says that some credential may be near its share of the topics, and that the fleet is too small to earn it more.
	FewMakeManyTopics bool `json:"few_make_many_topics,omitempty"`
	// LargestLimit is the largest limit on the log's size that keeps writes going beside the tables' checkpoints, without an archive.
	// LimitInForce is Retention.MaxBytes, or less while they leave too little room for that.
	LargestLimit int64 `json:"largest_size_limit_bytes,omitempty"`
	LimitInForce int64 `json:"size_limit_in_force_bytes,omitempty"`
}

// A Table is one of them.
type Table struct {
	Name       string `json:"name"`
	Used       int    `json:"used"`
	Limit      int    `json:"limit"`
	Automatic  bool   `json:"automatic"` // the limit grows by itself
	NearlyFull bool   `json:"nearly_full"`
}

// Table describes one table. The result is zero for a replica that has not reported its Capacity.
func (c *Capacity) Table(t capacity.Table) Table {
	if c == nil || int(t) >= len(c.Tables) {
		return Table{}
	}
	return c.Tables[t]
}

// FixedLimits returns the limits with 0 for those that grow by themselves, and so may differ between groups.
func (s Status) FixedLimits() Limits {
	limits := s.Limits
	if s.Capacity.Table(capacity.Receipts).Automatic {
		limits.Receipts = 0
	}
	if s.Capacity.Table(capacity.Topics).Automatic {
		limits.Topics = 0
	}
	return limits
}

// atTheLimit says what happens when each table is full.
var atTheLimit = [capacity.Tables]string{
	capacity.Receipts:  "the oldest are dropped, and a gateway that comes back may learn only that its write's outcome is unknown",
	capacity.Topics:    "writes to new topics are refused",
	capacity.Tags:      "the oldest last tags are forgotten",
	capacity.Positions: "new consumers and listeners are refused",
	capacity.Holds:     "commands are not held for further gateways",
}

// CapacityWarnings names each limit that is nearly reached and cannot grow, with the cause and the remedy.
func (s Status) CapacityWarnings() (warnings []string) {
	c := s.Capacity
	if c == nil {
		return nil
	}
	memory := fmt.Sprintf("the tables take about %s, and replica %d has %s for them; give it more memory",
		config.Size(c.Bytes).Rounded(), c.Smallest, config.Size(c.Memory).Rounded())
	shortOfMemory := c.Bytes > c.Memory-c.Memory/4
	for t := range capacity.Tables {
		table, cause := c.Table(t), memory
		switch {
		case !table.NearlyFull:
			continue
		case table.Limit == capacity.Largest()[t]:
			cause = "it is the most that one group can have"
		case !table.Automatic:
			cause = fmt.Sprintf("an operator has set it; run \"harrowgate limits --%s auto\"", table.Name)
		case s.Log.Full:
			cause = "the disk is full"
		default:
			shortOfMemory = false // this warning says so
		}
		warnings = append(warnings, fmt.Sprintf("%d of the %d %s are in use. At that limit %s. It cannot grow, because %s",
			table.Used, table.Limit, table.Name, atTheLimit[t], cause))
	}
	if shortOfMemory {
		warnings = append(warnings, memory)
	}
	if c.FewMakeManyTopics {
		warnings = append(warnings, "a few credentials have made over eight topics for each gateway, and may be refused more. "+
			"Such topics do not make the limit grow; if they are wanted, set a higher one with \"harrowgate limits --topics N\"")
	}
	if s.Log.CheckpointBytes > s.Log.Budget/2 && !s.Log.Full {
		warnings = append(warnings, fmt.Sprintf("checkpoints of the tables take %s, which is over half of the disk budget. "+
			"Writes will be told to retry later if the fleet grows much further; raise disk_budget", config.Size(s.Log.CheckpointBytes).Rounded()))
	}
	return append(warnings, s.sizeLimitWarnings()...)
}

func (c *Capacity) metrics() (metrics []telemetry.Metric) {
	if c == nil {
		return nil
	}
	for _, t := range c.Tables {
		used := telemetry.Gauge("table_used", "Elements in a table that grows with the fleet.", t.Used)
		limit := telemetry.Gauge("table_limit", "Most elements that the table may now have.", t.Limit)
		used.Labels = map[string]string{"table": t.Name}
		limit.Labels = used.Labels
		metrics = append(metrics, used, limit)
	}
	return append(metrics,
		telemetry.Gauge("log_largest_limit_bytes", "The largest size limit that the disk budget has room for.", c.LargestLimit),
		telemetry.Gauge("tables_bytes", "Estimated memory of the tables that grow with the fleet.", c.Bytes),
		telemetry.Gauge("tables_limit_bytes", "Most memory that they may take on the group's smallest replica.", c.Memory))
}
