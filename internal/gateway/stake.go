package gateway

import "corvale.example/harrowgate/internal/proto/wire"

// StakesMoreThan reports whether s has a nonce or a request number that an earlier state lacks, or has finished with
// a session, whose replies the cluster will be told to drop. Otherwise a client that fell back to the earlier
// state would only repeat what it has sent before, and get the same replies.
func (s *State) StakesMoreThan(earlier *State) bool {
	return s.Finished != earlier.Finished ||
		s.active() && (s.Nonce != earlier.Nonce || s.Done+wire.RequestNum(s.Numbered) > earlier.Done+wire.RequestNum(earlier.Numbered))
}
