package verify

import (
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
)

// addYielding adds a gateway that yields, one that writes in one call, and the publish command.
func (s *story) addYielding() {
	const at = 10 * time.Second
	as := func(c history.Call) history.Call { c.Credential, c.Format2 = "yielder", true; return c }
	yielding := func(a history.Answer) history.Answer { a.Flags = history.FlagYielded; return a }
	first := as(history.Call{Nonce: "y1", Since: 50, Window: 4, Tenure: history.Yield, AsksTag: true, First: 1, Writes: []history.Write{write("f"), write("g")}})
	s.exchange("yield", at, first, yielding(history.Answer{
		Result: "registered", Session: 51, LastTag: &history.LastTag{Tag: 8, Commit: 52},
		Replies: []history.Reply{{Result: "applied", Commit: 52}, {Result: "applied", Commit: 53}},
	}))
	s.exchange("late", at+10*ms, as(submit(51, 3, "late")), yielding(replied("refused", 54)))
	s.reply("late").Offset = history.TooLate
	receipt := &history.Receipt{Session: 51, Through: 3, Refused: []uint64{3}, Replies: map[uint64]history.Reply{
		1: {Result: "already_applied", Commit: 52}, 2: {Result: "already_applied", Commit: 53}, 3: {Result: "refused", Commit: 54, Offset: history.TooLate},
	}}
	for _, id := range []string{"f", "g", "late"} {
		receipt.Digest = raw.Extend(receipt.Digest, write(id).Sum)
	}
	s.exchange("yielded", at+20*ms, first, history.Answer{Result: "stale", Receipt: receipt})
	s.exchange("after the lease", at+1100*ms, as(history.Call{Nonce: "y2", Since: 54, Window: 1, Tenure: history.Yield}), yielding(history.Answer{Result: "registered", Session: 55}))

	one, none := uint64(1), uint64(0)
	put := func(id string, status int, result string, commit uint64, through *uint64) {
		when := at + time.Duration(len(s.Puts))*ms
		s.Puts = append(s.Puts, history.Put{
			At: when, Answered: when + ms, Credential: "caller", Write: write(id), Reused: id == "reused", Status: status, Result: result, Commit: commit, Through: through,
		})
	}
	put("p", 200, "applied", 57, nil)
	put("reused", 409, "conflict", 0, nil)
	put("p", 409, "already_applied", 57, nil)
	put("q", 409, "stale", 57, &none)
	put("p", 409, "stale", 57, &one)
	s.Commands = []history.Command{{At: at, Name: history.Publish, OK: true, Credential: "publisher", Writes: []history.Write{write("line")}}}
	for _, r := range []history.Record{record(52, 51, 1, "yielder", "f"), record(53, 51, 2, "yielder", "g"), record(57, 56, 1, "caller", "p"), record(59, 58, 1, "publisher", "line")} {
		r.Time = at.Milliseconds()
		s.append(r)
	}
}

// addObservations adds what needs no record of its own.
func (s *story) addObservations() {
	for name, why := range map[string]string{"revoked": history.Revoked, "expired": history.Expired} {
		c := history.Call{Credential: name, Barred: why, Nonce: name, Since: 59, Window: 1, First: 1, Writes: []history.Write{write(name)}}
		s.exchange(name, 20*time.Second, c, history.Answer{Result: history.ShutOut})
	}
	s.Puts = append(s.Puts, history.Put{Credential: "expired", Barred: history.Expired, Write: write("expired put")})
	s.Packets = []history.Packet{
		{Kind: history.Request, Sent: 100, Bytes: 300, Got: []string{"frame", "frame"}},
		{Kind: history.Copy, Sent: 100},
		{Kind: history.Elsewhere, Sent: 100, Bytes: 44, Got: []string{"bare"}},
		{Kind: history.Untimely, Sent: 100, Bytes: 44, Got: []string{"bare"}},
		{Kind: history.Damaged, Sent: 100},
	}
	for _, name := range []string{"flipped", "torn"} {
		s.Handed = append(s.Handed, history.Handed{Credential: name, Write: write(name), Outbox: true, Leases: true})
	}
	s.Outcomes = append(s.Outcomes, history.Outcome{At: time.Second, ID: "flipped", Result: history.DidNotRun, Recovered: true})
	s.Damages = []history.Damage{
		{At: ms, Credential: "flipped", Kind: history.FlippedBit},
		{At: ms, Credential: "torn", Kind: history.CutShort},
		{At: 2 * ms, Credential: "torn", Kind: history.LostWrite},
	}
	s.Tags = []history.Tag{{Asked: time.Second, Credential: "library", Tag: 7}}
	s.Faults = append(s.Faults, history.Fault{Name: "hog", Hardship: [2]history.Time{0, time.Second}})
	s.Readings = append(s.Readings,
		history.Reading{Reader: "a consumer", Asked: 55 * ms, After: 11, Through: 14, Records: []int{1}, CaughtUp: true},
		history.Reading{Released: true, Prefix: "t/b", Unread: true, Records: []int{1}},
		history.Reading{Released: true, Prefix: "t/a", After: 1, Truncated: true},
		history.Reading{Released: true, Prefix: "t/a", Gone: true},
		history.Reading{Reader: "by time", Since: 2000, Header: 40, Through: 41, Records: []int{5}},
		history.Reading{Remade: history.OfOld, Through: 14, Records: []int{0, 1}, Truncated: true},
		history.Reading{Remade: history.OfNew, Through: 16, Records: []int{1, 2}, Gone: true, Kept: "t/b"})
	s.StaleCommits = []history.StaleCommit{{Before: 13, After: 13, Error: "it has been deleted"}}
	s.Commands = append(s.Commands, history.Command{Name: history.Revoke, Obstacle: "a typo"}, history.Command{Name: history.Wait, Obstacle: "a dead edge"})
	s.Settings = []history.Setting{{Shown: 5}, {Shown: 6}}
	s.Reopenings = []history.Reopening{{Result: "ok"}}
}

var format2Doctorings = []doctoring{
	{"a lease is made to yield", Tenure, func(s *story) { s.call("yield").Tenure = history.Lease }},
	{"a tenure changes", Tenure, func(s *story) { s.answer("late").Flags = 0 }},
	{"a session ends without its receipt", Tenure, func(s *story) { s.answer("after the lease").Flags = history.FlagEnded }},
	{"a session without a slot runs another request", StaysEnded, func(s *story) { s.answer("yield").Flags = history.FlagEnded }},
	{"a session that was given a lease yields", Active, func(s *story) { s.answer("yield").Flags, s.answer("late").Flags = 0, 0 }},
	{"a receipt names another session", OneNumber, func(s *story) { s.answer("yielded").Receipt.Session++ }},
	{"a protected receipt is overridden", HeldOff, func(s *story) { s.answer("after the lease").At = 10500 * ms }},
	{"a protected receipt lacks a reply", KeptReplies, func(s *story) { delete(s.answer("yielded").Receipt.Replies, 1) }},
	{"an old receipt lacks the last reply", KeptReplies, func(s *story) { s.call("evicted").Format2 = true }},
	{"a kept reply is wrong", KeptReplies, func(s *story) { s.answer("yielded").Receipt.Replies[1] = s.answer("yielded").Receipt.Replies[2] }},
	{"one call loses its reply at once", KeptReplies, func(s *story) { s.Puts[2] = s.Puts[4] }},
	{"a gateway is not served beside hogs", Served, func(s *story) { s.Faults[1].Hardship[1] = 100 * ms }},
	{"one call gets another commit number", OneCall, func(s *story) { s.Puts[2].Commit++ }},
	{"one call is told that it did not run", OneCall, func(s *story) { s.Puts[4].Through = s.Puts[3].Through }},
	{"one call is told that it ran", OneCall, func(s *story) { s.Puts[3].Through = s.Puts[4].Through }},
	{"one call is told nothing", OneCall, func(s *story) { s.Puts[4].Through = nil }},
	{"a reused nonce gets the other's reply", OneCall, func(s *story) { s.Puts[1].Status, s.Puts[1].Result, s.Puts[1].Commit = 200, "replayed", 57 }},
	{"a flipped bit loses a write", Outbox, func(s *story) { s.Damages[1].Kind = history.FlippedBit }},
	{"a lost write is not reported", Outbox, func(s *story) { s.Damages = s.Damages[:2] }},
	{"a write runs late", Deadlines, func(s *story) { s.Records[7].Time = 10_101 }},
	{"a write is refused early", Deadlines, func(s *story) { s.call("late").Writes[0].Deadline = 11_000 }},
	{"the time is unknown without an outage", Deadlines, func(s *story) {
		s.reply("late").Offset, s.Faults = history.TimeUnknown, []history.Fault{{Name: "pause"}}
	}},
	{"a write without a deadline is late", Deadlines, func(s *story) { s.Outcomes[2].Late = true }},
	{"a late write runs after all", NeverRan, func(s *story) { s.append(record(61, 51, 3, "yielder", "late")) }},
	{"a record loses its tag", Tags, func(s *story) { s.Records[3].Tag = 0 }},
	{"the last tag is old", Tags, func(s *story) { s.answer("yield").LastTag = new(history.LastTag) }},
	{"the last tag is made up", Tags, func(s *story) { s.answer("yield").LastTag.Tag++ }},
	{"the last tag is left out", Tags, func(s *story) { s.answer("yield").LastTag = nil }},
	{"a tagged write runs after the reboot", Tags, func(s *story) { s.Tags[0].Tag = 0 }},
	{"time falls", Times, func(s *story) { s.Records[4].Time-- }},
	{"a record is older than its write", Times, func(s *story) { s.Records[5].Time = 1000 }},
	{"a record is newer than its answer", Times, func(s *story) { s.Records[5].Time = 9000 }},
	{"a stale consumer has caught up", CaughtUp, func(s *story) { s.Readings[5].Asked = 75 * ms }},
	{"an unread record is dropped", Retained, func(s *story) { s.Readings[6].Records = nil }},
	{"another prefix truncates it", Retained, func(s *story) { s.Readings[6].Truncated = true }},
	{"dropped records are passed over", Retained, func(s *story) { s.Readings[7].Truncated = false }},
	{"a first read is not told of them", Retained, func(s *story) { s.Readings[8].Gone = false }},
	{"a new position hides a loss", Remade, func(s *story) { s.Readings[10].Through, s.Readings[10].Gone = 16, true }},
	{"a new position is truncated", Remade, func(s *story) { s.Readings[11].Truncated = true }},
	{"a new position is not told of a loss", Remade, func(s *story) { s.Readings[11].Gone = false }},
	{"a new position lacks a kept record", Remade, func(s *story) { s.Readings[11].Records = []int{2} }},
	{"a new position gives a record twice", Remade, func(s *story) { s.Readings[11].Records = []int{1, 2, 2} }},
	{"a stale commit succeeds", Remade, func(s *story) { s.StaleCommits[0].Error = "" }},
	{"a stale commit moves the new position", Remade, func(s *story) { s.StaleCommits[0].After++ }},
	{"a header passes its first line", Resumes, func(s *story) { s.Readings[9].Header = 41 }},
	{"a read by time starts late", SameRecords, func(s *story) { s.Readings[9].Since = 20 }},
	{"the log is truncated unread", Retained, func(s *story) { s.Readings[3].Truncated = true }},
	{"replies amplify", Sealed, func(s *story) { s.Packets[0].Bytes++ }},
	{"a reply does not open", Sealed, func(s *story) { s.Packets[0].Got[1] = "a wrong tag" }},
	{"a copy is served", Replays, func(s *story) { s.Packets[1].Got = []string{"frame"} }},
	{"another edge serves a copy", Replays, func(s *story) { s.Packets[2].Got = []string{"frame"} }},
	{"an old datagram is served", Replays, func(s *story) { s.Packets[3].Got = []string{"frame"} }},
	{"a damaged datagram is answered", Replays, func(s *story) { s.Packets[4].Got = []string{"bare"} }},
	{"a revoked gateway writes", StaysOut, func(s *story) { s.append(record(61, 60, 1, "revoked", "revoked")) }},
	{"a revoked gateway registers", StaysOut, func(s *story) { s.answer("revoked").Result = "registered" }},
	{"an expired gateway writes", Expires, func(s *story) { s.append(record(61, 60, 1, "expired", "expired")) }},
	{"an expired gateway writes in one call", Expires, func(s *story) { s.append(record(61, 60, 1, "expired", "expired put")) }},
	{"a valid gateway is shut out", Documented, func(s *story) { s.call("revoked").Barred = "" }},
	{"a rotation grants every topic", NoWider, func(s *story) { s.append(record(61, 10, 2, "raw", "no")) }},
	{"an old limit returns", NotLate, func(s *story) { s.Settings[1].Shown = 4 }},
	{"an old deletion runs", NotLate, func(s *story) { s.Reopenings[0].Result = "not_found" }},
	{"publish skips a line", Published, func(s *story) { s.lose(9) }},
	{"publish resumes another topic", Published, func(s *story) { s.Commands[0].Writes[0].Topic = "t/other" }},
	{"a typo is revoked", KnownName, func(s *story) { s.Commands[1].OK = true }},
	{"a dead edge is sound", Sound, func(s *story) { s.Commands[2].OK = true }},
	{"a released client gets a new flag", Documented, func(s *story) { s.answer("write").Flags = 64 }},
	{"a released client gets half an answer", Documented, func(s *story) { s.call("write").Writes = append(s.call("write").Writes, write("no")) }},
	{"replies go beyond their call", Documented, func(s *story) { s.answer("yield").First++ }},
}
