package consume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"corvale.example/harrowgate/client"
)

// A consumer that is behind gathers records for one run of its command until it has execBytes, or for execDelay.
// It stops sooner if no batch comes for execPause.
const (
	execBytes = 8 << 20
	execDelay = time.Second
	execPause = 50 * time.Millisecond
)

// A batchRunner is a destination that gives records to a shell command, and
// moves the position once the command has read them all and succeeded.
type batchRunner struct {
	bytes.Buffer
	through client.Cursor // the place after the buffer's records
	since   time.Time     // when the first of them came
	failed  bool
	owes    bool // the last commit was put off

	run    func(input []byte, through client.Cursor) error
	commit func(client.Cursor) error
}

func (r *batchRunner) endBatch(through client.Cursor, caughtUp bool) error {
	if r.through = through; r.since.IsZero() {
		r.since = time.Now()
	}
	if caughtUp || r.Len() >= execBytes || time.Since(r.since) >= execDelay {
		return r.flush()
	}
	return nil
}

func (r *batchRunner) due() time.Time {
	if r.Len() == 0 && !r.owes {
		return time.Time{}
	}
	return time.Now().Add(execPause)
}

// flush hands over what has been gathered. After a failure it does nothing.
func (r *batchRunner) flush() (err error) {
	if r.failed || r.since.IsZero() {
		return nil
	}
	if r.Len() > 0 {
		err = r.run(r.Bytes(), r.through)
	}
	if err == nil {
		err = r.commit(r.through)
	}
	if r.owes = errors.Is(err, errPutOff); r.owes {
		err = nil
	}
	r.Reset()
	r.since, r.failed = time.Time{}, err != nil
	return err
}

// A shellCommand is what --exec runs.
type shellCommand struct {
	text           string
	stdout, stderr io.Writer
	grace          time.Duration // how long it may go on once consume has been told to stop
}

// run returns nil only if the command has read all its input and exited with 0.
func (c shellCommand) run(ctx context.Context, input []byte, through client.Cursor) error {
	pipe, feeder, err := feed(input)
	if err != nil {
		return fmt.Errorf("prepare the input of --exec: %w", err)
	}
	// CommandContext would refuse to start after a signal, though these records have been read.
	stopping, stop := withGrace(ctx, c.grace)
	defer stop()
	shell := exec.CommandContext(stopping, "bash", "-o", "pipefail", "-c", "--", c.text) //nolint:gosec // the user's own command
	shell.Stdin, shell.Stdout, shell.Stderr = pipe, c.stdout, c.stderr
	shell.Env = append(os.Environ(), "HARROWGATE_CURSOR="+string(through))
	// In a session of its own it misses the terminal's Ctrl-C, which would end it halfway through its batch.
	shell.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	if err := shell.Run(); err != nil {
		// Programs that the shell has left behind may still be reading, and must get their whole input.
		go func() { _ = feeder.Wait() }()
		return errors.Join(fmt.Errorf("the command of --exec failed (%w), so its records do not count as read", err), pipe.Close())
	}
	unread, err := io.Copy(io.Discard, pipe)
	if err := errors.Join(err, pipe.Close(), feeder.Wait()); err != nil {
		return fmt.Errorf("feed the command of --exec: %w", err)
	}
	if unread > 0 {
		return fmt.Errorf("the command of --exec ended with %d of its %d bytes unread, so its records do not count as read", unread, len(input))
	}
	return nil
}

// runWithoutOutput is run for a command that must print nothing to standard output.
func (c shellCommand) runWithoutOutput(ctx context.Context, input []byte, through client.Cursor) error {
	return forbidOutput(func(stdout io.Writer) error {
		c.stdout = stdout
		return c.run(ctx, input, through)
	})
}

// withGrace returns a context that ends so long after ctx, or at the next signal after that.
func withGrace(ctx context.Context, grace time.Duration) (context.Context, context.CancelFunc) {
	longer, end := context.WithCancel(context.WithoutCancel(ctx))
	forget := context.AfterFunc(ctx, func() {
		again, stop := signal.NotifyContext(longer, os.Interrupt, syscall.SIGTERM)
		defer stop()
		select {
		case <-again.Done():
		case <-time.After(grace):
		}
		end()
	})
	return longer, func() { forget(); end() }
}

// feed returns a pipe that yields the input. Another process fills it from a file, so that
// its reader does not get half a record and then an ordinary end if this one is killed.
func feed(input []byte) (pipe *os.File, feeder *exec.Cmd, err error) {
	file, err := os.CreateTemp("", "harrowgate-batch-")
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = file.Close() }()
	if err = os.Remove(file.Name()); err == nil {
		_, err = file.WriteAt(input, 0)
	}
	if err != nil {
		return nil, nil, err
	}
	pipe, end, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = end.Close() }()
	// It must also outlast a signal to the whole process group, as the command does.
	feeder = exec.Command("cat") //nolint:noctx // it ends with its reader
	feeder.Stdin, feeder.Stdout, feeder.SysProcAttr = file, end, &syscall.SysProcAttr{Setpgid: true}
	if err := feeder.Start(); err != nil {
		return nil, nil, errors.Join(err, pipe.Close())
	}
	return pipe, feeder, nil
}
