//go:build !linux

package steady

import "time"

func uptime() (time.Duration, Boot, bool) { return 0, Boot{}, false }
