package telemetry

import (
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// UsableMemory returns the most memory that this process could have: what it has now and what the machine
// has available, within the limit of its control group and GOMEMLIMIT. Without /proc the whole machine's counts.
func UsableMemory() int64 {
	usable := uint64(debug.SetMemoryLimit(-1))
	for _, source := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup, ownAndAvailable} {
		if limit, err := source(); err == nil && limit > 0 {
			usable = min(usable, limit)
		}
	}
	return int64(usable)
}

func ownAndAvailable() (uint64, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	machine, err := fs.Meminfo()
	if err != nil || machine.MemAvailableBytes == nil {
		return 0, err
	}
	self, err := fs.Self()
	if err != nil {
		return 0, err
	}
	status, err := self.NewStatus()
	return *machine.MemAvailableBytes + status.RssAnon, err
}
