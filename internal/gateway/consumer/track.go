package consumer

import (
	"cmp"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// patience is how late an answer may be before its connection counts as dead.
	// From the second timeout on it doubles, to suit a slow link. One alone more likely means a dead edge.
	// An outage looks the same, so an edge's first quick word undoes the doubling: see heardAfter.
	patience    = 5 * time.Second
	maxDoubling = 5
	// longestDial is more than an edge allows a handshake.
	longestDial = 40 * time.Second
	// The pause after a failure doubles from minPause to maxPause, or for a listener to
	// listenerPause, since a whole fleet may be pausing. A listener that an edge keeps waiting
	// loses nothing by a longer one: an eighth of the keep-alive. Nobody watches the listener's
	// edge while its lookout pauses, so lookoutPause leaves time to get a record within 20 s.
	listenerPause = 5 * time.Second
	lookoutPause  = 8 * time.Second
	minPause      = 10 * time.Millisecond
	maxPause      = 2 * time.Second
	// refusalsPerEdge answers of retry_later in a row make it try the next edge. Once several
	// edges have done no better, that takes up to maxRefusals, since each move is a handshake.
	refusalsPerEdge = 2
	maxRefusals     = 8
)

// A track is one of a consumer's connections, and what it reads there.
type track struct {
	config   Config
	pinned   bool // to the cluster that its owner named
	looksOut bool // see lookout.go
	now      time.Duration
	effects  Effects

	sleeper  *sleeper // nil unless it may sleep
	sealed   bool     // it counts as connected and greeted, and its requests go in datagrams
	unsealed error    // why it has given that up, until the sleeper has seen it

	connected, greeted bool
	nearby             bool      // see nearbyHandshake
	stranger           *[16]byte // the other cluster that has greeted this connection
	dialled            time.Duration
	greetingDue        time.Duration
	waitReason         string // why the edge keeps it waiting for that; empty if it does not
	heard              time.Duration
	resume             time.Duration // nothing is sent or dialled before then
	lastID             uint64
	trickle            trickle
	sizing             sizing
	probe              probe
	flowed             time.Duration // when part of an answer last arrived

	// In a row:
	failures, refusals, timeouts int
	silentDials                  int // the timeouts before a greeting, since an edge last spoke
	foreign, puzzled             int // edges of another cluster, and those that did not understand

	fewerGroups
	reading
	contest
	reopening
	operations []*Operation // in order; only the first is sent
	opened     bool         // the named position has been made or found
	named      wire.Place   // where it was then
	everywhere bool         // see wire.Positioned.Everywhere
	made       wire.Commit  // that one was made by then; 0 while that is not known
}

// failing reports whether its latest attempt failed.
func (l *track) failing() bool { return l.failures > 0 && l.busy() }

func (l *track) busy() bool { return len(l.operations) > 0 || l.started && l.err == nil }

// poll returns what is due, and when it must next be called.
func (l *track) poll(now time.Duration) (effects Effects, deadline time.Duration) {
	l.now = now
	if l.connected && now >= l.answerDue() {
		l.timeOut()
	}
	if l.probeEdge(); now >= l.trickleDue() {
		l.trickle.move(now, l.config.Edges)
		l.sizing.halvings = maxHalvings // so that little more is thrown away, if the slow link is its own
		l.hangUp(ErrTrickle)
	}
	switch {
	case now < l.resume:
	case !l.connected && (len(l.operations) > 0 || l.wantsRecords() || l.suspects):
		l.connected, l.dialled, l.greetingDue, l.effects.Dial = true, now, now+min(l.patience(), longestDial), true
	case l.greeted && l.suspects:
		l.sendInquiry()
	case l.greeted:
		l.sendOperation()
		l.sendFetch()
	}
	probeDue, _ := l.probeDue()
	deadline = min(l.answerDue(), l.trickleDue(), probeDue)
	if now < l.resume && l.busy() {
		deadline = min(deadline, l.resume)
	}
	effects, l.effects = l.effects, Effects{}
	return effects, deadline
}

func (l *track) patience() time.Duration {
	return patience << min(max(l.timeouts-1, 0), maxDoubling)
}

// answerDue returns when the edge will have been silent for too long.
func (l *track) answerDue() time.Duration {
	due := Never
	if l.connected && !l.greeted {
		due = l.greetingDue
	}
	if l.expected != 0 && l.expected <= l.allowed {
		due = min(due, l.awaited+l.patience())
		if l.impatient() {
			due = min(due, l.awaited+briskPatience)
		}
	}
	if op := l.sentOperation(); op != nil {
		due = min(due, op.sentAt+l.patience())
	}
	return due
}

func (l *track) timeOut() {
	if l.waitReason != "" {
		l.hangUp(fmt.Errorf("%w: %q", ErrCutOff, l.waitReason))
		l.resume = l.now // it has spent its pause waiting
		return
	}
	if op := l.sentOperation(); op != nil && l.now >= op.sentAt+l.patience() && l.heard > op.sentAt {
		op.id = 0
		if l.now < l.answerDue() {
			return // the connection works, so only ask again
		}
	}
	if !l.impatient() { // which says nothing of the link
		l.timeouts++
	}
	if !l.greeted {
		l.silentDials++
	}
	l.hangUp(ErrSilent)
}

func (l *track) send(m wire.Message) {
	if l.sealed {
		l.sendSealed(m)
	} else {
		l.effects.Frames = append(l.effects.Frames, m.Append(nil))
	}
}

// newID leaves room for the answers that follow the first.
func (l *track) newID() uint64 {
	l.lastID += 1 << 32
	return l.lastID
}

// receive takes a frame of the present connection.
func (l *track) receive(now time.Duration, frame wire.Frame) {
	if l.now = now; frame.Type() == wire.TypePong {
		l.probe.ponged = now
	} else {
		l.heard = now
	}
	if took := l.trickle.end(now, len(frame)); frame.Type() == wire.TypeDelivery {
		l.sizing.measure(len(frame), took)
	}
	var err error
	switch frame.Type() {
	case wire.TypeGreeting:
		err = l.greet(frame.Body())
	case wire.TypeWait:
		// The edge greets as soon as the cluster is back, so a pause is best spent here.
		if !l.greeted && l.waitReason == "" {
			l.heardAfter(now-l.dialled, 0)
			l.waitReason, l.greetingDue = cmp.Or(string(frame.Body()), "no reason"), now+l.drawPause(l.config.KeepAlive/8)
		}
	case wire.TypeGroups:
		err = l.toldGroups(frame.Body())
	case wire.TypeDelivery:
		err = l.delivered(frame)
	case wire.TypePositioned:
		err = l.positioned(frame.Body())
	case wire.TypeError:
		refusal := new(wire.Error)
		if err = refusal.Decode(frame.Body()); err == nil {
			err = refusal
		}
		if refusal.Code == wire.CodeMalformed {
			l.puzzled++
			if l.puzzled >= l.config.Edges {
				l.fail(fmt.Errorf("%w: no edge understands this client, which may be newer than they are: %w", l.config.Rejected, err))
			}
		}
	}
	if err != nil {
		l.hangUp(err)
	}
}

// arriving puts off the timeouts, which count silence: a large answer may take any time on a slow link.
// It reports whether a deadline for the whole answer has begun to run.
func (l *track) arriving(now time.Duration) bool {
	if l.awaited, l.probe.watched = max(l.awaited, now), true; l.greeted {
		l.flowed = now
	}
	if op := l.sentOperation(); op != nil {
		op.sentAt = now // its answer lies behind that frame
	}
	return l.trickle.begin(now) && l.trickleDue() != Never
}

func (l *track) greet(body []byte) error {
	var m wire.Greeting
	if err := m.Decode(body); err != nil {
		return err
	}
	l.heardAfter(l.now-l.dialled, l.timeouts-l.silentDials) // an answer may need far longer than a handshake
	if want := l.config.Cluster; want != nil && *want != m.Cluster && !l.adoptsSuccessor() {
		if l.groupCount() == 1 {
			return l.metStranger(m.Cluster, wire.Groups{Count: 1})
		}
		// The cursor to go on from depends on that cluster's groups, which a wrong choice has the edge tell.
		l.stranger = &m.Cluster
		l.send(&wire.Choose{Index: l.config.Group.Index})
		return nil
	}
	l.config.Cluster, l.greeted, l.foreign, l.origin = &m.Cluster, true, 0, l.at.After
	l.waitReason, l.nearby, l.probe.quick = "", l.now-l.dialled < nearbyHandshake, l.now-l.dialled < quickHandshake
	l.config.met.add(m.Cluster)
	if l.config.Group.Count != 0 {
		l.send(&l.config.Group)
	}
	return nil
}

// metStranger follows an edge of another cluster. One that is left over from before a salvage does not speak for the rest.
// But the edges of a replaced cluster are not waited for, since they may never answer.
func (l *track) metStranger(cluster [16]byte, groups wire.Groups) error {
	replaced := l.config.IsReplaced != nil && l.config.IsReplaced(*l.config.Cluster)
	if l.foreign++; l.foreign >= l.config.Edges || replaced {
		l.fail(&resumeError{error: fmt.Errorf("%w: the edges serve cluster %x, not %x", ErrOtherCluster, cluster, *l.config.Cluster), cluster: &cluster, groups: groups, replaced: replaced})
	}
	return fmt.Errorf("it serves cluster %x, not %x", cluster, *l.config.Cluster)
}

// closed reports that the present connection has ended, or could not be made.
func (l *track) closed(now time.Duration) {
	l.now, l.foreign = now, 0
	l.disconnect()
}

func (l *track) hangUp(why error) {
	if l.sealed {
		l.unsealed = why
	} else {
		l.effects = Effects{HangUp: why}
	}
	l.disconnect()
}

func (l *track) disconnect() {
	l.forgetConnection()
	l.pause()
}

func (l *track) forgetConnection() {
	if op := l.sentOperation(); op != nil {
		op.id = 0
	}
	l.connected, l.greeted, l.expected, l.refusals, l.atEnd, l.streak = false, false, 0, 0, false, 0
	l.waitReason, l.sealed, l.stranger = "", false, nil
	l.trickle.clear()
}

func (l *track) pause() {
	limit := listenerPause
	if l.looksOut {
		limit = lookoutPause
	}
	l.resume = l.now + l.drawPause(min(limit, l.config.KeepAlive/8))
	l.failures++
}

func (l *track) drawPause(limit time.Duration) time.Duration {
	longest := min(minPause<<min(l.failures, 16), max(maxPause, limit))
	return longest - l.upTo(longest/2)
}

func (l *track) upTo(d time.Duration) time.Duration {
	return time.Duration(l.config.Random() % uint64(d+1))
}

// refused follows an answer of retry_later that took so long.
func (l *track) refused(took time.Duration, elsewhere bool, reason []byte) {
	l.heardAfter(took, 0)
	why := ErrRefused
	if len(reason) > 0 {
		why = fmt.Errorf("the cluster says %q", reason)
	}
	if elsewhere {
		why = ErrCutOff
	}
	l.refusals++
	if elsewhere || l.refusals >= min(max(refusalsPerEdge, l.failures/2-2), maxRefusals) {
		l.hangUp(why)
	} else {
		l.pause()
	}
}

// succeeded follows a useful answer that took so long beyond its wait.
func (l *track) succeeded(took time.Duration) {
	l.failures, l.refusals, l.puzzled, l.fewerGroups = 0, 0, 0, fewerGroups{}
	l.heardAfter(took, 0)
}

// heardAfter forgets the timeouts, but for so many, that a link which has just needed this time cannot have caused.
func (l *track) heardAfter(took time.Duration, kept int) {
	for l.silentDials = 0; l.timeouts > max(kept, 0) && took < l.patience()/4; {
		l.timeouts--
	}
}

// fail ends the reading, and every operation so far, with an error that no edge will mend.
func (l *track) fail(err error) {
	l.suspects = false
	l.stopReading(err)
	for len(l.operations) > 0 {
		l.finish(err)
	}
}
