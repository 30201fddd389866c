package main

const succession, lineups, forkNode = "internal/replica/vsr/lineup.go", "internal/replica/lineup/lineup.go", "internal/replica/fork.go"

var forkBugs = []bug{
	{"fork: any run is a member", succession, "	var first Roster\n", "	s.fork.Runs[r.cfg.Index] = r.boot\n	var first Roster\n"},
	{"fork: any folder is whole", succession, "if r.succession.fork.Folders[r.cfg.Index] == r.meta.Folder {", "if true {"},
	{"fork: no folder is whole", succession, "if r.succession.fork.Folders[r.cfg.Index] == r.meta.Folder {", "if false {"},
	{"fork: a replica begins before it has synced the fork", succession, "|| r.writer.synced < head.Op ", ""},
	{"fork: it is copied before it is committed", forkNode, "return min(s.n.applied.op, status.Synced),", "return status.Synced,"},
	{"fork: one that was called off counts", lineups, "number >= s.Next.Number {", "false {"},
	{"fork: a late plan revives one that was called off", lineups, "case p.Number <= s.Given:", "case false:"},
	{"fork: the new lineup keeps a quorum of two", "internal/replica/vsr/config.go", "return c.Replicas/2 + 1 }", "if c.Lineup > 0 { return 2 }; return c.Replicas/2 + 1 }"},
	{"fork: the old replicas retire before the new have committed", forkNode, "a.op > a.lineups.Fork.Op", "a.op >= a.lineups.Fork.Op"},
	{"fork: the old lineup answers what it logs afterwards", "internal/replica/machine.go", "if e.View.Lineup() < m.broker.Lineups().Current.Number {", "if false {"},
	{"fork: the old rosters count", succession, "return h.View.Lineup() < c.Lineup }", "return false }"},
	{"fork: the old primary answers barriers meanwhile", "internal/replica/barrier.go", "!t.forking.proposed && len(", "len("},
	{"fork: an edge turns to replicas that do not serve", "internal/edge/uplink/lineups.go", "err != nil || !m.Serving {", "err != nil {"},
}
