package steady

import (
	"os"
	"strings"
)

// KeepsDate reports whether the wall clock is known to account for the time that the machine was off: Linux has read it from a
// hardware clock, or systemd from a time server. Many devices without either start from the time at which they last shut down.
//
// It does not call adjtimex, for which systemd's usual filter of system calls kills a service.
func KeepsDate() bool {
	if _, err := os.Stat("/run/systemd/timesync/synchronized"); err == nil {
		return true
	}
	text, _ := os.ReadFile("/sys/class/rtc/rtc0/hctosys")
	return strings.TrimSpace(string(text)) == "1"
}
