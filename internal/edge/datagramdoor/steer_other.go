//go:build !linux

package datagramdoor

const prioritySockets, outletsEach = 0, 0

func (*socket) steer(int) error { return nil }

func (*socket) askForRefusals() error { return nil }
