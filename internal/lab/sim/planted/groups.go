package main

const (
	carrier    = "internal/replica/directory/carrier.go"
	facts      = "internal/replica/directory/directory.go"
	edgeGroup  = "internal/edge/group.go"
	edgeGroups = "internal/edge/groups/groups.go"
	wireGroup  = "internal/proto/wire/group.go"
)

// groupBugs loosen each of the rules that keep groups apart, and those by which they share the directory.
var groupBugs = []bug{
	{"groups: an edge greets a gateway in another's group", edgeGroup, "identity.Role != Gateway || terms.Guest {", "true {"},
	{"groups: a gateway writes to the group that it reads", edgeGroup, "case conn.terms.Guest && !reads:", "case false:"},
	{"groups: a priority credential may use any group", edgeGroup, "|| terms.Guest {", "|| terms.Guest || identity.Priority {"},
	{"groups: a gateway gets a since from the group that it reads", edgeGroup, "Guest && !reads:", "Guest && r.frameType == wire.TypeSubmit:"},
	{"groups: a replica takes another group's write", wireGroup, "(cmd.Kind == KindSubmit || cmd.Kind == KindClose)", "cmd.Kind == KindClose"},
	{"groups: a replica takes another group's close", wireGroup, "(cmd.Kind == KindSubmit || cmd.Kind == KindClose)", "cmd.Kind == KindSubmit"},
	{"groups: a gateway follows a prefix that other groups hold", edgeGroup, "r.forbidden || !c.mayFollow(r.read.Prefix)", "r.forbidden || false"},
	{"groups: any group stores a command", edgeGroup, "c.config.Group.Index != 0 && c.isCommand(topic)", "false"},
	{"groups: a priority gateway is led to the first group", edgeGroups, "\tif id.Role == edge.Gateway {", "\tif id.Priority {\n\t\treturn 0\n\t}\n\tif id.Role == edge.Gateway {"},
	{"groups: a gateway that follows commands is led to their group", edgeGroups, "\tif id.Role == edge.Gateway {", "\tif len(id.Follow) > 0 {\n\t\treturn 0\n\t}\n\tif id.Role == edge.Gateway {"},
	{"directory: a page ends where the log does", carrier, "a.Place.Through, a.More = last, true", "a.More = true"},
	{"directory: an answer is taken without being logged", carrier, "\tif len(facts)+len(revocations) == 0 {", "\tif len(facts)+len(revocations) == 0 || c.stats.Facts > 0 {"},
	{"directory: only the first group is asked", carrier, "group != c.config.Group && now", "group == 0 && group != c.config.Group && now"},
	{"directory: a late change undoes a newer", facts, "unseen := at.Heard != 0 && old.Commit > at.Heard", "unseen := false"},
	{"directory: a removed edge comes back", facts, `f.Value, f.Era, f.Stamp = "", 0, Final`, `f.Value = ""`},
	{"directory: a checkpoint lacks it", "internal/replica/broker/directory.go", "if len(facts) == 0 {\n\t\t\treturn checkpoint.Image{}", "if true {\n\t\t\treturn checkpoint.Image{}"},
	{"audit: a checkpoint lacks the trail", "internal/replica/broker/audit.go", "if len(records) == 0 {", "if true {"},
	{"audit: a change that was refused is recorded as made", "internal/replica/broker/audit.go", "t.refusedAt >= at-count", "t.refusedAt >= at"},
	{"directory: removing an edge ends the tickets", "internal/replica/revocations/tickets.go", "case edgeName.Match(name) && v.IssuedBefore != ForGood: // one that is merely removed has not been stolen", "case edgeName.Match(name): // one that is merely removed has not been stolen"},
	{
		"groups: a gateway takes its since from a position", "internal/gateway/receive.go", "\tcase wire.TypeCutOff:",
		"\tcase wire.TypePositioned:\n\t\tvar p wire.Positioned\n\t\terr = p.Decode(f.Body())\n\t\tc.sawCommit(p.Commit)\n\tcase wire.TypeCutOff:",
	},
	{"directory: an id is given out twice", facts, "case c.Verb == Create && old.Stamp != 0:", "case false:"},
	{"groups: a cursor of too few groups is accepted", edgeMerging, "case int(m.Count) != c.groupCount():", "case int(m.Count) < c.groupCount():\nconn.ReadGroup(int(m.Index))\ncase int(m.Count) > c.groupCount():"},
	{"groups: a reader without a cursor is given the first group", edgeGroup, "conn.readsGroup == Unchosen:", "conn.readsGroup == Unchosen:\nconn.ReadGroup(0)\ncase false:"},
}
