package main

import "testing"

func TestEveryBugStillFitsTheSource(t *testing.T) {
	for _, b := range allBugs() {
		if _, err := plant("../../../..", b); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
