//go:build !linux

package steady

import "time"

// Unslewed is [This]: only Linux is known to have a clock that no time daemon changes.
func Unslewed() Machine { return This() }

func uptime() (time.Duration, Boot, bool) { return 0, Boot{}, false }
