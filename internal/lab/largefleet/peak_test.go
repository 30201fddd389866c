package largefleet

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

var (
	executable = flag.String("harrowgate", "", "the `executable` that BenchmarkPeak runs (default one built from this source)")
	replicas   = flag.Int("replicas", 3, "the replicas of BenchmarkPeak: 3 or 5")
	peakLength = flag.Duration("length", 12*time.Second, "how long the peak lasts")
	profiles   = flag.String("profiles", "", "save CPU profiles of the peak as `prefix`.primary and prefix.backup")
	restart    = flag.Bool("restart", false, "after the peak, kill every replica, and time the next write")
)

// peakWindow is how many batches each link may have unanswered.
const peakWindow = 24

// A peak that is longer than longPeak is reported in peakParts.
const longPeak, peakParts = 30 * time.Second, 20

// BenchmarkPeak has every meter write once to a group of real replicas, and then offers -rate one-off writes a second.
// A write's wait counts from when it fell due. Every answer is checked, and so is the number of writes that each replica has applied.
// With -budget, a consumer's position follows the writes, so that the log is deleted as it grows and a peak can be long.
func BenchmarkPeak(b *testing.B) {
	if least := 20 * links * peakWindow * entryCommands; *gateways < least {
		b.Fatalf("with fewer than %d gateways, one could write again before its last write is answered", least)
	}
	g := startGroup(b, local.Options{Binary: *executable, Replicas: *replicas, DiskBudget: cmp.Or(config.Size(*budgetMiB<<20), 100*config.GiB)})
	defer func(share float64) { *listening = share }(*listening)
	*listening = 0 // these meters follow no commands
	if *budgetMiB != 0 {
		defer g.keepBilling()()
	}
	g.run(stage{share: 1, do: (*meters).appendReading})

	primary := g.primary().Index
	var all [links]peakLink
	for i := range all {
		all[i].dial(g)
		all[i].reserve()
	}
	before, start := g.spending(primary), time.Now()
	var running, profiling errgroup.Group
	if *profiles != "" {
		profiling.Go(func() error { return g.saveProfile(primary, *profiles+".primary") })
		profiling.Go(func() error { return g.saveProfile((primary+1)%*replicas, *profiles+".backup") })
	}
	for i := range all {
		l := &all[i]
		l.meters, l.start, l.phase = g.parts[i], start, float64(i)/links
		running.Go(l.run)
	}
	memory := make(chan uint64, peakParts)
	for part := 1; part <= peakParts; part++ {
		defer time.AfterFunc(*peakLength/peakParts*time.Duration(part), func() { memory <- g.Replicas[primary].Usage().PeakMemory >> 20 }).Stop()
	}
	if err := running.Wait(); err != nil {
		b.Fatal(err)
	}
	took, after := time.Since(start), g.spending(primary)
	if err := profiling.Wait(); err != nil {
		b.Fatal(err)
	}
	if *restart { // at once, since a primary that is calm writes a checkpoint
		b.ReportMetric(g.restart().Seconds(), "restart-s")
	}
	if err := errors.Join(distinctCommits(all[:]), g.allApplied()); err != nil {
		b.Fatal(err)
	}
	reportPeak(b, all[:], took, before, after)
	if *peakLength > longPeak {
		var peaks [peakParts]uint64
		for i := range peaks {
			peaks[i] = <-memory
		}
		b.Logf("the primary's peak memory after each part was %v MiB", peaks)
	}
}

// keepBilling opens a consumer's position, and advances it ten times a second until stop is called.
func (g *group) keepBilling() (stop func()) {
	var l link
	l.dial(g)
	commit := func(op wire.PositionOp, through wire.Commit) {
		l.commands++
		l.waiting = []*wire.Batch{{ID: uint64(l.commands), Control: true, Commands: appendBilling(nil, op, through, max(through, l.heard))}}
		l.send(l.waiting[0])
		l.receive(g)
	}
	commit(wire.PositionOpen, 0)
	var stopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for ; !stopped.Load(); time.Sleep(100 * time.Millisecond) {
			commit(wire.PositionAdvance, wire.Commit(g.primary().Commit))
		}
	})
	return func() {
		stopped.Store(true)
		running.Wait()
		_ = l.conn.Close()
	}
}

// A peakLink sends batches on a schedule, whether or not earlier ones have been answered.
type peakLink struct {
	link
	meters *meters
	start  time.Time
	phase  float64 // the part of the gap between two batches by which its schedule is shifted

	waits   []time.Duration // of each batch
	dues    []time.Duration
	commits []wire.Commit // of each write
}

// A sentBatch is what the answers to a batch must match.
type sentBatch struct {
	id     uint64
	due    time.Duration
	writes [entryCommands]struct{ meter, visit uint32 }
}

// reserve makes and touches the room for the link's commit numbers, so that growing it does not count as a wait.
func (l *peakLink) reserve() {
	l.commits = slices.Repeat([]wire.Commit{1}, int(float64(*rate)*peakLength.Seconds())/links+2*entryCommands**burst)[:0]
}

func (l *peakLink) run() error {
	sent, room := make(chan *sentBatch, peakWindow), make(chan wire.Commit, peakWindow)
	for range peakWindow {
		room <- l.heard
	}
	var sending errgroup.Group
	sending.Go(func() error { return l.offer(sent, room) })
	err := l.collect(sent, room)
	close(room)
	_ = l.conn.Close()
	return cmp.Or(err, sending.Wait())
}

// offer sends each batch when it is due, and there is room. Room comes with a number that has been committed.
func (l *peakLink) offer(sent chan<- *sentBatch, room <-chan wire.Commit) error {
	defer close(sent)
	gap := links * entryCommands * time.Duration(*burst) * time.Second / time.Duration(*rate)
	batch, m := wire.Batch{View: l.view, Patience: wire.MaxPatience}, l.meters
	for due := time.Duration(l.phase * float64(gap)); max(due, time.Since(l.start)) < *peakLength; due += gap {
		time.Sleep(due - time.Since(l.start))
		heard, open := <-room
		if !open {
			break
		}
		batch.ID, batch.Commands = batch.ID+1, batch.Commands[:0]
		expected := &sentBatch{id: batch.ID, due: due}
		for i := range expected.writes {
			meter := m.next()
			batch.Commands = m.appendReading(batch.Commands, meter, heard)
			expected.writes[i].meter, expected.writes[i].visit = m.ids[meter], m.visits[meter]
		}
		sent <- expected
		l.frame = batch.Append(l.frame[:0])
		if _, err := l.conn.Write(l.frame); err != nil {
			return err
		}
	}
	return nil
}

// collect checks and times the answers to each batch, and gives its room back.
func (l *peakLink) collect(sent <-chan *sentBatch, room chan<- wire.Commit) (err error) {
	var frame wire.Frame
	for batch := range sent {
		if frame, err = l.nextAnswers(frame); err != nil {
			return err
		}
		l.dues, l.waits = append(l.dues, batch.due), append(l.waits, time.Since(l.start)-batch.due)
		if err := l.check(frame, batch); err != nil {
			return fmt.Errorf("batch %d, due after %v: %w", batch.id, batch.due, err)
		}
		room <- l.commits[len(l.commits)-1]
	}
	return nil
}

func (l *peakLink) nextAnswers(frame wire.Frame) (_ wire.Frame, err error) {
	for {
		if frame, err = wire.ReadFrame(l.conn, frame, wire.MaxFrame); err != nil || frame.Type() == wire.TypeAnswers {
			return frame, err
		}
		var state wire.State
		if frame.Type() == wire.TypeState && state.Decode(frame.Body()) == nil && state.View != l.view {
			return nil, fmt.Errorf("the primary changed after %v", time.Since(l.start))
		}
	}
}

// check requires each write to have been stored as the next record of its meter's topic.
func (l *peakLink) check(frame wire.Frame, batch *sentBatch) error {
	var answers wire.Answers
	if err := answers.Decode(frame.Body()); err != nil || answers.ID != batch.id {
		return errors.Join(err, fmt.Errorf("the answers are for batch %d", answers.ID))
	}
	var a wire.Answer
	for _, w := range batch.writes {
		one, rest, err := wire.NextAnswer(answers.Frames)
		if err != nil || one == nil || one.Type() != wire.TypeAnswer {
			return errors.Join(err, fmt.Errorf("meter %d has no answer", w.meter))
		}
		if err := a.Decode(one.Body()); err != nil {
			return err
		}
		right := a.Result == wire.Registered && a.Nonce == nonce(w.meter, w.visit) && len(a.Replies) == *burst
		for i, r := range a.Replies {
			right, l.commits = right && r.Result == wire.Applied && r.Offset == recordsBefore(w.visit)+uint64(i), append(l.commits, r.Commit)
		}
		if answers.Frames = rest; !right {
			return fmt.Errorf("visit %d of meter %d was answered %+v", w.visit, w.meter, a)
		}
	}
	return nil
}

func distinctCommits(all []peakLink) error {
	low, high := wire.Commit(math.MaxUint64), wire.Commit(0)
	for i := range all {
		low, high = min(low, slices.Min(all[i].commits)), max(high, slices.Max(all[i].commits))
	}
	given := make([]bool, high-low+1)
	for i := range all {
		for _, commit := range all[i].commits {
			if given[commit-low] {
				return fmt.Errorf("two writes were given commit number %d", commit)
			}
			given[commit-low] = true
		}
	}
	return nil
}

// allApplied requires every replica to apply as many writes as the meters have made.
func (g *group) allApplied() error {
	commit := g.primary().Commit
	for i := range g.Replicas {
		if s := g.await(i, hasCommit(commit)); s.Counters.Writes != g.written() {
			return fmt.Errorf("replica %d has applied %d writes of %d", i, s.Counters.Writes, g.written())
		}
	}
	return nil
}

// spending is what a replica has used since it started.
type spending struct {
	local.Usage
	applying float64 // seconds on the apply lane
	unsaved  uint64  // entries after its checkpoint, which a restart would replay
}

// spending lists the replicas, beginning with the primary.
func (g *group) spending(primary int) (all []spending) {
	for i := range g.Replicas {
		replica := (primary + i) % len(g.Replicas)
		status := must(g.operator.ReplicaStatus(g.b.Context(), replica))
		s := spending{Usage: g.Replicas[replica].Usage(), unsaved: status.Op - status.Checkpoint}
		_, value, _ := strings.Cut(string(must(g.page(replica, "/metrics"))), "\nharrowgate_lane_job_seconds_sum{lane=\"apply\"} ")
		must(fmt.Sscan(value, &s.applying))
		all = append(all, s)
	}
	return all
}

func (g *group) saveProfile(replica int, file string) error {
	profile, err := g.page(replica, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", peakLength.Seconds()))
	if err != nil {
		return err
	}
	return os.WriteFile(file, profile, 0o600)
}

// page fetches from a replica's metrics address.
func (g *group) page(replica int, path string) ([]byte, error) {
	request := must(http.NewRequestWithContext(g.b.Context(), http.MethodGet, "http://"+g.Config.Replicas[replica].Metrics+path, nil))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s of replica %d: %s", path, replica, response.Status)
	}
	return io.ReadAll(response.Body)
}

func reportPeak(b *testing.B, all []peakLink, took time.Duration, before, after []spending) {
	writes, bySecond := 0.0, make([][]time.Duration, *peakLength/time.Second+1)
	for i := range all {
		writes += float64(len(all[i].commits))
		for j, due := range all[i].dues {
			bySecond[due/time.Second] = append(bySecond[due/time.Second], all[i].waits[j])
		}
	}
	var p99s []int64
	for _, waits := range bySecond {
		if slices.Sort(waits); len(waits) > 0 {
			p99s = append(p99s, waits[len(waits)*99/100].Milliseconds())
		}
	}
	if *peakLength > longPeak {
		b.Logf("half of the seconds had a p99 of at most %d ms, and nine in ten of %d; each figure below is the worst of a part",
			slices.Sorted(slices.Values(p99s))[len(p99s)/2], slices.Sorted(slices.Values(p99s))[len(p99s)*9/10])
		var worst []int64
		for part := range slices.Chunk(p99s, (len(p99s)+peakParts-1)/peakParts) {
			worst = append(worst, slices.Max(part))
		}
		p99s = worst
	}
	var costs []float64
	var unsaved []uint64
	for i := range after {
		costs = append(costs, (after[i].CPU-before[i].CPU).Seconds()*1e6/writes)
		unsaved = append(unsaved, after[i].unsaved)
	}
	b.Logf("p99 of each second %v ms; the primary and its backups took %.2f µs a write, and would replay %v entries", p99s, costs, unsaved)
	b.ReportMetric(writes/took.Seconds(), "writes/s")
	b.ReportMetric(float64(slices.Max(p99s)), "worst-p99-ms")
	b.ReportMetric((after[0].applying-before[0].applying)*1e6/writes, "apply-µs")
	b.ReportMetric(costs[0], "primary-µs")
	b.ReportMetric(float64(after[0].PeakMemory>>20), "peak-MiB")
	b.ReportMetric(0, "ns/op")
}
