package telemetry

import "github.com/prometheus/procfs"

// PeakMemory is the most memory that this process has had resident, or 0 on a system without /proc.
func PeakMemory() uint64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, _ := self.NewStatus() // zero on an error
	return status.VmHWM
}
