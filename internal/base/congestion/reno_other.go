//go:build !linux

package congestion

import "net"

// Unpace does nothing: only Linux lets a connection choose.
func Unpace(net.Conn) {}
