package broker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A lossModel remembers the entry in which each record went, and the one after which each reader last agreed to skip.
type lossModel struct {
	*primary
	*rand.Rand
	t       *testing.T
	records []modelRecord
	readers []*modelReader
	paths   map[string]int
}

type modelRecord struct {
	topic  string
	commit wire.Commit
	gone   vsr.Op // 0 while it remains
	// A released record is served while the log has it, so its discard is a further loss.
	discarded vsr.Op
}

type modelReader struct {
	prefix string
	place  wire.Place
	agreed vsr.Op
}

var modelTopics, modelPrefixes = []string{"a/0", "a/1", "b/0", "b/1"}, []string{"", "a/", "a/0", "b/", "b/1"}

func (m *lossModel) pick(list []string) string { return list[m.IntN(len(list))] }

// change commits one entry, and notes which records it has taken.
func (m *lossModel) change() {
	m.now += time.Duration(m.IntN(800)) * time.Millisecond
	name, floor := m.pick(modelPrefixes[1:]), m.Floor()
	switch n := m.IntN(100); {
	case n < 35:
		topic := m.pick(modelTopics)
		m.records = append(m.records, modelRecord{topic: topic, commit: m.put(m.t, topic)})
	case n < 40:
		m.operate(m.t, "c"+name, false, wire.PositionOpen, name, 0)
	case n < 52 && m.positionOf("c"+name).Name != "":
		m.operate(m.t, "c"+name, false, wire.PositionAdvance, name, m.entry.Commit-min(m.entry.Commit-1, wire.Commit(m.IntN(20))))
	case n < 54:
		m.commitEntry(m.operatorNow(AppendDropTopics(nil, name, m.IntN(2) == 0)))
	case n < 56:
		m.commitEntry(m.operatorNow(AppendConfigure(nil, Limits{MaxAge: time.Duration(m.IntN(2)) * 15 * time.Second}, FieldMaxAge)))
	case n < 66 && m.Keeping().Swept > m.Keeping().Through:
		remains, err := m.NewReader(&m.log).LogRemains(m.Keeping().Through, m.Keeping().Swept, 1<<20, 1<<20, 1<<20)
		if err != nil {
			m.t.Fatal(err)
		}
		m.commitEntry(AppendKeep(nil, &remains))
	case n < 80:
		m.commitEntry(m.verdicts())
	default:
		m.commitEntry(nil) // which uses no commit number
	}
	remaining, discards := m.RemainingThrough(m.entry.Commit), m.topicLog.View().Discards
	for i := range m.records {
		r := &m.records[i]
		stays := slices.ContainsFunc(remaining, func(t Remaining) bool { return t.Topic == r.topic && t.First <= r.commit })
		if r.discarded == 0 && r.commit > floor && r.commit <= discards.Of([]byte(r.topic)) {
			r.discarded = m.entry.Op
		}
		if r.gone == 0 && (!stays || r.commit <= discards.Of([]byte(r.topic))) {
			r.gone = m.entry.Op
		}
	}
}

// read has a reader ask once, and checks all that it is told.
func (m *lossModel) read(r *modelReader) error {
	q := logread.Query{Fetch: wire.Fetch{Prefix: []byte(r.prefix), Limit: 1}}
	if q.SetPlace(r.place); r.place.After == 0 {
		r.agreed = m.entry.Op
	}
	if err := m.NewReader(&m.log).Serve(&q); err != nil {
		return err
	}
	a, given := &q.Answer, new(wire.Record)
	_, _ = given.NextStamped(a.Data)
	goneAhead, goneSince := false, false
	for _, record := range m.records {
		if record.commit <= r.place.After || !strings.HasPrefix(record.topic, r.prefix) {
			continue
		}
		goneAhead, goneSince = goneAhead || record.gone != 0, goneSince || max(record.gone, record.discarded) > r.agreed
		if a.Result == wire.OK && record.commit <= a.Through && record.commit != given.Commit {
			if record.gone == 0 || record.gone > r.agreed || !a.Released {
				return fmt.Errorf("%+v passes over %+v with %+v", r, record, a)
			}
			m.paths["passed an accepted loss"]++
		}
	}
	if a.Sure && (a.Result == wire.Truncated && !goneSince || !goneAhead) {
		return fmt.Errorf("%+v has missed nothing, and is told %+v", r, a)
	}
	if a.Result == wire.Truncated {
		m.paths[fmt.Sprintf("truncated, sure %t, rightly %t, had accepted %t", a.Sure, goneSince, r.place.Accepted != 0)]++
		r.agreed = m.entry.Op
	}
	r.place = a.Place()
	return nil
}

func TestAReaderPassesJustTheLossesThatItHasAccepted(t *testing.T) {
	t.Parallel()
	paths := map[string]int{}
	for seed := range uint64(60) {
		m := lossModel{primary: releasingPrimary(), Rand: rand.New(rand.NewPCG(seed, 0)), t: t, paths: paths}
		m.head.Format = uint8(wire.Format5)
		m.put(t, "other")
		m.probe().ForgetShortGaps(uint(seed%2) * 64) // as on a busy cluster, which remembers few gaps between records
		for step := range 300 {
			if m.change(); m.IntN(15) == 0 {
				m.readers = append(m.readers, &modelReader{prefix: m.pick(modelPrefixes[1:])})
			}
			if m.IntN(40) == 0 {
				restart(t, m.Broker)
			}
			for _, r := range m.readers {
				if m.IntN(12) > 0 {
					continue
				}
				if err := m.read(r); err != nil {
					t.Fatalf("seed %d, step %d: %v", seed, step, err)
				}
			}
		}
	}
	for _, path := range []string{"passed an accepted loss", "truncated, sure true, rightly true, had accepted true", "truncated, sure false, rightly false, had accepted false"} {
		if paths[path] == 0 {
			t.Errorf("no reader has %s: %v", path, paths)
		}
	}
	t.Log(paths)
}
