//go:build !linux

package heap

func adviseAround(_, _ uintptr) {}
