// Command socketfloor measures what the kernel alone charges for a request and
// its answer on one of many loopback connections: one thread, no TLS, and
// nobody to wake. It compares plain system calls with io_uring.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

type sqe struct {
	op, flags uint8
	priority  uint16
	fd        int32
	off, addr uint64
	size, how uint32
	_         [4]uint64
}

type ring struct {
	fd     uintptr
	memory []byte
	sqes   []sqe
	params [30]uint32
}

const ringSize, opSend, opReceive = 64, 26, 27

func newRing() *ring {
	r := new(ring)
	r.params[2] = 1<<12 | 1<<13 | 1<<16 // one issuer, deferred work, no index array
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringSize, uintptr(unsafe.Pointer(&r.params)), 0)
	if errno != 0 {
		log.Fatal("io_uring: ", errno)
	}
	r.fd = fd
	r.memory = must(unix.Mmap(int(fd), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	sqes := must(unix.Mmap(int(fd), 0x10000000, ringSize*64, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	r.sqes = unsafe.Slice((*sqe)(unsafe.Pointer(&sqes[0])), ringSize)
	return r
}

func (r *ring) word(offset uint32) *uint32 { return (*uint32)(unsafe.Pointer(&r.memory[offset])) }

func (r *ring) each(op uint8, fds []int, b []byte) {
	tail, head := r.word(r.params[11]), r.word(r.params[20])
	for i, fd := range fds {
		r.sqes[(*tail+uint32(i))%ringSize] = sqe{op: op, fd: int32(fd), addr: uint64(uintptr(unsafe.Pointer(&b[0]))), size: uint32(len(b))}
	}
	atomic.AddUint32(tail, uint32(len(fds)))
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.fd, uintptr(len(fds)), uintptr(len(fds)), 1, 0, 0); errno != 0 {
		log.Fatal(errno)
	}
	for range fds {
		if n := *r.word(r.params[25] + *head%(2*ringSize)*16 + 8); int(n) != len(b) {
			log.Fatal("moved ", int32(n))
		}
		atomic.AddUint32(head, 1)
	}
}

var buffer [340]byte

func main() {
	count := flag.Int("connections", 2000, "a multiple of 40")
	way := flag.String("way", "write", "write, send or uring")
	congestion := flag.String("congestion", "", "the algorithm, if not the system's")
	flag.Parse()
	runtime.LockOSThread()
	socket := func() int {
		fd := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
		check(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
		if *congestion != "" {
			check(unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, *congestion))
		}
		return fd
	}
	listener := socket()
	check(unix.Bind(listener, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	check(unix.Listen(listener, 16))
	var ends [2][]int
	for range *count {
		near := socket()
		check(unix.Connect(near, must(unix.Getsockname(listener))))
		far, _, err := unix.Accept(listener)
		check(err)
		ends[0], ends[1] = append(ends[0], near), append(ends[1], far)
	}
	calls := map[uint8]uintptr{opSend: unix.SYS_WRITE, opReceive: unix.SYS_READ}
	if *way == "send" {
		calls = map[uint8]uintptr{opSend: unix.SYS_SENDTO, opReceive: unix.SYS_RECVFROM}
	}
	each := func(op uint8, fds []int, b []byte) {
		call := calls[op]
		for _, fd := range fds {
			if n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), 0, 0, 0); int(n) != len(b) {
				log.Fatal("moved ", n, errno)
			}
		}
	}
	if *way == "uring" {
		each = newRing().each
	}
	var spent [4]time.Duration
	done := 0
	for began := time.Now(); time.Since(began) < time.Second; done += *count {
		rand.Shuffle(*count, func(i, j int) {
			ends[0][i], ends[0][j], ends[1][i], ends[1][j] = ends[0][j], ends[0][i], ends[1][j], ends[1][i]
		})
		for i, step := range []struct {
			op        uint8
			end, size int
		}{{opSend, 0, 340}, {opReceive, 1, 340}, {opSend, 1, 80}, {opReceive, 0, 80}} {
			start := time.Now()
			for at := 0; at < *count; at += 40 {
				each(step.op, ends[step.end][at:at+40], buffer[:step.size])
			}
			spent[i] += time.Since(start)
		}
	}
	us := func(i int) float64 { return spent[i].Seconds() * 1e6 / float64(done) }
	fmt.Printf("%d %s %s: client sends %.1f µs, server reads %.1f, server sends %.1f, client reads %.1f\n",
		*count, *way, *congestion, us(0), us(1), us(2), us(3))
}
