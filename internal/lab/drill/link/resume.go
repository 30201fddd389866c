package link

import "corvale.example/harrowgate/internal/proto/seal"

// A Position is how many messages a link has drawn fates for, by direction and modulo 2^32.
type Position [2]uint32

// Position returns what Resume takes.
func (l *Link) Position() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Position{uint32(l.messages[0]), uint32(l.messages[1])}
}

// Resume has a new link carry on with the draws of the device's earlier one.
func (l *Link) Resume(p Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.messages = [2]uint64{uint64(p[0]), uint64(p[1])}
}

// SetTap lets the link's watcher see inside the datagrams of a ticket that did not come over this link.
func (l *Link) SetTap(tap *seal.Tap) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tap = tap
}

// Show gives the watcher the frame of a datagram that is about to be sent, which saves
// decrypting that. A client that shows one must show all that follow.
func (l *Link) Show(frame []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shown = true
	l.watch(frame)
}
