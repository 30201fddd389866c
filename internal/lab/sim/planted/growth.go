package main

// growthBugs let a limit grow that must not, or keep one from growing.
var growthBugs = []bug{
	{"growth: the primary goes by its own memory", "internal/replica/growth.go", "(memory == 0 || theirs < memory)", "memory == 0"},
	{"growth: a primary raises the limits only once", "internal/replica/growth.go", "{ t.growing = false }", "{}"},
	{"growth: a plan overrules the operator", "internal/replica/broker/growth.go", "\t\tif g.Fixed {\n", "\t\tif false {\n"},
}
