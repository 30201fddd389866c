package verify

import (
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// addOrders adds a command that expired before its gateway asked, and two that had not.
func (s *story) addOrders() {
	s.Orders = []history.Order{
		{ID: "stale", Headers: "a", Expires: time.Second, Commit: 80},
		{ID: "short", Headers: "b", Expires: 10 * time.Second, Commit: 81},
		{ID: "long", Expires: 48 * time.Hour, Commit: 82},
	}
	s.Hearings = []history.Hearing{
		{Commit: 80, Headers: "a", Notice: true, Asked: 5 * time.Second, Returned: 6 * time.Second},
		{Commit: 81, ID: "short", Headers: "b", Asked: 5 * time.Second, Returned: 6 * time.Second, Fresh: 7 * time.Second},
		{Commit: 82, ID: "long", Asked: 5 * time.Second, Returned: 6 * time.Second},
	}
}

var orderDoctorings = []doctoring{
	{"an expired command is handed over", NotStale, func(s *story) { s.Hearings[0].ID, s.Hearings[0].Notice = "stale", false }},
	{"a command is not stale after its expiry", NotStale, func(s *story) { s.Hearings[1].Fresh = 11 * time.Second }},
	{"a notice has its payload", NotStale, func(s *story) { s.Hearings[0].ID = "stale" }},
	{"a command expires two days early", PassesStale, func(s *story) { s.Hearings[2].ID, s.Hearings[2].Notice = "", true }},
	{"a gateway stops at an expired command", PassesStale, func(s *story) { s.Hearings = s.Hearings[:1] }},
	{"a command loses its headers", Headers, func(s *story) { s.Hearings[1].Headers = "" }},
}
