package reads

import "testing"

func TestTheFirstAnswerFromTheOldestRecordIsFollowedByReadingAhead(t *testing.T) {
	w := newWorld(t)
	for i := range 4000 {
		w.write([]string{"other", "t", "t", "t"}[i/1000], 20_000)
	}
	c := w.follow("t", 0)
	for c.records == 0 {
		w.pass(tick)
	}
	if ahead := w.core.Stats().ReadAhead; c.records > 60 || ahead != maxPieces {
		t.Errorf("after %d records, %d pieces have been read ahead", c.records, ahead)
	}
}
