package broker

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestACredentialsCountOfPacketIDsOutlastsItsMQTTSessions(t *testing.T) {
	p := mqttPrimary(4)
	p.head.Format = uint8(wire.Format6)
	const visits = 3 * wire.MaxMQTTSeats
	for client := range uint64(visits) {
		e := p.dial(t, "billing", wire.MQTTCommand{Client: client, Clean: true}).log(wire.Registered)
		if want := (client + 1) / 2; e.Drawn != want || e.Revision != 0 {
			t.Fatalf("client %d finds %+v", client, e.MQTTOutbox)
		}
		if client%2 == 0 {
			e.run(e.check(wire.MQTTCommand{Client: client, Sends: true, MQTTOutbox: wire.MQTTOutbox{Revision: 1, Drawn: e.Drawn + 1}}), wire.OK, 0)
		}
		if client%5 < 4 {
			e.run(e.next(wire.MQTTCommand{Ends: true}), wire.OK, 0)
		}
	}
	p.commitEntry(AppendDisown(nil))
	if e := p.dial(t, "billing", persistent).log(wire.Registered); e.Drawn < visits+wire.MaxMQTTOutgoing {
		t.Errorf("after a salvage the count is %d, which the lost history may have passed", e.Drawn)
	}
}

// Some two of so many histories meet by chance, if neither knows of the other.
func TestNoTwoRestoresOfOneCopyDrawTheSamePacketID(t *testing.T) {
	var shown error
	counts := map[uint64]bool{}
	for history := 0; history < 1000 && shown == nil; history++ {
		p := mqttPrimary(4)
		p.head.Format = uint8(wire.Format8)
		e := p.dial(t, "billing", persistent).log(wire.Registered)
		e.run(e.next(wire.MQTTCommand{Sends: true, MQTTOutbox: wire.MQTTOutbox{Revision: 1, Drawn: 500}}), wire.OK, 0)
		p.head.Last += 1000
		p.commitEntry(AppendBeginHistory(nil, wire.KeyOf(fmt.Sprint(history)), [16]byte{1}, p.entry.Commit))
		drawn := p.dial(t, "billing", persistent).log(wire.Registered).Drawn
		if counts[drawn] {
			shown = fmt.Errorf("restore %d goes on from %d, as an earlier one did", history, drawn)
		}
		counts[drawn] = true
	}
	knownbug.Expect(t, shown)
}

func TestAfterFormat7HistoriesOfOneCopyDrawDifferentPacketIDs(t *testing.T) {
	const before, histories = 500, 8
	for format, want := range map[wire.Format]int{wire.Format7: 1, wire.Format8: histories} {
		counts := map[uint64]bool{}
		for history := range byte(histories) {
			p := mqttPrimary(4)
			p.head.Format = uint8(format)
			e := p.dial(t, "billing", persistent).log(wire.Registered)
			e.run(e.next(wire.MQTTCommand{Sends: true, MQTTOutbox: wire.MQTTOutbox{Revision: 1, Drawn: before}}), wire.OK, 0)
			p.head.Last += 1000
			p.commitEntry(AppendBeginHistory(nil, [16]byte{2, history}, [16]byte{1}, p.entry.Commit))
			drawn := p.dial(t, "billing", persistent).log(wire.Registered).Drawn
			if counts[drawn] = true; drawn < before+1<<14 || drawn >= before+1<<15 {
				t.Errorf("in format %d the count goes from %d to %d", format, before, drawn)
			}
		}
		if len(counts) != want {
			t.Errorf("in format %d the histories go on from %v, want %d counts", format, counts, want)
		}
	}
}

func TestASeamSaysHowManyFurtherPacketIDsAreSkipped(t *testing.T) {
	p := mqttPrimary(4)
	p.head.Format = uint8(wire.Format8)
	e := p.dial(t, "billing", persistent).log(wire.Registered)
	e.run(e.next(wire.MQTTCommand{Sends: true, MQTTOutbox: wire.MQTTOutbox{Revision: 1, Drawn: 500}}), wire.OK, 0)
	p.head.Last += 1000
	p.commitEntry(AppendBeginHistoryWith(nil, [16]byte{2}, [16]byte{1}, p.entry.Commit, 3000, false))
	if drawn := p.dial(t, "billing", persistent).log(wire.Registered).Drawn; drawn%(1<<16-1) != 500+wire.MQTTLostDraws+3000 || !wire.MQTTIsApart(drawn) {
		t.Errorf("the count goes from 500 to %d", drawn)
	}
}
