package reads

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxPieces is how many stretches of the log are read at once for a reader
	// that is far behind, each from the backup that should have it soonest.
	maxPieces = 8
	// largestScan is the most room that a reader needs in order to go on.
	largestScan = usualAnswer + 2*wire.MaxClientFrame
	// maxScanWait bounds a wait at a replica, for a reader that the feed does not serve.
	maxScanWait = time.Second
	// After scanOverdue without an answer, a replica gets no new reads. That is before its readers retry.
	scanOverdue = (maxScanWait + patience) / 2
	// scanSilence ends a link that owes answers and brings none.
	scanSilence = 5 * time.Second
)

// scans are the reads under way at replicas. All those at one replica share a
// link, and the replica serves those that lie close together in one pass.
type scans struct {
	links     []Link          // by replica; zero until it is needed
	load      []int           // by replica: pieces asked for
	heard     []time.Duration // by replica: when it last answered, or began to owe an answer
	asked     map[uint64]*piece
	speeds    speeds
	unfetched unfetchedScans
	sighting  sighting
}

// scanning is a reader's part in that.
type scanning struct {
	passed   wire.Commit // the wire.Place.Accepted of a place within its last piece
	pieces   []*piece    // consecutive; the first starts at the reader's position
	replica  int         // that served it last, or -1
	size     int         // of the answers that it needs; 0 until that is known
	cramped  bool        // its next record did not fit
	admitted bool        // it has waited its turn for room
	archiveReading
}

// A piece is one read at a replica.
type piece struct {
	reader       *reader // nil if it is no longer wanted
	after, until wire.Commit
	view         wire.ViewID // of after; 0 if that lies ahead of the reader, or is not known
	replica      int
	bytes        int  // counted in Core.held
	unfetched    bool // and in scans.unfetched

	answered bool
	answer   wire.Delivery
	frame    []byte
}

// scan asks a replica for what follows a reader's position, or has it wait for room.
func (c *Core) scan(r *reader, wait bool) {
	size := r.size
	if size == 0 && c.held < wire.MaxFetchRoom/4 {
		size = usualAnswer
	}
	size = max(smallAnswer, min(cmp.Or(size, 4*smallAnswer), usualAnswer, c.share()))
	m := wire.Fetch{After: r.After, Until: c.scanEnd(r), MaxBytes: uint32(min(size, c.answerBytes(r)))}
	m.Room = uint32(size + min(size/2, wire.MaxClientFrame))
	if r.cramped {
		m.Room += wire.MaxClientFrame
	}
	if wait {
		m.Wait = uint32((min(r.deadline-c.now, maxScanWait) + time.Millisecond - 1) / time.Millisecond)
	}
	if r.sourced && r.After >= r.head {
		// Only a replica that has got further can tell it more.
		m.AtLeast = c.endOfLog(r)
		if r.subscription != nil {
			m.AtLeast = max(m.AtLeast, r.subscription.since)
		}
	}
	if r.doubted {
		m.AtLeast = max(m.AtLeast, c.proof.commit)
	}
	if r.client.unfetched && !c.scans.unfetched.admits(r) {
		return
	} else if len(c.queued) > 0 && !r.admitted || c.held+int(m.Room) > wire.MaxFetchRoom {
		c.enqueue(r)
	} else if p := c.askPiece(r, &m, r.replica); p != nil {
		r.pieces, r.replica = append(r.pieces, p), p.replica
	} else {
		r.resume = c.now + retryPause
	}
}

// askPiece completes m from the reader and sends it. It returns nil if no replica serves.
func (c *Core) askPiece(r *reader, m *wire.Fetch, preferred int) *piece {
	s := &c.scans
	index, ok := int(r.Replica)-1, r.Replica != 0 && c.replicas.serves(int(r.Replica)-1)
	switch {
	case r.Replica == 0 && r.unable != 0:
		index, ok = c.replicas.chooseBut(c.now, r.unable, s.load)
	case r.striped() || c.inArchive(r) && (m.Until != r.Until || r.wide()): // a narrow reader stays with the replica that has fetched ahead for it
		if index, ok = c.stripeReplica(m.After, c.inArchive(r)), true; index < 0 {
			index, ok = c.replicas.choose(c.now, -1, s.load)
		}
		if r.sourced {
			m.AtLeast = max(m.AtLeast, min(r.After, r.head)) // the last stripe's replica may be ahead of this one
		}
	case r.Replica == 0 && m.Until != 0 && r.Ahead != 0: // one of many pieces, which gains nothing from staying at a replica
		index, ok = c.replicas.choose(c.now, -1, s.speeds.waits(c.now, s.load))
	case r.Replica == 0:
		index, ok = c.replicas.choose(c.now, preferred, s.load)
	}
	if !ok {
		return nil
	}
	if s.links[index].ID == 0 {
		s.links[index] = c.newLink(index, false)
	}
	s.load[index]++
	if s.load[index] == 1 {
		s.heard[index] = c.now
	}
	c.lastID++
	m.ID, m.Since, m.Limit, m.Prefix = c.lastID, r.Since, r.Limit, r.Prefix
	least, _ := c.least(r)
	m.Claim, m.Generation, m.AtLeast = r.Claim, r.Generation, max(m.AtLeast, least, r.SplitAt)
	m.Onward, m.Made, m.Resumed, m.Reader, m.Filter = r.Onward, r.Made, r.Resumed, r.Reader, r.Filter
	if m.Accepted = r.Accepted; m.After == r.After {
		m.View = r.View
	}
	if r.View == 0 && m.AcceptsAll() {
		m.Accepted = 0
	}
	m.Early = r.View == 0 && m.Accepted != 0
	p := &piece{reader: r, after: m.After, until: m.Until, view: m.View, replica: index, bytes: int(m.Room)}
	s.asked[m.ID] = p
	if p.unfetched = r.client.unfetched; p.unfetched {
		s.unfetched.held += p.bytes
	}
	c.held += p.bytes
	c.stats.Scans++
	c.frames = m.Append(c.frames[:0])
	c.host.Send(s.links[index], c.frames)
	return p
}

// scanned takes a replica's answer.
func (c *Core) scanned(p *piece, m *wire.Delivery, frame []byte) {
	delete(c.scans.asked, m.ID)
	c.scans.load[p.replica]--
	if p.until != 0 && len(m.Data) >= c.config.AnswerBytes {
		c.scans.speeds.note(c.now, p.replica, c.now-c.scans.heard[p.replica])
	}
	c.scans.heard[p.replica] = c.now
	if c.held -= p.bytes; p.unfetched {
		c.scans.unfetched.held -= p.bytes
		defer c.admitUnfetched()
	}
	if p.reader != nil {
		p.answered, p.answer, p.frame, p.bytes = true, *m, frame, cap(frame)
		c.held += p.bytes
		c.step(p.reader)
	}
}

// takePiece gives a reader its first piece, which has been answered.
func (c *Core) takePiece(r *reader) {
	p := r.pieces[0]
	m := &p.answer
	r.pieces[0], r.pieces = nil, r.pieces[1:]
	c.held -= p.bytes
	switch {
	case m.Result == wire.OK && p.view == 0 && r.View != 0 && m.View != r.View:
		// It was read ahead from a bare number, so nothing shows that it is of the reader's history.
		c.dropPieces(r)
		return
	case m.Result == wire.OK:
	case m.Result == wire.Truncated && r.told.After == 0: // it asked for the oldest that are retained
		c.goBack(r)
		return
	case (m.Result == wire.Truncated || m.Result == wire.Fenced || m.Foreign && p.view != 0) && !r.doubted:
		// The replica may have yet to apply the opening of this reader's named position, or of its view.
		c.dropPieces(r)
		r.doubted, r.Fresh, r.client.barrier = true, true, c.proof.asked+1
		return
	case m.Result == wire.Invalid && p.until != r.Until:
		// The edge read ahead to a number that the log has skipped. A scan without a bound gets past it.
		c.dropPieces(r)
		r.uncut = true
		return
	case m.Foreign && r.After != r.told.After:
		// Only the edge had gone on in the history that was lost.
		c.goBack(r)
		return
	case m.Result == wire.Unfetched || m.Result == wire.Damaged:
		c.lackedInArchive(r, p)
		return
	case m.Result == wire.RetryLater:
		c.replicas.shun(c.now, p.replica)
		c.dropPieces(r)
		r.resume = c.now + retryPause
		return
	default:
		r.floor = m.Floor
		c.passRefusal(r, m)
		return
	}
	r.follow(m)
	r.client.unfetched = false
	if r.archiveReading = (archiveReading{archived: m.Archived}); m.Archived {
		c.scans.sighting = sighting{m.Through, c.now}
	}
	r.head, r.floor, r.sourced, r.doubted = max(r.head, m.Head), max(r.floor, m.Floor), true, false
	r.cramped, r.size = m.Full && m.Count == 0, max(2*len(m.Data), r.size/2, smallAnswer)
	if m.Full {
		r.size *= 2
	}
	if m.Count > 0 {
		r.Since = 0
	}
	c.readAhead(r, p)
	if m.Count > 0 {
		a := &Answer{Buffer: p.frame[:wire.DeliveryHeadSize+len(m.Data)], bytes: p.bytes}
		a.Count, a.Extended, a.Earlier = m.Count, m.Extended, m.Earlier
		c.answer(r, a)
	} else if m.Foretold && m.Sure { // it has stopped before a loss
		c.answer(r, new(Answer))
	}
}

// readAhead keeps the next stretches of the log on their way to a reader that
// takes large answers. It judges their length by the piece that it has just had.
func (c *Core) readAhead(r *reader, last *piece) {
	size, found := 2*c.config.AnswerBytes, len(last.answer.Data)
	largest, shares, pieces := size+size/4+wire.MaxClientFrame, 1, maxPieces
	if r.striped() {
		shares, pieces = int(r.Share.Count), maxSharePieces
	}
	ask := func(after, until wire.Commit, room int) *piece {
		m := wire.Fetch{After: after, Until: until, AtLeast: until, MaxBytes: uint32(min(size+size/4, room)), Room: uint32(room)}
		if len(c.queued) > 0 || c.held+int(m.Room) > wire.MaxFetchRoom*2/3 {
			return nil
		}
		c.stats.ReadAhead++
		return c.askPiece(r, &m, -1)
	}
	if len(r.pieces) > 0 && r.After < last.until {
		rest := ask(r.After, last.until, largest)
		if rest == nil {
			c.dropPieces(r)
			return
		}
		r.pieces = slices.Insert(r.pieces, 0, rest)
	}
	if r.Onward || r.Ahead == 0 || r.MaxBytes != 0 || r.Limit != 0 || found*shares < size/8 || last.until == 0 && !last.answer.Full && shares == 1 {
		return
	}
	span := max(1, (r.After-last.beginning())*wire.Commit(size)/wire.Commit(found))
	for len(r.pieces) < pieces {
		after := r.After
		if n := len(r.pieces); n > 0 {
			after = r.pieces[n-1].until
		}
		until, room := min(after+span, cmp.Or(r.Until, after+span)), largest
		if r.stripedAhead() { // hundreds of shares may need room, so each takes only twice what it expects
			until = min(until, c.stripes().End(after))
			room = min(room, smallAnswer+int(2*wire.Commit(size)*(until-after)/span))
		}
		if until > r.head || until <= after {
			return
		}
		p := ask(after, until, room)
		if p == nil {
			return
		}
		r.pieces = append(r.pieces, p)
	}
}

// beginning returns the commit number after which an answered piece has read. One from the oldest record began at its first.
func (p *piece) beginning() wire.Commit {
	var first wire.Record
	if _, err := first.NextStamped(p.answer.Data); p.after != 0 || err != nil {
		return p.after
	}
	return first.Commit - 1
}

func (c *Core) dropPieces(r *reader) {
	for _, p := range r.pieces {
		p.reader = nil
		if p.answered {
			c.held -= p.bytes
		}
	}
	r.pieces = nil
}

// watchScans gives up on replicas that have stopped answering.
func (c *Core) watchScans() {
	s := &c.scans
	for i, link := range s.links {
		if s.load[i] > 0 && (!c.replicas.serves(i) || c.now-s.heard[i] > scanSilence) {
			c.fail(link)
		} else if s.load[i] > 0 && c.now-s.heard[i] > scanOverdue {
			c.replicas.shun(c.now, i)
		}
	}
}

// leaveScanLink closes a link, and fails the pieces that it owed.
func (c *Core) leaveScanLink(index int) {
	s := &c.scans
	c.host.Close(s.links[index])
	s.links[index] = Link{}
	for _, id := range slices.Sorted(maps.Keys(s.asked)) {
		if p := s.asked[id]; p.replica == index {
			c.scanned(p, &wire.Delivery{ID: id, Result: wire.RetryLater}, nil)
		}
	}
}
