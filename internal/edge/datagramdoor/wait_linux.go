package datagramdoor

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/base/procs"
)

// A quietWaiter waits in Go's poller, so that one thread can do all of an edge's work.
type quietWaiter struct {
	poller *descriptor.Poller[int]
	alarm  *descriptor.Alarm
	timer  *procs.Timer
}

// newQuietWaiter returns a waiter for the reader of these sockets, which does not wait once ctx has ended.
func newQuietWaiter(ctx context.Context, sockets []*socket) (_ waiter, release func(), err error) {
	w := quietWaiter{timer: procs.NewTimer(0)}
	if w.poller, err = descriptor.NewPoller[int](len(sockets) + 1); err != nil {
		return nil, nil, err
	}
	for i, s := range sockets {
		err = errors.Join(err, w.poller.Watch(s.Socket, unix.EPOLLIN, i))
	}
	var stop func()
	if err == nil {
		stop, err = w.poller.InterruptWhen(ctx)
	}
	if err == nil {
		if w.alarm, err = descriptor.NewAlarm(); err == nil {
			return w, func() { stop(); w.alarm.Close(); w.poller.Close() }, nil
		}
		stop()
	}
	w.poller.Close()
	return nil, nil, err
}

func (w quietWaiter) await(polled []unix.PollFd, timeout int) bool {
	wait := time.Hour
	if timeout >= 0 {
		wait = time.Duration(timeout) * time.Millisecond
	}
	events, err := w.poller.Wait(wait)
	if err != nil {
		return blocking{}.await(polled, timeout)
	}
	for i := range polled {
		polled[i].Revents = 0
	}
	for _, event := range events {
		polled[event.Owner].Revents = unix.POLLIN
	}
	return len(events) > 0
}

// nap avoids the alarm where it can, since that sets one of Go's timers too.
func (w quietWaiter) nap(d time.Duration) {
	if !procs.Alone() {
		w.alarm.Sleep(d)
		return
	}
	w.timer.Reset(d)
	<-w.timer.C
}
