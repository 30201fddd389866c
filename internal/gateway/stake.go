package gateway

import "corvale.example/harrowgate/internal/proto/wire"

// StakesMoreThan reports whether s has a nonce or a request number that an
// earlier state lacks. If it has not, a client that fell back to the earlier
// one would only repeat what it has sent before, which does no harm.
func (s *State) StakesMoreThan(earlier *State) bool {
	return s.active() && (s.Nonce != earlier.Nonce || s.Done+wire.RequestNum(s.Numbered) > earlier.Done+wire.RequestNum(earlier.Numbered))
}
