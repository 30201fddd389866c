package listen

import (
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// With Config.Short, the post at the edge to which errands go is the lead, if that edge knows how. Its wake-up is the record
// itself (wire.Await). The others are standbys: they wake the gateway a moment later, unless it says that it has the record.

// After mostHaves a standby registers again. If they were lost, its edge has used up the wake-ups that one registration allows.
const mostHaves = 4

// A shortness is what a post's edge has last said of wire.News.Short.
type shortness uint8

const (
	untold shortness = iota
	isPlain
	isShort
)

func (l *Listener) mayLead(p *post) bool {
	return p.short == isShort && p.edge == l.edge && l.place.After != 0
}

// registration returns the frame with which a post registers.
func (l *Listener) registration(p *post, m wire.Listen) wire.Message {
	if p.leads, p.at, p.haves = l.mayLead(p), (wire.Place{After: m.After}), 0; p.leads {
		p.at = l.place
		return &wire.Await{Listen: m, View: p.at.View, Accepted: p.at.Accepted, Size: l.paddedSize()}
	}
	m.Standby = l.config.Short && p.short != isPlain && p.number < posts
	return &m
}

// tendLead keeps a post that is registered in step with the reader's place, and with the choice of the lead.
func (l *Listener) tendLead(p *post) {
	switch leads := l.mayLead(p); {
	case p.state != registered || l.place.After == 0:
	case leads != p.leads || leads && p.at != l.place, p.haves == mostHaves && p.at.After < l.after:
		p.state, p.due, p.every = unregistered, l.now, 0
	case !leads && p.short == isShort && l.config.Way == ByUDP && p.at.After < l.after: // on a line, the wake-up costs no more than this
		p.at.After, p.haves = l.after, p.haves+1
		l.send(p, p.edge, (&wire.Have{ID: l.id + uint32(p.number), After: l.after}).Append(nil))
	}
}

// takesRecord reports whether a reply is the Delivery that a lead's latest registration has asked for.
func (p *post) takesRecord(r *seal.Reply) bool {
	return p.leads && p.sound && r.Slot == p.slot() && r.Kind == seal.Answered && r.Frame.Type() == wire.TypeDelivery
}

// brought ends a lead's registration. If the reader cannot take the record, the reply is a wake-up.
func (l *Listener) brought(p *post, r *seal.Reply) Reply {
	var m wire.Delivery
	if m.Decode(r.Frame.Body()) != nil || m.Result != wire.OK {
		l.fail(p)
		return Reply{}
	}
	first, news := p.state != unregistered, wire.News{Result: wire.OK, Newest: m.Through, Seen: true}
	if l.told(p, &news, r.SentAt); first {
		p.quietUntil = l.now + quietWithin
	}
	return Reply{News: News{news.Newest, true}, Frame: r.Frame, SentAt: r.SentAt, Brought: new(p.at)}
}

// Leave returns what the host should send before it stops. An edge would otherwise go on
// bringing a record by UDP, and a cancellation would have to say that the gateway may have had it.
func (l *Listener) Leave() (actions []Action) {
	for i := range l.posts {
		if p := &l.posts[i]; p.leads && l.sender != nil && l.config.Way == ByUDP {
			l.send(p, p.edge, (&wire.Listen{ID: l.id + uint32(p.number), Prefix: []byte(l.config.Prefix)}).Append(nil))
		}
	}
	actions, l.actions = l.actions, nil
	return actions
}
