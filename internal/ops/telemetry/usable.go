package telemetry

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// UsableMemory returns the most memory that this process could have: what it has now and what the machine
// has available, within the limits of its control group and GOMEMLIMIT. Without /proc the whole machine's counts.
func UsableMemory() int64 {
	usable := uint64(debug.SetMemoryLimit(-1))
	for _, source := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup, throttledAt, ownAndAvailable} {
		if limit, err := source(); err == nil && limit > 0 {
			usable = min(usable, limit)
		}
	}
	return int64(usable)
}

// throttledAt returns the lowest memory.high of the process's control group and those above it, which systemd's MemoryHigh sets.
func throttledAt() (uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	groups, err := self.Cgroups()
	if i := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return g.HierarchyID == 0 }); i >= 0 {
		return lowestHigh(os.DirFS("/sys/fs/cgroup"), groups[i].Path), nil
	}
	return 0, err
}

func lowestHigh(hierarchy fs.FS, group string) uint64 {
	lowest := uint64(math.MaxUint64)
	for dir := path.Join(".", group); ; dir = path.Dir(dir) {
		text, _ := fs.ReadFile(hierarchy, path.Join(dir, "memory.high"))
		if high, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil { // "max" is no limit
			lowest = min(lowest, high)
		}
		if dir == "." {
			return lowest
		}
	}
}

func ownAndAvailable() (uint64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	machine, err := proc.Meminfo()
	if err != nil || machine.MemAvailableBytes == nil {
		return 0, err
	}
	self, err := proc.Self()
	if err != nil {
		return 0, err
	}
	status, err := self.NewStatus()
	return *machine.MemAvailableBytes + status.RssAnon, err
}
