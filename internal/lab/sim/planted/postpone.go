package main

const (
	postponing = "internal/replica/postpone.go"
	saving     = "internal/replica/vsr/checkpoint.go"
)

// postponeBugs make a checkpoint wait for too long, or not at all.
var postponeBugs = []bug{
	{"postponing: a busy primary does not wait", postponing, "n.term != nil && n.health", "false && n.health"},
	{"postponing: a busy backup waits for calm", postponing, "n.term != nil && n.health", "n.health"},
	{"postponing: a calm primary waits", postponing, ">= p.BusyShare", ">= 0"},
	{"postponing: replicas do not take turns", postponing, "|| !p.turnBegins(", "|| false && !p.turnBegins("},
	{"postponing: a restart may take any time", postponing, "< p.MostRecovery.Seconds()", ">= 0"},
	{"postponing: the log may grow without limit", saving, " || s.owed >= r.cfg.MostCheckpointBytes", ""},
	{"postponing: a full disk waits too", saving, "case s.urgent || s.wanted ||", "case s.urgent && !r.postponeCheckpoint() || s.wanted ||"},
}
