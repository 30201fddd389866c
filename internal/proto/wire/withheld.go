package wire

// Withheld says which records a gateway may not be given, after its group has gone back in time.
// They are commands that were waiting in the restored log, and the history that was lost may have
// carried them out or cancelled them. Consumers and operators read them as usual.
type Withheld struct {
	// Undecided, unless 0, is the commit number through which commands wait for an operator's decision.
	Undecided Commit
	// Cancelled is the commit number through which an operator has cancelled them.
	Cancelled Commit
}
