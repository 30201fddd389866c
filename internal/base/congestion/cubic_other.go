//go:build !linux

package congestion

import "net"

// UseCubic does nothing: only Linux lets a connection choose.
func UseCubic(net.Conn) {}
