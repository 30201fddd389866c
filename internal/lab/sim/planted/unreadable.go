package main

const unreadable, election = "internal/replica/vsr/unreadable.go", "internal/replica/vsr/election.go"

var unreadableBugs = []bug{
	{"unreadable: a sound disk votes unsaved", unreadable, "r.mode == waiting && r.keepsUnreadable()", "r.mode == waiting"},
	{"unreadable: an unsaved vote calls its disk whole", election, "Whole: r.countsAsWhole() && r.viewSaved(),", "Whole: r.countsAsWhole() || !r.viewSaved(),"},
	{"unreadable: a cold start waits for a disk that can save nothing", unreadable, "return r.election.invite.Cold && r.mode == waiting", "return false && r.mode == waiting"},
	{"unreadable: a sound disk withholds its log", unreadable, "offeredHead() Stamp {\n\tif r.keepsUnreadable() {", "offeredHead() Stamp {\n\tif !r.member() {"},
	{"unreadable: a log that cannot lead is waited for", unreadable, "return r.log.header(r.commit).Stamp()", "return r.log.head().Stamp()"},
	{"unreadable: a newcomer gives up its folder on a deposed primary's word", forkNode, "return leads() && n.applied", "return (leads() || true) && n.applied"},
}
