package health

import (
	"math"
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
	Budget    int64 // of a peer, up to 30% too low; 0 if it is too old to say
}

// A beat carries a Disk in the top 16 bits of a number:
//
//	| budget 6 | leeway 2 | overdraft in hundredths 8 |
const diskShift = 48

// packBudget rounds down to a power of the square root of two, times 1 KiB. That reaches 2.8 TiB.
func packBudget(budget int64) uint64 {
	return uint64(min(max(1, 2*math.Log2(float64(budget)/1024)), 63))
}

func (d Disk) pack() uint64 {
	return (packBudget(d.Budget)<<10 | uint64(d.Leeway)<<8 | uint64(min(max(0, 100*d.Overdraft), 255))) << diskShift
}

func unpackDisk(bits uint64) Disk {
	d := Disk{Overdraft: float64(uint8(bits>>diskShift)) / 100, Leeway: Leeway(bits >> (diskShift + 8) & 3)}
	if d.Leeway == 0 {
		d.Leeway = Short
	}
	if packed := bits >> (diskShift + 10); packed != 0 {
		d.Budget = int64(math.Ceil(1024 * math.Exp2(float64(packed)/2)))
	}
	return d
}

// budgetOf returns a budget that a peer has at least, or this replica's own if the peer's may be as large.
func (m *Monitor) budgetOf(p *replica) int64 {
	if own := m.own.disk.Budget; p.disk.Budget == 0 || packBudget(p.disk.Budget) >= packBudget(own) {
		return own
	}
	return p.disk.Budget
}

// FullBackupsBudget returns the largest budget, up to this replica's own, of the others whose disks are full of log; or 0.
func (m *Monitor) FullBackupsBudget() (budget int64) {
	for i := range m.replicas {
		if p := &m.replicas[i]; i != m.self && p.Live && p.crowded {
			budget = max(budget, m.budgetOf(p))
		}
	}
	return budget
}

// QuorumDisk returns how the disks stand of the backups that a commit needs, if it takes those with most room.
func (m *Monitor) QuorumDisk() Disk {
	var overdrafts [vsr.MaxReplicas]float64
	var leeways [vsr.MaxReplicas]Leeway
	var budgets [vsr.MaxReplicas]int64
	backups := 0
	for i := range m.replicas {
		if p := &m.replicas[i]; i != m.self && p.Live && p.Member {
			overdrafts[backups], leeways[backups], budgets[backups] = p.disk.Overdraft, p.disk.Leeway, m.budgetOf(p)
			if p.NoRoom { // what it has left may not hold the entries that it lacks
				overdrafts[backups], leeways[backups] = max(1, p.disk.Overdraft), Spent
			}
			backups++
		}
	}
	needed := min(backups, m.quorum()-1)
	if needed == 0 {
		return Disk{Leeway: Ample, Budget: m.own.disk.Budget}
	}
	slices.Sort(overdrafts[:backups])
	slices.Sort(leeways[:backups])
	slices.Sort(budgets[:backups])
	return Disk{overdrafts[needed-1], leeways[needed-1], budgets[backups-needed]}
}

// Roomier implements [vsr.Health].
func (m *Monitor) Roomier(i int) bool { return m.replicas[i].disk.Leeway < m.own.disk.Leeway }
