package admin

import (
	"testing"
	"time"
)

func TestABackupsAgeDoesNotDependOnTheDate(t *testing.T) {
	start := time.Date(2031, 5, 1, 12, 0, 0, 0, time.UTC)
	later := start.Add(time.Minute)
	for _, ahead := range []time.Duration{0, time.Hour} { // the date was, at the last good round
		report := Backup{CaughtUp: start.Add(ahead)}
		heard := HeardBackup{}.Then(report, start)
		if b := heard.At(start.Add(time.Second), start.Add(time.Second), start); len(b.Warnings()) > 0 {
			t.Errorf("a current backup has the warnings %q", b.Warnings())
		}
		if b := heard.At(later, later, start); !b.Silent || b.BehindMS != 60_000 {
			t.Errorf("with the date %v ahead, a dead backup %s", ahead, b.Describe())
		}
		if b := heard.Then(report, later).At(later, later, start); b.Silent || b.BehindMS != 60_000 {
			t.Errorf("with the date %v ahead, a backup that gains nothing %s", ahead, b.Describe())
		}
	}
}
