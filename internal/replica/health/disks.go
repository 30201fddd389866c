package health

import (
	"slices"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Leeway is how near a replica's file system is to refusing writes.
type Leeway uint8

// The leeways, best first.
const (
	Ample Leeway = iota + 1 // it has its reserve free
	Short                   // it is within its reserve, or the replica is too old to say
	Spent                   // what is left is needed for a remedy
)

// A Disk is how a replica's disk stands, by its own budget and its own file system.
type Disk struct {
	Overdraft float64 // the share of its reserve that is used
	Leeway    Leeway
}

// A beat carries the overdraft in hundredths, in the low byte of a Disk's bits.
const diskShift = 48

func (d Disk) pack() uint64 {
	return (uint64(d.Leeway)<<8 | uint64(min(max(0, 100*d.Overdraft), 255))) << diskShift
}

func unpackDisk(bits uint64) Disk {
	d := Disk{float64(uint8(bits>>diskShift)) / 100, Leeway(bits >> (diskShift + 8) & 3)}
	if d.Leeway == 0 {
		d.Leeway = Short
	}
	return d
}

// QuorumDisk returns how the disks stand of the backups that a commit needs, if it takes those with most room.
func (m *Monitor) QuorumDisk() Disk {
	var overdrafts [vsr.MaxReplicas]float64
	var leeways [vsr.MaxReplicas]Leeway
	backups := 0
	for i := range m.replicas {
		if p := &m.replicas[i]; i != m.self && p.Live && p.Member {
			overdrafts[backups], leeways[backups] = p.disk.Overdraft, p.disk.Leeway
			if p.NoRoom { // what it has left may not hold the entries that it lacks
				overdrafts[backups], leeways[backups] = max(1, p.disk.Overdraft), Spent
			}
			backups++
		}
	}
	needed := min(backups, m.quorum()-1)
	if needed == 0 {
		return Disk{Leeway: Ample}
	}
	slices.Sort(overdrafts[:backups])
	slices.Sort(leeways[:backups])
	return Disk{overdrafts[needed-1], leeways[needed-1]}
}

// Roomier implements [vsr.Health].
func (m *Monitor) Roomier(i int) bool { return m.replicas[i].disk.Leeway < m.own.disk.Leeway }
