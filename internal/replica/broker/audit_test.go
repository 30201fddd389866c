package broker

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// audited commits one command of an operator, and its audit record.
func (p *primary) audited(command []byte, padding int) {
	p.commitEntry(AppendAudit(command, "night", 1, fmt.Appendf(nil, `{"change":%q}`, strings.Repeat("x", padding))))
}

func (p *primary) readTrail(t *testing.T, request wire.Fetch) ([]wire.Record, wire.Result) {
	return readAll(t, p.NewReader(&p.log), request)
}

var wholeTrail = wire.Fetch{Prefix: []byte(wire.AuditPrefix)}

func TestAnAuditRecordSaysWhoAndWhenAndWhetherItWasRefused(t *testing.T) {
	p := newPrimaryIn(wire.Format5)
	p.audited(AppendEndSession(nil, "nobody", 0), 0)
	p.audited(AppendRevoke(nil, "thief", 1), 0)
	p.audited(AppendDropTopics(nil, "$", true), 0)
	restart(t, p.Broker)
	records, _ := p.readTrail(t, wholeTrail)
	var got []string
	for _, r := range records {
		var said struct {
			Time    string
			Refused bool
		}
		if err := json.Unmarshal(r.Payload, &said); err != nil || said.Time != "1970-01-01T01:00:00.000Z" || r.Time == 0 {
			t.Errorf("%s at %d: %v", r.Payload, r.Time, err)
		}
		got = append(got, fmt.Sprint(string(r.Credential), r.Offset, said.Refused))
	}
	if want := "[night0 true night1 false night2 false]"; fmt.Sprint(got) != want {
		t.Errorf("the trail has %v, not %s", got, want)
	}
	for _, prefix := range []string{"", "$", wire.AuditPrefix + "other"} {
		if records, _ := p.readTrail(t, wire.Fetch{Prefix: []byte(prefix)}); len(records) > 0 {
			t.Errorf("a reader of %q gets %d audit records", prefix, len(records))
		}
	}
}

func TestAFullAuditTrailDropsItsOldestAndTellsWhoMissedThem(t *testing.T) {
	const padding, count = 30 << 10, 150
	p := newPrimaryIn(wire.Format5)
	p.audited(AppendRevoke(nil, "thief", 1), padding)
	behind := wholeTrail
	behind.After = p.entry.Commit
	for range count {
		p.audited(AppendRevoke(nil, "thief", 1), padding)
	}
	restart(t, p.Broker)
	records, _ := p.readTrail(t, wholeTrail)
	if kept := len(records); kept*padding > MaxAuditBytes || (kept+2)*padding < MaxAuditBytes || records[kept-1].Offset != count {
		t.Errorf("it keeps %d records, through offset %d", kept, records[kept-1].Offset)
	}
	if _, result := p.readTrail(t, behind); result != wire.Truncated {
		t.Errorf("a reader that has missed some is told %v", result)
	}
	behind.After = records[0].Commit
	if rest, result := p.readTrail(t, behind); len(rest) != len(records)-1 {
		t.Errorf("one that has missed none gets %d, and is told %v", len(rest), result)
	}
}
