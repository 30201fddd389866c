package main

import "testing"

func TestEveryBugStillFitsTheSource(t *testing.T) {
	names := map[string]bool{}
	for _, b := range allBugs() {
		if _, err := detourOf("../../../..", b); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
		if names[b.name] {
			t.Errorf("two bugs are named %q, and would be switched on together", b.name)
		}
		names[b.name] = true
	}
}
