//go:build unix && !linux

package procs

func startKernelTimers() (stop func()) { return func() {} }
