package seal

import "corvale.example/harrowgate/internal/proto/wire"

// EchoOf returns what a request and the replies to it have in common, or 0 if the datagram is too
// short. It lets many senders share a socket. Nothing about it is authentic until the reply has been opened.
func EchoOf(datagram []byte) uint64 {
	c := wire.NewCursor(datagram)
	if c.U8() == kindRequest {
		c.Bytes(int(c.U16()))
	}
	if echo := c.U64(); !c.Short() {
		return echo
	}
	return 0
}

// Become is NewSender in the memory of s, which may be zero.
func (s *Sender) Become(pass Pass, edges int, random Random) {
	*s = Sender{pass: pass, random: random, marks: append(s.marks[:0], make([]uint16, edges)...), waiting: s.waiting[:0]}
	s.ciphers = s.pass.Keys.expand()
}

// Tap returns a tap for the sender's datagrams.
func (s *Sender) Tap() *Tap { return &Tap{s.ciphers} }
