package listen

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// One of the posts is checked in each checkEvery, by a few bytes on its line or by registering
	// again. That is how soon a link that has died without a word is noticed, and most of what the SIM pays for.
	checkEveryByTCP = 7 * time.Minute
	checkEveryByUDP = 10 * time.Minute
	// Anybody on the path can forge the answer to a check of a line. So after sealEvery without a sealed word, a post registers again instead.
	sealEvery = 2 * time.Hour
	// A registration by UDP lasts a little longer than that takes. One on a line lasts wire.MaxListen.
	udpLife = (posts + 1) * checkEveryByUDP
	// An edge repeats a wake-up by UDP until the gateway registers again. So within quietWithin
	// of the first copy, a registration needs no answer: if it is lost, the next copy soon shows that.
	quietWithin = time.Second

	// A post that fails pauses for a share of the time for which it has been failing, within these bounds. While no edge can
	// wake the gateway, it is in a hurry. Otherwise the share is small, since the other edges may fail once this one is back.
	pauseShare, hurriedShare     = 32, 4
	leastPause, longestPause     = 2 * time.Second, 5 * time.Minute
	leastHurried, longestHurried = 200 * time.Millisecond, 10 * time.Second
)

// A post is a registration at one edge.
type post struct {
	number, edge int
	state        state
	due          time.Duration // when its state next changes by itself
	dialled      bool          // it has a line
	sound        bool          // its edge has answered well since it came there
	every        time.Duration // between its checks, or 0 if they must be spread among those of the other posts
	repeats      int           // of the unanswered request
	toldAt       time.Duration // of its last sealed news
	failingSince time.Duration // 0 unless its last try failed

	quietUntil time.Duration // its next registration is quiet if it is made before then
	quiet      bool          // its latest one was
	sentAt     time.Duration // of that one
	otherSlot  bool          // see slot

	short shortness
	leads bool       // its latest registration is a wire.Await
	at    wire.Place // from which that waits
	haves int        // that have followed it
}

// slot returns the seal.Sender's slot for the post's latest request. A quiet one takes
// the other of the post's two, since the edge may yet reply to the request before it.
func (p *post) slot() int { return p.number + int(wire.Flag(p.otherSlot, Lines)) }

type state uint8

const (
	unregistered state = iota
	asking
	registered
	checking // registered, and awaiting the answer to a check of its line
)

func (l *Listener) sound() (count int) {
	for i := range l.posts {
		if l.posts[i].sound {
			count++
		}
	}
	return count
}

// postAt returns the post at an edge, or nil.
func (l *Listener) postAt(edge int) *post {
	if i := slices.IndexFunc(l.posts, func(p post) bool { return p.edge == edge }); i >= 0 {
		return &l.posts[i]
	}
	return nil
}

func (l *Listener) timeOut(p *post) {
	switch {
	case l.now < p.due:
	case p.state == asking && l.config.Way == ByUDP && p.repeats < 2:
		p.state, p.repeats = unregistered, p.repeats+1
		for i := range l.posts {
			l.doubtQuiet(&l.posts[i]) // the link may have lost those, and the edges' copies too
		}
	case p.state == asking, p.state == checking:
		l.fail(p)
	}
}

// doubtQuiet has a quiet registration made again, with an answer.
func (l *Listener) doubtQuiet(p *post) {
	if p.quiet && p.state == registered {
		p.state, p.due, p.every = unregistered, l.now, 0
	}
}

// tend sends what a post needs, and returns when it is next due.
func (l *Listener) tend(p *post) time.Duration {
	switch {
	case l.now < p.due:
	case p.state == registered && l.config.Way == ByTCP && (l.now-p.toldAt < sealEvery || l.after == 0):
		l.actions = append(l.actions, Action{Line: p.number, Edge: p.edge, Send: seal.AppendToLine(nil, nil)})
		p.state, p.due = checking, l.now+l.linePatience()
	case l.after == 0:
		return never
	case l.config.Way == ByTCP:
		if l.register(p, l.after, wire.MaxListen); p.quiet {
			l.rest(p)
		}
	default:
		l.register(p, l.after, udpLife)
		if p.due = l.now + l.Patience(); p.quiet {
			l.rest(p)
		}
	}
	return p.due
}

// linePatience leaves TCP time to connect, and to repeat what is lost.
func (l *Listener) linePatience() time.Duration { return 5 * l.Patience() }

func (l *Listener) register(p *post, after wire.Commit, life time.Duration) {
	if !p.dialled && !p.sound && p.repeats == 0 {
		l.sender.Met(p.edge, 0) // it may have restarted, or the address may now lead to another
	}
	// After a crash its edge may know only the registration before a recent quiet one, whose slot another quiet one would take.
	unsaved := p.quiet && l.config.Way == ByUDP && l.now-p.sentAt < wire.SavedWithin
	p.quiet = l.now < p.quietUntil && !unsaved && (p.edge != l.edge || p.leads) // a record or an answer still tests the link
	p.quietUntil, p.sentAt = 0, l.now
	p.otherSlot = p.otherSlot != p.quiet
	m := wire.Listen{Quiet: p.quiet, ID: l.id + uint32(p.number), After: after, Seconds: uint16(life / time.Second), Prefix: []byte(l.config.Prefix)}
	l.send(p, p.edge, l.registration(p, m).Append(nil))
	l.sender.Stand(p.slot())
	p.state, p.due = asking, l.now+l.linePatience()
}

// answered takes a reply to a post's latest request.
func (l *Listener) answered(p *post, r *seal.Reply) (news News) {
	var m wire.News
	switch {
	case p.state == unregistered && !p.sound:
	case r.Slot != p.slot(), r.Kind == seal.Again && p.quiet:
		l.doubtQuiet(p)
	case r.Kind == seal.Again && p.state == asking && p.repeats < 2:
		p.state, p.due, p.repeats = unregistered, l.now, p.repeats+1
		if p.sound {
			l.Check(l.now) // its edge has restarted, and the others may have too
		}
	case r.Kind == seal.Again || r.Frame.Type() == wire.TypeHeld:
	case r.Frame.Type() != wire.TypeNews || m.Decode(r.Frame.Body()) != nil || m.Result != wire.OK:
		l.fail(p)
	default:
		if p.short = isPlain; m.Short {
			p.short = isShort
		}
		l.told(p, &m, r.SentAt)
		if !m.Registered || m.Seen {
			news = News{m.Newest, m.Seen}
		}
	}
	return news
}

func (l *Listener) told(p *post, m *wire.News, sentAt time.Duration) {
	if p.state == asking {
		l.sample(sentAt)
	}
	first, wakeUp := p.state != unregistered, p.state == registered
	p.sound, p.repeats, p.failingSince, p.toldAt = true, 0, 0, l.now
	switch {
	case m.Registered && p.state == asking:
		l.rest(p)
	case m.Registered && m.Seen && l.after != 0 && m.Newest > l.after:
		l.edge = p.edge // it works
	case m.Registered || !first: // it was overtaken, or is a copy
	default:
		p.state, p.due, p.every = unregistered, l.now, 0
		if wakeUp && m.Seen && m.MayBeQuiet && l.config.Way == ByUDP {
			p.quietUntil = l.now + quietWithin
		}
		if m.Seen && l.after != 0 {
			l.edge = p.edge // it works
		} else if !m.Seen && m.Newest != 0 && l.edge == p.edge {
			l.MoveOn() // an edge that has watched for longer can answer without asking a replica
		}
	}
}

// rest leaves a registered post alone until its next check.
func (l *Listener) rest(p *post) {
	wait := l.checkEvery()
	if p.every != wait {
		wait = wait * time.Duration(p.number+1) / time.Duration(len(l.posts))
	}
	p.state, p.due, p.every = registered, l.now+wait, l.checkEvery()
}

// checkEvery returns how long each post may be silent.
func (l *Listener) checkEvery() time.Duration {
	if l.config.Way == ByUDP {
		return checkEveryByUDP * time.Duration(len(l.posts))
	}
	return min(checkEveryByTCP*time.Duration(len(l.posts)), l.silence.safe())
}

// echoed takes the answer to a check.
func (l *Listener) echoed(p *post) {
	if p.state == checking {
		l.silence.lost = 0
		l.rest(p)
	}
}

// Check has every registration checked now, since the link may have changed.
func (l *Listener) Check(now time.Duration) {
	for i := range l.posts {
		if p := &l.posts[i]; p.state == registered {
			p.due, p.every = now, 0
		}
	}
}

// Greeted says that the reader has a new TLS connection.
func (l *Listener) Greeted(now time.Duration) {
	l.detour.greeted()
	if l.hasten(now); l.config.Way == ByUDP {
		l.Check(now) // it may have dialled because its edges restarted, and has no line whose end would show that
	}
}

// hasten ends the pauses of posts that have failed, since an edge has been reached.
func (l *Listener) hasten(now time.Duration) {
	for i := range l.posts {
		if p := &l.posts[i]; p.state == unregistered {
			p.due = min(p.due, now+l.upTo(leastPause))
		}
	}
}

// fail moves a post to the next edge that has none.
func (l *Listener) fail(p *post) {
	if p.state == checking || p.state == asking && p.sound && p.dialled && l.now-p.toldAt >= sealEvery {
		l.lostLine()
	}
	wasSound := p.sound
	if l.leave(p); wasSound {
		l.Check(l.now)
		l.hasten(l.now)
	}
	for range l.order {
		if edge := l.nextEdge(); l.postAt(edge) == nil {
			p.edge = edge
			break
		}
	}
	if p.failingSince == 0 {
		p.failingSince = l.now
	}
	share, least, longest := time.Duration(pauseShare), leastPause, longestPause
	if l.sound() == 0 {
		share, least, longest = hurriedShare, leastHurried, longestHurried
	}
	p.due = l.now + l.upTo(min(max((l.now-p.failingSince)/share, least), longest))
	l.chooseWay()
}

// leave gives up a post's registration, and its line.
func (l *Listener) leave(p *post) {
	if p.dialled {
		l.actions = append(l.actions, Action{Line: p.number, Close: true})
	}
	for i := range l.errands {
		if e := &l.errands[i]; e.edge == p.edge && p.sound {
			e.due = l.now
		}
	}
	p.state, p.dialled, p.sound, p.every, p.repeats, p.short = unregistered, false, false, 0, 0, untold
}
