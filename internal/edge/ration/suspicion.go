package ration

import "time"

// Lossy paths between the servers give the same repeats as a full interface. But only the interface loses replies too,
// and their gateways show that within proofTime, by repeating provedShare of leastAnswers or more.
const (
	proofTime    = 700 * time.Millisecond
	provedShare  = 0.05
	leastAnswers = 200
)

// A suspicion follows a cut that only the links' repeats have caused.
type suspicion struct {
	until             time.Duration // 0 if there is none
	answers, segments Packets
}

// take takes a sample. It reports whether the repeats go on, though the gateways have missed nothing.
func (u *suspicion) take(now time.Duration, s sample) (refuted bool) {
	switch all := float64(u.answers.Passed + u.answers.Lost); {
	case u.until == 0:
	case s.loss > 0 && s.lag == 0:
		*u = suspicion{} // the machine itself has lost packets
	case now < u.until:
		u.answers.Add(s.answers)
		u.segments.Add(s.segments)
	case all < leastAnswers || float64(u.answers.Lost) >= provedShare*all || now > u.until+proofTime:
		*u = suspicion{}
	default:
		return s.loss > 0
	}
	return false
}
