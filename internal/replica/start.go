package replica

import "corvale.example/harrowgate/internal/replica/vsr"

// StartWithout passes on an operator's leave: see [vsr.Replica.StartWithout].
func (n *Node) StartWithout(runs vsr.Runs) error {
	defer n.proceed()
	return n.vsr.StartWithout(runs)
}
