package client

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/gateway/outbox"
	"corvale.example/harrowgate/internal/gateway/route"
)

// saved is what a client keeps in [Change.State].
//
//	| 0xff | sections: kind 1, length 2, bytes ... |
//
// A section of an unknown kind is dropped, so only what is safe to forget may
// get a new one. The first release stored the 91 bytes of a session state of
// version 1, and then the owner.
type saved struct {
	session   gateway.State
	owner     string // the name of the credential that the session belongs to, if known
	route     route.Memory
	timetable []byte     // see gateway.Timetable
	condemned int        // see backlog
	ticket    []byte     // what datagrams need, if anything
	replaced  [][16]byte // see succession
	statement []byte
	voucher   []byte // see gateway.Core.AppendVoucher
}

const (
	sectionsMark     = 0xff
	firstReleaseSize = 91

	sessionSection   = 1
	ownerSection     = 2
	ticketSection    = 3
	routeSection     = 4 // | round trip in microseconds 4 | edge 2 | blocked 1 |
	skewSection      = 5 // | nanoseconds 8 |; the second release's timetable
	timetableSection = 6 // without it every deadline and expiry has passed
	condemnedSection = 7 // | writes 4 |
	replacedSection  = 8 // | cluster 16 ... |
	statementSection = 9
	voucherSection   = 10
	routeSize        = 7
)

func (s *saved) encode() []byte {
	b := append(make([]byte, 0, 160+len(s.owner)+len(s.ticket)), sectionsMark)
	section := func(kind byte, content []byte) {
		b = append(binary.LittleEndian.AppendUint16(append(b, kind), uint16(len(content))), content...)
	}
	// A client does without these rather than fail to save.
	optional := func(kind byte, content []byte) {
		if len(content) > 0 && len(b)+3+len(content) <= outbox.MaxState {
			section(kind, content)
		}
	}
	section(sessionSection, s.session.Append(make([]byte, 0, 128)))
	section(ownerSection, []byte(s.owner))
	var m [routeSize]byte
	binary.LittleEndian.PutUint32(m[:], uint32(s.route.Trip.Microseconds()))
	binary.LittleEndian.PutUint16(m[4:], uint16(s.route.Edge))
	if s.route.Blocked {
		m[6] = 1
	}
	section(routeSection, m[:])
	if len(s.timetable) > 0 {
		section(timetableSection, s.timetable)
	}
	if s.condemned > 0 {
		section(condemnedSection, binary.LittleEndian.AppendUint32(nil, uint32(s.condemned)))
	}
	if len(s.replaced) > 0 {
		var ids []byte
		for _, id := range s.replaced {
			ids = append(ids, id[:]...)
		}
		section(replacedSection, ids)
	}
	optional(ticketSection, s.ticket)
	optional(voucherSection, s.voucher)
	optional(statementSection, s.statement)
	return b
}

// decode refuses another credential's state. The cluster would truthfully say
// that none of its writes ran under this one, and they would run twice.
func (s *saved) decode(b []byte) (err error) {
	var sections [256][]byte
	if len(b) == 0 || b[0] != sectionsMark {
		size := min(len(b), firstReleaseSize)
		sections[sessionSection], sections[ownerSection] = b[:size], b[size:]
	} else {
		for b = b[1:]; len(b) >= 3 && 3+int(binary.LittleEndian.Uint16(b[1:])) <= len(b); {
			end := 3 + int(binary.LittleEndian.Uint16(b[1:]))
			sections[b[0]], b = b[3:end], b[end:]
		}
		if len(b) > 0 || len(sections[sessionSection]) == 0 {
			return errors.New("the session state is damaged")
		}
	}
	if s.session, err = gateway.DecodeState(sections[sessionSection]); err != nil {
		return err
	}
	owner := string(sections[ownerSection])
	if owner != "" && s.owner != "" && owner != s.owner {
		return fmt.Errorf("it belongs to credential %q, not %q", owner, s.owner)
	}
	if s.owner == "" {
		s.owner = owner
	}
	if m := sections[routeSection]; len(m) == routeSize {
		trip := time.Duration(binary.LittleEndian.Uint32(m)) * time.Microsecond
		s.route = route.Memory{Trip: trip, Edge: int(binary.LittleEndian.Uint16(m[4:])), Blocked: m[6] != 0}
	}
	s.ticket, s.timetable = sections[ticketSection], sections[timetableSection]
	if n := sections[condemnedSection]; len(n) == 4 {
		s.condemned = int(binary.LittleEndian.Uint32(n))
	}
	s.statement, s.voucher = sections[statementSection], sections[voucherSection]
	for ids := sections[replacedSection]; len(ids) >= 16; ids = ids[16:] {
		s.replaced = append(s.replaced, [16]byte(ids))
	}
	if skew := sections[skewSection]; len(skew) == 8 {
		s.timetable = gateway.AppendOneSkew(nil, time.Duration(binary.LittleEndian.Uint64(skew)))
	}
	return nil
}

// load reads the outbox, counts its writes as queued, and returns those that
// the core starts with.
func (c *Client) load(recovered func(Write, Result, error)) ([]gateway.Write, error) {
	if c.outbox == nil {
		return nil, nil
	}
	if file, ok := c.outbox.(*FileOutbox); ok {
		writes, err := c.loadBacklog(file, recovered)
		return writes, file.explain("read", err)
	}
	content, err := c.outbox.Load()
	if err != nil {
		return nil, err
	}
	if err := c.saved.decode(content.State); err != nil {
		return nil, fmt.Errorf("outbox: %w", err)
	}
	c.loadTimetable(len(content.Writes))
	writes := make([]gateway.Write, len(content.Writes))
	for i, w := range content.Writes {
		k, err := newCall(w, recoveredCallback(recovered, w))
		if err != nil {
			return nil, fmt.Errorf("outbox: %w", err)
		}
		c.count(k)
		writes[i] = c.forCore(k, w.Deadline, w.Expires)
	}
	c.stored, c.lastTag = c.newest, content.LastTag
	return writes, nil
}

func recoveredCallback(recovered func(Write, Result, error), w Write) func(Result, error) {
	return func(r Result, err error) {
		if recovered != nil {
			recovered(w, r, err)
		}
	}
}

// save commits everything since the last save as one change, so writes that
// are queued during one sync share the next. The caller holds the lock.
func (c *Client) save(remove int, givesUp bool) {
	before := c.saved.session
	c.saved.session, c.saved.route = c.core.State(), c.core.Memory()
	c.saved.replaced, c.saved.statement = c.edges.succession.known()
	leaving := remove
	if c.backlog != nil {
		leaving += c.backlog.dropped
	}
	c.saved.timetable = c.timetable.AppendSaved(nil, c.core, c.now(), leaving, givesUp)
	c.saved.voucher = c.core.AppendVoucher(nil, c.steady.Start(), c.now())
	c.saved.ticket = c.datagrams.AppendSaved(c.saved.ticket[:0:0])
	var err error
	if c.backlog != nil {
		err = c.saveBacklog(remove, !givesUp && !c.saved.session.StakesMoreThan(&before))
	} else {
		change, newest := Change{Add: c.unsaved, Remove: remove, State: c.saved.encode()}, c.newest
		c.unsaved = nil
		c.mu.Unlock()
		err = c.outbox.Commit(change)
		c.mu.Lock()
		if err == nil && len(change.Add) > 0 {
			for _, w := range change.Add {
				c.lastTag = cmp.Or(w.Tag, c.lastTag)
			}
			c.storedThrough(newest)
		}
	}
	if err != nil {
		c.outboxFailed(err)
	}
}

func (c *Client) storedThrough(seq uint64) {
	c.stored = seq
	c.changed.broadcast()
}

func (c *Client) outboxFailed(err error) {
	c.saveFailed = true
	c.stop(err)
	c.cause = err // even if it was stopping already
}
