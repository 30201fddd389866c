//go:build !linux

package datagramdoor

// dropped returns 0, since only Linux counts the datagrams that one socket drops.
func (*socket) dropped() uint32 { return 0 }
