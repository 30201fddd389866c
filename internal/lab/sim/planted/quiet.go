package main

const quietLinks, resting = "internal/replica/quietlinks.go", "internal/replica/vsr/rest.go"

// quietBugs have an idle group say too little, or too much.
var quietBugs = []bug{
	{"quiet: a link without news says nothing", quietLinks, " && now-q.toldAt < quietEvery", ""},
	{"quiet: the commit number is no news", quietLinks, "s.Clock, s.Lead = 0, 0", "s.Clock, s.Lead, s.Commit = 0, 0, 0"},
	{"quiet: the clock is news", quietLinks, "s.Clock, s.Lead = 0, 0", "s.Lead = 0"},
	{"quiet: a late beat ends no rest", resting, "<= r.cfg.Suspect/2", "<= 2*r.cfg.Suspect"},
	{"quiet: a write ends no rest", resting, "last != s.last || ", ""},
	{"quiet: a resting tick counts as late", resting, "if s.slow {", "if false {"},
	{"quiet: a resting replica counts as starved", "internal/replica/health/verdict.go", "> rest+lateTick", "> lateTick"},
}
