package wire

// A ViewID names a view, from format 5 on, and is random. Two copies of a cluster that have parted may use
// the same view numbers and commit numbers, but never the same ViewID, so a ViewID and a commit number name
// one record of one history. 0 is no view.
type ViewID uint64

// A Place is where a reader stands in one group's log. A cursor has one for each group.
type Place struct {
	// View gave out After, or is a later view of the same history. It is 0 if the reader does not know it.
	View  ViewID
	After Commit // the reader has had every record through here
	// Accepted is the commit number at which the reader began, or last agreed to skip records.
	// It has been told of every loss that happened by then, and of no later one.
	Accepted Commit
}

// BeforeFormat5, as a Place's Accepted, agrees to skip whatever was lost before the cluster turned to format 5.
const BeforeFormat5 = ^Commit(0)

// BeforeRecords is a commit number that no record has. A reader there gets the oldest record, as from 0, but has not accepted every loss.
const BeforeRecords Commit = 1

// offered returns the place that the refusal of another history's offers. One that accepts losses goes back to the oldest record.
func offered(view ViewID, shared, accepted Commit) Place {
	if accepted != 0 {
		shared = BeforeRecords
	}
	return Place{View: view, Accepted: accepted}.At(shared)
}

// Shared returns how far an offered place shows two histories to be the same, or 0 if it only goes back to the oldest record.
func (p Place) Shared() Commit {
	if p.After == BeforeRecords {
		return 0
	}
	return p.After
}

// At returns the place of the same reader after another commit number, which must be
// of View's history. It leaves out any field that no longer matters at that number.
func (p Place) At(after Commit) Place {
	if after == 0 {
		return Place{}
	}
	if p.After = after; p.Accepted <= after {
		p.Accepted = 0 // no loss is earlier than the commit of its record
	}
	return p
}

// Bare reports whether the place is only a commit number, which is all that formats before 5 know.
func (p Place) Bare() bool { return p.View == 0 && p.Accepted == 0 }

// appendPlace appends what a frame adds to a commit number to make it a place.
func appendPlace(b []byte, p Place) []byte { return AppendU64(AppendU64(b, p.View), p.Accepted) }

func (c *Cursor) place() (view ViewID, accepted Commit) { return ViewID(c.U64()), c.Commit() }
