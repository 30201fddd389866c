package main

const (
	edgeGroup = "internal/edge/group.go"
	wireGroup = "internal/proto/wire/group.go"
)

// groupBugs loosen each of the rules that keep groups apart.
var groupBugs = []bug{
	{"groups: an edge greets a gateway in another's group", edgeGroup, "identity.Role != Gateway || terms.Guest {", "true {"},
	{"groups: a gateway writes to the group that it reads", edgeGroup, "case conn.terms.Guest && r.frameType != wire.TypePosition:", "case false:"},
	{"groups: a priority credential may use any group", edgeGroup, "|| terms.Guest {", "|| terms.Guest || identity.Priority {"},
	{"groups: a gateway gets a since from the group that it reads", edgeGroup, "r.frameType != wire.TypePosition:", "r.frameType == wire.TypeSubmit:"},
	{"groups: a replica takes another group's write", wireGroup, "(cmd.Kind == KindSubmit || cmd.Kind == KindClose)", "cmd.Kind == KindClose"},
	{"groups: a replica takes another group's close", wireGroup, "(cmd.Kind == KindSubmit || cmd.Kind == KindClose)", "cmd.Kind == KindSubmit"},
	{"groups: a reader without a cursor is given the first group", edgeGroup, "\treturn Unchosen\n", "\treturn 0\n"},
	{"groups: a cursor of too few groups is accepted", edgeGroup, "case int(m.Count) != c.groupCount():", "case int(m.Count) > c.groupCount():"},
	{"groups: a gateway follows a prefix that other groups hold", edgeGroup, "r.forbidden || !c.isCommand(r.read.Prefix)", "r.forbidden || false"},
	{"groups: any group stores a command", edgeGroup, "c.config.Group.Index != 0 && c.isCommand(topic)", "false"},
}
