package replica

import (
	"encoding/binary"
	"io"
	"math"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// machine is the broker as replication sees it. But for DecodeAhead, it belongs to vsr.LaneApply.
type machine struct {
	broker   *broker.Broker
	digest   uint64
	passes   uint64 // of the sweep, since this process started
	answered []*proposal
	dates    loggedDates
	forecast forecast
	witness  func(vsr.Entry, uint64)
}

// applied is the broker's state after a job on the apply lane, as the node sees it.
type applied struct {
	broker.Admission
	op                vsr.Op
	commit            wire.Commit
	floor             wire.Commit
	timing            broker.Timing
	dates             loggedDates
	keeping           broker.Keeping
	archive           broker.Archiving
	revocations       broker.Revocations
	shared            broker.Shared
	news              wire.Commit
	tickets           broker.Tickets
	skips             wire.Skips
	foreign           wire.Commit
	lineage           broker.Lineage
	lineups           lineup.State
	splits            lineup.Splits
	newborn           bool // the node is of a split's child, and its log ends in the fork
	naming            broker.Naming
	inherited         []directory.Fact
	gauges            capacity.Gauges
	answered          []*proposal // by that job
	unreleased        []broker.Sample
	passes            uint64
	passBytes         int64
	checkpointBytes   int64 // an estimate for the next one
	sweeping, expired bool
	deleting          bool
	expiring          bool
	due               broker.Due
	expiredMQTT       bool
	dueWills          bool
	// digest is of the state when it first reached commit, since idle entries
	// move the clock and use no commit number.
	digest uint64
}

// localFloor is broker.Broker.LocalFloor.
func (a *applied) localFloor() wire.Commit { return max(a.floor, a.archive.Local()) }

func (m *machine) report() applied {
	op, commit := m.broker.Applied()
	a := applied{
		Admission: m.broker.Admission(), op: op, commit: commit, floor: m.broker.Floor(), keeping: m.broker.Keeping(),
		revocations: m.broker.Revocations(), shared: m.broker.Shared(), news: m.broker.News(), tickets: m.broker.Tickets(),
		skips: m.broker.Skips(), foreign: m.broker.Foreign(), answered: m.answered, digest: m.digest,
		unreleased: m.broker.Unreleased(), passes: m.passes, sweeping: m.broker.Sweeping(), expired: m.broker.Expired(), deleting: m.broker.Deleting(),
	}
	a.timing, a.passBytes, a.dates = m.broker.Timing(), m.broker.PassBytes(), m.dates
	a.expiring, a.due, a.expiredMQTT = m.broker.Expiring(), m.broker.Due(), m.broker.HasExpiredMQTT()
	a.lineage, a.naming, a.inherited = m.broker.Lineage(), m.broker.Naming(), m.broker.InheritedLimits()
	a.gauges, a.dueWills, a.archive = m.broker.Gauges(), m.broker.HasDueWills(), m.broker.Archiving()
	a.splits, a.deleting = m.broker.Splits(), a.deleting || m.broker.Pruning() || m.broker.Reviewing() || m.broker.SweepingMQTT()
	a.checkpointBytes = m.forecast.sizeOf(m.broker)
	a.lineups, m.answered = m.broker.Lineups(), nil
	return a
}

func (m *machine) Apply(e vsr.Entry, tag any) {
	if e.View.Lineup() < m.broker.Lineups().Current.Number {
		return // it follows a fork, so the edges send its commands to the next lineup
	}
	var parts []broker.Part
	if p, ok := tag.(*proposal); ok {
		parts, m.answered = p.beginAnswers(), append(m.answered, p)
	}
	m.broker.Apply(e, parts)
	if e.Kind == vsr.KindBatch { // no other has records, or can give a new lead
		m.dates.note(&e.Header, m.broker.Timing())
	}
	if e.Numbers > 0 {
		m.digest = m.broker.Digest()
	}
	if !m.broker.Sweeping() {
		m.passes++
	}
	if m.witness != nil {
		m.witness(e, m.broker.Digest())
	}
}

func (m *machine) DecodeAhead(e *vsr.Entry) { m.broker.DecodeAhead(e) }

func (m *machine) Summary() (digest uint64, floor wire.Commit) {
	return m.broker.Digest(), m.broker.Spent()
}

// snapshot keeps the digest too, or a cluster that restarts with nothing more
// to commit could not show that its replicas agree.
//
//	| digest 8 | the broker's snapshot, which has the version |
type snapshot struct {
	digest  uint64
	broker  io.WriterTo
	written func(size int64) // or nil
}

func (s snapshot) WriteTo(w io.Writer) (int64, error) {
	head, err := w.Write(binary.LittleEndian.AppendUint64(nil, s.digest))
	if err != nil {
		return int64(head), err
	}
	rest, err := s.broker.WriteTo(w)
	if err == nil && s.written != nil {
		s.written(int64(head) + rest)
	}
	return int64(head) + rest, err
}

func (m *machine) Snapshot() io.WriterTo {
	return snapshot{m.digest, m.broker.Snapshot(), m.forecast.measuring(m.broker)}
}

// Snapshot returns what a checkpoint holds, for a state whose last entry used a commit number.
func Snapshot(state *broker.Broker) io.WriterTo {
	return snapshot{state.Digest(), state.Snapshot(), nil}
}

// LoadSnapshot reads the state that a checkpoint holds, and its [Status.Digest].
func LoadSnapshot(r io.Reader) (state *broker.Broker, digest uint64, err error) {
	if err = binary.Read(r, binary.LittleEndian, &digest); err == nil {
		state, err = broker.Load(r)
	}
	return state, digest, err
}

func (m *machine) Load(r io.Reader) (vsr.Loaded, error) {
	counted := io.LimitedReader{R: r, N: math.MaxInt64}
	state, digest, err := LoadSnapshot(&counted)
	return vsr.Loaded{MayFollow: state.MayHaveReached, Install: func() {
		m.broker.Replace(state)
		m.digest = digest
		m.forecast.measuring(m.broker)(math.MaxInt64 - counted.N)
	}}, err
}
