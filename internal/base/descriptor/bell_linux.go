package descriptor

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A goroutine that sleeps in a system call keeps its processor until Go's monitoring thread takes that away,
// and that thread then wakes every 20 µs for a while. So the waits in this file are in Go's own poller.

// A parked file is a descriptor in Go's poller.
type parked struct {
	file *os.File
	raw  syscall.RawConn
}

func park(fd int, name string) parked {
	_ = unix.SetNonblock(fd, true) // it cannot fail, and has NewFile use Go's poller
	file := os.NewFile(uintptr(fd), name)
	raw, _ := file.SyscallConn() // it fails only for a nil file
	return parked{file, raw}
}

// wait calls done at once and then at each event, until it reports true, the timeout passes or the file is closed.
func (p parked) wait(timeout time.Duration, done func(fd uintptr) bool) {
	_ = p.file.SetReadDeadline(time.Now().Add(timeout)) // if it fails, so does the read
	_ = p.raw.Read(done)
	_ = p.file.SetReadDeadline(time.Time{})
}

// Close ends a wait that is under way, and every later one at once.
func (p parked) Close() { _ = p.file.Close() }

// A bell waits for an epoll set to have events. Between two waits, those wake nobody.
type bell struct {
	parked
	watched int
}

func newBell(watched int) (*bell, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll", err)
	}
	b := &bell{park(fd, "epoll"), watched}
	if err = unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, watched, &unix.EpollEvent{Events: unix.EPOLLONESHOT}); err != nil {
		b.Close()
		return nil, os.NewSyscallError("epoll", err)
	}
	return b, nil
}

func (b *bell) await(timeout time.Duration) {
	armed := false
	b.wait(timeout, func(fd uintptr) (done bool) {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		if !armed {
			armed = true
			return unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, b.watched, &event) != nil
		}
		count, _ := readyNow(fd, unsafe.Slice(&event, 1)) // which disarms it
		return count != 0
	})
}

// readyNow fills events from an epoll set. It cannot block, so the scheduler need not hear of it.
func readyNow(set uintptr, events []unix.EpollEvent) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// busyDelay bounds how late an Alarm is in a process whose processors are all busy. Go then
// looks at its poller only every 10 ms, but at its own timers all the time.
const busyDelay = 1500 * time.Microsecond

// An Alarm is time.Sleep for short and frequent rests. That rounds up to a millisecond, and wakes an idle process up to four times.
type Alarm struct{ parked }

// NewAlarm returns an alarm that one goroutine at a time may sleep on.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd", err)
	}
	return &Alarm{park(fd, "timerfd")}, nil
}

// Sleep waits for about d. It may end early if the last one was late.
func (a *Alarm) Sleep(d time.Duration) {
	set := false
	a.wait(d+busyDelay, func(fd uintptr) (done bool) {
		if done, set = set, true; !done {
			setAlarm(fd, d)
		}
		return done
	})
}

// Set has the alarm ring once, after d, in place of any earlier setting. Any goroutine may call it.
func (a *Alarm) Set(d time.Duration) { _ = a.raw.Control(func(fd uintptr) { setAlarm(fd, d) }) }

// OnRing calls f at once and after each ring, until the alarm is closed. It takes the place of Sleep.
func (a *Alarm) OnRing(f func()) {
	_ = a.raw.Read(func(uintptr) (done bool) { f(); return false })
}

func setAlarm(fd uintptr, d time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}
