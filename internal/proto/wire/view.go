package wire

// A ViewID is drawn at random when a view opens, from format 5 on. Two copies of a cluster that have
// parted may use the same view numbers and commit numbers, but never the same ViewID, so a ViewID
// and a commit number name one record of one history. 0 stands for any view before format 5.
type ViewID uint64

// A Place is where a reader stands in one group's log. A cursor has one for each group.
type Place struct {
	View  ViewID // the view that gave out After; 0 if the reader does not know it
	After Commit // the reader has had every record through here
	// Accepted is the commit number at which the reader began, or last agreed to skip records.
	// It has been told of every loss that happened by then, and of no later one.
	Accepted Commit
}
