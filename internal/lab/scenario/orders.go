package scenario

import (
	"fmt"
	"slices"
)

// OrderPrefix begins the topics of fleet commands, which must lie under one of the cluster's prefixes for commands.
const OrderPrefix = "commands/"

// Orders are fleet commands, and gateways of their own that listen for them. Each shard has a control room for its share of those.
type Orders struct {
	Name  string
	Count int
	// A command is sent at First and then Every so often, and expires after Life.
	First, Every, Life float64
	// The shards begin sending their shares one after another, across Spread.
	Spread float64
	// Every second command is cancelled so long after its sending began, unless that is 0.
	CancelAfter float64
	// A gateway has power for On on average, and then none for Off. Without Off it never loses power.
	On, Off float64
	// Short has the light listeners use the shorter exchange, where edges know it.
	Short bool
}

// Gateway returns the name of one of the gateways.
func (o *Orders) Gateway(i int) string { return fmt.Sprintf("%s%s-%d", Root, o.Name, i) }

func (s *Scenario) parseOrders(t *table) Orders {
	defer t.done()
	t.require("count")
	o := Orders{
		Name: s.parseName(t), Count: int(t.number("count", 1, integers(1, maxTopics))), First: t.number("first", 1, aTime),
		Every: t.number("every", 10, aTime), Life: t.number("life", 60, aTime), CancelAfter: t.number("cancel_after", 0, aTime),
		Spread: t.number("spread", 0, aTime), Short: t.text("exchange", "collect", "short") == "short",
	}
	power := t.pair("power", aTime, aTime)
	o.On, o.Off = power[0], power[1]
	switch {
	case o.Every < 0.01:
		t.fail("every", "must be at least 0.01")
	case s.group(o.Name) >= 0 || slices.ContainsFunc(s.Orders, func(other Orders) bool { return other.Name == o.Name }):
		t.fail("name", "a group or other orders have the same name")
	}
	return o
}
