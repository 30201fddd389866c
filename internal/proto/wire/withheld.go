package wire

import "fmt"

// Withheld says which records a gateway may not be given, after its group has gone back in time.
// They are commands that were waiting in the restored log, and the history that was lost may have
// carried them out or cancelled them. Consumers and operators read them as usual.
type Withheld struct {
	// Undecided, unless 0, is the commit number through which commands wait for an operator's decision.
	Undecided Commit
	// Cancelled is the commit number through which an operator has cancelled them.
	Cancelled Commit
	// Uncertain has the last entries of each restored log, newest first. No gateway ever gets a command among them,
	// since the lost history may have dropped it, and delivered its sender's repeat under another number.
	Uncertain Tails
	// Reports are topics that an operator has said are not commands, though gateways read them. Nothing above applies to those.
	Reports Prefixes
}

// Through returns the commit number up to which any command may be withheld.
func (w *Withheld) Through() Commit { return max(w.Undecided, w.Cancelled, w.Uncertain[0].End) }

// Prefixes is a list of topic prefixes, in a form that can be compared.
//
//	| length 1 | prefix | and so on
type Prefixes string

// MaxReportsSize bounds the bytes of Withheld.Reports, which every State frame carries.
const MaxReportsSize = 1024

// PrefixesOf packs a list whose elements have at most MaxTopic bytes.
func PrefixesOf(list []string) Prefixes {
	var packed []byte
	for _, prefix := range list {
		packed = AppendText(packed, prefix)
	}
	return Prefixes(packed)
}

// CheckReports returns an error unless a list may be Withheld.Reports.
func CheckReports(list []string) error {
	for _, prefix := range list {
		if err := CheckTopic([]byte(prefix)); err != nil {
			return fmt.Errorf("a prefix of reports: %w", err)
		}
	}
	if size := len(PrefixesOf(list)); size > MaxReportsSize {
		return fmt.Errorf("the prefixes of reports take %d bytes, and the limit is %d", size, MaxReportsSize)
	}
	return nil
}

// Cover reports whether a topic begins with one of the prefixes.
func (p Prefixes) Cover(topic []byte) bool {
	for len(p) > 0 && len(p) > int(p[0]) {
		size := int(p[0])
		if len(topic) >= size && string(topic[:size]) == string(p[1:1+size]) {
			return true
		}
		p = p[1+size:]
	}
	return false
}

// A RestoredTail is the commit numbers after Shared and through End, which a restored log did not know to be committed.
type RestoredTail struct{ Shared, End Commit }

// Tails holds those of the latest restores that had one. The rest of it is zero.
type Tails [4]RestoredTail

// With returns the tails with a newer one, unless that is empty. To make room it joins the two oldest, with all between them.
func (t Tails) With(newer RestoredTail) Tails {
	if newer.Shared < newer.End {
		oldest := t[len(t)-1]
		copy(t[1:], t[:])
		if t[0] = newer; oldest.End != 0 {
			t[len(t)-1].Shared = min(t[len(t)-1].Shared, oldest.Shared)
		}
	}
	return t
}

// Have reports whether a commit number is in one of the tails.
func (t *Tails) Have(number Commit) bool {
	for _, tail := range t {
		if tail.Shared < number && number <= tail.End {
			return true
		}
	}
	return false
}

func (w *Withheld) append(b []byte) []byte {
	b = AppendU64(AppendU64(b, w.Undecided), w.Cancelled)
	for _, tail := range w.Uncertain {
		b = AppendU64(AppendU64(b, tail.Shared), tail.End)
	}
	return append(le.AppendUint16(b, uint16(len(w.Reports))), w.Reports...)
}

func (w *Withheld) decode(c *Cursor) {
	w.Undecided, w.Cancelled = c.Commit(), c.Commit()
	for i := range w.Uncertain {
		w.Uncertain[i] = RestoredTail{c.Commit(), c.Commit()}
	}
	w.Reports = Prefixes(c.Bytes(int(c.U16())))
}
