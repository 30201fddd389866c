package drill

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/record"
)

// FromParent is the start time of a shard that a one-machine drill started. Such a shard prints
// a line when it is ready, reads the time from its input, and stops if its input closes.
const FromParent = "-"

// AskParent is a shard's side of that exchange.
func AskParent(in io.Reader, out io.Writer, orphaned func()) (time.Time, error) {
	if _, err := fmt.Fprintln(out, "ready"); err != nil {
		return time.Time{}, err
	}
	line, err := bufio.NewReader(in).ReadString('\n')
	if err != nil {
		return time.Time{}, fmt.Errorf("read the start time: %w", err)
	}
	go func() {
		_, _ = io.Copy(io.Discard, in)
		orphaned()
	}()
	return ParseStart(strings.TrimSpace(line))
}

// ParseStart reads a start time: whole Unix seconds, or RFC 3339.
func ParseStart(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return start, fmt.Errorf("start time %q is neither Unix seconds nor like 2030-01-02T15:04:05Z", text)
	}
	return start, nil
}

// worker is a shard in a process of its own.
type worker struct {
	index  int
	cmd    *exec.Cmd
	in     io.WriteCloser
	out    io.Reader
	errors bytes.Buffer
	record string
}

func (p *Plan) flags() []string {
	o := p.run.Overrides
	flags := []string{fmt.Sprintf("--ideal-links=%t", o.IdealLinks), fmt.Sprintf("--warm=%t", o.Warm)}
	if o.Scale != 0 {
		flags = append(flags, fmt.Sprintf("--scale=%v", o.Scale))
	}
	if o.TableCap != 0 {
		flags = append(flags, fmt.Sprintf("--table-cap=%d", o.TableCap))
	}
	if o.Seed != nil {
		flags = append(flags, fmt.Sprintf("--seed=%d", *o.Seed))
	}
	return flags
}

// startWorker runs "drill shard" with the arguments that all shards share.
func startWorker(ctx context.Context, binary string, args []string, index, of int, out string) (*worker, error) {
	w := &worker{index: index, record: out}
	args = append([]string{"drill", "shard", "--start", FromParent, "--shard", fmt.Sprintf("%d/%d", index, of), "--out", out}, args...)
	w.cmd = exec.CommandContext(ctx, binary, args...)
	// On one processor a shard never has to wake a thread to hand it a goroutine.
	w.cmd.Env = append([]string{"GOMAXPROCS=1", "GOGC=200"}, os.Environ()...)
	w.cmd.Stderr = &w.errors
	var inErr, outErr error
	w.in, inErr = w.cmd.StdinPipe()
	w.out, outErr = w.cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	return w, w.cmd.Start()
}

// run calls ready once the shard is, gives it the start time that this returns, and waits for its record.
func (w *worker) run(ready func() time.Time) (*record.Record, error) {
	if _, err := bufio.NewReader(w.out).ReadString('\n'); err == nil {
		// If this fails the shard has ended, and its own error says why.
		_, _ = fmt.Fprintln(w.in, ready().Format(time.RFC3339Nano))
	}
	if err := w.cmd.Wait(); err != nil {
		return nil, fmt.Errorf("shard %d: %w: %.4000s", w.index, err, bytes.TrimSpace(w.errors.Bytes()))
	}
	return record.Load(w.record)
}
