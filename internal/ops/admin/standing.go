package admin

import (
	"fmt"
	"strconv"
	"time"

	"corvale.example/harrowgate/internal/ops/telemetry"
)

// A Standing says whether a replica could take a failed one's place at once.
type Standing struct {
	// LagMS is the age of the oldest committed entry that it has yet to sync and apply.
	LagMS int64 `json:"lag_ms"`
	// Trouble is why it could not, and empty if it is in step.
	Trouble string `json:"trouble,omitempty"`
	// NoRoom says that the trouble is a disk that may hold no more.
	NoRoom bool `json:"no_room,omitempty"`
	// DiskFull says that it is level with the others, but that writes would be refused for space if they needed it.
	DiskFull bool `json:"disk_full,omitempty"`
	// Degraded says that it runs and has rejoined, but lags. CatchUpMS is then how long
	// it needs at its present pace, and nil if it is not gaining.
	Degraded  bool   `json:"degraded"`
	CatchUpMS *int64 `json:"catch_up_ms,omitempty"`
	// Starved says that its process is kept from running for much of the time.
	Starved bool `json:"starved,omitempty"`
	// LatelySlow says that it has been starved, stalled or behind in the last 30 s, and so leads only after the others.
	LatelySlow bool `json:"lately_slow,omitempty"`
	// Excused says that the group has fenced it, so that a cold start need not wait for it.
	Excused bool `json:"excused,omitempty"`
	// AwayMS is for how long the group has worked while nobody heard it, since the replica that answers started.
	AwayMS int64 `json:"away_ms,omitempty"`
}

// A Shortage says that writes queue because the cluster carries less than it is offered.
type Shortage struct {
	Of      string `json:"of"` // "processor", "disk", "network", "edges" or "elections"
	SinceMS int64  `json:"since_ms"`
	WaitMS  int64  `json:"wait_ms"`
}

// LeastLinkMbits is the speed, in Mbit/s, that the links between replicas must have.
const LeastLinkMbits = 100

// shortages says what each value of [Shortage.Of] means.
var shortages = []struct{ of, meaning string }{
	{"processor", "the primary's processor"},
	{"disk", "the disks of the replicas that make the quorum"},
	{"network", "the network between the primary and the backups"},
	{"edges", "the edges, or their links to the primary"},
	{"elections", "one election after another"},
}

// Describe says in a phrase how long writes wait, and for what.
func (s Shortage) Describe() string {
	if s.Of == "elections" {
		return fmt.Sprintf("the primary has kept changing for %v; look at the links between replicas, which must carry %d Mbit/s at least, "+
			"and at their disks and processors", rounded(s.SinceMS), LeastLinkMbits)
	}
	what := s.Of
	for _, known := range shortages {
		if known.of == s.Of {
			what = known.meaning
		}
	}
	return fmt.Sprintf("writes have queued for %v, and now wait %v, mostly for %s", rounded(s.SinceMS), rounded(s.WaitMS), what)
}

func rounded(ms int64) time.Duration {
	return (time.Duration(ms) * time.Millisecond).Round(time.Second / 10)
}

// Describe says in a phrase what is wrong, or nothing.
func (s Standing) Describe() string {
	switch {
	case !s.Degraded:
		return s.Trouble
	case s.CatchUpMS == nil:
		return fmt.Sprintf("it is degraded, %v behind and not catching up", rounded(s.LagMS))
	}
	return fmt.Sprintf("it is degraded, %v behind and in step in about %v", rounded(s.LagMS), rounded(*s.CatchUpMS))
}

func marginMetrics(s Status) (metrics []telemetry.Metric) {
	if s.Margin != nil {
		metrics = append(metrics, telemetry.Gauge("margin", "How many more replicas can fail before writes stall. Read it at the primary.", *s.Margin))
	}
	for i, standing := range s.Standings {
		for _, m := range []telemetry.Metric{
			telemetry.Flag("peer_in_step", "Whether a replica counts towards the margin.", standing.Trouble == ""),
			telemetry.Flag("peer_excused", "Whether a replica is fenced, so that a cold start need not wait for it.", standing.Excused),
			telemetry.Gauge("peer_away_seconds", "For how long the group has worked while nobody heard a replica.", float64(standing.AwayMS)/1000),
			telemetry.Gauge("peer_lag_seconds", "Age of the oldest committed entry that a replica has yet to sync and apply.", float64(standing.LagMS)/1000),
		} {
			m.Labels = map[string]string{"replica": strconv.Itoa(i)}
			metrics = append(metrics, m)
		}
	}
	for _, known := range shortages {
		m := telemetry.Flag("short_of_capacity", "Whether writes queue at this primary, by what they mostly wait for.", s.Shortage != nil && s.Shortage.Of == known.of)
		m.Labels = map[string]string{"of": known.of}
		metrics = append(metrics, m)
	}
	return append(metrics,
		telemetry.Counter("fences_total", "Replicas that it has fenced as the primary.", s.Counters.Fences),
		telemetry.Counter("memory_put_back_total", "Times that a peer showed it to have been put back to a snapshot with its memory.", s.Counters.MemoryPutBack),
		telemetry.Counter("late_entries_total", "Requests for entries that were late.", s.Counters.LateEntries),
		telemetry.Counter("detours_total", "Times that the primary had one backup pass an entry to another.", s.Counters.Detours),
		telemetry.Counter("outlines_total", "Entries that the backup put together from the edges' copies.", s.Counters.Outlines),
		telemetry.Counter("wrong_copies_total", "Entries for which an edge's copy differed from what the primary was sent.", s.Counters.WrongCopies),
		telemetry.Counter("gave_way_total", "Times that the replica, as the primary, began to hand over unasked.", s.Counters.GaveWay),
		telemetry.Counter("background_yielded_seconds_total", "Time for which catching up and old reads waited for commits.", s.Counters.YieldedMS/1000))
}
