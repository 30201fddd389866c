package record

// Orders is what one shard saw of one table of fleet commands.
type Orders struct {
	Commands int
	Fates    map[string]int // of their recipients, as the cluster gave them at the end
	// Lag is from a record's time to its gateway having it, for those that had power all the while.
	Lag Histogram
	// Reach is the same from the start of the send, so it includes any time for which the sender was put off.
	Reach Histogram
	// Send and Cancel are how long those calls took.
	Send, Cancel Histogram
}
