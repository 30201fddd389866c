//go:build !linux

package congestion

import "net"

// Segments returns nothing, since only Linux counts the segments that a connection has delivered.
func Segments(*net.TCPConn) (delivered, repeated uint32) { return 0, 0 }
