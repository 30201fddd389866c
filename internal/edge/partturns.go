package edge

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// A sender's commands for few recipients may run so many recipients ahead of its turn.
	mostAhead = 2 * wire.MaxPartRecipients
	// A command whose parts were put off keeps its place for placeKept, for their repeats. At most maxPlaces of one sender do.
	placeKept, maxPlaces = 10 * time.Second, 1024
)

// partTurns holds the parts that wait. Credentials take turns by recipients, and one credential's commands by parts.
type partTurns struct {
	senders []*partSender // those that have parts or places, or are ahead of the turn
	byKey   map[wire.Key]*partSender
	turn    int64 // partSender.passed of the sender that last had its turn, before it did
	bytes   int
}

type partSender struct {
	key      wire.Key
	passed   int64 // recipients, counted from the turn at which it came
	bytes    int
	commands []*heldCommand // in the order of their turns
	served   *heldCommand   // it had the last turn, and goes to the back at the next, behind those that have come since
}

type heldCommand struct {
	flow      uint64 // as in reads.Backlog
	parts     []*command
	keptUntil time.Duration
}

func (t *partTurns) senderOf(cmd *command) *partSender {
	key := cmd.conn.credential.key
	s := t.byKey[key]
	if s == nil {
		if s = (&partSender{key: key}); t.byKey == nil {
			t.byKey = map[wire.Key]*partSender{}
		}
		t.senders, t.byKey[key] = append(t.senders, s), s
	}
	s.passed = max(s.passed, t.turn)
	return s
}

// overtake charges a part to its sender and lets it pass out of turn, unless that sender is far ahead.
func (t *partTurns) overtake(cmd *command) bool {
	s := t.senderOf(cmd)
	if s.passed-t.turn >= mostAhead {
		return false
	}
	s.passed += int64(cmd.recipients)
	return true
}

func (t *partTurns) add(cmd *command, flow uint64) {
	s := t.senderOf(cmd)
	at := slices.IndexFunc(s.commands, func(h *heldCommand) bool { return h.flow == flow })
	if at < 0 {
		at, s.commands = len(s.commands), append(s.commands, &heldCommand{flow: flow})
	}
	s.commands[at].parts = append(s.commands[at].parts, cmd)
	t.count(s, cmd.size)
}

func (t *partTurns) count(s *partSender, bytes int) { s.bytes, t.bytes = s.bytes+bytes, t.bytes+bytes }

// next takes the part whose turn it is among the flows that may go on, or returns nil.
func (t *partTurns) next(mayGo func(flow uint64) bool) *command {
	var s *partSender
	var h *heldCommand
	for _, other := range t.senders {
		if other.bytes > 0 && (s == nil || other.passed < s.passed) {
			if first := other.first(mayGo); first != nil {
				s, h = other, first
			}
		}
	}
	if s == nil {
		return nil
	}
	cmd := h.parts[0]
	if at := slices.Index(s.commands, s.served); at >= 0 {
		s.commands = append(slices.Delete(s.commands, at, at+1), s.served)
	}
	h.parts, h.keptUntil, s.served = slices.Delete(h.parts, 0, 1), 0, h
	t.turn = max(t.turn, s.passed)
	s.passed = t.turn + int64(cmd.recipients)
	t.count(s, -cmd.size)
	return cmd
}

func (s *partSender) first(mayGo func(flow uint64) bool) (found *heldCommand) {
	for _, h := range s.commands {
		if len(h.parts) > 0 && mayGo(h.flow) {
			if found = h; h != s.served {
				break
			}
		}
	}
	return found
}

// takeLargest takes the last part of the sender that holds the most bytes.
func (t *partTurns) takeLargest() *command {
	s := slices.MaxFunc(t.senders, func(a, b *partSender) int { return a.bytes - b.bytes })
	at := len(s.commands) - 1
	for len(s.commands[at].parts) == 0 {
		at--
	}
	h := s.commands[at]
	cmd := h.parts[len(h.parts)-1]
	h.parts = slices.Delete(h.parts, len(h.parts)-1, len(h.parts))
	t.count(s, -cmd.size)
	return cmd
}

// sweep drops the parts that take accepts, and forgets the commands and senders that have nothing left to remember.
func (t *partTurns) sweep(now time.Duration, take func(*command) bool) {
	waiting := false
	for _, s := range t.senders {
		places := 0
		s.commands = slices.DeleteFunc(s.commands, func(h *heldCommand) bool {
			h.parts = slices.DeleteFunc(h.parts, func(cmd *command) bool {
				size := cmd.size
				if !take(cmd) {
					return false
				}
				t.count(s, -size)
				h.keptUntil = now + placeKept
				return true
			})
			places += int(wire.Flag(len(h.parts) == 0, 1))
			return len(h.parts) == 0 && (now >= h.keptUntil || places > maxPlaces)
		})
		waiting = waiting || len(s.commands) > 0
	}
	t.senders = slices.DeleteFunc(t.senders, func(s *partSender) bool {
		forgotten := len(s.commands) == 0 && (!waiting || s.passed <= t.turn)
		if forgotten {
			delete(t.byKey, s.key)
		}
		return forgotten
	})
}
