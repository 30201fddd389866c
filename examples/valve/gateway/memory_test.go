package main

import (
	"fmt"
	"slices"
	"testing"

	"corvale.example/harrowgate/client"
)

type step struct {
	view, commit uint64
	want         verdict
}

// The salvaged disk knew its entries to be committed through shared, and ends at 100.
const shared, older, deposed, next, restored = 10, 0x9, 0xa, 0xb, 0xc

func TestAMemoryRunsACommandOfASalvagedLogOnlyIfItCannotHaveRun(t *testing.T) {
	for name, story := range map[string]struct{ before, after []step }{
		"the parent gave its number to another": {
			[]step{{deposed, 5, isRepeat}, {deposed, 10, isNew}, {next, 20, isNew}},
			[]step{{deposed, 4, isRepeat}, {deposed, 10, isRepeat}, {deposed, 20, isOvertaken}, {deposed, 25, isOvertaken}},
		},
		"its repeat ran under a lower number": {
			[]step{{older, 7, isNew}, {next, 15, isNew}},
			[]step{{older, 7, isRepeat}, {deposed, 30, isOvertaken}},
		},
		"nothing ran in the lost history": {
			[]step{{older, 7, isNew}},
			[]step{{deposed, 30, isNew}, {deposed, 30, isRepeat}, {deposed, 31, isNew}},
		},
		"some of the last entries ran": {
			[]step{{deposed, 20, isNew}},
			[]step{{deposed, 20, isRepeat}, {deposed, 21, isNew}},
		},
		"the log has no views": {nil, []step{{0, 30, isNew}, {0, 31, isNew}, {0, 31, isRepeat}}},
	} {
		m := memory{Command: 5} // as an older gateway has saved it
		for i, s := range slices.Concat(story.before, story.after, []step{{restored, 9000, isNew}, {restored, 9000, isRepeat}}) {
			command := &client.Record{View: s.view, Commit: s.commit}
			if i >= len(story.before) && s.commit > shared && s.commit <= 100 {
				command.Headers = []client.Header{{Name: "harrowgate-uncertain-after", Value: fmt.Append(nil, shared)}}
			}
			if got := m.judge(command); got != s.want {
				t.Errorf("%s: command %d of view %x is judged %d, want %d", name, s.commit, s.view, got, s.want)
			} else if got == isNew {
				m.add(command)
			}
		}
	}
}

// A first salvage had the dead primary's copy of a command, and a second one, from a better disk, has its sender's repeat.
func TestAMemoryKnowsASendersRepeatThatAnotherHistoryStored(t *testing.T) {
	var m memory
	command := client.Record{View: deposed, Commit: 20, Credential: "control", Session: 3, Request: 2, Offset: 1, Payload: []byte("open valve 7")}
	m.add(&command)
	if command.View, command.Commit = next, 30; m.judge(&command) != isRepeat {
		t.Error("the repeat is not taken for one")
	}
	if command.Offset++; m.judge(&command) != isNew {
		t.Error("a later command that looks the same is not new")
	}
}

func TestAMemoryRunsNothingAgainOnceItHasForgottenAView(t *testing.T) {
	var m memory
	for n := uint64(1); n <= 3*maxViews; n++ {
		m.add(&client.Record{View: n, Commit: n})
	}
	for n := uint64(1); n <= 3*maxViews; n++ {
		if got := m.judge(&client.Record{View: n, Commit: n}); got != isRepeat || len(m.Views) > maxViews {
			t.Errorf("command %d is judged %d, by %d views", n, got, len(m.Views))
		}
	}
}
