package uplink

import "time"

// ExpiryClock returns the time by which expiries are judged, in milliseconds, less its
// way here. It is 0 until a serving replica has been heard.
func (u *Uplink) ExpiryClock(now time.Duration) uint64 { return u.Clock(now) }
