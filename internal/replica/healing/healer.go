package healing

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/directory"
)

// These are multiples of the period. All but the first are at least the delay.
const (
	idleEvery = 4  // how often a spare is asked how it is, while no replica is due
	patience  = 20 // for a silent spare that has been offered a seat
	// grace is for a replica's new machine, from its predecessor's revocation until it is first heard, and for a replica that is heard and does no work.
	grace = 30
	// stuckAfter is for a spare whose copy gains nothing. A large checkpoint takes minutes, and shows no gain.
	stuckAfter = 1200
)

// mostRestarts is how often a spare may start again in one seat, and its gains still count. Each new process gains anew.
const mostRestarts = 3

// A Log is a Healer's view of its own group.
type Log interface {
	Directory() directory.Directory
	View() View
	// AskIfLeading returns a function that reports whether the replica is known to have been the primary since this call.
	AskIfLeading() (confirmed func() bool)
	// Commit logs a decision in one entry. It calls done once, perhaps at once. From then on the decision
	// is applied, or will never be, or View says that the replica does not lead until it knows which.
	Commit(d Decision, done func(error))
}

// A Decision brings a seat to a stage. If that is Seated, its entry also revokes the replica's name before Seat.Since.
type Decision struct {
	Seat  Seat
	Facts []directory.Fact
}

// Config describes a Healer.
type Config struct {
	Cluster, History string
	Group, Lineup    int
	Period           time.Duration // DefaultPeriod if it is 0
	// SameMachine reports whether two replicas of a group must not be on these hosts.
	SameMachine func(a, b string) bool
	// IsRevoked, if it is set, reports whether a spare's name is revoked. A free one then counts as removed.
	IsRevoked func(spare string) bool
	// IsEarlier, if it is set, reports whether a history of the group came before the healer's own.
	IsEarlier func(history string) bool
}

// A Healer runs beside each replica, and acts while that is the primary. Its methods are called one at a time.
type Healer struct {
	config Config
	log    Log

	facts    Facts
	factsSum uint64
	// deciding is set while a decision is on its way through the log. So no seat is both confirmed and called off.
	deciding bool
	contacts map[string]*contact // by spare; nil unless it leads
	fresh    []freshness         // by replica
	bytes    int64               // View.Bytes at the last tick
	format   wire.Format         // likewise
	status   Status
	counts   Counts
}

// A contact is what a primary knows of one spare.
type contact struct {
	calling  bool
	calledAt time.Duration
	heardAt  time.Duration // or when this primary first had reason to call
	answer   *Answer       // nil if the last call failed
	failure  error

	// gainedAt is when Answer.Gains last rose, or the spare was last found without a seat of this group's.
	gains    uint64
	gainedAt time.Duration
	restarts int  // in its seat, by the falls of Answer.Gains
	stuck    bool // it has lost a seat by gaining nothing, so any other goes first

	// unlogged is a seat that it holds and the log lacks. led reports whether this replica has led since it heard of that.
	unlogged Key
	led      func() bool
}

// freshness follows a replica's silences, and its revocations, each of which means that a new machine is coming.
type freshness struct {
	revokedBefore uint64
	awaited       bool
	since         time.Duration
	// silence is its longest Member.Away since it last worked. One that returns from that gets the time to show work.
	silence time.Duration
	heardAt time.Duration // by this replica itself
}

// A Dispatch is a call that the host is to make. It reports the outcome through Hear, whatever that is.
type Dispatch struct {
	To     Spare
	Call   Call
	Source int // with an offer: the replica that the spare had best copy from
}

// New returns the healer of one replica.
func New(config Config, log Log) *Healer {
	config.Period = cmp.Or(config.Period, DefaultPeriod)
	return &Healer{config: config, log: log, facts: Read(nil, config.Cluster)}
}

// Facts returns those of the applied log. They are valid until the next call on the Healer.
func (h *Healer) Facts() *Facts {
	if d := h.log.Directory(); d.Sum() != h.factsSum {
		h.facts, h.factsSum = Read(d.Facts(), h.config.Cluster), d.Sum()
	}
	for i, s := range h.facts.Spares {
		if s.Available() && h.config.IsRevoked != nil && h.config.IsRevoked(s.Name) {
			h.facts.Spares[i].Removed = true
		}
	}
	return &h.facts
}

// Key returns the key of an attempt in the healer's own group.
func (h *Healer) Key(replica string, since uint64) Key {
	return Key{Replica: replica, Group: h.config.Group, History: h.config.History, Lineup: h.config.Lineup, Since: since}
}

// Seat returns the latest seat of one of the group's replicas, or the zero Seat.
func (h *Healer) Seat(replica string) Seat {
	if seat := h.Facts().Seats[replica]; seat.Key == h.Key(replica, seat.Since) {
		return seat
	}
	return Seat{}
}

// Settled returns the seat for which a replica's name is revoked before a time, if there is one. Nodes may then take its spare for that replica.
func (h *Healer) Settled(replica string, revokedBefore uint64) (Seat, bool) {
	seat := h.Seat(replica)
	return seat, seat.Stage == Seated && seat.Since == revokedBefore
}

// Tick is called once in each period, with a monotonic time.
func (h *Healer) Tick(now time.Duration) []Dispatch {
	if len(h.Facts().Spares) == 0 {
		return nil
	}
	v := h.log.View()
	h.watchMembers(now, &v)
	h.bytes, h.format = v.Bytes, v.Format
	h.status.Rebuild, h.status.Waits = nil, nil
	if !v.Leads {
		h.contacts = nil
		return nil
	}
	h.keepContacts(now)
	var seat *Seat
	for _, m := range v.Members {
		if latest := h.Seat(m.Name); latest.Stage == Copying {
			seat = &latest
			h.pursue(now, &v, latest)
			break
		}
	}
	claimed := h.review(now, &v, seat)
	return h.dispatch(now, &v, seat, claimed)
}

func (h *Healer) watchMembers(now time.Duration, v *View) {
	for i, m := range v.Members {
		if i == len(h.fresh) {
			h.fresh = append(h.fresh, freshness{revokedBefore: m.RevokedBefore, heardAt: now})
		}
		if f := &h.fresh[i]; f.revokedBefore != m.RevokedBefore {
			*f = freshness{revokedBefore: m.RevokedBefore, awaited: true, since: now, silence: m.Idle, heardAt: now}
		} else if m.Present || now-f.since >= h.atLeastDelay(grace) {
			f.awaited = false
		}
		f := &h.fresh[i]
		if f.silence = min(max(f.silence, m.Away), m.Idle); m.Heard || m.Present || m.Away > 0 || !v.Governed {
			f.heardAt = now
		}
	}
}

// idleness returns for how long a replica has done no work, although it ran: its disk may hang, or it may keep exiting.
func (h *Healer) idleness(v *View, index int) time.Duration {
	return v.Members[index].Idle - h.fresh[index].silence
}

func (h *Healer) atLeastDelay(periods int) time.Duration {
	return max(h.facts.After, time.Duration(periods)*h.config.Period)
}

// keepContacts has a contact for each spare that is available, or may still hold a seat of this group's that was called off.
func (h *Healer) keepContacts(now time.Duration) {
	kept := map[string]*contact{}
	for _, s := range h.facts.Spares {
		c := h.contacts[s.Name]
		switch {
		case c == nil && s.Available():
			kept[s.Name] = &contact{heardAt: now, gainedAt: now, calledAt: now - idleEvery*h.config.Period}
		case c != nil && (s.Available() || s.Seated == nil && c.answer != nil && c.answer.Holds != nil):
			kept[s.Name] = c
		}
	}
	h.contacts = kept
}

// pursue calls a seat off if it should not take over, or cannot.
func (h *Healer) pursue(now time.Duration, v *View, seat Seat) {
	h.status.Rebuild = &Rebuild{Seat: seat, Doing: "waiting for the spare to answer"}
	why := h.objection(v, seat)
	switch c := h.contacts[seat.Spare]; {
	case why != "":
	case c.answer == nil && now-c.heardAt >= h.atLeastDelay(patience):
		why = "the spare has stopped answering"
	case c.answer != nil && c.answer.Unfit != "":
		why = "the spare is unfit: " + c.answer.Unfit
	case c.answer == nil || c.answer.Holds == nil:
	case *c.answer.Holds == seat.Key:
		h.status.Rebuild.Doing, why = c.answer.Doing, h.impatience(now, v, seat)
	case !h.isOver(seat.Spare, *c.answer.Holds):
		why = "the spare has gone to " + c.answer.Holds.Replica
	}
	if why != "" {
		seat.Stage, seat.Why = CalledOff, why
		h.decide(v, seat, func(error) {}) // the next tick tries again
	}
}

// impatience returns why a spare that holds its seat should give way to another, or "". A slow one is better than none.
func (h *Healer) impatience(now time.Duration, v *View, seat Seat) string {
	c := h.contacts[seat.Spare]
	if now-c.gainedAt < h.atLeastDelay(stuckAfter) {
		return ""
	}
	why := "the spare has ceased to gain on the log"
	if c.restarts >= mostRestarts {
		why = "the spare keeps exiting"
	}
	if others := h.answering(now, h.config.candidates(v, &h.facts, seat.Index)); len(others) > 0 && !h.contacts[others[0].Name].stuck {
		c.stuck = true
		return why
	}
	h.status.Waits = append(h.status.Waits, Wait{seat.Replica, HoldNoSpare, why + ", and no better one is free"})
	return ""
}

// objection returns why a seat should not take over, or "".
func (h *Healer) objection(v *View, seat Seat) string {
	m, spare := v.Members[seat.Index], h.facts.Spare(seat.Spare)
	_, forbidden := forbids(v, &h.facts, seat.Index)
	switch {
	case m.Present:
		return "the old machine is back"
	case max(m.Arrived, m.RevokedBefore) >= seat.Since:
		return "an operator has replaced the replica"
	case !spare.Available():
		return "the spare has been removed, or has another seat"
	}
	return cmp.Or(forbidden, h.config.misplaces(v, &h.facts, seat.Index, spare.Host))
}

// isOver reports whether a seat of this group, which a spare holds, can never take over. Even a deposed primary is right about that.
func (h *Healer) isOver(spare string, held Key) bool {
	if held.Group != h.config.Group {
		return false
	}
	if held.History != h.config.History { // a spare of 0.7.0 would delete its copy, which may have writes that the salvage lacked
		return h.isEarlier(held.History) && h.contacts[spare].answer.Newest != 0
	}
	if held.Lineup != h.config.Lineup {
		return held.Lineup < h.config.Lineup
	}
	return (h.Seat(held.Replica).Since >= held.Since || h.contacts[spare].isFalse(held)) && !h.facts.Wants(spare, held)
}

// isFalse reports whether a seat that the log lacks was offered by no primary, but by a stolen spare. A later primary that offered it would have ended this one's lead.
func (c *contact) isFalse(held Key) bool { return c.led != nil && c.unlogged == held && c.led() }

// review says of each replica that is away or idle why it waits, and begins a rebuild if one is due. It returns the spares that the group claims.
// Those that run go first: until they are fenced, no spare could take over from another replica.
func (h *Healer) review(now time.Duration, v *View, underWay *Seat) (claimed map[string]bool) {
	claimed, busy := map[string]bool{}, underWay != nil
	var running, away []int
	for i, m := range v.Members {
		switch {
		case m.Present || underWay != nil && underWay.Index == i:
		case max(h.idleness(v, i), now-h.fresh[i].heardAt) >= h.atLeastDelay(grace):
			running = append(running, i)
		case m.Away > 0:
			away = append(away, i)
		}
	}
	for _, i := range append(running, away...) {
		m := v.Members[i]
		hold, why := h.holdOf(v, i)
		if hold == "" {
			spares := h.answering(now, h.config.candidates(v, &h.facts, i))
			hold, why = h.shortage(v, i, spares)
			switch {
			case hold == "" && busy:
				hold, why = HoldTurn, "the group rebuilds one replica at a time"
			case hold == "":
				hold, why, busy = HoldTurn, "it is choosing a spare", true
				h.begin(v, i, spares, claimed)
			}
		}
		h.status.Waits = append(h.status.Waits, Wait{m.Name, hold, why})
	}
	return claimed
}

// holdOf returns what keeps a replica that is away or idle from being due.
func (h *Healer) holdOf(v *View, index int) (Hold, string) {
	m, after := v.Members[index], h.facts.After
	if onlySeatsArePresent(v, &h.facts) { // it may refuse them all, however well the network works
		m.Unreached = math.MaxInt64
	}
	switch hold, why := forbids(v, &h.facts, index); {
	case hold != "":
		return hold, why
	case h.fresh[index].awaited:
		return HoldDelay, "its new machine has yet to be heard"
	case h.idleness(v, index) >= h.atLeastDelay(grace):
	case m.Away == 0:
		return HoldNetwork, "other replicas hear it and the primary does not, so look at the network between them, or stop it, and it will be rebuilt"
	case m.Away >= min(after, patience*h.config.Period) && m.Unreached < claimLife*h.config.Period:
		return HoldNetwork, "edges reach it and the other replicas do not, so look at its log and at the network between them, or stop it, and it will be rebuilt"
	case min(m.Away, m.Unreached) < after:
		return HoldDelay, fmt.Sprintf("it is rebuilt if it stays away for another %v", (after - min(m.Away, m.Unreached)).Round(time.Second))
	}
	return "", ""
}

// answering keeps the spares that have lately said that they are free, or have yet to be asked. It keeps those that were stuck only if all were.
func (h *Healer) answering(now time.Duration, spares []Spare) (free []Spare) {
	for _, s := range spares {
		c := h.contacts[s.Name]
		if c.answer != nil && now-c.heardAt > claimLife*h.config.Period {
			c.answer.Yours = false
		}
		if c.failure == nil && (c.answer == nil || c.answer.Holds == nil && c.answer.Unfit == "") {
			free = append(free, s)
		}
	}
	if sound := slices.DeleteFunc(slices.Clone(free), func(s Spare) bool { return h.contacts[s.Name].stuck }); len(sound) > 0 {
		return sound
	}
	return free
}

func (h *Healer) shortage(v *View, index int, free []Spare) (Hold, string) {
	switch {
	case len(free) > 0:
		return "", ""
	case sitesAreFull(v, &h.facts, index):
		return HoldSites, "the sites that still work have all the replicas that they may, so it waits for its own, or for a spare there"
	}
	if slices.ContainsFunc(h.facts.Spares, func(s Spare) bool { state, _ := h.contacts[s.Name].describe(); return s.Available() && state == Free }) {
		return HoldNoSpare, "none of the free spares may take it, by the rules for hosts and sites or by a pause"
	}
	return HoldNoSpare, "no spare is free"
}

// begin claims some spares, and logs a seat for the best of them that has gone to this group.
func (h *Healer) begin(v *View, index int, spares []Spare, claimed map[string]bool) {
	m := v.Members[index]
	for _, s := range spares {
		claimed[s.Name] = true
	}
	for _, s := range spares {
		if a := h.contacts[s.Name].answer; a != nil && a.Yours {
			a.Yours = false
			since := max(uint64(v.Date.UnixNano()), max(h.facts.Seats[m.Name].Since, m.Arrived, m.RevokedBefore)+1)
			why := fmt.Sprintf("it has been away for %v", m.Away.Truncate(time.Second))
			if m.Away < h.facts.After {
				why = fmt.Sprintf("it has done no work for %v, though it has been heard", m.Idle.Truncate(time.Second))
			}
			h.decide(v, Seat{h.Key(m.Name, since), index, m.Host, s.Name, s.Host, Copying, why}, func(error) {})
			return
		}
	}
}

var errDeciding = errors.New("the primary is logging another decision")

func (h *Healer) decide(v *View, seat Seat, done func(error)) {
	if h.deciding {
		done(errDeciding)
		return
	}
	d := Decision{seat, []directory.Fact{replacing(h.log.Directory(), directory.Seat.Key(seat.Replica), seat, v.Date)}}
	if spare := h.facts.Spare(seat.Spare); seat.Stage == Seated {
		spare.Seated, spare.From = &seat.Key, seat.From
		d.Facts = append(d.Facts, spare.Fact())
	}
	h.deciding = true
	h.log.Commit(d, func(err error) {
		if h.deciding = false; err == nil {
			h.counts.add(seat.Stage)
		}
		done(err)
	})
}

// TakeOver is for a spare that has copied the log. It shuts the old machine out, and calls done as Log.Commit does.
func (h *Healer) TakeOver(spare string, key Key, done func(error)) {
	v, seat := h.log.View(), h.Seat(key.Replica)
	if !v.Leads || seat.Key != key || seat.Spare != spare || seat.Stage != Copying {
		done(errors.New("this replica is not the primary, or the seat is not wanted"))
	} else if why := h.objection(&v, seat); why != "" {
		done(errors.New(why))
	} else {
		seat.Stage, seat.Why = Seated, "the spare has copied the log"
		h.decide(&v, seat, done)
	}
}

func (h *Healer) dispatch(now time.Duration, v *View, seat *Seat, claimed map[string]bool) (calls []Dispatch) {
	for _, s := range h.facts.Spares {
		c, call := h.contacts[s.Name], Call{Group: h.config.Group}
		switch {
		case c == nil || c.calling:
			continue
		case c.answer != nil && c.answer.Holds != nil && h.isOver(s.Name, *c.answer.Holds):
			call.Release = c.answer.Holds
		case seat != nil && seat.Spare == s.Name:
			call.Offer = seat
		case claimed[s.Name]:
			call.Margin = new(v.margin())
		case len(h.status.Waits) == 0 && seat == nil && now-c.calledAt < idleEvery*h.config.Period:
			continue
		}
		c.calling, c.calledAt = true, now
		calls = append(calls, Dispatch{s, call, bestSource(v, &h.facts, s.Host)})
	}
	return calls
}

// Hear takes the outcome of a Dispatch.
func (h *Healer) Hear(now time.Duration, spare string, a Answer, failure error) {
	c := h.contacts[spare]
	if c == nil {
		return
	}
	if c.calling, c.answer, c.failure = false, nil, failure; failure != nil {
		return
	}
	switch {
	case a.Holds == nil || a.Holds.Group != h.config.Group:
		c.gainedAt, c.restarts = now, 0
	case a.Gains < c.gains:
		c.restarts++
	case a.Gains > c.gains && c.restarts < mostRestarts:
		c.gainedAt = now
	}
	c.answer, c.heardAt, c.gains = &a, now, a.Gains
	if held := a.Holds; held != nil && *held == h.Key(held.Replica, held.Since) && h.Seat(held.Replica).Since < held.Since && !c.isFalse(*held) {
		c.unlogged, c.led = *held, h.log.AskIfLeading()
	}
	if max(a.Newest, wire.OldestFormat) < h.format {
		a.Unfit = fmt.Sprintf("its release cannot read the log's format %d, so upgrade it", h.format)
	}
	if a.Budget != 0 && a.Budget < h.bytes {
		a.Unfit = cmp.Or(a.Unfit, "its disk budget is below the size of the group's data")
	}
}
