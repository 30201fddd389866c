package report

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// The records in testdata are of format 1, and must stay readable. They hold their scenario, and come from
//
//	harrowgate drill quick --scale 0.1 --shards 2 --records testdata
func golden(t *testing.T) *record.Set {
	t.Helper()
	records, err := record.LoadAll([]string{"testdata"})
	if err != nil {
		t.Fatal(err)
	}
	set, err := record.Gather(records)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

// field follows a dotted path through the report's JSON.
func field(t *testing.T, r *Report, path string) any {
	t.Helper()
	text, err := r.JSON()
	if err != nil {
		t.Fatal(err)
	}
	var value any
	if err := json.Unmarshal(text, &value); err != nil {
		t.Fatal(err)
	}
	for name := range strings.SplitSeq(path, ".") {
		object, _ := value.(map[string]any)
		var ok bool
		if value, ok = object[name]; !ok {
			t.Fatalf("the report has no %s", path)
		}
	}
	return value
}

func TestAGroupsWaitStandsBesideThatOfItsLinksAlone(t *testing.T) {
	set := golden(t)
	r := New(set)
	for _, group := range set.Scenario.Groups {
		g := r.Groups[group.Name]
		if g.LinksAloneP99 < g.Latency.P50 || g.LinksAloneP99 > g.Latency.P999 || !strings.Contains(r.Summary(), g.LinksAloneP99.String()) {
			t.Errorf("%s has round trips of %v s and a p99 of %v, and its links alone are given %v", group.Name, group.Link.RTT, g.Latency.P99, g.LinksAloneP99)
		}
	}
}

func TestAScaledRunSaysThatItsCapsWereNotScaled(t *testing.T) {
	set, warning := golden(t), "the scenario's caps were not"
	if summary := New(set).Summary(); strings.Contains(summary, warning) {
		t.Errorf("without a cap: %s", summary)
	}
	set.Scenario.Events = append(set.Scenario.Events, scenario.Event{Action: scenario.Cap, On: scenario.OnReplicas, Rate: 50e6})
	if summary := New(set).Summary(); !strings.Contains(summary, warning) {
		t.Errorf("with a cap: %s", summary)
	}
}

func TestGoldenRecords(t *testing.T) {
	set := golden(t)
	r := New(set)
	var writes uint64
	for d := range set.Scenario.Devices(0, 1) {
		writes += d.Writes()
	}
	if list, ok := field(t, r, "violations").([]any); !ok || len(list) > 0 {
		t.Errorf("violations: %v", r.Violations)
	}
	for path, want := range map[string]float64{
		"writes.acknowledged": float64(writes), "writes.rejected": 0, "writes.unknown": 0, "writes.abandoned": 0, "writes.pending": 0,
		"overrides.scale": 0.1, "table.cap": 20, "consumers.billing.records": float64(writes),
	} {
		if got := field(t, r, path); got != want {
			t.Errorf("%s is %v, want %v", path, got, want)
		}
	}
	for _, path := range []string{
		"acked_per_s", "longest_gap_ms", "table.peak", "groups.meters.longest_wait_ms", "groups.meters.ready_latency_ms.p50",
		"groups.meters.ready_latency_ms.p99", "groups.meters.ready_latency_ms.p999", "groups.meters.ready_latency_ms.max",
	} {
		if got, _ := field(t, r, path).(float64); got <= 0 {
			t.Errorf("%s is %v", path, got)
		}
	}
}

func TestTimelineShowsTheLongestGapInItsSecond(t *testing.T) {
	r := New(golden(t))
	for i, second := range r.Timeline {
		if longest := i == int(r.LongestGapAt); second.Gap > r.LongestGap || longest && second.Gap != r.LongestGap {
			t.Errorf("second %d has a gap of %v, and the longest is %v at %v s", i, second.Gap, r.LongestGap, r.LongestGapAt)
		}
	}
}

func TestALogToWhichNobodyWroteHasNoGap(t *testing.T) {
	var busy record.Frontier
	for i := range 100 {
		busy.Add(time.Duration(i+1)*100*time.Millisecond, uint64(i+1))
	}
	set := &record.Set{
		Shards: []*record.Shard{{Frontiers: []record.Frontier{{}, busy}}}, ShardsEnded: 10 * time.Second,
		Logs: []*record.Observer{{Groups: []record.Sequence{{}}}, {Groups: []record.Sequence{{Count: 100}}}},
	}
	for pending, want := range []Millis{100, 10_000} {
		r := &Report{Duration: 10, Writes: Writes{Pending: uint64(pending)}}
		if r.addGaps(set); r.LongestGap != want {
			t.Errorf("with %d writes pending the longest gap is %v, want %v", pending, r.LongestGap, want)
		}
	}
}

func TestInfiniteIsNull(t *testing.T) {
	set := golden(t)
	group := &set.Shards[0].Groups[0]
	group.Windows[0].Ready.Add(record.Forever)
	group.LongestWait = record.Forever
	set.Shards[0].Seconds[3].Ready.AddMany(record.Forever, 100)
	r := New(set)
	if field(t, r, "groups.meters.ready_latency_ms.max") != nil || field(t, r, "groups.meters.longest_wait_ms") != nil ||
		field(t, r, "groups.meters.ready_latency_ms.p50") == nil {
		t.Errorf("got %+v", r.Groups["meters"])
	}
	page, err := r.HTML()
	if err != nil || !strings.Contains(string(page), "never acknowledged") || strings.Contains(string(page), "NaN") {
		t.Errorf("%v\n%s", err, page)
	}
}

func TestFailureIsShownAndTextStaysText(t *testing.T) {
	const markup = "<script>alert(1)</script>"
	set := golden(t)
	set.Run.Name, set.Observer.Faults[0].What = markup, markup
	set.Observer.Findings.Add("planted", "%s", markup)
	set.Shards[1].Behind.AddMany(time.Second, 1000)
	r := New(set)
	page, err := r.HTML()
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{string(page), r.Summary()} {
		for _, want := range []string{"AUDIT FAILED", "planted: 1", "The drill itself ran late"} {
			if !strings.Contains(text, want) {
				t.Errorf("%q is missing from:\n%s", want, text)
			}
		}
	}
	for _, unwanted := range []string{"<script", "src=", "href=", "ZgotmplZ"} {
		if strings.Contains(string(page), unwanted) {
			t.Errorf("the page holds %q", unwanted)
		}
	}
}

func TestRateIsWhatArrivedDuringTheRun(t *testing.T) {
	set := golden(t)
	for _, shard := range set.Shards {
		var late uint64
		for i := range shard.Seconds {
			late, shard.Seconds[i].Acked = late+shard.Seconds[i].Acked-1, 1
		}
		record.Grow(&shard.Seconds, 30).Acked = late
	}
	if summary := New(set).Summary(); !strings.Contains(summary, "Rate      2 writes/s") || !strings.Contains(summary, "was not carried") {
		t.Error(summary)
	}
}

func TestVerdictCountsOnlyReplicasThatWereRead(t *testing.T) {
	set := golden(t)
	set.Observer.Replicas[2].Through = 0
	set.Observer.Faults = []record.Fault{{What: "kill replica 2", Forever: true}}
	if conclusion := New(set).Conclusion(); !strings.Contains(conclusion, "the 4 replicas that were not lost") {
		t.Error(conclusion)
	}
}

func TestWritesThatFailedAreNoPass(t *testing.T) {
	if r := New(golden(t)); !r.Passed || !strings.Contains(r.Summary(), "Audit passed") {
		t.Fatal(r.Summary())
	}
	for outcome, passes := range map[record.Outcome]bool{record.Rejected: false, record.Unknown: false, record.Pending: false, record.Abandoned: true} {
		// A gateway's last write ends so, and has no record.
		set := golden(t)
		d := &set.Shards[0].Devices[0]
		stored := &set.Observer.Stored[slices.IndexFunc(set.Observer.Stored, func(s record.Stored) bool { return s.ID == d.ID })]
		d.Exceptions = []record.Exception{{From: d.Writes - 1, Count: 1, Outcome: outcome}}
		d.Marks, stored.Marks, stored.Replies = d.Marks-uint64(stored.Marks[d.Writes-1]), stored.Marks[:d.Writes-1], d.Replies
		r := New(set)
		page, err := r.HTML()
		if err != nil || len(r.Violations) > 0 {
			t.Fatal(err, r.Violations)
		}
		for _, text := range []string{r.Summary(), string(page)} {
			if strings.Contains(text, "passed") != passes || strings.Contains(text, "DRILL FAILED") == passes {
				t.Errorf("with one write %s: %s", outcome, r.Conclusion())
			}
		}
		if field(t, r, "passed") != passes || strings.Contains(string(page), "conclusion failed") == passes {
			t.Errorf("with one write %s, the JSON or the page's colour gives the wrong verdict", outcome)
		}
	}
}
