package main

// growthBugs let a limit grow that must not, keep one from growing, or take a long log on trust.
var growthBugs = []bug{
	{"long log: a disk is whole before it has been checked", "internal/replica/vsr/status.go", "s.Whole = s.Unchecked == 0", "s.Whole = true"},
	{"growth: a limit that an operator gave grows", "internal/replica/limits/table.go", "return t.growth.Fixed&field != 0 || t.growth.Automatic&field == 0 && t.Of(table) != capacity.Defaults()[table]", "return t.growth.Fixed&field != 0 || t.growth.Automatic&field == 0 && false"},
	{"growth: a primary raises the limits only once", "internal/replica/growth.go", "{ t.growing = false }", "{}"},
	{"growth: the primary goes by its own memory", "internal/replica/growth.go", "(memory == 0 || theirs < memory)", "memory == 0"},
}
