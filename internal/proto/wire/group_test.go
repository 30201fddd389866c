package wire

import (
	"errors"
	"fmt"
	"testing"
)

// A stored session is found only as long as these hold.
func TestANameKeepsItsGroup(t *testing.T) {
	for name, want := range map[string][3]int{ // of 2, 7 and 64 groups
		"gw-17": {0, 4, 34}, "billing": {0, 3, 28}, "a@group-": {1, 5, 57}, "a@group-100": {1, 1, 61},
		"control@group-0": {0, 0, 0}, "@group-5": {1, 5, 5}, "x@group-63": {1, 0, 63},
	} {
		if got := [3]int{GroupOf(name, 2), GroupOf([]byte(name), 7), GroupOf(name, 64)}; got != want || GroupOf(name, 1) != 0 {
			t.Errorf("%q is in groups %v, want %v", name, got, want)
		}
	}
}

func TestNumberedNamesFillTheGroupsEvenly(t *testing.T) {
	const each = 4000
	for _, count := range []int{2, 3, 8, 64} {
		members := make([]int, count)
		for n := range each * count {
			members[GroupOf(fmt.Sprintf("meter-%06d", 2*n), count)]++
		}
		for group, got := range members {
			if got < each*9/10 || got > each*11/10 {
				t.Errorf("group %d of %d has %d names, and the mean is %d", group, count, got, each)
			}
		}
	}
}

func TestAGroupRefusesAnotherGroupsSessions(t *testing.T) {
	g := Group{Index: 1, Count: 2}
	own := (&Command{Kind: KindSubmit, Name: []byte("a@group-1")}).Append(nil)
	for kind, refused := range map[Kind]bool{KindSubmit: true, KindClose: true, KindPosition: false, KindBarrier: false} {
		err := g.CheckCommands((&Command{Kind: kind, Name: []byte("b@group-0")}).Append(own))
		if errors.Is(err, ErrWrongGroup) != refused {
			t.Errorf("kind %d: %v", kind, err)
		}
	}
}

func TestTheFirstGroupTakesTheMQTTSessionOfAnyConsumer(t *testing.T) {
	for _, gateway := range []bool{false, true} {
		cmd := Command{Gateway: gateway, Heard: 1, Name: []byte("a@group-1")}
		cmd.Pack(&Submit{Session: 1, MQTT: (&MQTTCommand{Number: 1}).Append(nil)}, nil)
		if err := (Group{Index: 0, Count: 2}).CheckCommands(cmd.Append(nil)); (err != nil) != gateway {
			t.Errorf("from a gateway (%t) it is answered %v", gateway, err)
		}
	}
}
