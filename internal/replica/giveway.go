package replica

import (
	"time"
)

// unfitFor is how long a primary is unfit before it gives way, and the pause
// between tries. It lets the peers' beats show a trouble that they share.
const unfitFor = 300 * time.Millisecond

// giveWay hands over from a primary that replicates well but cannot take
// writes, when the others could.
func (n *Node) giveWay() {
	t, now := n.term, n.host.Now()
	if t == nil {
		return
	}
	if !n.budget.cramped {
		t.fit = now
	}
	if now-t.fit < unfitFor {
		return
	}
	t.fit = now
	var roomy []int
	peers := n.vsr.Status().Peers
	for i, p := range peers {
		if p.Live && p.Member && !p.Full {
			roomy = append(roomy, i)
		}
	}
	if len(roomy) <= n.config.Replicas/2 {
		return
	}
	for _, i := range roomy {
		if n.vsr.Handover(i) == nil {
			return
		}
	}
}
