package replicaserver

import (
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/proto/pki"
)

// The replica's certificate lasts for a day from the cluster's date, unless that date is the wrong one.
func TestAReplicaWithAWrongClockJudgesByTheDate(t *testing.T) {
	const day, year = 24 * time.Hour, 365 * 24 * time.Hour
	for name, c := range map[string]struct{ issued, date time.Duration }{
		"its clock is ahead":  {issued: -year, date: -year},
		"its clock is behind": {issued: year, date: year},
		"the date is ahead":   {date: year},
		"the date is behind":  {date: -year},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := &server{age: steady.NewStopwatch()}, time.Now()
			issued := began.Add(c.issued)
			s.config.Credential = &pki.Credential{Identity: pki.Identity{Issued: uint64(issued.UnixNano())}, Expires: issued.Add(day)}
			s.clocks.date.Store(began.Add(c.date).UnixNano())
			s.endWith(t.Context(), issued.Add(time.Hour), func() {})
			if lasted := time.Since(began); lasted != time.Hour {
				t.Errorf("%s: a connection whose peer's certificate had an hour left lasted %v", name, lasted)
			}
		})
	}
}
