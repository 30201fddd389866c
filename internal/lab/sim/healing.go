package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/healing"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// healPeriod is to healing.DefaultPeriod what a simulated move's pauses are to a real one's.
const healPeriod = healing.DefaultPeriod / moveClockRate

// A ward has a group's spares. Each replica runs the real healing.Healer, and each spare the real healing.Desk and then a move.
type ward struct {
	w      *World
	after  time.Duration
	sites  map[string]string // by host
	hosts  map[uint64]string // of each seat, by its date
	spares []*spare
	// stranded has the replicas of which the edges say that they reach them.
	stranded vsr.Set
	refuses  bool // a story lets no spare take over
	closed   bool // the run goes on to restores, which begin other histories
	seatOracle
}

// A spare's process lasts while it is free or copies. Its seat is durable.
type spare struct {
	ward *ward
	healing.Spare
	*process
	desk healing.Desk
	held *healing.Key
	move *move // nil if the seat is another group's
	lost bool  // it never starts again

	budget   int64
	walledIn bool // it answers primaries, and can reach no replica
	stolen   bool // it gives up no seat
}

// addWard enrols a spare at each of some hosts, which are named by their sites. The replicas are at a0, b1, c2, a3 and b4.
func (w *World) addWard(after time.Duration, hosts ...string) *ward {
	h := &ward{w: w, after: after, sites: map[string]string{}, hosts: map[uint64]string{}, seatOracle: newSeatOracle()}
	w.ward = h
	facts := []directory.Fact{healing.AfterFact(directory.Directory{}, after, time.Unix(0, 0))}
	for _, m := range w.machines {
		hosts = append(hosts, h.hostOf(m.index, 0))
		m.runHealer()
	}
	for i, host := range hosts {
		h.sites[host] = host[:1]
		facts = slices.Insert(facts, 0, directory.Fact{Key: directory.Site.Key(host), Value: host[:1], Stamp: 1})
		if i < len(hosts)-len(w.machines) {
			s := &spare{ward: h, Spare: healing.Spare{Name: fmt.Sprint("spare-", i), Host: host}, process: &process{w: w, dead: true}}
			h.spares, facts = append(h.spares, s), append(facts, s.Fact())
			s.start()
		}
	}
	h.log(facts...)
	return h
}

// log is an operator who repeats a change until it is committed.
func (h *ward) log(facts ...directory.Fact) {
	if w := h.w; !h.closed && slices.ContainsFunc(facts, w.oracle.reference.Shared().Directory.Lacks) {
		if m := w.primary(); m != nil {
			m.run(func() { m.node.Commit(broker.AppendAdopt(nil, facts, nil), len(facts), func(wire.Commit, error) {}) })
		}
		w.self.after(100*ms, func() { h.log(facts...) })
	}
}

func (h *ward) pause(p healing.Pause, length time.Duration) {
	now := h.w.oracle.reference.Shared().Directory
	if m := h.w.primary(); m != nil {
		p.From, p.Until = m.node.Date(), m.node.Date().Add(length)
		h.log(p.Fact(now, time.Unix(0, 0)))
	}
}

func (h *ward) hostOf(index int, issued uint64) string {
	if issued == 0 {
		return fmt.Sprint("abcab"[index:index+1], index)
	}
	return h.hosts[issued]
}

// patient is what a machine has to do with healing.
type patient struct {
	healer *healing.Healer
	// seated says that it runs on a spare's certificate. walledIn is that spare's.
	seated, walledIn bool
	heard            [vsr.MaxReplicas]struct {
		beat vsr.Beat // the peer's latest
		// The last beat came at. The last that showed another Done came at doneAt, and the last of a member whose disk works at servedAt.
		at, doneAt, servedAt time.Duration
		runs                 int    // that have begun since servedAt
		found                vsr.Op // the log that its run began with, whose replay is no work
	}
}

func (m *machine) noteBeat(from int, message vsr.Message) {
	if beat, ok := message.(*vsr.Beat); ok && m.w.ward != nil {
		last := &m.heard[from]
		if beat.Boot == last.beat.Boot && beat.Seq > last.beat.Seq {
			if last.at = m.w.now; beat.Done != last.beat.Done && beat.Done > last.found {
				last.doneAt = m.w.now
			}
			if beat.Member && beat.Working {
				last.servedAt, last.runs = m.w.now, 0
			}
		} else if beat.Boot != last.beat.Boot {
			last.runs, last.found = last.runs+1, beat.Head.Op
		}
		if beat.Boot != last.beat.Boot || beat.Seq > last.beat.Seq {
			last.beat = *beat
		}
	}
}

// runHealer is for a machine that runs.
func (m *machine) runHealer() {
	h := m.w.ward
	if h == nil || m.dead {
		return
	}
	locate := func(i int) healing.Member {
		member := healing.Member{Name: replicaName(i), Host: h.hostOf(i, m.book[i]), Arrived: m.book[i], Unreached: math.MaxInt64}
		if h.stranded.Has(i) {
			member.Unreached = 0
		}
		return member
	}
	decided := func(seat healing.Seat) { m.w.logf("replica %d has logged the seat %+v", m.index, seat) }
	config := healing.Config{Period: healPeriod, SameMachine: func(a, b string) bool { return a == b }}
	healer := healing.New(config, watchedLog{healing.NodeLog{Node: m.node, Index: m.index, Budget: m.w.plan.DiskBudget, Locate: locate, Decided: decided}, m})
	m.healer = healer
	m.every(healPeriod, func() {
		if m.settleSeats(); h.closed {
			return
		}
		for _, d := range healer.Tick(m.Now()) {
			h.call(m, d)
		}
	})
}

// settleSeats is the server's.
func (m *machine) settleSeats() {
	for i := range m.size() {
		if seat, settled := m.healer.Settled(replicaName(i), m.node.Revocations().RevokedBefore(wire.KeyOf(replicaName(i)))); settled {
			m.learnSeat(i, seat.Since)
		}
	}
}

func (m *machine) learnSeat(index int, since uint64) {
	if m.book[index] < since {
		if m.book[index] = since; index != m.index {
			m.node.PeerDown(index)
		}
	}
}

// call delivers a call and its answer, either of which may be lost, repeated or late.
func (h *ward) call(from *machine, d healing.Dispatch) {
	w, run, healer, over := h.w, from.process, from.healer, false
	hear := func(a healing.Answer, err error) {
		if !over {
			over = true
			healer.Hear(run.Now(), d.To.Name, a, err)
		}
	}
	run.after(4*healPeriod, func() { hear(healing.Answer{}, context.DeadlineExceeded) })
	s := h.spare(d.To.Name)
	w.transmit(&w.plan.Peers, w.self, func() {
		if a, answers := s.answer(d.Call); answers && !from.lost {
			w.transmit(&w.plan.Peers, run, func() { hear(a, nil) })
		}
	})
}

func (h *ward) spare(name string) *spare {
	return h.spares[slices.IndexFunc(h.spares, func(s *spare) bool { return s.Name == name })]
}

func (s *spare) answer(c healing.Call) (_ healing.Answer, answers bool) {
	if s.dead || s.move != nil && s.move.done || s.ward.closed {
		return healing.Answer{}, false
	}
	if s.stolen {
		c.Release = nil
	}
	a, _ := s.desk.Answer(s.Now(), c, s)
	if a.Budget = s.budget; s.move != nil {
		a.Gains = s.move.next.following.gains
	}
	return a, !s.dead
}

func (s *spare) start() {
	if s.dead && !s.lost {
		if s.process, s.desk = s.w.spawn(), (healing.Desk{Period: healPeriod}); s.move != nil {
			s.move.next.start()
		}
	}
}

// kill cuts its power, and starts it again after a while.
func (s *spare) kill(down time.Duration) {
	s.w.logf("%s crashes", s.Name)
	if s.dead = true; s.move != nil {
		s.move.next.crash(true)
		if f := s.move.next.following; f != nil {
			f.gains = 0
		}
	}
	s.w.self.after(down, s.start)
}

// Holds implements healing.Folder.
func (s *spare) Holds() *healing.Key { return s.held }

// Take implements healing.Folder.
func (s *spare) Take(seat healing.Seat) error {
	h, w := s.ward, s.w
	w.logf("%s takes the seat %+v", s.Name, seat.Key)
	if s.held != nil {
		w.failf("%s takes a second seat", s.Name)
	}
	if s.held = &seat.Key; seat.Group == 0 {
		h.hosts[seat.Since] = s.Host
		s.move = w.newMove(w.machines[seat.Index], seat.Since)
		s.move.seat, s.move.next.seated, s.move.next.walledIn = &seat, true, s.walledIn
		s.move.begin()
	}
	if !w.healed && w.plan.Faults != nil && w.chance(0.2) { // before it has answered
		s.kill(w.while())
	}
	return nil
}

// Vacate implements healing.Folder.
func (s *spare) Vacate() {
	s.w.logf("%s gives up the seat %+v", s.Name, *s.held)
	s.w.count("healing: copy deleted", uint64(wire.Flag(s.move != nil, 1)))
	s.ward.noteVacated(*s.held)
	if s.move != nil {
		s.move.next.retired = true
		s.move.next.crash(true)
	}
	s.held, s.move = nil, nil
}

// sourceForSpare returns the replica's source as a spare sees it.
func (m *machine) sourceForSpare(seat healing.Seat) *moving.Source {
	return &moving.Source{Index: m.index, Replica: spareHost{moveHost{m}, seat.Spare, seat.Key}, Disk: m.source.Disk, Clock: m.source.Clock}
}

// A spareHost is the server's.
type spareHost struct {
	moveHost
	spare string
	key   healing.Key
}

func (h spareHost) State() moving.State {
	state := h.moveHost.State()
	state.Serving = state.Serving && h.m.healer.Facts().Wants(h.spare, h.key)
	return state
}

func (h spareHost) IsShutOut(index int, since uint64) bool { return h.m.book[index] == since }

// ShutOut does not wait for the commit. The spare learns of it when it asks again.
func (h spareHost) ShutOut(_ context.Context, index int, _ uint64) error {
	bad := 0
	for _, other := range h.m.w.machines {
		bad += int(wire.Flag(other.bad && other.index != index, 1))
	}
	if bad >= h.m.size()/2 || h.m.w.ward.refuses {
		return errors.New("too many disks are bad")
	}
	h.m.healer.TakeOver(h.spare, h.key, func(error) {})
	return nil
}

// rival is another group that has lost a replica. It takes a spare that goes to it, and later calls that off.
func (h *ward) rival() {
	w, s, margin := h.w, pick(h.w.rand, h.spares...), h.w.rand.IntN(2)
	key := healing.Key{Replica: "replica-1-0", Group: 1, Since: uint64(w.now)}
	var claim, release func()
	release = func() {
		if a, answers := s.answer(healing.Call{Group: 1, Release: &key}); !h.closed && (!answers || a.Holds != nil && *a.Holds == key) {
			w.self.after(healPeriod, release)
		}
	}
	claim = func() {
		if a, _ := s.answer(healing.Call{Group: 1, Margin: &margin}); a.Yours || w.chance(0.1) { // or it did once, and has been slow
			s.answer(healing.Call{Group: 1, Offer: &healing.Seat{Key: key}})
			w.self.after(w.while(), release)
		} else if !w.healed {
			w.self.after(healPeriod, claim)
		}
	}
	claim()
}

// addWardUnderFaults draws the spares, and strikes them and the healers.
func (w *World) addWardUnderFaults() {
	// These faults hold on to the group's disks or its size.
	w.plan.Faults = slices.DeleteFunc(slices.Clone(w.plan.Faults), func(name string) bool {
		return name == "wrong size" || name == "backup of every disk" || name == "salvage"
	})
	w.plan.Length *= 2 // a rebuild takes about a second
	var hosts []string
	for range 3 + w.rand.IntN(6) {
		hosts = append(hosts, pick(w.rand, "a0", "a3", "a5", "a6", "b1", "b7", "b8", "c2", "c8", "c9", "c9", "d9"))
	}
	h := w.addWard(pick(w.rand, 100*ms, 250*ms, 600*ms), hosts...)
	var strike func()
	strike = func() {
		if w.healed {
			return
		}
		switch s := pick(w.rand, h.spares...); w.rand.IntN(11) {
		case 0:
			h.rival()
		case 1:
			h.pause(pick(w.rand, healing.Pause{}, healing.Pause{Site: "a"}, healing.Pause{Host: "b1"}), w.while())
		case 2:
			if w.chance(0.3) {
				s.Removed = true
				h.log(s.Fact())
			}
		case 3, 4, 5:
			if at := slices.IndexFunc(h.spares, func(s *spare) bool { return s.move != nil && !s.move.done }); at >= 0 && w.chance(0.5) {
				s = h.spares[at]
			}
			if s.move == nil || !s.move.done {
				s.kill(w.while())
			}
		case 10:
			w.victim().stalledTil = w.now + 2*time.Second + w.upTo(2*time.Second) // which may be long enough for a rebuild
		default:
			if m := w.victim(); !w.lacksSite() {
				w.self.after(h.after+w.upTo(pick(w.rand, time.Second, 3*time.Second)), w.lose(w.chance(0.5), m))
			}
		}
		w.self.after(w.upTo(500*ms), strike)
	}
	w.self.after(300*ms, strike)
}

// lacking says what healing has left unfinished.
func (h *ward) lacking() string {
	if h == nil {
		return ""
	}
	for _, seat := range h.facts().Seats {
		if seat.Stage == healing.Copying {
			return fmt.Sprintf("the seat %+v has neither taken over nor been called off", seat)
		} else if m := h.w.machines[seat.Index]; seat.Stage == healing.Seated && m.issued != seat.Since {
			return fmt.Sprintf("the seat %+v is not taken", seat)
		}
	}
	for _, s := range h.spares {
		if s.held != nil && !s.lost && !s.Removed && h.stages[*s.held] != healing.Seated {
			return fmt.Sprintf("%s still holds the seat %+v", s.Name, *s.held)
		}
	}
	return ""
}

// status is the primary's.
func (h *ward) status() healing.Status {
	if m := h.w.primary(); m != nil && m.healer.Status() != nil {
		return *m.healer.Status()
	}
	return healing.Status{}
}

func (h *ward) facts() *healing.Facts {
	return new(healing.Read(h.w.oracle.reference.Shared().Directory.Facts(), ""))
}

// machinesLostForGood requires that, once the other faults have ended, each replica that is then lost is rebuilt if a spare may take it.
func machinesLostForGood(w *World, r *rand.Rand) (check func()) {
	return func() {
		h := w.ward
		w.await(healLimit, func() string {
			for _, m := range w.machines {
				if what := m.lacking(); what != "" || m.lost {
					return "before a machine is lost for good: " + what
				}
			}
			return h.lacking()
		})
		w.runFor(4 * time.Second) // by when the other faults have been undone
		if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.lacking() != "" || m.bad || m.node.Status().DiskFull }) {
			return
		}
		for _, p := range h.facts().Pauses { // the date may have been set back by some minutes
			h.pause(p, -time.Hour)
		}
		lost, back := w.loseSite()
		defer back()
		calm := w.now + healLimit/2 // no rebuild can end if every run of its spare is too short to apply the log
		w.await(healLimit, func() string {
			if s := h.spares[r.IntN(len(h.spares))]; r.IntN(20) == 0 && s.move != nil && !s.move.done && w.now < calm {
				s.kill(w.upTo(300 * ms))
			}
			for _, m := range lost {
				if now := w.machines[m.index]; now != m && now.lacking() != "" {
					return now.lacking()
				} else if now == m && h.couldRebuild(m.index) {
					return fmt.Sprintf("replica %d is lost, and a spare could take it: %+v", m.index, h.status().Waits)
				}
			}
			return h.lacking()
		})
		for _, m := range lost {
			w.count("healing: a machine that was lost for good is rebuilt", uint64(wire.Flag(w.machines[m.index] != m, 1)))
		}
	}
}
