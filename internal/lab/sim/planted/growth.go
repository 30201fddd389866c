package main

// growthBugs let a limit grow that must not, or keep one from growing.
var growthBugs = []bug{
	{"growth: the primary goes by its own memory", "internal/replica/growth.go", "(memory == 0 || theirs < memory)", "memory == 0"},
	{"growth: a primary raises the limits only once", "internal/replica/growth.go", "{ t.growing = false }", "{}"},
	{"growth: a limit that an operator gave grows", "internal/replica/broker/growth.go", " && !isDefault", " && false"},
}
