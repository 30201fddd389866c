package vsr

import "slices"

// Snapshot copies the memory of a replica that has no work under way. The result resumes it, on copies of its disk and state.
func (r *Replica) Snapshot() (resume func(Disk, Machine) *Replica) {
	saved := *r
	saved.log.slots = slices.Clone(r.log.slots)
	return func(disk Disk, machine Machine) *Replica {
		saved.disk, saved.machine = disk, machine
		return &saved
	}
}
