package consume

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/stdio"
)

// awaitReader waits until the reader of out has taken all that was written, so that a line of this size
// need not wait. It also returns once the line is stale, or the reader is gone. No call waits for a
// pipe to empty, so it polls.
func awaitReader(ctx context.Context, out io.Writer, size int, stale func() bool) error {
	const firstPause, longestPause = 50 * time.Microsecond, 10 * time.Millisecond
	for pause := firstPause; ctx.Err() == nil; pause = min(2*pause, longestPause) {
		polled := []unix.PollFd{{Events: unix.POLLOUT}}
		err := stdio.Control(out, func(fd int) error {
			polled[0].Fd = int32(fd)
			_, err := unix.Poll(polled, 0)
			return err
		})
		broken := err != nil && !errors.Is(err, unix.EINTR) || polled[0].Revents&^unix.POLLOUT != 0 // the write will tell
		if broken || stale() || polled[0].Revents == unix.POLLOUT && stdio.Unread(out) == 0 {
			growPipe(out, size)
			return nil
		}
		time.Sleep(pause)
	}
	return fmt.Errorf("stopped with commands left to hand over: %w", ctx.Err())
}
