package main

import (
	"testing"

	"corvale.example/harrowgate/client"
)

func TestAMemoryTellsARepeatFromAnotherCommandOfTheSameNumber(t *testing.T) {
	const deposed, next, restored = 0xa, 0xb, 0xc
	m := memory{Command: 5} // as an older gateway has saved it
	for _, step := range []struct {
		view, commit uint64
		want         verdict
	}{
		{deposed, 5, isRepeat},
		{deposed, 10, isNew},
		{next, 20, isNew},
		// The cluster goes back to the deposed primary's disk.
		{deposed, 4, isRepeat},
		{deposed, 10, isRepeat},
		{deposed, 20, isOvertaken},
		{deposed, 25, isOvertaken},
		{0xd, 15, isOvertaken},
		{restored, 9000, isNew},
		{restored, 9000, isRepeat},
	} {
		command := &client.Record{View: step.view, Commit: step.commit}
		if got := m.judge(command); got != step.want {
			t.Errorf("command %d of view %x is judged %d, want %d", step.commit, step.view, got, step.want)
		} else if got == isNew {
			m.add(command)
		}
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
