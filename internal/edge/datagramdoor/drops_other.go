//go:build !linux

package datagramdoor

// pressure reports none, since only Linux counts the datagrams that one socket drops.
func (*socket) pressure() (dropped uint32, crowded bool) { return 0, false }
