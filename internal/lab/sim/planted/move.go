package main

const (
	moveCopy   = "internal/replica/moving/copy.go"
	moveSource = "internal/replica/moving/source.go"
)

// moveBugs break the steps by which a replica reaches a new machine.
var moveBugs = []bug{
	{"move: the new machine takes over while the old one still votes", moveSource, "a.ShutOut = s.Replica.IsShutOut(mover, r.Since)", "a.ShutOut = r.Want == wantTakeOver"},
	{"move: a copy counts as a whole disk", moveCopy, "Folder: f.held.Meta.Folder}", "Folder: f.held.Meta.Folder, Whole: true}"},
	{"move: entries are copied before they are committed", moveSource, "if e.Op <= a.Applied {", "if true {"},
	{"move: the copy waits for a checkpoint that the source lacks", moveCopy, "f.held.Head.Op < state.Checkpoint && (f.held.Head.Op+1 < state.Keep || f.held.Head.Op == 0)", "f.held.Head.Op+1 < state.Keep || f.held.Head.Op == 0 && state.Checkpoint > 0"},
}
