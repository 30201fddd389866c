package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A program is a later stage of the pipeline that this process writes to.
type program struct {
	name       string
	input      string // its pipe
	pid, pidfd int
}

// programsReading returns the processes that have out as their standard input, those that have
// their output as theirs, and so on. It stops at a pipe that some other process can write to, such
// as a script that runs this one, since its reader would wait for that process and that for this.
func programsReading(out io.Writer) (programs []program) {
	self, pids, stages := os.Getpid(), processes(), []int{}
	for pipes := []string{pipeOf(out)}; len(pipes) > 0; pipes = pipes[1:] {
		pipe := pipes[0]
		if pipe == "" {
			continue
		}
		readers := readersOf(pipe, pids)
		if len(readers) == 0 || descends(self, readers) || hiddenBetween(self, readers[0]) || slices.ContainsFunc(pids, func(pid int) bool {
			return slices.ContainsFunc(ends(pid, pipe, unix.S_IWUSR), func(fd int) bool { return pid == self && fd == unix.Stderr || pid != self && !descends(pid, stages) })
		}) {
			continue
		}
		for _, pid := range readers {
			// A shell answers for the commands that inherit its input.
			if descends(parentOf(pid), readers) || slices.Contains(stages, pid) {
				continue
			}
			if p, err := openProgram(pid, pipe); err == nil {
				programs, stages, pipes = append(programs, p), append(stages, pid), append(pipes, outputsOf(pid)...)
			}
		}
	}
	return programs
}

// endPipe closes out, and every other descriptor of its pipe that this process was left with, as by > >(program).
func endPipe(out io.Writer) error {
	pipe := pipeOf(out)
	err := out.(io.Closer).Close()
	if pipe == "" { // which would match every descriptor that is no pipe
		return err
	}
	for _, fd := range ends(os.Getpid(), pipe, unix.S_IWUSR) {
		err = errors.Join(err, unix.Close(fd))
	}
	return err
}

// leftEarly reports whether a program has ended, and nothing reads on in its place.
func (p program) leftEarly() bool {
	ended, _ := p.outcome()
	return ended && len(readersOf(p.input, processes())) == 0
}

// While a shell runs a command with another input or output, it keeps its own under one of these descriptors.
const firstKept, lastKept = 10, 19

// outputsOf returns the pipes that may be a process's standard output.
func outputsOf(pid int) (pipes []string) {
	if pipe := pipeAt(pid, unix.Stdout); pipe != "" {
		return []string{pipe}
	}
	for fd := firstKept; fd <= lastKept; fd++ {
		if pipe := pipeAt(pid, fd); pipe != "" && slices.Contains(ends(pid, pipe, unix.S_IWUSR), fd) {
			pipes = append(pipes, pipe)
		}
	}
	return pipes
}

// readersOf returns the processes whose standard input is a pipe.
func readersOf(pipe string, pids []int) []int {
	readers := slices.DeleteFunc(slices.Clone(pids), func(pid int) bool { return pipeAt(pid, unix.Stdin) != pipe })
	if len(readers) > 0 {
		return readers
	}
	return slices.DeleteFunc(slices.Clone(pids), func(pid int) bool {
		return !slices.ContainsFunc(ends(pid, pipe, unix.S_IRUSR), func(fd int) bool { return fd == unix.Stdin || firstKept <= fd && fd <= lastKept })
	})
}

// hiddenBetween reports whether a pipe came down to its writer through a process whose
// descriptors cannot be read, such as runuser. That process may still hold it open.
func hiddenBetween(writer, reader int) bool {
	for pid := parentOf(writer); pid > 0; pid = parentOf(pid) {
		if _, err := os.Readlink(procPath(pid, "cwd")); err != nil { // it takes the same right
			return true
		}
		if descends(reader, []int{pid}) {
			break
		}
	}
	return false
}

// heldUp reports whether a program's output is a full pipe that an ancestor of this process
// is to read. If so, it also returns how much the programs and their children have written.
func heldUp(programs []program) (written int64, held bool) {
	var stages []int
	for _, p := range programs {
		stages = append(stages, p.pid)
		held = held || awaitsAncestor(p.pid, unix.Stdout) || awaitsAncestor(p.pid, unix.Stderr)
	}
	if !held {
		return 0, false
	}
	for _, pid := range processes() {
		if descends(pid, stages) {
			var read, wrote int64
			text, _ := os.ReadFile(procPath(pid, "io")) // it may have gone
			_, _ = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d", &read, &wrote)
			written += wrote
		}
	}
	return written, true
}

func awaitsAncestor(pid, fd int) bool {
	pipe, reader := pipeAt(pid, fd), os.Getppid()
	if pipe == "" {
		return false
	}
	for reader > 0 && len(ends(reader, pipe, unix.S_IRUSR)) == 0 {
		reader = parentOf(reader)
	}
	if reader == 0 {
		return false
	}
	end, err := unix.Open(procPath(pid, fmt.Sprint("fd/", fd)), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(end) }()
	ready, err := unix.Poll([]unix.PollFd{{Fd: int32(end), Events: unix.POLLOUT}}, 0)
	return err == nil && ready == 0
}

func openProgram(pid int, input string) (program, error) {
	name, err := os.ReadFile(procPath(pid, "comm"))
	if err != nil {
		return program{}, err
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return program{}, err
	}
	if err := unix.IoctlPidfdInfo(pidfd, new(unix.PidfdInfo)); err != nil { // the kernel is too old
		return program{}, errors.Join(err, unix.Close(pidfd))
	}
	return program{strings.TrimSpace(string(name)), input, pid, pidfd}, nil
}

// outcome reports whether the program has ended, and any failure that it is known to have had.
func (p program) outcome() (ended bool, failure error) {
	if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(p.pidfd), Events: unix.POLLIN}}, 0); ready <= 0 {
		return false, nil
	}
	// The status is in /proc until the parent collects it, and with the descriptor from then on.
	code, found := statField(p.pid, statExitCode)
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	err := unix.IoctlPidfdInfo(p.pidfd, &info)
	switch {
	case err == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0:
		code = int(info.Exit_code)
	case err != nil && !found:
		return true, nil // Linux 6.13 and 6.14 forget it
	case !found:
		return false, nil
	}
	switch status := unix.WaitStatus(code); {
	case status.Signaled():
		return true, fmt.Errorf("was ended by a signal (%v)", status.Signal())
	case status.ExitStatus() != 0:
		return true, fmt.Errorf("exited with %d", status.ExitStatus())
	}
	return true, nil
}

func procPath(pid int, name string) string { return filepath.Join("/proc", strconv.Itoa(pid), name) }

func processes() []int { return numbersIn("/proc") }

func numbersIn(dir string) (numbers []int) {
	entries, _ := os.ReadDir(dir) // a process may have gone, or be another user's
	for _, entry := range entries {
		if n, err := strconv.Atoi(entry.Name()); err == nil {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// pipeAt identifies the unnamed pipe that a process has under a descriptor, or returns "".
func pipeAt(pid, fd int) string {
	if target, _ := os.Readlink(procPath(pid, fmt.Sprint("fd/", fd))); strings.HasPrefix(target, "pipe:") {
		return target
	}
	return ""
}

func pipeOf(out io.Writer) (pipe string) {
	_ = control(out, func(fd int) error { pipe = pipeAt(os.Getpid(), fd); return nil })
	return pipe
}

// ends returns the descriptors by which a process can read a pipe (S_IRUSR), or write to it (S_IWUSR).
func ends(pid int, pipe string, access os.FileMode) []int {
	return slices.DeleteFunc(numbersIn(procPath(pid, "fd")), func(fd int) bool {
		if pipeAt(pid, fd) != pipe {
			return true
		}
		link, err := os.Lstat(procPath(pid, fmt.Sprint("fd/", fd)))
		return err != nil || link.Mode()&access == 0
	})
}

// Fields of /proc/PID/stat, as proc(5) numbers them.
const (
	statAfterName = 3
	statParent    = 4
	statExitCode  = 52
)

func statField(pid, number int) (value int, found bool) {
	text, _ := os.ReadFile(procPath(pid, "stat"))
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if len(fields) <= number-statAfterName {
		return 0, false
	}
	value, err := strconv.Atoi(fields[number-statAfterName])
	return value, err == nil
}

func parentOf(pid int) int {
	parent, _ := statField(pid, statParent)
	return parent
}

// descends reports whether a process, or one of its ancestors, is among these.
func descends(pid int, from []int) bool {
	for ; pid > 0; pid = parentOf(pid) {
		if slices.Contains(from, pid) {
			return true
		}
	}
	return false
}
