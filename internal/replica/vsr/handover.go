package vsr

import (
	"errors"
	"fmt"
	"time"
)

// In a handover the primary stops proposing, waits until its heir holds the whole log, and
// tells it to stand. So no entry is lost, and the heir's log is the newest.
type heir struct {
	chosen bool
	index  int
	told   bool
	firm   bool // the primary means to go even if the heir does not get ready

	began time.Duration
	acked Op            // by the heir,
	moved time.Duration // and when that last rose
}

// handoverTimeouts bounds a handover whose heir keeps getting nearer, if there is another way.
// That way is dear: the whole pipeline is sent again, and the heir may lose the election.
const handoverTimeouts = 4

// Handover begins to pass the primary's part to a replica, or with -1 to the
// best one. If that has not happened within a timeout more than the disks need, this one carries on.
func (r *Replica) Handover(to int) error {
	if _, ok := r.Leading(); !ok {
		return errNotPrimary
	}
	return r.chooseHeir(to, false)
}

// StepAside is Handover to the best replica, after which this one is for so long nobody's heir, and the last to stand.
func (r *Replica) StepAside(aside time.Duration) error {
	err := r.Handover(-1)
	if err == nil {
		r.asideUntil = r.now + aside
	}
	return err
}

// StepBack ends the time of StepAside.
func (r *Replica) StepBack() { r.asideUntil = 0 }

// GiveWay is Handover for a primary that may be slow to complete one, so it waits for as long as
// the heir gets nearer. If that stops or takes long, or its paths have stalled, and the others can choose a primary alone, it resigns.
// In a hurry it does so at once if its entries already take longer than an election, whoever may win that.
func (r *Replica) GiveWay(to int, hurry bool) error {
	err := r.chooseHeir(to, true)
	if err == nil && hurry && r.mode == leading && r.age(r.commit+1) > r.timeout()+r.tempo().voteTime(false) && r.othersCanElect() {
		r.abdicate()
		r.proceed()
	}
	return err
}

// abdicate leaves the choice of a successor to the others. This replica has the newest log, so it must hold back.
func (r *Replica) abdicate() {
	r.counts.Resignations++
	r.election.shyUntil = r.now + 4*r.timeout()
	r.resign()
}

// age returns how long ago the primary proposed its oldest entry from op on, or 0 if there is none.
func (r *Replica) age(op Op) time.Duration {
	op = max(op, r.primary.opening, r.log.base.Op+1)
	if !r.log.holds(op) {
		return 0
	}
	return r.now - r.log.at(op).proposed
}

var errNotPrimary = errors.New("this replica is not the primary")

func (r *Replica) chooseHeir(to int, firm bool) error {
	if !r.enter() || r.mode != leading {
		return errNotPrimary
	}
	// After a cold start the others may still be catching up. An heir would lose its election,
	// and the next cold start would begin their work again.
	if 1+r.cfg.count(r.isLiveMember) < r.cfg.quorum() {
		return errors.New("too few replicas have rejoined to choose another primary")
	}
	best := -1
	for i := range r.cfg.Replicas {
		if (to < 0 || to == i) && r.readyToLead(i) && (best < 0 || r.precedes(i, best, r.cfg.Index)) {
			best = i
		}
	}
	switch {
	case best >= 0:
		r.primary.heir = heir{chosen: true, index: best, firm: firm, began: r.now, moved: r.now}
		r.proceed()
		return nil
	case to < 0:
		return errors.New("no backup is ready to lead")
	default:
		return fmt.Errorf("replica %d is not a backup that is ready to lead", to)
	}
}

func (r *Replica) isLiveMember(i int) bool { return r.live(i) && r.peers[i].Member }

func (r *Replica) readyToLead(i int) bool {
	p := &r.peers[i]
	return r.isLiveMember(i) && p.Able && p.View == r.meta.View
}

// othersCanElect also goes by the word of a peer that reaches a quorum, of which this replica may hear only a part.
func (r *Replica) othersCanElect() bool {
	return r.cfg.count(r.readyToLead) >= r.cfg.quorum() || r.outreached()
}

// handOver tells the heir to stand once it holds the whole log, and ends a handover that is overdue.
func (r *Replica) handOver() {
	h := &r.primary.heir
	if r.mode != leading || !h.chosen {
		return
	}
	acked := r.primary.acked[h.index]
	if h.firm && acked > h.acked {
		h.acked, h.moved = acked, r.now
	}
	wait := r.primary.transit
	if r.live(h.index) {
		wait = max(wait, r.tempo().commitTime()+r.tempo().viewTime())
	}
	stuck := r.now-h.moved >= r.timeout()+wait
	switch {
	case h.firm && (stuck || r.blocked() || r.now-h.began >= handoverTimeouts*(r.timeout()+r.tempo().commitTime())) && r.othersCanElect():
		r.abdicate()
	case stuck:
		h.chosen = false
	case !h.told && acked == r.log.head().Op:
		h.told = true
		r.host.Send(h.index, &TakeOver{View: r.meta.View})
	}
}

func (r *Replica) onTakeOver(m *TakeOver) {
	if m.View == r.meta.View && r.mode == following && r.member() && !r.transfer.active {
		r.counts.Handovers++
		r.stand(false)
		r.inherited = r.meta.View
	}
}
