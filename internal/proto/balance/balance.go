// Package balance is the one rule that spreads reading over the replicas, for edges
// that read for consumers and for replicas that fetch what they lack. Each replica
// announces a load, and a reader goes where that and its own work there are least.
package balance

// A Load says how unwelcome one more reader is at a replica.
type Load uint8

const (
	// placeStep is how many readers a backup takes before the next in line gets one.
	placeStep = 2
	// Lagging is the load of a backup that has enough to do with catching up.
	Lagging Load = 128
	// Primary is the load of the primary, for which every write waits.
	Primary Load = 192
)

// Backup returns the load of a backup that is in step. Its place is 0 if commits
// wait for it least, 1 if it is the next, and so on.
func Backup(place, readers int) Load { return Load(min(1+placeStep*place+readers, int(Lagging)-1)) }

// LastResort reports whether a reader should rather queue at a backup than come here.
func (l Load) LastResort() bool { return l >= Lagging }

// Pick returns the replica, of so many, that should take a reader, or -1 if none can.
// For each, offer returns its load, how much the caller already has under way there,
// and whether it could serve. Among equals the first from start wins.
func Pick(replicas, start int, offer func(replica int) (load Load, mine int, ok bool)) int {
	best, least := -1, 0
	for step := range replicas {
		i := (start + step) % replicas
		load, mine, ok := offer(i)
		cost := int(load) + mine
		if !load.LastResort() {
			cost = min(cost, int(Lagging)-1)
		}
		if ok && (best < 0 || cost < least) {
			best, least = i, cost
		}
	}
	return best
}
