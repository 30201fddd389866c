package replica

// ExpiryClock returns the time by which expiries are judged, in milliseconds.
func (n *Node) ExpiryClock() uint64 {
	clock, _ := n.toldClock()
	return clock
}
