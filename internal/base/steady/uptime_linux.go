package steady

import (
	"encoding/hex"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

func uptime() (time.Duration, Boot, bool) {
	var t unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) != nil {
		return 0, Boot{}, false
	}
	return time.Duration(t.Nano()), thisBoot(), true
}

var thisBoot = sync.OnceValue(func() Boot {
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return Boot{}
	}
	id, err := hex.DecodeString(strings.ReplaceAll(strings.TrimSpace(string(text)), "-", ""))
	if err != nil || len(id) != len(Boot{}) {
		return Boot{}
	}
	return Boot(id)
})
