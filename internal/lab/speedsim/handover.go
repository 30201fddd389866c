package speedsim

import "corvale.example/harrowgate/internal/proto/wire"

// HandOver implements reads.Host.
func (s *readSide) HandOver(list wire.HandOver) {
	w := s.edge.w
	s.process.later(0, func() {
		s.edge.core.HandOver(w.now, list, func(answer *wire.FleetAnswer) {
			s.process.later(0, func() { s.core.Permitted(w.now, answer) })
		})
		s.edge.flush()
	})
}
