package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/knownbug"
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
	cut, whole := writesAfter("one\ntw", 1), writesAfter("one\ntwo\nthree\n", 1)
	run(func(o *publishOutbox) error { return o.store.Commit(client.Change{Add: cut}) })
	run(func(o *publishOutbox) error {
		o.note(2, true, client.ErrRefused)
		return o.store.Commit(client.Change{Remove: 1})
	})
	run(func(o *publishOutbox) error { return o.store.Commit(client.Change{Add: whole}) })
	var shown error
	run(func(o *publishOutbox) error {
		said := o.resumeAfter(whole[1].Tag)
		o.note(2, true, nil)
		o.note(3, true, nil)
		if strings.Contains(fmt.Sprint(said), "line 2 did not run") {
			shown = fmt.Errorf("the run that stores line 2 says: %w", said)
		}
		return o.store.Commit(client.Change{Remove: 2})
	})
	knownbug.Expect(t, shown)
}
