package broker

import (
	"fmt"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A holding counts what a group has of one gateway, in each table that a split prunes.
type holding struct{ tags, receipts, vouchers, sessions, wills, retained int }

const clientsEach, writersEach = 3, 2

func voucherVisit(p *primary, name string, writer int, writes ...wire.Write) *wire.Command {
	s := wire.Submit{Nonce: wire.VoucherNonce([4]byte{byte(1 + writer)}, 2, uint64(p.entry.Commit)), Since: p.entry.Commit, Window: 1, First: 1, Writes: writes}
	cmd := command(name, wire.KindSubmit, s.Append(nil))
	cmd.Heard, cmd.Gateway = p.entry.Commit, true
	return cmd
}

// fillTables gives a gateway an entry in each of those tables, and several where the key is not simply its own.
func (p *primary) fillTables(t *testing.T, name string) {
	for client := range uint64(clientsEach) {
		will := (&wire.MQTTWill{Topic: []byte("t")}).Append(nil)
		e := p.dialAs(t, name, true, wire.MQTTCommand{Client: client, Persistent: true, Lease: 1, Will: will}).log(wire.Registered)
		w := newWrite(name, "on")
		w.Headers = wire.MQTTRetainHeaders()
		w.Checksum = w.Sum()
		p.answered(t, e.pack(&wire.Submit{Session: e.session, First: 1, Writes: []wire.Write{w}, MQTT: (&wire.MQTTCommand{Number: 1, IDs: []uint16{7}}).Append(nil)}))
	}
	for writer := range writersEach {
		w := newWrite("t", "")
		w.Tag = uint64(1 + writer)
		opened := p.answered(t, voucherVisit(p, name, writer, w))
		p.commitEntry(command(name, wire.KindClose, (&wire.Close{Session: opened.Session}).Append(nil)).Append(nil))
	}
}

func TestASplitLeavesEveryTableToItsOwner(t *testing.T) {
	for _, filledIn := range []wire.Format{wire.Format7, wire.Format8} {
		for _, all := range []bool{false, true} {
			t.Run(fmt.Sprint("filled in ", filledIn, ", all ", all), func(t *testing.T) { testPruning(t, filledIn, all) })
		}
	}
}

func testPruning(t *testing.T, filledIn wire.Format, all bool) {
	parent, plan := newPrimary2(func(l *Limits) { l.Receipts = 1000 }), plannedSplit(unsplit, 0, 1)
	parent.head.Format, plan.Splits[0].All = uint8(filledIn), all
	reader := wire.MQTTCommand{Client: 100, Persistent: true}
	var gateways, consumers []string
	for i := range 6 {
		kept, both, bothKept := fmt.Sprint("kept-", i), fmt.Sprint("both-", i), fmt.Sprint("both-kept-", i)
		gateways = append(gateways, fmt.Sprint("plain-", i), fmt.Sprint("chosen-", i, "@group-0"), kept, both, bothKept)
		consumers = append(consumers, fmt.Sprint("reader-", i), both, bothKept)
		plan.Splits[0].Stay = append(plan.Splits[0].Stay, wire.KeyOf(kept), wire.KeyOf(bothKept))
	}
	slices.SortFunc(plan.Splits[0].Stay, wire.CompareKeys)
	for _, name := range consumers {
		parent.dial(t, name, reader).log(wire.Registered)
	}
	for _, name := range gateways {
		parent.fillTables(t, name)
	}
	parent.upgradeTo(wire.Format8)

	for group, p := range []*primary{parent, parent.splitBy(t, plan)} {
		p.commitEntry(nil)
		for p.now += 2 * p.limits.Current().Lease; p.pruning.stage != pruned || p.SweepingMQTT(); {
			p.commitEntry(nil)
			p.requireRestartChangesNothing(t)
		}
		owned := slices.DeleteFunc(slices.Clone(gateways), func(name string) bool { return wire.Owner(p.splits.Map, name) != group })
		// Of what was stored before the switch, a group may keep some that is the other's.
		sessions := clientsEach*len(owned) + (1-group)*len(consumers)
		if raised(filledIn) == uint8(wire.Format8) &&
			(p.mqtt.Len() != sessions || p.tags.Len() != len(owned) || p.table.Vouchers() != writersEach*len(owned)) {
			t.Errorf("group %d has %d sessions, %d tags and %d vouchers for %d gateways", group, p.mqtt.Len(), p.tags.Len(), p.table.Vouchers(), len(owned))
		}
		for _, name := range owned {
			if got, want := p.holdingOf(t, name), (holding{1, writersEach, writersEach, clientsEach, clientsEach, 1}); got != want {
				t.Errorf("group %d owns %s, and has %+v of it", group, name, got)
			}
		}
		for _, name := range consumers {
			if group == 0 && !p.dial(t, name, reader).log(wire.Registered).Present {
				t.Errorf("the consumer %s has lost its session", name)
			}
		}
	}
}

// holdingOf changes the state, since it asks as the gateway's clients would.
func (p *primary) holdingOf(t *testing.T, name string) (h holding) {
	known := p.Inspect(name)
	h.tags, h.receipts = int(wire.Flag(known.LastTag.Tag == writersEach, 1)), len(known.Receipts)
	h.retained = len(p.lastValues.Query(mqttHost{p.Broker}, &wire.MQTTRetainedQuery{Filter: name, ReadsAfter: p.entry.Commit, MaxBytes: 1000}).Messages)
	for credential := range p.Wills {
		h.wills += int(wire.Flag(credential == name, 1))
	}
	for client := range uint64(clientsEach) {
		h.sessions += len(p.dialAs(t, name, true, wire.MQTTCommand{Client: client, Persistent: true}).log(wire.Registered).Held)
	}
	for writer := range writersEach {
		before := p.table.Vouchers()
		opened := p.answered(t, voucherVisit(p, name, writer, newWrite("t", "")))
		p.commitEntry(command(name, wire.KindClose, (&wire.Close{Session: opened.Session}).Append(nil)).Append(nil))
		h.vouchers += int(wire.Flag(opened.Session != 0 && p.table.Vouchers() == before, 1)) // it needed no new one
	}
	return h
}

// A name from before format 5 is no anchor, so only the age of its session shows that it may choose its group.
func TestAnUpgradedAndSalvagedSessionOutlastsASplit(t *testing.T) {
	p := mqttPrimary4()
	p.dialAs(t, "room@group-0", true, persistent).log(wire.Registered)
	p.upgradeTo(wire.Format8)
	p.commitEntry((&wire.Command{Kind: kindDisown}).Append(nil))
	p.splitBy(t, splitOfAll())
	for p.commitEntry(nil); p.pruning.stage <= pruneMQTT; {
		p.commitEntry(nil)
	}
	if !p.dialAs(t, "room@group-0", true, persistent).log(wire.Registered).Present {
		t.Error("it is gone")
	}
}
