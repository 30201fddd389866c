//go:build unix && !linux

package procs

import (
	"sync/atomic"
	"time"
)

const canSleep = false

func sleep(*atomic.Uint32, time.Duration) {}

func rouse(*atomic.Uint32) {}
