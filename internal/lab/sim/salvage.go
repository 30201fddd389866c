package sim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A successor is the state of a salvaged cluster, as its disk gives it.
type successor struct {
	w        *World
	state    *broker.Broker
	head     vsr.Header
	sessions map[wire.SessionID]*credential // that it has granted
}

// salvageTwice copies a replica's disk as a power cut would leave it, and later
// makes two successors from that copy. The cluster has run on meanwhile, so the
// copy lacks acknowledged writes. Neither successor may use a number that the
// cluster or the other has used, or claim to know what their sessions did.
func (w *World) salvageTwice() {
	m := w.victim()
	if m.bad {
		return
	}
	m.checkRetained()
	survivor := m.fs.Clone(w.rand.Uint64())
	w.self.after(w.while(), func() {
		w.salvageDamaged(m, survivor, 0)
		first := w.salvage(m, survivor, time.Minute)
		if first == nil {
			return
		}
		second := w.salvage(m, survivor, time.Hour)
		for _, s := range []*successor{first, second} {
			for _, cred := range w.oracle.credentials {
				if w.oracle.ownerOf(cred.name) == w.oracle {
					s.visit(cred)
				}
			}
			for number, old := range w.oracle.sessions {
				if w.oracle.ownerOf(old.cred.name) == w.oracle {
					s.requireUnknown(old.cred, number)
				} else if s.commit(old.cred, &wire.Submit{Session: number}) != nil {
					w.failf("a successor answers %s, which a split has moved", old.cred.name)
				}
			}
		}
		for number, cred := range first.sessions {
			second.requireUnknown(cred, number)
		}
		for number, cred := range second.sessions {
			first.requireUnknown(cred, number)
		}
		w.count("salvaged twice", 1)
	})
}

// transplant returns a successor's disk, or nil if the survivor is empty.
func (w *World) transplant(m *machine, survivor *vfs.Mem, delay time.Duration, random func() uint64) (*vfs.Mem, salvage.Report) {
	source, found := m.inspect(survivor)
	fs := vfs.NewMem(1)
	if err := store.Format(fs, m.identity()); err != nil {
		w.failf("format: %v", err)
	}
	target, _, err := store.Open(fs, m.identity(), store.Options{SegmentSize: w.plan.SegmentSize, Random: func() uint64 { return 1 }})
	if err != nil {
		w.failf("salvage cannot open a disk: %v", err)
	}
	report, err := salvage.Transplant(source, found, target, salvage.Seam{
		ID: wire.KeyOf(fmt.Sprint(random())), Parent: clusterID, Now: w.wall().Add(delay), Random: random,
		Group: w.index, Map: w.cluster.owners, Lineup: w.successorLineup(), Replicas: m.size(),
		OldLocks: archiveLocks, Stores: func(string) volume.Source { return &trueSource{store: w.cluster.archive.store, first: math.MaxUint64} },
	})
	if found.Head.Op == 0 {
		return nil, report
	}
	if errors.Is(err, salvage.ErrHoleAboveArchive) && w.plan.GivesUp { // the archive's last entries may be given up
		w.count("archive: a disk with a hole was refused", 1)
		return nil, report
	}
	if err != nil {
		w.failf("O9: the disk of replica %d cannot be salvaged: %v", m.index, err)
	}
	fs.PowerCut()
	return fs, report
}

// salvage returns nil if the survivor is empty, or its log has holes, as that of one which is still fetching old records has.
func (w *World) salvage(m *machine, survivor *vfs.Mem, delay time.Duration) *successor {
	fs, report := w.transplant(m, survivor, delay, w.rand.Uint64)
	if fs == nil || report.Holes != nil {
		return nil
	}
	_, found := m.inspect(survivor)
	s, disk := w.openSuccessor(m, fs)
	s.checkRecords(disk, found.Head, wire.Commit(report.Through))
	return s
}

func (w *World) openSuccessor(m *machine, fs *vfs.Mem) (*successor, *store.Store) {
	disk, carried := m.inspect(fs)
	s := &successor{w: w, state: broker.New(), head: carried.Checkpoint, sessions: map[wire.SessionID]*credential{}}
	var err error
	if s.head.Op > 0 {
		err = disk.ReadCheckpoint(func(r io.Reader) (err error) {
			s.state, _, err = replica.LoadSnapshot(r)
			return err
		})
	}
	for err == nil && s.head.Op < carried.Head.Op {
		var entries []vsr.Entry
		entries, err = disk.Read(s.head.Op+1, 1<<20)
		for _, e := range entries {
			s.state.Apply(e, nil)
			s.head = e.Header
		}
	}
	if err != nil {
		w.failf("a successor's disk cannot be read: %v", err)
	}
	return s, disk
}

// committed reports whether an entry is in the cluster's log.
func (o *oracle) committed(h vsr.Header) bool {
	return int(h.Op) <= len(o.log) && o.log[h.Op-1].sum == h.Sum
}

// checkRecords requires every record that was committed in the survivor's log, and no other.
func (s *successor) checkRecords(disk *store.Store, survived vsr.Header, through wire.Commit) {
	o := s.w.oracle
	if !o.committed(survived) {
		return // its last entries were never committed, and salvage keeps them too
	}
	if survived.Commit > 0 && through < o.log[survived.Commit-1].last {
		s.w.failf("a successor doubts the records after %d, though its survivor knew them to be committed", through)
	}
	s.checkReadable(disk, through)
	for t := range s.state.Topics("") {
		want := s.w.controlRoom.count(t.Name, survived.Last)
		for _, wr := range o.records {
			if wr.commit <= survived.Last && bytes.Equal(wr.Topic, []byte(t.Name)) {
				want = wr.offset + 1
			}
		}
		if t.Records != want {
			s.w.failf("a successor has %d records in %s, and its survivor had %d", t.Records, t.Name, want)
		}
	}
}

// ask commits one submit and returns its answer.
func (s *successor) ask(cred *credential, m *wire.Submit) (a wire.Answer) {
	if frame := s.commit(cred, m); frame == nil || a.Decode(frame.Body()) != nil {
		s.w.failf("a successor's answer is malformed")
	}
	return a
}

// commit is ask for a submit that may get no answer.
func (s *successor) commit(cred *credential, m *wire.Submit) wire.Frame {
	command := wire.Command{Kind: wire.KindSubmit, Heard: s.head.Last, Key: wire.KeyOf(cred.name), Name: []byte(cred.name), Body: m.AppendBody(nil)}
	numbers := uint32(m.Numbers())
	e := vsr.Seal(vsr.Header{
		View: s.head.View, Op: s.head.Op + 1, Time: s.head.Time, Last: s.head.Last + wire.Commit(numbers), Numbers: numbers, Kind: vsr.KindBatch,
	}, command.Append(make([]byte, vsr.HeaderSize)))
	parts := []broker.Part{{Size: len(e.Body())}}
	s.state.Apply(e, parts)
	s.head = e.Header
	frame, _, _ := wire.NextAnswer(parts[0].Answers)
	return frame
}

// visit registers a credential, if there is a slot, and writes.
func (s *successor) visit(cred *credential) {
	write := wire.Write{Topic: []byte(topics[0])}
	a := s.ask(cred, &wire.Submit{Nonce: wire.Nonce{1}, Since: s.head.Last, Window: 1, First: 1, Writes: []wire.Write{write}})
	if a.Result == wire.Registered {
		s.sessions[a.Session] = cred
	}
}

// requireUnknown asks after another cluster's session, as an HTTPS caller may.
func (s *successor) requireUnknown(cred *credential, session wire.SessionID) {
	if a := s.ask(cred, &wire.Submit{Session: session}); a.Result != wire.SessionEnded || a.Known {
		s.w.failf("P7: a successor claims to know a session of %s that another cluster granted, %d, at commit %d: %+v", cred.name, session, s.head.Last, a)
	}
}

// successorLineup returns the present lineup, or a number after all others if a survivor may have the fork of a resize that is not committed.
func (w *World) successorLineup() vsr.Lineup {
	present := w.machines[0].lineupNumber()
	if slices.ContainsFunc(w.casts, func(c *cast) bool { return c.plan.Number > present && c.split == nil }) {
		return vsr.Lineup(len(w.casts))
	}
	return present
}
