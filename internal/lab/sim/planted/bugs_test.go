package main

import (
	"slices"
	"testing"
)

func TestEveryBugStillFitsTheSource(t *testing.T) {
	for _, b := range slices.Concat(bugs, mqttBugs, groupBugs, crewBugs, moveBugs, forkBugs, historyBugs, readerBugs, expiryBugs, growthBugs, spaceBugs, allVoucherBugs(), tableBugs) {
		if _, err := plant("../../../..", b); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
