package client

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/gateway/outbox"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
)

func (f *fake) setClockBack(by time.Duration) { f.with(func() { f.born = f.born.Add(by) }) }

func (f *fake) setFull(full bool) { f.with(func() { f.cluster.Full = full }) }

func TestAWriteThatIsSentAfterItsTimeDoesNotRunByAClockThatWasSetBack(t *testing.T) {
	for name, left := range map[string]time.Duration{"it was due before the client began": -time.Hour, "it fell due in the outage": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFake(t, nil)
				time.Sleep(time.Minute)
				c, told := f.client(Config{}), make(chan error, 1)
				_, err := c.PublishWrite(t.Context(), dueIn("first", time.Minute))
				check(t, err)
				f.setFull(true)
				check(t, c.PublishAsync(t.Context(), dueIn("ahead", time.Hour), nil))
				synctest.Wait()
				check(t, c.PublishAsync(t.Context(), dueIn("late", left), func(_ Result, err error) { told <- err }))
				time.Sleep(5 * time.Second)
				f.setClockBack(20 * time.Second)
				f.setFull(false)
				wantError(t, <-told, DidNotRun, ErrLate)
				f.wantStored("first", "ahead")
			})
		})
	}
}

func TestANewDeadlineIsSetByTheClockOfARestoredCluster(t *testing.T) {
	for name, meanwhile := range map[string]func(*Client){
		"on a new connection": (*Client).LinkUp,
		"without one":         func(*Client) { time.Sleep(15 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFake(t, nil)
				time.Sleep(time.Hour)
				c := f.client(Config{})
				_, err := c.PublishWrite(t.Context(), dueIn("first", time.Second))
				check(t, err)
				f.setClockBack(10 * time.Minute)
				meanwhile(c)
				f.set(faults{holdWrites: 6 * time.Second})
				_, err = c.PublishWrite(t.Context(), dueIn("held up", time.Second))
				wantError(t, err, DidNotRun, ErrTimeUnknown) // the 6 s pass for the cluster alone
			})
		})
	}
}

func TestDeadlinesOutlastManyStartsInOneOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, box := newFake(t, nil), new(MemoryOutbox)
		m := f.machine(1, 0)
		var want []string
		for i, payload := range names(100) {
			if i%25 == 0 {
				f.with(func() { m.wallError += 100 * time.Hour })
			}
			f.storeOffline(Config{Outbox: box, machine: m}, dueIn("brief", time.Minute), dueIn(payload, time.Hour))
			want = append(want, payload)
		}
		var s saved
		check(t, s.decode(box.content.State))
		s.owner, s.ticket = strings.Repeat("x", pki.MaxNameLen), (&seal.Pass{Ticket: make([]byte, seal.MaxTicket)}).Append(nil)
		if size := len(s.encode()); size > outbox.MaxState {
			t.Errorf("with the longest name and ticket, the state has %d bytes", size)
		}
		time.Sleep(time.Minute)
		check(t, f.client(Config{Outbox: box, machine: m}).Close(t.Context()))
		f.wantStored(want...)
	})
}

func TestATimelyWriteOutlastsAJumpOfTheClustersClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, j := newFake(t, nil), new(journal)
		c := f.client(Config{Outbox: new(MemoryOutbox)})
		_, err := c.PublishWrite(t.Context(), dueIn("first", time.Minute))
		check(t, err)
		jumpUnder := func(writes ...Write) {
			f.setFull(true)
			for _, w := range writes {
				check(t, c.PublishAsync(t.Context(), w, func(r Result, err error) { j.note(w, r, err) }))
			}
			time.Sleep(time.Second)
			f.setClockBack(-time.Hour)
			f.setFull(false)
			check(t, c.Flush(t.Context()))
		}
		jumpUnder(dueIn("second", time.Minute), dueIn("third", time.Minute))
		check(t, errors.Join(j.errs...))
		jumpUnder(dueIn("overtaken", time.Minute), Write{Topic: "t", Payload: []byte("last")})
		wantError(t, j.errs[2], DidNotRun, ErrTimeUnknown)
		f.wantStored("first", "second", "third", "last")
	})
}

func TestADeadlineThatCouldOutlastAJumpIsInvalid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFake(t, nil).client(Config{})
		_, err := c.PublishWrite(t.Context(), dueIn("too far", MaxDeadline+time.Second))
		wantError(t, err, DidNotRun, ErrInvalid)
		_, err = c.PublishWrite(t.Context(), dueIn("furthest", MaxDeadline))
		check(t, err)
	})
}
