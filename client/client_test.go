package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/lab/standin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

func TestConcurrentPublishesEachGetTheirOwnReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		c := f.client(Config{MaxQueued: 20})
		var results sync.Map
		var callers sync.WaitGroup
		for g := range 40 {
			callers.Go(func() {
				var payload []byte // reused: Publish must not keep it
				for i := range 25 {
					payload = fmt.Append(payload[:0], g, i)
					r, err := c.Publish(t.Context(), "t", payload)
					if err != nil {
						t.Error(err)
					}
					results.Store(string(payload), r)
				}
			})
		}
		callers.Wait()
		check(t, c.Close(t.Context()))
		records := f.cluster.Records()
		for _, r := range records {
			want := Result{Commit: uint64(r.Commit), Offset: r.Offset, Session: uint64(r.Session), Request: uint64(r.Request)}
			if got, _ := results.LoadAndDelete(string(r.Payload)); got != want {
				t.Fatalf("%q returned %v, but is stored as %v", r.Payload, got, want)
			}
		}
		if sessions := f.cluster.Broker.Admission().Sessions; len(records) != 1000 || sessions != 0 {
			t.Errorf("%d records and %d sessions, want 1000 and 0", len(records), sessions)
		}
	})
}

func TestErrorsSayWhatBecameOfTheWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, func(l *broker.Limits) { l.Topics = 1 })
		c := f.client(Config{Window: 1})
		publish := func(topic, payload string) error {
			_, err := c.Publish(within(t, time.Second), topic, []byte(payload))
			return err
		}
		check(t, publish("t", "1"))
		wantError(t, publish("", "no topic"), DidNotRun, ErrInvalid)
		wantError(t, publish("t", strings.Repeat("x", MaxPayload+1)), DidNotRun, ErrInvalid)
		for topic, why := range map[string]string{standin.DeniedPrefix: "no right", "second": "as many as"} {
			err := publish(topic, "refused")
			if wantError(t, err, DidNotRun, ErrRefused); !strings.Contains(err.Error(), why) {
				t.Errorf("%v does not say %q", err, why)
			}
		}

		f.set(faults{loseAnswers: true})
		wantError(t, publish("t", "2"), MayHaveRun, context.DeadlineExceeded)
		wantError(t, publish("t", "never left the queue"), DidNotRun, context.DeadlineExceeded)
		f.set(faults{})
		check(t, c.Close(t.Context()))
		wantError(t, publish("t", "too late"), DidNotRun, ErrClosed)
		f.wantStored("1", "2")
	})
}

func TestEndedSessionGivesTheOriginalReplyOrUnknown(t *testing.T) {
	for _, receipts := range []int{0, 10} {
		synctest.Test(t, func(t *testing.T) {
			f := newFake(t, func(l *broker.Limits) { l.Receipts = receipts })
			c, j := f.client(Config{}), new(journal)
			f.set(faults{loseAnswers: true})
			j.publish(t, c, "1")
			time.Sleep(2 * fakeTrip)
			f.endSession()
			f.set(faults{})
			check(t, c.Flush(t.Context()))
			if receipts == 0 {
				wantError(t, j.errs[0], MayHaveRun, ErrUnknown)
			} else if r := f.cluster.Records()[0]; j.errs[0] != nil || j.results[0] != (Result{Commit: uint64(r.Commit), Offset: r.Offset, Session: uint64(r.Session), Request: 1}) {
				t.Errorf("got %+v, %v", j.results[0], j.errs[0])
			}
			f.wantStored("1")
		})
	}
}

func TestBacklogFedFromCallbacksKeepsItsSessionAndSharesFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, func(l *broker.Limits) { l.Sessions, l.Receipts = 1, 0 }) // so it gets a lease, under pressure
		f.set(faults{down: map[string]bool{"edge": true}})
		c, backlog := f.client(Config{MaxQueued: 8}), names(40)
		var feed func(Result, error)
		feed = func(Result, error) {
			if len(backlog) > 0 {
				w := Write{Topic: "t", Payload: []byte(backlog[0])}
				backlog = backlog[1:]
				check(t, c.PublishAsync(t.Context(), w, feed))
			}
		}
		for range 8 {
			feed(Result{}, nil)
		}
		f.set(faults{})
		c.LinkUp()
		time.Sleep(7 * fakeTrip)
		f.wantStored(names(40)...)
		if n := c.Stats().Registrations; n != 1 || !slices.Equal(f.submits, []int{0, 8, 8, 8, 8, 8}) {
			t.Errorf("%d sessions, and frames of %v writes", n, f.submits)
		}
	})
}

func TestFullQueueMakesPublishingWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		f.set(faults{down: map[string]bool{"edge": true}})
		c := f.client(Config{MaxQueued: 2})
		new(journal).publish(t, c, "1", "2")
		err := c.PublishAsync(within(t, time.Minute), Write{Topic: "t"}, nil)
		if wantError(t, err, DidNotRun, context.DeadlineExceeded); !strings.Contains(err.Error(), "connection refused") {
			t.Errorf("%v does not name the cause", err)
		}
	})
}

func TestClientMovesBetweenEdges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		f.set(faults{down: map[string]bool{"a": true, "b": true}})
		c := f.client(Config{Edges: []string{"a", "b", "c"}})
		first, err := c.Publish(t.Context(), "t", []byte("1"))
		check(t, err)
		f.set(faults{down: map[string]bool{"c": true, "a": true}})
		f.conns[len(f.conns)-1].receiver.Closed(errors.New("reset"))
		second, err := c.Publish(t.Context(), "t", []byte("2"))
		check(t, err)
		if last := f.dialled[len(f.dialled)-1]; last != "b" || second.Offset != first.Offset+1 || c.Stats().Refusals+c.Stats().SessionsLost > 0 {
			t.Errorf("at edge %s, with offsets %d and %d, after %+v", last, first.Offset, second.Offset, c.Stats())
		}
	})
}

func TestSendThatBlocksForEverIsBrokenOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		c := f.client(Config{})
		f.set(faults{blockSends: true})
		_, err := c.Publish(within(t, time.Second), "t", make([]byte, MaxPayload))
		wantError(t, err, MayHaveRun, context.DeadlineExceeded)
		f.set(faults{})
		check(t, c.Flush(within(t, time.Minute)))
		f.wantStored(string(make([]byte, MaxPayload)))
	})
}

func TestOnlyAFinalRefusalStopsTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		f.set(faults{refusal: &wire.Error{Code: wire.CodeBusy}})
		c, j := f.client(Config{}), new(journal)
		j.publish(t, c, "1")
		time.Sleep(time.Minute)
		f.set(faults{loseAnswers: true})
		time.Sleep(10 * time.Second)

		f.set(faults{refusal: &wire.Error{Code: wire.CodeRevoked, Text: "revoked"}})
		c.LinkUp()
		synctest.Wait()
		wantError(t, j.errs[0], MayHaveRun, ErrRejected)
		_, err := c.Publish(t.Context(), "t", nil)
		wantError(t, err, DidNotRun, ErrRejected)
		if err := c.Close(t.Context()); !errors.Is(err, ErrRejected) {
			t.Errorf("Close returned %v", err)
		}
		if _, err := Dial(t.Context(), Config{Edges: []string{"edge"}, Transport: f}); !errors.Is(err, ErrRejected) {
			t.Errorf("Dial returned %v", err)
		}
	})
}

func TestCloseThatRunsOutOfTimeReportsEveryWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		c, j := f.client(Config{Window: 1}), new(journal)
		f.set(faults{loseAnswers: true})
		j.publish(t, c, "sent", "queued")
		if err := c.Close(within(t, time.Second)); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Close returned %v", err)
		}
		wantError(t, j.errs[0], MayHaveRun, ErrClosed)
		wantError(t, j.errs[1], DidNotRun, ErrClosed)
		f.wantStored("sent")
	})
}

func TestRegisterReturnsAtTheFirstGrantOrRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, nil)
		c := f.client(Config{})
		session, err := c.Register(t.Context())
		check(t, err)
		if r, err := c.Publish(t.Context(), "t", nil); err != nil || r.Session != session {
			t.Errorf("registered %d, then got %+v, %v", session, r, err)
		}
		if _, err := f.client(Config{}).Register(t.Context()); !errors.Is(err, ErrBusy) {
			t.Errorf("a second client of the credential got %v", err)
		}
	})
}

func TestBadConfigIsRefused(t *testing.T) {
	edges, transport := []string{"edge"}, new(TLSTransport)
	for want, cfg := range map[string]Config{
		"no edge":       {Transport: transport},
		"no credential": {Edges: edges},
		"window 17":     {Edges: edges, Transport: transport, Window: 17},
		"negative":      {Edges: edges, Transport: transport, MaxQueued: -1},
	} {
		if _, err := New(cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
