//go:build !linux

package periodic

import (
	"context"
	"time"
)

// Only Linux has an alarm.
type alarm struct{}

func newAlarm(context.Context) *alarm  { return nil }
func (*alarm) close()                  {}
func (*alarm) wait(time.Duration) bool { return false }
