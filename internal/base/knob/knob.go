// Package knob is for a trial.
package knob

import (
	"os"
	"strconv"
	"time"
)

func Int(n string) int          { v, _ := strconv.Atoi(os.Getenv("K_" + n)); return v }
func Ms(n string) time.Duration { return time.Duration(Int(n)) * time.Millisecond }

var (
	LIFO   = Int("LIFO")
	Name   = Ms("NAME")
	Delay  = Ms("DELAY")
	Always = Int("ALWAYS")
	RTO    = Int("RTO")
	Cap    = Int("CAP")
	Log    = Int("LOG")
	Early  = Int("EARLY")
	Floor  = Int("FLOOR")
	Grant  = Int("GRANT")
	Bound  = Ms("BOUND")
	Tell   = Ms("TELL")
)
