package replica

import "corvale.example/harrowgate/internal/replica/directory"

// PrimaryDirectory returns the directory as applied. It reports false unless edges are told that this replica is the primary.
func (n *Node) PrimaryDirectory() (directory.Directory, bool) {
	return n.applied.shared.Directory, n.role().primary
}
