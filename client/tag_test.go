package client

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"corvale.example/harrowgate/internal/base/vfs"
)

func TestTheLastAppliedTagCountsWritesThatTheOutboxStillHolds(t *testing.T) {
	for name, open := range map[string]func(*testing.T) Outbox{
		"memory": func(*testing.T) Outbox { return new(MemoryOutbox) },
		"file":   func(t *testing.T) Outbox { return outboxOn(t, vfs.NewMem(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, outbox, payloads := newFake(t, nil), open(t), names(200)
				f.set(unreachable)
				offline := f.client(Config{Outbox: outbox})
				resume(t, offline, payloads)
				check(t, offline.Sync(t.Context()))
				offline.Kill()

				f.set(faults{})
				c, err := New(Config{Edges: []string{"edge"}, Transport: f, Outbox: outbox})
				check(t, err)
				defer c.Kill()
				if tag, err := c.LastAppliedTag(t.Context()); tag != 200 || err != nil {
					t.Errorf("with tags 1 to 200 in its outbox, the gateway is told %d, %v", tag, err)
				}
				f.wantStored(payloads...)
			})
		})
	}
}

func TestLastTagPassesOverUntaggedWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, err := OpenOutbox(filepath.Join(t.TempDir(), "outbox"))
		check(t, err)
		defer func() { check(t, file.Close()) }()
		for _, box := range []Outbox{new(MemoryOutbox), file} {
			f := newFake(t, nil)
			c := f.client(Config{Outbox: box})
			for _, tag := range []uint64{7, 0} {
				_, err := c.PublishWrite(t.Context(), Write{Topic: "t", Tag: tag})
				check(t, err)
			}
			check(t, c.Close(t.Context()))
			next := f.client(Config{Outbox: box})
			if next.Kill(); c.LastTag() != 7 || next.LastTag() != 7 {
				t.Errorf("with a %T the last tag is %d, and after a restart %d", box, c.LastTag(), next.LastTag())
			}
		}
	})
}
