package vsr

import (
	"io"
	"time"
)

// patientTimeouts is how long a peer gets to write a new checkpoint before others are asked.
const patientTimeouts = 20

// A transfer fetches a peer's checkpoint, for a replica that is empty or needs
// entries that retention has released. It goes on through lost messages,
// reconnections and view changes, for as long as the source keeps that checkpoint.
type transfer struct {
	active     bool
	installing bool // the log has moved to the checkpoint, and the disk is following
	busy       bool // a lane is working for it

	request  request
	patience time.Duration // until when the peer first asked may be writing a checkpoint
	source   int
	op       Op
	offset   int64
	size     int64
	roster   Roster

	at      Header
	install func()
}

func (r *Replica) startTransfer(source int, pause time.Duration) {
	if t := &r.transfer; !t.active && !t.busy {
		*t = transfer{active: true, request: request{to: source, until: r.now + pause}, patience: r.now + patientTimeouts*r.timeout()}
	}
}

func (t *transfer) abandon() { t.active = t.installing }

// restartTransfer begins again, with the next peer.
func (r *Replica) restartTransfer() {
	t := &r.transfer
	t.op, t.offset, t.size, t.patience = 0, 0, 0, r.now+patientTimeouts*r.timeout()
	r.askElsewhere(&t.request, r.cfg.Heartbeat)
}

func (r *Replica) advanceTransfer() {
	t := &r.transfer
	switch {
	case !t.active || t.busy || t.installing:
	case t.size > 0 && t.offset >= t.size:
		if !r.saver.busy && !r.applier.loading {
			r.loadReceived()
		}
	case r.mode == following && !r.backup.behind:
		t.abandon() // the entries came after all
	default:
		if t.op != 0 {
			if t.request.to = t.source; r.now-r.peers[t.source].heard > 10*r.timeout() {
				r.restartTransfer()
			}
		}
		if t.op == 0 && t.request.waiting && r.now < t.patience && r.now >= t.request.sent+r.timeout()/2 {
			t.request.answered() // ask the same peer again: going round would have them all write one
		}
		r.ask(&t.request, &FetchChunk{Op: t.op, Offset: t.offset}, func(i int, p *peer) bool {
			return t.op != 0 && i == t.source || t.op == 0 && p.Member && p.Checkpoint > r.commit
		})
		if t.op == 0 && !t.request.waiting && r.now >= t.request.until {
			t.abandon() // nobody has a checkpoint that would help
		}
	}
}

// onFetchChunk answers only as a member. Its own admission is then in the roster
// that it sends, or in an entry after the checkpoint.
func (r *Replica) onFetchChunk(from int, m *FetchChunk) {
	if m.Op == 0 && r.member() && r.refreshing() {
		return // the peer asks again
	}
	var chunk Chunk
	r.serve(from, func() (err error) {
		chunk, err = r.disk.CheckpointChunk(m.Op, m.Offset, r.cfg.ChunkBytes)
		return err
	}, func() {
		if chunk.Size == 0 || !r.member() {
			chunk = Chunk{Op: m.Op, Offset: m.Offset}
		}
		r.host.Send(from, &FetchedChunk{View: r.meta.View, Roster: r.roster, Chunk: chunk})
	})
}

func (r *Replica) onChunk(from int, m *FetchedChunk) {
	t := &r.transfer
	switch {
	case !t.active || t.busy || t.installing || m.Offset != t.offset || m.View > r.meta.View:
		return
	case t.op != 0 && (m.Op != t.op || from != t.source):
		return
	case m.Size == 0 || m.Op <= r.commit:
		r.restartTransfer()
		return
	}
	t.request.answered()
	t.source, t.op, t.size, t.roster, t.busy = from, m.Op, m.Size, m.Roster, true
	t.offset += int64(len(m.Data))
	r.run(LaneBulk, "store a peer's checkpoint",
		func() error { return r.disk.ReceiveCheckpoint(m.Chunk) }, func() { t.busy = false }, r.rejectReceived)
}

func (r *Replica) loadReceived() {
	t := &r.transfer
	t.busy = true
	var at Header
	var install func()
	r.run(LaneBulk, "load a peer's checkpoint", func() (err error) {
		at, err = r.disk.ReadReceived(func(state io.Reader) (err error) {
			install, err = r.machine.Load(state)
			return err
		})
		return err
	}, func() {
		if t.busy = false; t.active {
			r.moveTo(at, install)
		}
	}, r.rejectReceived)
}

// rejectReceived follows a lane's finding that the chunks make no checkpoint.
func (r *Replica) rejectReceived() {
	r.transfer.busy = false
	r.restartTransfer()
}

// moveTo makes a received checkpoint the head of the log. Entries not known to
// be committed go, acknowledged or not: this log lacks the checkpoint's entry,
// so a quorum of others holds it and all before it.
func (r *Replica) moveTo(at Header, install func()) {
	t, w := &r.transfer, &r.writer
	if at.Op <= r.commit || r.log.holds(at.Op) && r.log.at(at.Op).Sum == at.Sum {
		r.backup.match = max(r.backup.match, at.Op)
		r.commitThrough(at.Op)
		t.abandon()
		return
	}
	r.commitThrough(r.backup.match)
	r.truncate(r.commit)
	r.log = tail{base: at}
	r.commit, r.backup.match = at.Op, at.Op
	if r.roster.merge(&t.roster); t.roster == (Roster{}) {
		// The source has just started cold, and cannot say who joined in the
		// skipped entries. This replica may vote again once the log tells it.
		r.roster, r.since = Roster{}, Stamp{}
	}
	w.written, w.install = at.Op, true
	t.installing, t.at, t.install = true, at, install
	r.applier.loading = true
}

// installed continues from a received checkpoint once it is on disk.
func (r *Replica) installed() {
	at, install := r.transfer.at, r.transfer.install
	r.transfer = transfer{}
	r.saver.current, r.saver.previous, r.saver.owed = at.Op, at.Op, 0
	r.counts.Transfers++
	r.repair.history = true
	r.replaceState(at, install)
}
