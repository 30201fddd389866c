package admin

import "testing"

func TestASessionOfALostHistoryHasAnUnknownOutcome(t *testing.T) {
	c := Credential{Current: true, LastEnded: 5000, Skipped: []Skip{{From: 100, To: 4000}}}
	for session, want := range map[uint64]string{100: NotApplied, 101: Unknown, 4000: Unknown, 4001: NotApplied} {
		if got := c.Outcome(session, 1).Result; got != want {
			t.Errorf("request 1 of session %d is %s, want %s", session, got, want)
		}
	}
}
