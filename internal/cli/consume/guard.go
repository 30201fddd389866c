package consume

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"corvale.example/harrowgate/internal/base/stdio"
)

// feedsAProgram reports whether standard output may lead to the next program of a pipeline.
// Some shells and runtimes make their pipes of sockets, so only the socket of systemd's journal is known to be a log.
func feedsAProgram(stdout io.Writer) bool { return stdio.IsPipe(stdout) && !stdio.IsJournal(stdout) }

var errPrintedToPipe = errors.New("the command of --exec printed to a pipe or a socket, which does not show whether the program behind it succeeds, " +
	"so that output was dropped and the records do not count as read; put the whole pipeline inside --exec, " +
	"or, if that output is only a log, send it to standard error: --exec 'exec >&2; COMMAND'")

// forbidOutput calls run with a pipe whose contents it drops. If run succeeds but has written to it, the result is errPrintedToPipe.
// It does not wait for programs that run leaves behind.
func forbidOutput(run func(stdout io.Writer) error) error {
	in, out, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("prepare the output of --exec: %w", err)
	}
	dropped := make(chan int64, 1)
	go func() {
		count, _ := io.Copy(io.Discard, in) // until the deadline below
		dropped <- count
	}()
	err = errors.Join(run(out), in.SetReadDeadline(time.Now()))
	printed := <-dropped > 0 || stdio.HasInput(in)
	err = errors.Join(err, in.SetReadDeadline(time.Time{}), out.Close())
	go func() {
		_, _ = io.Copy(io.Discard, in) // a closed pipe would kill the programs that are left
		_ = in.Close()
	}()
	if err == nil && printed {
		return errPrintedToPipe
	}
	return err
}
