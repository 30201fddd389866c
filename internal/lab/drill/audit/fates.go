package audit

// WrongFate is the kind of violation that concerns a fleet command.
const WrongFate = "command's fate differs from what its gateway saw"

// A Sighting is what one gateway saw of one fleet command.
type Sighting struct {
	Commit uint64 // under which it was given the payload, or 0
	// Twice says that it was also given it under another number, and Late that it was after the expiry.
	Twice, Late bool
	// Confirmed says that its position was stored while the command was live, and well before its expiry.
	Confirmed bool
	// Asked says that it has had power at some time between the command's sending and its end.
	Asked bool
	// Spared says that a cancellation has succeeded without naming it.
	Spared bool
}

// Contradicts returns what is wrong with a gateway's sighting and its final fate, or "".
func (s Sighting) Contradicts(fate string) string {
	had, never := s.Commit != 0, fate == "expired" || fate == "cancelled" || fate == "missed"
	switch {
	case s.Twice:
		return "it got the command under two numbers"
	case s.Late:
		return "it got the command after its expiry"
	case s.Spared && (had || !never):
		return "the cancellation did not name it"
	case never && had:
		return "it got the command"
	case fate == "delivered" && !had:
		return "it never got the command"
	case fate != "delivered" && s.Confirmed:
		return "it got the command, and confirmed it in time"
	case fate == "may_have_had" && !s.Asked:
		return "it had no power throughout"
	}
	return ""
}
