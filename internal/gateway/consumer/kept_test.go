package consumer

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A fullDisk is a group that declines every optional advance.
type fullDisk struct {
	*Merge
	now    time.Duration
	view   wire.ViewID
	stored wire.Commit
	offers []wire.Commit
}

func newFullDisk(view wire.ViewID) *fullDisk {
	d := &fullDisk{view: view, Merge: NewMerge(Config{Name: "n", SkipUnread: true, KeepAlive: time.Minute, Edges: 1, Random: func() uint64 { return 0 }}, nil, true)}
	d.Start()
	d.Core(0).Poll(0)
	d.Core(0).Receive(0, 0, (&wire.Greeting{Commit: 1000}).Append(nil))
	d.pass(0)
	return d
}

func (d *fullDisk) pass(by time.Duration) {
	d.now += by
	for range 10 {
		d.Step(d.now)
		effects, _ := d.Core(0).Poll(d.now)
		for _, bytes := range effects[0].Frames {
			var p wire.Position
			if frame := wire.Frame(bytes); frame.Type() != wire.TypePosition || p.Decode(frame.Body()) != nil {
				continue
			}
			answer := wire.Positioned{ID: p.ID, Result: wire.OK, Made: 1}
			if p.Optional {
				answer.Result, d.offers = wire.Deferred, append(d.offers, p.Commit)
			} else {
				d.stored = max(d.stored, p.Commit)
			}
			answer.Commit, answer.View, answer.Answered = d.stored, d.view, wire.Place{View: d.view, After: 1000}
			d.Core(0).Receive(d.now, 0, answer.Append(nil))
		}
	}
}

func TestACommitThatAFullDiskDeclinesIsKeptUntilItIsStored(t *testing.T) {
	d := newFullDisk(7)
	for _, number := range []wire.Commit{20, 30, 10} {
		_ = d.Commit(nil, []wire.Place{{After: number}})
		d.pass(0)
		if done, err := d.Committed(d.now, false); !done || err != nil {
			t.Fatalf("the reading waits for the commit of %d: %v", number, err)
		}
	}
	if _, deadline := d.Step(d.now); deadline != d.now+offerEvery {
		t.Errorf("it looks again after %v", deadline-d.now)
	}
	d.pass(offerEvery)
	if done, _ := d.Committed(d.now, true); done || !d.Declined() || !slices.Equal(d.offers, []wire.Commit{20, 30, 30}) {
		t.Fatalf("it offered %v, and a flush would be done: %v", d.offers, done)
	}
	d.Flush()
	d.pass(0)
	if done, err := d.Committed(d.now, true); !done || err != nil || d.stored != 30 {
		t.Fatalf("after a flush the position is %d; done %v, %v", d.stored, done, err)
	}
}

func TestNoCommitIsOptionalInFormat4(t *testing.T) {
	d := newFullDisk(0)
	_ = d.Commit(nil, []wire.Place{{After: 20}})
	d.pass(0)
	if d.stored != 20 {
		t.Fatalf("it offered %v", d.offers)
	}
}

// One group's refusal ends the call, so the next commit can begin while another group has yet to refuse.
func TestALateRefusalIsNotBlamedOnTheNextCommit(t *testing.T) {
	for _, number := range []wire.Commit{10, 20, 30} {
		d := newFullDisk(7)
		_ = d.Commit(&[16]byte{1}, []wire.Place{{After: 20}})
		d.Step(d.now)
		_ = d.Commit(&[16]byte{}, []wire.Place{{After: number}})
		d.Flush()
		d.pass(0)
		if done, err := d.Committed(d.now, true); !done || err != nil || d.stored != number {
			t.Errorf("after a commit of %d the position is %d; done %v, %v", number, d.stored, done, err)
		}
	}
}
