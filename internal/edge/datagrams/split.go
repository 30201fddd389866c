package datagrams

import (
	"slices"

	"corvale.example/harrowgate/internal/edge"
)

// Divide returns the desk of a split's child, given the askers that edge.Core.Divide has just returned. Both cores are locked.
// It has the same mark, and knows the requests that d has taken, so a moved gateway notices nothing.
// Only a submit of which some pieces have come stays behind, and its gateway repeats it.
func (d *Desk) Divide(child *edge.Core, moved []edge.Asker, staged func()) *Desk {
	heir := &Desk{core: child, random: d.random, guard: d.guard.Clone(), staged: staged}
	for _, a := range moved {
		if k, own := a.(*asker); own {
			k.desk = heir
		}
	}
	d.young, heir.young = divideWaiting(d.young, child)
	d.older, heir.older = divideWaiting(d.older, child)
	return heir
}

// divideWaiting keeps the order of a list's requests.
func divideWaiting(list []*asker, child *edge.Core) (stayed, moved []*asker) {
	stayed = slices.DeleteFunc(list, func(k *asker) bool {
		left := k.conn.Core() == child
		if left && k.conn.ID() == k.visit {
			moved = append(moved, k)
		}
		return left
	})
	return stayed, moved
}
