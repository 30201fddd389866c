package sim

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/healing"
)

// A seatOracle follows the seats in the committed log.
type seatOracle struct {
	sum     uint64 // of the directory that it last checked
	stages  map[healing.Key]healing.Stage
	vacated map[healing.Key]bool
	forged  map[healing.Key]bool // the seats that a story has offered in a stolen spare's name
	// placed has the host of each replica that a committed seat has moved.
	placed map[int]string
}

func newSeatOracle() seatOracle {
	return seatOracle{stages: map[healing.Key]healing.Stage{}, vacated: map[healing.Key]bool{}, placed: map[int]string{}}
}

// checkSeats follows each committed entry.
func (h *ward) checkSeats() {
	if h == nil || h.closed || h.w.oracle.reference.Shared().Directory.Sum() == h.sum {
		return
	}
	w, copying, facts := h.w, 0, h.facts()
	h.sum = w.oracle.reference.Shared().Directory.Sum()
	for index := range w.machines {
		seat, known := facts.Seats[replicaName(index)]
		if !known {
			continue
		}
		copying += int(wire.Flag(seat.Stage == healing.Copying, 1))
		was := h.stages[seat.Key]
		if was == seat.Stage {
			continue
		}
		if was != healing.Copying && seat.Stage != healing.Copying || was != "" && seat.Stage == healing.Copying {
			w.failf("the seat %+v was %q before", seat, was)
		}
		h.stages[seat.Key] = seat.Stage
		w.count(fmt.Sprint("healing: ", seat.Stage), 1)
		if revoked := w.oracle.revokedBefore(seat.Replica); (revoked >= seat.Since) != (seat.Stage == healing.Seated) {
			w.failf("P9: the seat is %+v, and the old machine is revoked before %d", seat, revoked)
		}
		switch seat.Stage {
		case healing.Seated:
			h.checkSeated(seat)
		case healing.CalledOff:
			w.count("healing: called off, as "+seat.Why[:min(len(seat.Why), 17)], 1)
			w.machines[index].leaving = w.machines[index].issued < w.oracle.revokedBefore(seat.Replica)
		}
	}
	if copying > 1 {
		w.failf("the group rebuilds %d replicas at once", copying)
	}
}

func (h *ward) checkSeated(seat healing.Seat) {
	w := h.w
	if !w.healed {
		w.count("healing: seated under faults", 1)
	}
	if h.vacated[seat.Key] {
		w.failf("the old machine is shut out for the seat %+v, whose spare was told to delete its copy", seat)
	}
	if why := h.misplaces(seat.Index, seat.To); why != "" {
		w.failf("the seat %+v breaks the rules, since %s", seat, why)
	}
	h.placed[seat.Index] = seat.To
}

// misplaces states the rules for hosts and sites a second time.
func (h *ward) misplaces(index int, host string) string {
	atSite := 1
	for other := range h.w.machines {
		there, moved := h.placed[other]
		if !moved {
			there = h.hostOf(other, 0)
		}
		if other != index && there == host {
			return "its host would have two replicas"
		}
		atSite += int(wire.Flag(other != index && there[0] == host[0], 1))
	}
	if 2*atSite > len(h.w.machines) {
		return "its site would have a majority"
	}
	return ""
}

func (h *ward) couldRebuild(index int) bool {
	return slices.ContainsFunc(h.spares, func(s *spare) bool {
		return !s.lost && !s.Removed && (s.held == nil || h.stages[*s.held] != healing.Seated) && h.misplaces(index, s.Host) == ""
	})
}

func (h *ward) noteVacated(key healing.Key) {
	if stage := h.stages[key]; key.Group == 0 && stage != healing.CalledOff && !h.forged[key] {
		h.w.failf("a spare is told to delete its copy for the seat %+v, which is %q", key, stage)
	}
	h.vacated[key] = true
}

// leastIdle is for how long a replica that is heard must have done no work, however short the delay. It leaves some periods for the healer's sampling.
const leastIdle = 25 * healPeriod

// A watchedLog checks each decision when its primary makes it.
type watchedLog struct {
	healing.NodeLog
	m *machine
}

func (l watchedLog) Commit(d healing.Decision, done func(error)) {
	m, w, seat := l.m, l.m.w, d.Seat
	// A jump of its clock counts for some of a replica's absence.
	s, heard := m.node.Status(), &m.heard[seat.Index]
	worked := heard.doneAt
	if heard.runs > 2 {
		worked = 0 // what a replica stores counts for nothing if it keeps ending before it has rejoined
	}
	if !s.Excused.Has(seat.Index) {
		worked = max(worked, heard.servedAt)
	}
	if seat.Stage == healing.Copying && w.jumped == 0 && w.now-heard.at < w.ward.after {
		if w.count("healing: a replica that is heard is rebuilt", 1); w.now-worked < max(w.ward.after, leastIdle) {
			w.failf("replica %d begins to rebuild replica %d, which it heard %v ago, and which worked %v ago", m.index, seat.Index, w.now-heard.at, w.now-worked)
		}
	}
	if peer := s.Peers[seat.Index]; seat.Stage == healing.Seated && peer.Live && peer.Member && !peer.Stalled && !s.Excused.Has(seat.Index) {
		w.failf("replica %d shuts out replica %d, which is back", m.index, seat.Index)
	}
	for _, p := range healing.Read(l.Directory().Facts(), "").Pauses {
		covers := p.Host == seat.From || p.Host == "" && (p.Site == "" || p.Site == seat.From[:1])
		if covers && seat.Stage != healing.CalledOff && m.node.Date().After(p.From) && m.node.Date().Before(p.Until) {
			w.failf("replica %d logs the seat %+v during the pause %+v", m.index, seat, p)
		}
	}
	if seat.Stage == healing.Seated { // from here on the old disk counts as lost
		for _, old := range append(w.seatMachines(), w.machines[seat.Index]) {
			if old.index == seat.Index && old.issued < seat.Since {
				old.bad, old.leaving = true, true
			}
		}
	}
	l.NodeLog.Commit(d, done)
}

func (w *World) seatMachines() (machines []*machine) {
	for _, s := range w.ward.spares {
		if s.move != nil {
			machines = append(machines, s.move.next)
		}
	}
	return machines
}
