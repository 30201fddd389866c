package wire

// Withheld says which records a gateway may not be given, after its group has gone back in time.
// They are commands that were waiting in the restored log, and the history that was lost may have
// carried them out or cancelled them. Consumers and operators read them as usual.
type Withheld struct {
	// Undecided, unless 0, is the commit number through which commands wait for an operator's decision.
	Undecided Commit
	// Cancelled is the commit number through which an operator has cancelled them.
	Cancelled Commit
	// The records after Shared and through End get an UncertainHeader. Both are 0 if there are none.
	Shared, End Commit
}

// UncertainHeader is the name of a header that an edge puts first in a command which is among a restored log's last
// entries. The lost history may have dropped that command, and carried out its sender's repeat under another number.
// The value is the last commit number that both histories are known to share, in decimal.
const UncertainHeader = "harrowgate-uncertain-after"
