package broker

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

func TestAReadFromATimeIsToldOfReleasedRecordsFromBeforeTheClocksWereSlow(t *testing.T) {
	for lead, want := range map[time.Duration]bool{30 * time.Second: true, -time.Hour: false} {
		p := releasingPrimary()
		put := func() int64 {
			p.now, p.head.Clock = p.now+100*time.Millisecond, p.head.Clock+100
			records, _ := readAll(t, p.NewReader(&p.log), wire.Fetch{After: p.put(t, "m") - 1})
			return records[0].Time
		}
		p.now, p.head.Clock = p.now+time.Minute, p.head.Clock+60_000
		since := put()
		p.commitEntry(AppendLead(nil, lead))
		if put(); lead < 0 { // clocks that were fast make no later time doubtful
			p.commitEntry(AppendLead(nil, 0))
			since = put() + int64(time.Second)
		}
		p.commitEntry(p.operatorNow(AppendDropTopics(nil, "m", true)))
		p.dropLog(t)
		put()
		p.commitEntry(AppendLead(nil, 0))
		put()
		q := logread.Query{Fetch: wire.Fetch{Since: since}}
		if err := p.NewReader(&p.log).Serve(&q); err != nil || q.Answer.Released != want {
			t.Errorf("after a lead of %v, the read gets %+v: %v", lead, q.Answer, err)
		}
	}
}
