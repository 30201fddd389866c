package descriptor

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A Poller is an epoll set whose sockets each have an owner. It has no goroutine: its
// user chooses when to look, and so how many events one look serves. One goroutine
// at a time may call Wait or Await, and any the other methods.
type Poller[Owner any] struct {
	set   Socket
	bell  *bell // nil until a Wait needs it
	raw   []unix.EpollEvent
	ready []Event[Owner]

	mu      sync.Mutex
	watches []watch[Owner] // by descriptor
	count   int
	serial  int32
}

// A watch has a serial number, since its descriptor may be closed and used again
// between an event and its lookup.
type watch[Owner any] struct {
	socket *Socket
	owner  Owner
	serial int32
	events uint32
}

// An Event says what a socket is ready for, in epoll's bits.
type Event[Owner any] struct {
	Owner  Owner
	Events uint32
}

// NewPoller returns a poller that reports at most so many events at once.
func NewPoller[Owner any](events int) (*Poller[Owner], error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll", err)
	}
	return &Poller[Owner]{set: Socket{fd: fd}, raw: make([]unix.EpollEvent, events)}, nil
}

// Close leaves the sockets open. It waits for a Wait that is under way.
func (p *Poller[Owner]) Close() {
	if _ = p.set.Close(); p.bell != nil {
		p.bell.Close()
	}
}

// InterruptWhen has every Wait return at once after ctx has ended, until release is called.
func (p *Poller[Owner]) InterruptWhen(ctx context.Context) (release func(), err error) {
	ended, end, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = end.Close() })
	release = func() { _, _, _ = stop(), end.Close(), ended.Close() }
	closed := p.set.Control(func(set uintptr) {
		err = unix.EpollCtl(int(set), unix.EPOLL_CTL_ADD, int(ended.Fd()), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: -1})
	})
	if err = cmp.Or(closed, os.NewSyscallError("epoll", err)); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// Watch has the given epoll events reported, until Forget.
func (p *Poller[Owner]) Watch(s *Socket, events uint32, owner Owner) error {
	return p.control(s, func(set, fd int) error {
		p.mu.Lock()
		if fd >= len(p.watches) {
			p.watches = slices.Grow(p.watches, fd+1-len(p.watches))[:fd+1]
		}
		if p.watches[fd].socket == nil {
			p.count++
		}
		p.serial++
		p.watches[fd] = watch[Owner]{s, owner, p.serial, events}
		event := p.event(fd)
		p.mu.Unlock()
		return unix.EpollCtl(set, unix.EPOLL_CTL_ADD, fd, &event)
	})
}

// Again has an edge-triggered socket reported afresh, if it is still ready.
func (p *Poller[Owner]) Again(s *Socket) error {
	return p.control(s, func(set, fd int) error {
		p.mu.Lock()
		event := p.event(fd)
		p.mu.Unlock()
		return unix.EpollCtl(set, unix.EPOLL_CTL_MOD, fd, &event)
	})
}

func (p *Poller[Owner]) event(fd int) unix.EpollEvent {
	return unix.EpollEvent{Events: p.watches[fd].events, Fd: int32(fd), Pad: p.watches[fd].serial}
}

func (p *Poller[Owner]) control(s *Socket, f func(set, fd int) error) error {
	var err, socketErr error
	setErr := p.set.Control(func(set uintptr) {
		socketErr = s.Control(func(fd uintptr) { err = os.NewSyscallError("epoll", f(int(set), int(fd))) })
	})
	return cmp.Or(setErr, socketErr, err)
}

// Forget must come just before the socket's Close, which takes it out of the kernel's set.
// It returns how many sockets are left.
func (p *Poller[Owner]) Forget(s *Socket) (left int) {
	_ = s.Control(func(fd uintptr) { // a closed one has been forgotten
		p.mu.Lock()
		defer p.mu.Unlock()
		if int(fd) < len(p.watches) && p.watches[fd].socket == s {
			p.watches[fd] = watch[Owner]{}
			p.count--
		}
	})
	return p.Len()
}

// Len returns how many sockets are watched.
func (p *Poller[Owner]) Len() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.count
}

// Wait returns the events that there are, or that come within the timeout. They are valid
// until the next call. It holds no thread, and may return early with none.
func (p *Poller[Owner]) Wait(timeout time.Duration) ([]Event[Owner], error) {
	var count int
	var err error
	closed := p.set.Control(func(set uintptr) {
		if count, err = readyNow(set, p.raw); count > 0 || err != nil || timeout <= 0 {
			return
		}
		if p.bell == nil {
			if p.bell, err = newBell(int(set)); err != nil {
				return
			}
		}
		p.bell.await(timeout)
		count, err = readyNow(set, p.raw)
	})
	switch {
	case closed != nil || errors.Is(err, unix.EINTR):
		return nil, closed
	case err != nil:
		return nil, os.NewSyscallError("epoll", err)
	}
	p.ready = slices.Delete(p.ready, 0, len(p.ready))
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range p.raw[:count] {
		if event.Fd < 0 {
			continue // see InterruptWhen
		}
		if w := &p.watches[event.Fd]; w.socket != nil && w.serial == event.Pad {
			p.ready = append(p.ready, Event[Owner]{w.owner, event.Events})
		}
	}
	return p.ready, nil
}

// Await starts a goroutine that calls f with each event, and has Go's own poller watch
// the set, so that no thread is held. It lasts until stop is called.
func (p *Poller[Owner]) Await(f func(Event[Owner])) (stop func(), err error) {
	var fd int
	closed := p.set.Control(func(set uintptr) { fd, err = unix.FcntlInt(set, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(closed, err); err != nil {
		return nil, err
	}
	watched := park(fd, "epoll")
	go func() {
		_ = watched.raw.Read(func(uintptr) (done bool) {
			for {
				events, _ := p.Wait(0)
				if len(events) == 0 {
					return false
				}
				for _, event := range events {
					f(event)
				}
			}
		})
	}()
	return watched.Close, nil
}
