package wire

// Withheld says which records a gateway may not be given, after its group has gone back in time.
// They are commands that were waiting in the restored log, and the history that was lost may have
// carried them out or cancelled them. Consumers and operators read them as usual.
type Withheld struct {
	// Undecided, unless 0, is the commit number through which commands wait for an operator's decision.
	Undecided Commit
	// Cancelled is the commit number through which an operator has cancelled them.
	Cancelled Commit
	// Uncertain has the last entries of each restored log, newest first. Their records get an UncertainHeader.
	Uncertain Tails
}

// A RestoredTail is the commit numbers after Shared and through End, which a restored log did not know to be committed.
type RestoredTail struct{ Shared, End Commit }

// Tails holds those of the latest restores that had one. The rest of it is zero.
type Tails [4]RestoredTail

// With returns the tails with a newer one, unless that is empty.
func (t Tails) With(newer RestoredTail) Tails {
	if newer.Shared < newer.End {
		copy(t[1:], t[:])
		t[0] = newer
	}
	return t
}

// Find returns the Shared of the oldest tail that has a commit number.
func (t *Tails) Find(number Commit) (shared Commit, found bool) {
	for _, tail := range t {
		if tail.Shared < number && number <= tail.End {
			shared, found = tail.Shared, true
		}
	}
	return shared, found
}

func (w *Withheld) append(b []byte) []byte {
	b = AppendU64(AppendU64(b, w.Undecided), w.Cancelled)
	for _, tail := range w.Uncertain {
		b = AppendU64(AppendU64(b, tail.Shared), tail.End)
	}
	return b
}

func (w *Withheld) decode(c *Cursor) {
	w.Undecided, w.Cancelled = c.Commit(), c.Commit()
	for i := range w.Uncertain {
		w.Uncertain[i] = RestoredTail{c.Commit(), c.Commit()}
	}
}

// UncertainHeader is the name of a header that an edge puts first in a command which is among a restored log's last
// entries. The lost history may have dropped that command, and carried out its sender's repeat under another number.
// The value is the last commit number that both histories are known to share, in decimal.
const UncertainHeader = "harrowgate-uncertain-after"
