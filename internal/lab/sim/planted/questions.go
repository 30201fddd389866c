package main

const (
	brokerTags = "internal/replica/broker/tags.go"
	tagRuns    = "internal/replica/tagruns/tagruns.go"
)

// questionBugs give wrong answers about gateways.
var questionBugs = []bug{
	{"questions: a skipped tag counts as stored", tagRuns, "s.push(tag - latest - 1)", "s.push(1)"},
	{"questions: a forgotten tag counts as absent", tagRuns, "if s.setStack(k); !whole {", "if s.setStack(k); !whole && false {"},
	{"questions: a record without a tag leaves its gateway silent", "internal/replica/tags/tags.go", "if early && tag == 0 {", "if tag == 0 {"},
	{"questions: a checkpoint forgets earlier tags", "internal/replica/tags/tags.go", "e.Uints(v.runs.Words())", "e.Uints(1, 0)"},
}
