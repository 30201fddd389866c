package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// An oracle knows the one committed log. It applies each entry once to a broker
// that never restarts, learns from that broker's answers which writes took
// effect, and holds everything that anyone is told against that history.
type oracle struct {
	clockHistory
	crewHistory
	commitHistory
	fenceHistory
	lossHistory
	logTimeHistory

	w            *World
	reference    *broker.Broker
	log          []committed            // by op, from 1
	lost         []committed            // what a restore took from the log; then it knows of nothing but entries
	salvaged     bool                   // that restore was a salvage
	records      []*write               // in commit order
	unread       []*write               // those of them that may not be released
	positions    map[string]wire.Commit // the named ones
	fullAt       wire.Commit            // the last at which the disk was full
	deletions    []deletion             // that an operator has asked for
	deletable    map[string]bool        // topics whose next record may have offset 0
	oldestParcel wire.Commit
	proved       []provedVolume
	givingUp
	offsets map[string]uint64
	bytes   int64 // of the log

	credentials []*credential
	writes      []*write
	sessions    map[wire.SessionID]*sessionHistory
	changes     []limitChange // that an operator has asked for
	lastWrite   map[int]int   // by device
	views       map[vsr.View]viewHistory

	revokedSinceRestore map[string]uint64 // by credential; the reference does not follow a restored log
}

type limitChange struct {
	command []byte
	limits  broker.Limits
	field   broker.Fields
}

type committed struct {
	sum, digest uint64
	first, last wire.Commit
	view        vsr.View  // of the replica that first applied it, or 0 in a restored log
	entry       vsr.Entry // if the cluster has an archive
}

// A write is one of a device's writes. Its payload starts with its index.
type write struct {
	wire.Write
	index  int
	device *device
	saved  bool          // in the outbox, so that it outlives a reboot
	due    time.Duration // its true deadline, or 0
	queued time.Duration // when it was handed over, if it has one

	// Where it took effect; commit is 0 if it has not.
	commit      wire.Commit
	offset      uint64
	session     wire.SessionID
	request     wire.RequestNum
	at, logTime time.Duration
	loggedTag   uint64
	seconds     [2]int64 // see dateRecords

	read      bool           // so the cluster may release it
	overLimit bool           // an operator's limit has reached it
	discarded wire.Commit    // the end of the entry in which an operator discarded it
	hiddenAt  time.Duration  // when that entry was committed
	told      bool           // the client has reported its outcome
	status    gateway.Status // as it was last told
	refusal   uint64         // the reason that it gave, if the write was refused
	not       bool           // and said that it did not run
}

type credential struct {
	name     string
	priority bool
	shared   bool // it has been cloned or reset
	live     *sessionHistory
	owed     *sessionHistory // its last session, if that yielded and has not been closed
	ousted   *sessionHistory // the last such that another followed, without naming it as finished
	latest   wire.SessionID
	byNonce  map[wire.Nonce]*sessionHistory

	revokedBefore uint64
	revocations   []uint64 // the values of that which an operator has asked for
}

// A sessionHistory is what the log says of one session.
type sessionHistory struct {
	number  wire.SessionID
	cred    *credential
	nonce   wire.Nonce
	window  uint64
	replies []wire.Reply // by request, from 1
	active  time.Duration

	yielded      bool
	keepsReplies bool // it opened in format 2
}

func newOracle(w *World) *oracle {
	return &oracle{
		w: w, reference: broker.New(), offsets: map[string]uint64{}, deletable: map[string]bool{}, commitHistory: newCommitHistory(), fenceHistory: newFenceHistory(),
		clockHistory: clockHistory{heardWalls: map[*process]uint{}},
		sessions:     map[wire.SessionID]*sessionHistory{}, lastWrite: map[int]int{}, views: map[vsr.View]viewHistory{},
	}
}

func (o *oracle) addCredential(i int) *credential {
	c := &credential{name: fmt.Sprint("gw", i), priority: i == 0, byNonce: map[wire.Nonce]*sessionHistory{}}
	if g := o.w.plan.Group; g.Several() {
		c.name += fmt.Sprint(wire.GroupSuffix, g.Index)
	}
	o.credentials = append(o.credentials, c)
	return c
}

func (o *oracle) credential(name string) *credential {
	for _, c := range o.credentials {
		if c.name == name {
			return c
		}
	}
	return nil
}

func (o *oracle) newWrite(d *device, topic string) *write {
	size := 4 + o.w.rand.IntN(24)
	if o.w.chance(o.w.plan.Pieced) {
		size += 1000 + o.w.rand.IntN(2000)
	}
	payload := make([]byte, size)
	binary.LittleEndian.PutUint32(payload, uint32(len(o.writes)))
	wr := &write{index: len(o.writes), device: d}
	wr.Write = wire.Write{Checksum: wire.Checksum([]byte(topic), payload), Topic: []byte(topic), Payload: payload}
	o.writes = append(o.writes, wr)
	return wr
}

func (o *oracle) lastRecord() wire.Commit {
	if len(o.records) == 0 {
		return 0
	}
	return o.records[len(o.records)-1].commit
}

// firstRetained returns the first op that the disks must have.
func (o *oracle) firstRetained() vsr.Op { return max(o.firstAboveFloor(), o.firstLocal()) }

// firstAboveFloor returns the first op that has a commit number above the floor. One that only skips numbers has none.
func (o *oracle) firstAboveFloor() vsr.Op {
	floor := o.reference.Floor()
	at := sort.Search(len(o.log), func(i int) bool { return o.log[i].last > floor })
	for floor > 0 && at < len(o.log) && o.log[at].first > o.log[at].last {
		at++
	}
	return vsr.Op(1 + at)
}

// applied checks an entry that a replica has applied (P1, P3, P9). During a move the machine may be the replica's old one.
func (o *oracle) applied(m *machine, e vsr.Entry, digest uint64) {
	replica := m.index
	if next := int(e.Op) == len(o.log)+1; next && o.lost != nil {
		o.extendRestored(e, digest)
	} else if next {
		o.catchUp()
		o.extend(e)
		o.log[e.Op-1].view = m.savedView
		o.followSplit(e)
	}
	if int(e.Op) > len(o.log) || o.log[e.Op-1].sum != e.Sum {
		o.w.failf("P1: replica %d applied an entry of view %d at op %d, and another is committed there", replica, e.View, e.Op)
	}
	if o.log[e.Op-1].digest != digest {
		o.w.failf("replica %d has another state after op %d than the log gives", replica, e.Op)
	}
}

func (o *oracle) extend(e vsr.Entry) {
	holders := 0
	for _, m := range o.w.machines {
		if m.synced[e.Sum] {
			holders++
		}
	}
	if holders <= o.w.plan.Replicas/2 {
		o.w.failf("P1: op %d was applied when only %d replicas had synced it", e.Op, holders)
	}
	o.checkQuorumOfUnexcused(&e)
	parts := []broker.Part{{Size: len(e.Body())}}
	if e.Kind != vsr.KindBatch {
		parts = nil
	}
	before := o.reference.Stats()
	o.checkLogTime(e, &before)
	o.checkFormat(e, before.Format)
	o.bytes += int64(e.Size())
	lead := o.reference.Lead()
	o.reference.Apply(e, parts)
	traceState(o.w.trace, &e, o.reference)
	o.checkClocks(e)
	o.log = append(o.log, committed{sum: e.Sum, digest: o.reference.Digest(), first: e.First(), last: e.Last})
	if o.w.cluster.archive != nil {
		o.log[e.Op-1].entry = vsr.Entry{Header: e.Header, Bytes: bytes.Clone(e.Bytes)}
		o.learnArchive()
	}
	o.followFork(e)
	known := len(o.records)
	o.learnDeletions(e)
	if o.w.cluster.archive != nil {
		o.learnGiveUps(e)
	}
	var gaveUp map[*credential]bool
	if parts != nil {
		gaveUp = o.learn(e, parts[0].Answers)
	}
	// Any entry advances the table, and so may evict a lapsed session while it is over a lowered limit.
	o.checkEvictions(e, gaveUp, &before)
	o.checkReceipts(e, &before)
	o.learnLosses(e, known)
	o.learnPositions(e, known)
	o.learnRevocations()
	o.w.ward.checkSeats()
	o.dateRecords(e, o.records[known:], lead)
	o.checkQuestions(e)
	after := o.reference.Stats()
	o.tallyKept(&before, &after)
	o.checkGrowth(&before, &after)
	if after.Full {
		o.fullAt = after.Commit
	}
}
