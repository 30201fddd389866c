//go:build !linux

package main

import "io"

// A program reads the output. Only Linux tells how a process that is not a child ends.
type program struct{ name string }

func programsReading(io.Writer) []program { return nil }

func (program) outcome() (ended bool, failure error) { return true, nil }

func (program) leftEarly() bool { return false }

func endPipe(io.Writer) error { return nil }

func heldUp([]program) (written int64, held bool) { return 0, false }
