package replica

// Knows reports whether a replica that has proved itself to be of this cluster is
// in the configuration. If it is not, the node may stop.
func (n *Node) Knows(peer int) bool { return n.vsr.Knows(peer) }
