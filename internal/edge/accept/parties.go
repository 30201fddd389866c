package accept

import (
	"container/list"
	"net"
	"net/netip"
)

// fewSockets is how many sockets any party keeps even when the edge is full.
const fewSockets = 8

// A party is who a socket is charged to: its peer's address until the handshake
// has named a credential.
type party struct {
	host       netip.Addr
	credential string
}

func hostOf(tcp *net.TCPConn) party {
	address, _ := tcp.RemoteAddr().(*net.TCPAddr)
	host := address.AddrPort().Addr().Unmap()
	if network, _ := host.Prefix(64); host.Is6() {
		host = network.Addr() // one subscriber has all of it
	}
	return party{host: host}
}

// A holder is one party's sockets.
type holder struct {
	party
	sockets list.List // of *Socket, oldest first
	// turns has a token for each of a host's handshakes that has begun.
	turns chan struct{}
}

// parties says who holds each socket.
type parties struct {
	holders map[party]*holder
	crowded map[*holder]struct{} // those with more than fewSockets
	// dismissed holds the sockets of clients that are only being told to go.
	dismissed holder
}

func (p *parties) holderOf(who party) *holder {
	h := p.holders[who]
	if h == nil {
		h = &holder{party: who}
		p.holders[who] = h
	}
	return h
}

func (p *parties) count(who party) int {
	if h := p.holders[who]; h != nil {
		return h.sockets.Len()
	}
	return 0
}

// move charges a socket to another holder, or with nil to none.
func (p *parties) move(s *Socket, to *holder) {
	if from := s.holder; from != nil && from != to {
		from.sockets.Remove(s.place)
		switch from.sockets.Len() {
		case fewSockets:
			delete(p.crowded, from)
		case 0:
			delete(p.holders, from.party)
		}
	}
	if to != nil && s.holder != to {
		s.place = to.sockets.PushBack(s)
		if to.sockets.Len() > fewSockets && to != &p.dismissed {
			p.crowded[to] = struct{}{}
		}
	}
	s.holder = to
}

// surplus returns the newest socket of the party that has the most, if that is
// more than fewSockets, and more than the newcomer's party would have.
func (p *parties) surplus(newcomer party) (s *Socket) {
	most := p.count(newcomer) + 1
	for h := range p.crowded {
		if h.sockets.Len() > most {
			s, most = h.sockets.Back().Value.(*Socket), h.sockets.Len()
		}
	}
	return s
}

// oldestDismissed returns nil unless there are more than spared.
func (p *parties) oldestDismissed(spared int) *Socket {
	if p.dismissed.sockets.Len() > spared {
		return p.dismissed.sockets.Front().Value.(*Socket)
	}
	return nil
}
