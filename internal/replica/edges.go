package replica

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/budget"
	"corvale.example/harrowgate/internal/replica/fetches"
	"corvale.example/harrowgate/internal/replica/grant"
)

// stateEvery is the longest that an edge goes without a State frame, unless its link is quiet.
const stateEvery = 20 * time.Millisecond

// vouchFor is how long after its last beat a backup tells edges that the primary works. A busy
// backup waits longer before it complains, but an edge that hears no primary for a second would
// take that for its own fault, and send its gateways away.
const vouchFor = 500 * time.Millisecond

// An Edge is one link from an edge. It is told the node's state until its
// first read, and from then on gets only records.
type Edge struct {
	send   func(frame []byte) // nil once disconnected
	speaks wire.Format        // the newest format that the edge understands
	place  int                // in edges.list

	lineup      wire.Lineup // as it was last told
	splits      wire.Splits // likewise
	pinged      bool
	firstHeard  wire.Commit // what it had heard of before this link
	fitness     fitness
	path        pathTests
	quiet       quiet
	revocations wire.Commit // it has those through this commit number
	recalled    int         // and so many of RevocationFeed.recalled
	behind      bool        // it lacks too many to be sent at once

	queuedBytes int
	peekBytes   int
	appraising  int          // batches of writes that wait for their appraisal
	shed        []uint64     // the batches with writes that the disk had no room for, until they are answered
	share       *grant.Share // nil until its first batch of a term
	granted     wire.Grant   // as it was last told
	demand      demand
	turn        turn
	reads       fetches.Link
	copies      linkCopies
}

// edges are the links that are told the node's state.
type edges struct {
	list       []*Edge
	told       role
	due        time.Duration
	leaderless bool // as of the last announcement

	ordinary, priority rota
}

// A role is the part of the state that edges must hear of at once.
type role struct {
	view                   uint64
	format                 wire.Format
	serving, primary, full bool
	awaitsBackup           bool
	news                   wire.Commit
	splits                 int
}

func (n *Node) role() role {
	view, _ := n.vsr.Leading()
	begun := n.Format() >= wire.OldestFormat && n.clock.IsTold() // so the limits are set, and edges can be given the time
	return role{
		view: uint64(view), format: n.Format(), serving: begun && n.serving(), primary: begun && n.term != nil && n.applied.Configured && n.history.putBack().Seen == 0 && !n.ended(),
		full: n.term != nil && n.term.refusing, news: n.applied.news, splits: n.applied.splits.Map.Version(), awaitsBackup: n.awaitsBackup(),
	}
}

// Connect adds a link. The node hands send each frame for it, in order and
// never to be changed; send must neither wait nor call the node.
// It refuses an edge that does not speak the cluster's format.
func (n *Node) Connect(speaks wire.Format, send func(frame []byte)) (*Edge, error) {
	if err := n.formats.check(speaks); err != nil {
		return nil, err
	}
	n.formats.edges[speaks]++
	e := &Edge{send: send, speaks: speaks, place: len(n.edges.list), reads: fetches.Link{Send: send, Runs: speaks >= wire.Format8}}
	n.edges.list = append(n.edges.list, e)
	n.tell(e)
	return e, nil
}

// Disconnect ends a link. Its batches may still be logged.
func (n *Node) Disconnect(e *Edge) {
	n.edges.remove(e)
	if n.term != nil {
		n.term.grants.Remove(e.share)
	}
	if e.send != nil {
		n.formats.edges[e.speaks]--
	}
	e.send, e.reads.Send = nil, nil
}

// Ping takes a ping from an edge. Only a link that pings is sent revocations, so
// those for reads cost nothing. heard is a commit number through which the edge
// has them all, or 0.
func (n *Node) Ping(e *Edge, heard wire.Commit) {
	first := !e.pinged
	n.history.noteNumber(heard)
	e.fitness.notePing()
	e.pinged = true
	if first {
		e.firstHeard = heard
		n.history.hear(heard)
	}
	// A number that this log has skipped, or has yet to reach, may be of another history.
	if _, skipped := n.applied.skips.Find(heard); !skipped && heard <= n.applied.commit {
		e.revocations = max(e.revocations, heard)
	}
	if first && n.revoked.any() && e.place >= 0 {
		n.tell(e)
	}
}

func (s *edges) remove(e *Edge) {
	if e.place < 0 {
		return
	}
	s.list = slices.Delete(s.list, e.place, e.place+1)
	for _, later := range s.list[e.place:] {
		later.place--
	}
	e.place = -1
}

func (n *Node) announceChanges() {
	if n.role() != n.edges.told {
		n.announce()
	}
}

// announceRegularly is quicker while some edge has no credit and may get one
// at the next turn.
func (n *Node) announceRegularly() {
	room := n.applied.Room
	scarce := func(slots int) bool { return slots > 0 && slots < len(n.edges.list) }
	if n.host.Now() >= n.edges.due || n.term != nil && scarce(room.Available-room.Reserved) {
		n.announce()
	}
}

func (n *Node) announce() {
	s := &n.edges
	s.told, s.due = n.role(), n.host.Now()+stateEvery
	s.ordinary.advance()
	s.priority.advance()
	s.leaderless = false
	if n.term == nil {
		status := n.vsr.Status()
		s.leaderless = status.Primary < 0 || status.Unheard > vouchFor
	}
	for _, e := range s.list {
		copies := wire.CopyCount{Received: e.copies.received, Wanted: n.vsr.WantsCopies()}
		if spared := n.tellUnless(e, func(m wire.State) bool { return e.quiet.spares(n.host.Now(), linkNews{m, copies}) }); !spared && n.Format() >= wire.OldestFormat {
			e.send(copies.Append(nil))
		}
		s.reportPathIfDue(n.host.Now(), e)
	}
}

// tell sends an edge the revocations that it lacks, and then the state.
func (n *Node) tell(e *Edge) { n.tellUnless(e, func(wire.State) bool { return false }) }

// tellUnless is tell, but leaves out a state that spare accepts.
func (n *Node) tellUnless(e *Edge, spare func(wire.State) bool) (spared bool) {
	if e.speaks < n.Format() {
		return false // the silence makes it connect again, and then it is refused
	}
	a, s, now := &n.applied, &n.edges, n.host.Now()
	if n.tellSplits(e); !n.revoked.informed(e) {
		return false
	}
	r := n.role()
	r.primary = r.primary && !r.awaitsBackup
	m := wire.State{
		Format: r.format, View: r.view, Commit: a.commit, Lease: uint32(a.Limits.Lease.Milliseconds()),
		Serving: r.serving, Primary: r.primary, Pressure: a.Pressure, Full: r.full || r.primary && len(e.shed) > 0,
	}
	if r.serving {
		m.Replicas, m.Load = uint8(n.config.Replicas), uint8(n.health.Load(n.config.Index))
		m.Withheld, m.Unasked = a.lineage.Withheld, a.lineage.Unasked
		m.Leaderless, m.Expired, m.Wills = n.edges.leaderless, a.expiredMQTT, a.dueWills
		if n.term != nil {
			m.Ready = n.formats.readyFor()
		}
	}
	if count := n.clock.Told(); r.serving {
		m.Clock, m.Lead, m.Skipped = count.Millis(), n.clock.OverDate().Milliseconds(), uint64(count.Skipped.Milliseconds())
	}
	// A free slot is of no use while the disk is full. An edge would take each
	// refusal for a lost race, and send the registration again at once.
	reserved := min(a.Room.Reserved, a.Room.Available)
	switch {
	case !r.primary:
	case !n.term.full:
		m.Credits, m.PriorityCredits = s.ordinary.share(now, e, s.list, a.Room.Available-reserved), s.priority.share(now, e, s.list, reserved)
	case n.standing(0).Overdraft < budget.PriorityShare:
		m.PriorityCredits = s.priority.share(now, e, s.list, a.Room.Available)
	}
	if spared = spare(m); !spared {
		e.send(m.Append(make([]byte, 0, 64)))
	}
	n.tellLineup(e, r.serving)
	return spared
}

// answer sends an Answers frame. When slots are scarce fresh credits go first,
// since the edge spends those that the answers give back. A nil frame is not sent.
// Word of a full disk goes first too, since only then does the edge tell a gateway that its refused writes were dropped.
func (n *Node) answer(e *Edge, frame []byte) {
	if e.send == nil || frame == nil {
		return
	}
	shed := e.findShed(frame)
	if (n.applied.Pressure || shed >= 0 && !n.edges.told.full) && e.place >= 0 {
		n.tell(e)
	}
	if shed >= 0 {
		e.shed = slices.Delete(e.shed, shed, shed+1)
	}
	n.sendGrant(e)
	e.tellEarly()
	e.send(frame)
}

// findShed returns the place in shed of the batch that an Answers frame is for, or -1.
func (e *Edge) findShed(frame wire.Frame) int {
	var m wire.Answers
	if len(e.shed) == 0 || m.Decode(frame.Body()) != nil {
		return -1
	}
	return slices.Index(e.shed, m.ID)
}
