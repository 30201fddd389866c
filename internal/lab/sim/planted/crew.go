package main

const (
	merge     = "internal/gateway/consumer/merge.go"
	positions = "internal/replica/broker/positions.go"
)

// crewBugs loosen each of the rules of shares, and of reading several groups through one cursor.
var crewBugs = []bug{
	{"shares: an open makes only its own position", "internal/replica/topiclog/positions.go", "if index != name.index {", "if index == 0 && name.index != 0 {"},
	{
		"shares: the other positions start where the first worker's does", "internal/replica/topiclog/positions.go",
		"oldest, _ := st.startFor(p.Prefix, wire.Place{})", "oldest := wire.Place{After: st.entry.At - 1}",
	},
	{"shares: a replaced worker may commit", "internal/replica/topiclog/positions.go", "case c.fences(p) && p.Op != wire.PositionOpen:", "case false:"},
	{"shares: a replaced worker may read", "internal/replica/logread/query.go", "q.Holder != 0 && !v.Holds(&q.Fetch)", "false"},
	{"shares: a worker is given every share's records", "internal/replica/logread/query.go", " || !q.Share.Has(r.Credential)", ""},
	{"shares: an edge serves a share from its feed", "internal/edge/reads/reader.go", " && r.Share.Count == 0", ""},
	{"cursors: records come before every group has the position", merge, `m.open = len(m.parts) == 1 || m.config.Name == ""`, "m.open = true"},
	{"cursors: one group's word that it has caught up stands for all", merge, " && m.progress.End(m.turn)", ""},
	{"cursors: a stopped group holds up a reader that restarts", merge, "if p.tracks[0].everywhere && m.openBy == 0 {", "if false {"},
	{"cursors: one group's commit number is stored in another", "internal/gateway/consumer/kept.go", "fitted.Groups[group]", "fitted.Groups[min(group, 0)]"},
	{"shares: a replica that lags fences the new worker", "internal/edge/reads/scan.go", "m.Result == wire.Truncated || m.Result == wire.Fenced ||", "m.Result == wire.Truncated ||"},
}
