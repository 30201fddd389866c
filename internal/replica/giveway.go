package replica

import "time"

// What each node shows the others, in [vsr.Notes].
const (
	noteFull   = iota // its disk is nearly full
	noteLinked        // an edge reaches it
)

// unfitFor is how long a primary is unfit before it gives way, and the pause
// between tries. It lets the peers' beats show a trouble that they share.
const unfitFor = 300 * time.Millisecond

// giveWay hands over from a primary that replicates well but cannot take
// writes, for want of disk or of edges, to a backup that could.
func (n *Node) giveWay() {
	t, now, linked := n.term, n.host.Now(), len(n.edges.list) > 0
	n.vsr.SetNote(noteLinked, linked)
	if t == nil {
		return
	}
	if linked && !n.budget.cramped {
		t.fit = now
	}
	if now-t.fit < unfitFor {
		return
	}
	t.fit = now
	roomy := 0
	var heirs []int
	for i, p := range n.vsr.Status().Peers {
		if p.Live && p.Member && !p.Notes[noteFull] {
			roomy++
		}
		// Without edges any linked heir is better: even a full one answers repeats.
		if p.Notes[noteLinked] && (!p.Notes[noteFull] || !linked) {
			heirs = append(heirs, i)
		}
	}
	if linked && roomy <= n.config.Replicas/2 {
		return
	}
	for _, i := range heirs {
		if n.vsr.Handover(i) == nil {
			return
		}
	}
}
