package main

const unreadable, election = "internal/replica/vsr/unreadable.go", "internal/replica/vsr/election.go"

const slowDisk = "internal/replica/vsr/slowdisk.go"

var unreadableBugs = []bug{
	{"unreadable: a sound disk votes unsaved", unreadable, "r.mode == waiting && r.keepsUnreadable()", "r.mode == waiting"},
	{"unreadable: an unsaved vote calls its disk whole", election, "Whole: r.countsAsWhole(),", "Whole: r.countsAsWhole() || !r.viewSaved(),"},
	{"slow disk: a withheld log counts as whole", "internal/replica/vsr/membership.go", "r.meta.Whole && !r.withholdsLog() &&", "r.meta.Whole &&"},
	{"slow disk: a sound one withholds its log", slowDisk, " || r.cfg.SlowDisk == nil || !r.cfg.SlowDisk() {", " {"},
	{"slow disk: a log is withheld from an ordinary election", election, "if e.invite.Cold { // an ordinary", "if true { // an ordinary"},
	{"slow disk: its replay is waited for", slowDisk, "return r.count(ready) > 0 &&", "return false &&"},
	{"slow disk: a stand-in does not vote", slowDisk, "case *Beat, *Invite:", "case *Beat:"},
	{"unreadable: a cold start waits for a disk that can save nothing", unreadable, "return r.election.invite.Cold && r.mode == waiting", "return false && r.mode == waiting"},
	{"unreadable: a log that cannot lead is waited for", unreadable, "return r.log.header(r.commit).Stamp()", "return r.log.head().Stamp()"},
	{"unreadable: a newcomer gives up its folder on a deposed primary's word", forkNode, "return leads() && n.applied", "return (leads() || true) && n.applied"},
}
