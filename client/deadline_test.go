package client

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// The fake cluster's clock is thirty years behind the client's.

func dueIn(payload string, d time.Duration) Write {
	return Write{Topic: "valves/7", Payload: []byte(payload), Deadline: time.Now().Add(d)}
}

func TestDeadlineHoldsWhateverTheGatewaysClockSays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		c := f.client(Config{})
		if _, err := c.PublishWrite(t.Context(), dueIn("in time", time.Second)); err != nil {
			t.Fatal(err)
		}

		// This one is sent, and put off until after its deadline.
		f.with(func() { f.cluster.Full = true })
		time.AfterFunc(12*time.Second, func() { f.with(func() { f.cluster.Full = false }) })
		if _, err := c.PublishWrite(t.Context(), dueIn("held up", 2*time.Second)); !errors.Is(err, ErrLate) || OutcomeOf(err) != DidNotRun {
			t.Errorf("a write that was held up gave %v", err)
		}
		if _, err := c.PublishWrite(t.Context(), dueIn("next", time.Second)); err != nil {
			t.Error(err)
		}
		f.wantStored("in time", "next")
	})
}

func TestWriteThatCannotBeSentEndsAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		f.set(faults{down: map[string]bool{"edge": true}})
		c, began := f.client(Config{}), time.Now()
		if _, err := c.PublishWrite(t.Context(), dueIn("offline", 2*time.Second)); !errors.Is(err, ErrLate) || time.Since(began) > 2100*time.Millisecond {
			t.Errorf("after %v it gave %v", time.Since(began), err)
		}
	})
}

func TestDeadlinesOutlastARestart(t *testing.T) {
	for _, inFile := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFake(t, nil)
			var box Outbox = new(MemoryOutbox)
			if inFile {
				file, err := OpenOutbox(filepath.Join(t.TempDir(), "outbox"))
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _ = file.Close() })
				box = file
			}
			outcomes := map[string]error{}
			config := Config{Outbox: box, Recovered: func(w Write, _ Result, err error) { outcomes[string(w.Payload)] = err }}
			restartAfter := func(writes ...Write) {
				c := f.client(config)
				for _, w := range writes {
					_ = c.PublishAsync(t.Context(), w, nil)
				}
				time.Sleep(time.Second)
				c.Kill()
				time.Sleep(10 * time.Second)
				f.with(func() { f.cluster.Full, f.faults = false, faults{} })
				c = f.client(config)
				if err := c.Close(t.Context()); err != nil {
					t.Fatal(err)
				}
			}

			f.with(func() { f.cluster.Full = true })
			restartAfter(dueIn("short", 5*time.Second), dueIn("long", time.Hour))
			// This client never hears the cluster's time, but its write is newer than the last one's reading.
			f.set(faults{down: map[string]bool{"edge": true}})
			restartAfter(dueIn("offline", time.Hour), dueIn("offline and short", 5*time.Second), Write{Topic: "t", Payload: []byte("any time")})

			if !errors.Is(outcomes["short"], ErrLate) || !errors.Is(outcomes["offline and short"], ErrTimeUnknown) {
				t.Errorf("the outcomes are %v", outcomes)
			}
			f.wantStored("long", "offline", "any time")
		})
	}
}

// The next client meets a cluster by whose clock the write is still in time.
func TestWriteReportedAsLateDoesNotRunAfterAPowerCut(t *testing.T) {
	var left Snapshot // by a power cut during the report
	synctest.Test(t, func(t *testing.T) {
		f, box := newFake(t, nil), new(MemoryOutbox)
		f.with(func() { f.cluster.Full = true })
		c := f.client(Config{Outbox: box})
		time.Sleep(time.Minute)
		// The cluster's clock is read, and nothing is sent until the deadline.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = c.LastAppliedTag(ctx)
		f.set(faults{down: map[string]bool{"edge": true}})
		c.mu.Lock()
		c.core.Halt(c.now())
		c.hangUpAll()
		c.mu.Unlock()
		told := make(chan error, 1)
		_ = c.PublishAsync(t.Context(), dueIn("open", 2*time.Second), func(_ Result, err error) {
			left, _ = box.Load()
			told <- err
		})
		if err := <-told; !errors.Is(err, ErrLate) {
			t.Fatalf("the write gave %v", err)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		var again error
		c := f.client(Config{Outbox: &MemoryOutbox{content: left}, Recovered: func(_ Write, _ Result, err error) { again = err }})
		if err := c.Close(t.Context()); err != nil || !errors.Is(again, ErrLate) {
			t.Errorf("the next client gave %v, and closed with %v", again, err)
		}
		f.wantStored()
	})
}

func TestGatewayWithoutItsOutboxLearnsItsLastTag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		c := f.client(Config{})
		if tag, err := c.LastAppliedTag(t.Context()); tag != 0 || err != nil {
			t.Errorf("a new gateway is told %d, %v", tag, err)
		}
		for _, w := range []Write{{Topic: "t", Tag: 4411}, {Topic: "t"}, {Topic: "t", Tag: 4412, Deadline: time.Now()}} {
			_, _ = c.PublishWrite(t.Context(), w)
		}
		if tag, err := c.LastAppliedTag(t.Context()); tag != 4411 || err != nil {
			t.Errorf("the gateway is told %d, %v", tag, err)
		}
		_, _ = c.PublishWrite(t.Context(), Write{Topic: "t", Tag: 4413})
		c.Kill()
		if tag, err := f.client(Config{}).LastAppliedTag(t.Context()); tag != 4413 || err != nil {
			t.Errorf("its successor is told %d, %v", tag, err)
		}
	})
}
