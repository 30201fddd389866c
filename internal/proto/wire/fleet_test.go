package wire

import (
	"bytes"
	"testing"
)

func FuzzFleet(f *testing.F) {
	part := FleetPart{Total: 3, First: 1, Count: 2, Expiry: 9, Topic: Template{[]byte("commands/"), []byte("/shed")}, Names: Names("\x01a\x02bc"), Payload: []byte("now")}
	f.Add((&FleetRequest{Op: FleetSend, ID: []byte("peak"), Rights: PrefixesOf([]string{"commands/"}), Part: part}).Append(nil)[HeaderSize:])
	f.Add((&FleetRequest{Op: FleetCancel, ID: []byte("peak"), List: FatesOf(FateDelivered), Page: 7}).Append(nil)[HeaderSize:])
	f.Add((&FleetAnswer{Result: OK, Data: AppendRecipient(nil, FateExpired, []byte("a"))}).Append(nil)[HeaderSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		var m FleetRequest
		if m.Decode(body) == nil {
			_ = m.Part.Check()
			if again := m.Append(nil)[HeaderSize:]; !bytes.Equal(again, body) {
				t.Errorf("%x is encoded again as %x", body, again)
			}
		}
		var a FleetAnswer
		if a.Decode(body) == nil {
			var page []byte
			for name, fate := range a.Recipients() {
				page = AppendRecipient(page, fate, name)
			}
			if !bytes.HasPrefix(a.Data, page) {
				t.Errorf("the page %x is encoded again as %x", a.Data, page)
			}
		}
	})
}

// FuzzRuns requires that whatever expands is records alone.
func FuzzRuns(f *testing.F) {
	record := Record{Commit: 7, Session: 7, Topic: []byte("commands/a/shed"), Extras: Extras{Headers: Headers(nil).Add([]byte(CommandHeader), []byte("peak"))}}
	other := record
	other.Commit, other.Topic, other.Offset = 8, []byte("commands/ad/shed"), 300
	run, _ := AppendRun(nil, []Record{record, other})
	for end := range run {
		f.Add(record.AppendStamped(run[: end+1 : end+1]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		records, err := ExpandRuns(data)
		for r := new(Record); err == nil && len(records) > 0; {
			if records, err = r.NextStamped(records); err != nil {
				t.Fatalf("%x expands to something else than records: %v", data, err)
			}
		}
	})
}
