package publishing

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
)

func TestACutLineThatWaitsWholeBeforeLaterLinesIsNotNamedAsFailed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "outbox")
	run := func(step func(*publishOutbox) error) {
		o, err := openPublishOutbox(path, true)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(step(o), o.close()); err != nil {
			t.Fatal(err)
		}
	}
	cut, whole := writesAfter("one\ntw", 0), writesAfter("one\ntwo\nthree\n", 1)
	run(func(o *publishOutbox) error { return o.store.Commit(client.Change{Add: cut}) })
	run(func(o *publishOutbox) error {
		o.note(1, true, client.ErrRefused)
		o.note(2, true, client.ErrRefused)
		return o.store.Commit(client.Change{Remove: 2})
	})
	run(func(o *publishOutbox) error { return o.store.Commit(client.Change{Add: whole}) })
	for _, outcome := range []error{client.ErrClosed, client.ErrUnknown} {
		run(func(o *publishOutbox) error {
			if said := o.resumeAfter(whole[1].Tag); !strings.Contains(fmt.Sprint(said), "store: line 1 did not run. ") {
				t.Errorf("the run that sends line 2 says: %v", said)
			}
			o.note(2, true, outcome)
			return o.store.Commit(client.Change{})
		})
	}
	run(func(o *publishOutbox) error { return o.store.Commit(client.Change{Remove: 2}) })
	run(func(o *publishOutbox) error {
		if said := o.resumeAfter(whole[1].Tag); !strings.Contains(fmt.Sprint(said), "store: line 1 did not run, line 2 may have run. ") {
			t.Errorf("after the whole line ended unknown, a run says: %v", said)
		}
		return nil
	})
}
