//go:build !linux

package datagramdoor

const prioritySockets = 0

func (*socket) steer(int) error { return nil }
