package record

// Listeners is what one shard's share of some listeners heard.
type Listeners struct {
	Heard Sequence // the sum of their sequences
	// Until is the end of the log when they stopped, or 0 if some had not caught up.
	Until uint64
	// Lag is from a record's time to its listener having it, but for those that a pause held up.
	Lag Histogram
	// Done is the same from when the group that writes those records starts.
	Done Histogram
	// CatchUp is from the end of the pause to each listener's having caught up.
	CatchUp Histogram
}

// Heard is what a group's listeners should have heard.
type Heard struct {
	Sum  Sequence // of the sequences of each listener's records
	Last uint64   // commit number
}

// Add adds another listener's sequence to a sum, in which their order does not matter.
func (s *Sequence) Add(o Sequence) { s.Count, s.Digest = s.Count+o.Count, s.Digest+o.Digest }
