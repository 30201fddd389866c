package broker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/topiclog"
)

func filteringPrimary() *primary {
	p := releasingPrimary()
	p.upgradeTo(wire.Format5)
	return p
}

// onFilter runs an operation as the MQTT door does for a subscription. Only "audit" is no gateway.
func (p *primary) onFilter(t *testing.T, owner, filter string, m wire.Position) wire.Result {
	t.Helper()
	prefix, _ := mqtt.Prefix(filter)
	m.Name, m.Prefix = []byte(wire.MQTTSharedPosition(filter)), []byte(prefix)
	if filter != prefix+"#" && p.head.Format >= uint8(wire.Format5) {
		m.Filter = []byte(filter)
	}
	cmd := command(owner, wire.KindPosition, m.Append(nil))
	cmd.Heard, cmd.Gateway = p.entry.Commit, owner != "audit"
	return p.positioned(t, cmd)
}

// readFilter has a subscription acknowledge all that is committed, and lets the sweep go round.
func (p *primary) readFilter(t *testing.T, owner, filter string, unsubscribes bool) {
	t.Helper()
	for _, m := range []wire.Position{{Op: wire.PositionOpen}, {Op: wire.PositionAdvance, Commit: p.entry.Commit, Unsubscribed: unsubscribes}} {
		if result := p.onFilter(t, owner, filter, m); result != wire.OK {
			t.Fatalf("operation %d of %s on %s gave %v", m.Op, owner, filter, result)
		}
	}
	p.pass(2 * time.Second)
}

func TestAFiltersPositionReleasesOnlyTheTopicsThatMatch(t *testing.T) {
	for _, filter := range []string{"meters/+/energy", "meters/7/energy"} {
		p := filteringPrimary()
		energy, voltage, longer := p.put(t, "meters/7/energy"), p.put(t, "meters/7/voltage"), p.put(t, "meters/7/energy2")
		p.readFilter(t, "audit", filter, false)
		p.requireReleased(t, "meters/7/energy", energy, true)
		p.requireReleased(t, "meters/7/voltage", voltage, false)
		p.requireReleased(t, "meters/7/energy2", longer, false)
	}
}

func TestAFiltersPositionHoldsOnlyTheTopicsThatMatch(t *testing.T) {
	p := filteringPrimary()
	p.readFilter(t, "audit", "prices/+/alarm", false)
	price := p.put(t, "prices/now")
	if lag := p.Consumers()()[0].Lag; lag != 0 {
		t.Errorf("it lags by %d, though no record matches", lag)
	}
	alarm := p.put(t, "prices/7/alarm")
	if p.Consumers()()[0].Lag == 0 {
		t.Error("it does not lag behind a record that matches")
	}
	p.readUp(t, "billing", false, "prices/")
	p.requireReleased(t, "prices/now", price, true)
	p.requireReleased(t, "prices/7/alarm", alarm, false)
}

func TestAPositionOfFormat4GetsItsFilterWhenItIsNextUsed(t *testing.T) {
	p := releasingPrimary()
	p.head.Format = uint8(wire.Format4)
	p.readFilter(t, "audit", "meters/+/energy", false)
	p.head.Format = uint8(wire.Format5)
	energy, voltage := p.put(t, "meters/7/energy"), p.put(t, "meters/7/voltage")
	p.onFilter(t, "audit", "meters/+/energy", wire.Position{Op: wire.PositionAdvance, Commit: p.entry.Commit})
	p.pass(2 * time.Second)
	p.requireReleased(t, "meters/7/energy", energy, true)
	p.requireReleased(t, "meters/7/voltage", voltage, false)
}

func TestAGatewaysHoldKeepsWhatItsFiltersDoNotMatch(t *testing.T) {
	p := filteringPrimary()
	p.issue("gw-1", 1, "all/")
	p.issue("gw-2", 2, "all/")
	valves, firmware := p.put(t, "all/valves"), p.put(t, "all/firmware/2")
	p.readUp(t, "audit", false, "all/")
	p.readFilter(t, "gw-1", "all/+", false)
	p.requireReleased(t, "all/valves", valves, false)
	p.readFilter(t, "gw-2", "all/valves", false)
	p.requireReleased(t, "all/valves", valves, true)
	p.readFilter(t, "gw-2", "all/#", false)
	p.requireReleased(t, "all/firmware/2", firmware, false)
}

func TestAFilterThatAGatewayHasGivenUpHoldsNothingThatItReadsOtherwise(t *testing.T) {
	for old, present := range map[string]string{"prices/+": "prices/#", "prices/#": "prices/now"} {
		p := filteringPrimary()
		p.issue("gw", 1, "prices/")
		p.readFilter(t, "gw", old, false) // a clean session ends without an UNSUBSCRIBE
		now, later := p.put(t, "prices/now"), p.put(t, "prices/later")
		p.readUp(t, "audit", false, "prices/")
		p.readFilter(t, "gw", present, false)
		p.requireReleased(t, "prices/now", now, true)
		p.requireReleased(t, "prices/later", later, present == "prices/#")

		p.onFilter(t, "gw", old, wire.Position{Op: wire.PositionOpen})
		if list := p.ConsumersIn(ConsumerPage{Limit: 9})(); len(list) != 3 || list[1].Retired || list[2].Retired {
			t.Errorf("once the filter is used again, the positions are %+v", list)
		}
	}
}

func TestAfterAnUnsubscribeOnlyTheGatewaysHoldIsLeft(t *testing.T) {
	p := filteringPrimary()
	p.issue("gw", 1, "commands/gw/")
	read := p.put(t, "commands/gw/valve")
	p.readFilter(t, "gw", "commands/gw/+", true)
	unread := p.put(t, "commands/gw/valve")
	p.readUp(t, "audit", false, "commands/")
	p.requireReleased(t, "commands/gw/valve", read, true)
	p.requireReleased(t, "commands/gw/valve", unread, false)
	if list, pin := p.ConsumersIn(ConsumerPage{Limit: 9})(), p.Stats().Pin; len(list) != 1 || pin.Followed != "commands/gw/" {
		t.Errorf("the positions are %+v, and the log is held by %+v", list, pin)
	}
	p.issue("gw", 2)
	p.pass(2 * time.Second)
	p.requireReleased(t, "commands/gw/valve", unread, true)
}

func TestOnlyEndedSubscriptionsGiveWayAtAGatewaysLimit(t *testing.T) {
	p := filteringPrimary()
	for i := range 3 * topiclog.MaxGatewayConsumers {
		p.readFilter(t, "gw", fmt.Sprint("replies/", i), i < 2*topiclog.MaxGatewayConsumers)
	}
	if result := p.onFilter(t, "gw", "replies/more", wire.Position{Op: wire.PositionOpen}); result != wire.Refused {
		t.Errorf("one more is answered %v", result)
	}
}

func TestAnEndedSubscriptionThatPreventsARepeatGivesWayOnlyInFormat6(t *testing.T) {
	for format, kept := range map[wire.Format]int{wire.Format6: topiclog.MaxGatewayConsumers, wire.Format7: topiclog.MaxGatewayFilters} {
		p := filteringPrimary()
		p.upgradeTo(format)
		p.onFilter(t, "audit", "replies/#", wire.Position{Op: wire.PositionOpen}) // which keeps the records
		for i := range topiclog.MaxGatewayFilters {
			p.put(t, fmt.Sprint("replies/", i))
			p.readFilter(t, "gw", fmt.Sprint("replies/", i), true)
		}
		p.requireRestartChangesNothing(t)
		result := p.onFilter(t, "gw", "replies/more", wire.Position{Op: wire.PositionOpen})
		if has := len(p.Consumers()()) - 1; has != kept || (result == wire.Refused) != (format == wire.Format7) {
			t.Errorf("in format %d the gateway has %d positions, and one more is answered %v", format, has, result)
		}
	}
}

func TestAPositionOfFormat4ReleasesNothingThatItsFilterMayHaveLeftOut(t *testing.T) {
	const filter = "meters/+/energy"
	for _, tc := range []struct {
		owner, name string
		showsFilter bool
	}{
		{"audit", wire.MQTTPosition(new(wire.KeyOf("audit")), 1, filter), false},
		{"gw", wire.MQTTSessionPositionOf(1, filter).Name(), false},
		{"gw", wire.MQTTSharedPosition(filter + strings.Repeat("/long", 40)), false},
		{"gw", wire.MQTTSharedPosition(filter), true},
	} {
		t.Run(tc.name, func(t *testing.T) {
			p := releasingPrimary()
			p.head.Format = uint8(wire.Format4)
			p.onFilter(t, "other", "meters/#", wire.Position{Op: wire.PositionOpen}) // so format 4 releases nothing
			run := func(m wire.Position) {
				t.Helper()
				m.Name, m.Prefix = []byte(tc.name), []byte("meters/")
				cmd := command(tc.owner, wire.KindPosition, m.Append(nil))
				cmd.Heard, cmd.Gateway = p.entry.Commit, tc.owner == "gw"
				if result := p.positioned(t, cmd); result != wire.OK {
					t.Fatalf("operation %d gave %v", m.Op, result)
				}
			}
			e := p.dial(t, "audit", persistent).log(wire.Registered)
			e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: filter}}}), wire.OK, 0)
			energy, voltage := p.put(t, "meters/7/energy"), p.put(t, "meters/7/voltage")
			run(wire.Position{Op: wire.PositionOpen})
			run(wire.Position{Op: wire.PositionAdvance, Commit: p.entry.Commit})

			p.head.Format = uint8(wire.Format5)
			p.onFilter(t, "other", "meters/#", wire.Position{Op: wire.PositionDelete})
			p.pass(2 * time.Second)
			p.requireRestartChangesNothing(t)
			p.requireReleased(t, "meters/7/voltage", voltage, false)
			p.requireReleased(t, "meters/7/energy", energy, tc.showsFilter)

			run(wire.Position{Op: wire.PositionOpen, Filter: []byte(filter)})
			p.pass(2 * time.Second)
			p.requireReleased(t, "meters/7/voltage", voltage, false)
			p.requireReleased(t, "meters/7/energy", energy, true)
		})
	}
}

func TestAPositionKeepsAnOwedNoticeUntilAnAdvanceSaysThatItWasGiven(t *testing.T) {
	p := filteringPrimary()
	p.onFilter(t, "gw", "own/#", wire.Position{Op: wire.PositionOpen})
	advance := func(to wire.Commit, untold, want bool) {
		t.Helper()
		p.onFilter(t, "gw", "own/#", wire.Position{Op: wire.PositionAdvance, Commit: to, Untold: untold})
		p.requireRestartChangesNothing(t)
		var a wire.Positioned
		ask := wire.Position{Op: wire.PositionAdvance, Name: []byte(wire.MQTTSharedPosition("own/#")), Prefix: []byte("own/"), Made: p.entry.Commit}
		cmd := command("gw", wire.KindPosition, ask.Append(nil))
		cmd.Gateway, cmd.Heard = true, p.entry.Commit
		if err := a.Decode(wire.Frame(p.commitEntry(cmd.Append(nil)).Answers).Body()); err != nil || a.Result != wire.OK {
			t.Fatalf("the position is %+v: %v", a, err)
		}
		if a.Untold != want {
			t.Errorf("after the advance to %d, a notice is owed: %t", to, a.Untold)
		}
	}
	first, skipped, telling := p.put(t, "own/a"), p.put(t, "own/b"), p.put(t, "own/c")
	advance(skipped, true, true)
	p.pass(2 * time.Second)
	p.requireReleased(t, "own/b", skipped, true)
	advance(first, false, true) // a late copy
	advance(telling, false, false)
	advance(skipped, true, false)
}

func TestAFullDiskLetsARetiredPositionAdvanceIfAFilterThatWasGivenUpHoldsTheLog(t *testing.T) {
	p := filteringPrimary()
	p.issue("gw", 1, "a/")
	p.readUp(t, "audit", false, "a/0")
	p.readFilter(t, "gw", "a/0", false) // and it is given up
	for range 20 {
		p.put(t, "a/0")
	}
	p.readFilter(t, "gw", "a/#", false)
	p.put(t, "a/1")
	p.readFilter(t, "gw", "a/1", false) // that retires a/#
	p.onFilter(t, "gw", "a/0", wire.Position{Op: wire.PositionOpen})
	p.readUp(t, "audit", false, "a/0")
	cmd := command("gw", wire.KindPosition, (&wire.Position{Op: wire.PositionAdvance, Commit: p.entry.Commit, Name: []byte("mqtt a/#"), Prefix: []byte("a/")}).Append(nil))
	cmd.Heard, cmd.Gateway = p.entry.Commit, true
	if use, pin := p.Appraise(cmd.Append(nil), 0)[0].Use, p.Stats().Pin; use != Frees || pin.Consumer != "mqtt a/0" {
		t.Errorf("the advance has use %d, while the log is held by %+v", use, pin)
	}
}
