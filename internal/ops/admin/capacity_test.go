package admin

import (
	"strings"
	"testing"
)

func TestCapacityWarningsNameTheCause(t *testing.T) {
	for want, change := range map[string]func(*Status){
		"":                  func(*Status) {},
		"replica 2 has 1":   func(s *Status) { s.Capacity.Bytes = 800 << 20 },
		"raise disk_budget": func(s *Status) { s.Log.CheckpointBytes = 2100 << 20 },
	} {
		s := Status{Format: 5, Log: Log{Budget: 4 << 30, CheckpointBytes: 1 << 30}}
		s.Capacity = &Capacity{Tables: []Table{{Name: "receipts", Used: 8, Limit: 10}}, Bytes: 700 << 20, Memory: 1 << 30, Smallest: 2}
		change(&s)
		if got := s.CapacityWarnings(); len(got) != min(len(want), 1) || want != "" && !strings.Contains(got[0], want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
