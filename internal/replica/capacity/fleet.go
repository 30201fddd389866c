package capacity

import "time"

// A Fleet is what an operator expects a new cluster to serve.
type Fleet struct {
	Gateways   int
	Groups     int           // among which they are divided
	WriteEvery time.Duration // the average time between one gateway's writes
	Unread     time.Duration // for which a reader may be away; an hour
}

// What an estimate assumes of a fleet.
const (
	PayloadBytes = 200
	PeakFactor   = 5 // the highest rate of writes, as a multiple of the average
	// mostDiskHours of unread records lie on the replicas' disks. A longer time takes an archive.
	mostDiskHours = 12
	topicsEach    = 2 // one for its readings and one for its commands
)

// What machines of MachineCores have carried for ten million gateways, with a site lost: see docs/reference/settings.md.
const (
	MachineCores     = 8
	writesPerGroup   = 250_000 // a second
	writesPerEdge    = 50_000  // on a machine that also has a replica
	gatewaysPerGroup = 16_000_000
	logBytesPerWrite = PayloadBytes + 80
	checkpointBytes  = 250 // for each gateway
)

// use returns how full the tables of the first group get. It has all the positions and holds, and the topics of commands.
func (f Fleet) use() Sizes {
	share := (f.Gateways + f.Groups - 1) / f.Groups
	return Sizes{Receipts: share, Topics: share + (topicsEach-1)*f.Gateways, Tags: share, Positions: f.Gateways, Holds: f.Gateways}
}

// Limits returns each group's first limits, which the fleet fills by less than half. None is below its default.
func (f Fleet) Limits() (limits Sizes) {
	for t, used := range f.use() {
		limits[t] = max(Defaults()[t], int(min(int64(used)*5/2, int64(Largest()[t]))))
	}
	return limits
}

// Needs is an estimate of the hardware for a fleet.
type Needs struct {
	WritesPerSecond int   `json:"writes_per_second"`
	Groups          int   `json:"groups"`
	EdgeMachines    int   `json:"edge_machines"`
	ReplicaMemory   int64 `json:"replica_memory_bytes"`
	// ReplicaDisk holds the checkpoints and DiskHours of unread records. Each further hour takes DiskPerHour.
	ReplicaDisk int64 `json:"replica_disk_bytes"`
	DiskPerHour int64 `json:"disk_bytes_per_hour"`
	DiskHours   int64 `json:"disk_hours"`
	// Store is the size of the archive, if there must be one. It allows for the index, and for no compression.
	Store int64 `json:"store_bytes,omitempty"`
}

// Needs estimates what the fleet needs. A replica's memory and disk are for f.Groups, or if that is 0 for the groups that are needed.
func (f Fleet) Needs() Needs {
	const gib = 1 << 30
	divide := func(a, b int64) int64 { return (a + b - 1) / b }
	rate := divide(int64(f.Gateways)*int64(time.Second), int64(f.WriteEvery))
	n := Needs{
		WritesPerSecond: int(rate),
		Groups:          int(max(divide(rate*PeakFactor, writesPerGroup), divide(int64(f.Gateways), gatewaysPerGroup))),
		EdgeMachines:    int(max(2, divide(rate*PeakFactor*3/2, writesPerEdge))), // so that one site of three can be lost
	}
	if f.Groups == 0 {
		f.Groups = n.Groups
	}
	tables := f.use().Bytes() * 4 / 3 // at which status begins to warn
	n.ReplicaMemory = max(2, divide(2*tables+reservedBytes, gib)) * gib
	logPerHour := divide(rate*3600*logBytesPerWrite, int64(f.Groups))
	n.DiskPerHour = budgetFor(logPerHour, 0)
	hours := max(1, divide(int64(f.Unread), int64(time.Hour)))
	if n.DiskHours = min(hours, mostDiskHours); hours > mostDiskHours {
		n.Store = int64(min(float64(rate)*3600*logBytesPerWrite*float64(hours)*1.03, 1<<62))
	}
	n.ReplicaDisk = divide(budgetFor(n.DiskHours*logPerHour, checkpointBytes*int64(f.Gateways)), gib) * gib
	return n
}
