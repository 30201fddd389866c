package bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// A call to a store may take any time while it moves data, since many share one link. This file ends those that move none.
const (
	// answerTimeout bounds the wait for the start of an S3 server's answer to a small request.
	answerTimeout = 10 * time.Second
	// bodyTimeout bounds a pause within an answer.
	bodyTimeout = 30 * time.Second
	// drainTimeout bounds the wait while bytes that were written may be leaving a buffer, which this process cannot see.
	// A request to S3 gets as much of it as its bytes would take at slowestDrain a second.
	drainTimeout = 2 * time.Minute
	slowestDrain = 8 << 10

	// maxDetached bounds the file calls that run or hang at once. Each takes a thread. Further ones wait, and fail as stalled.
	maxDetached = 4096
)

var errStalled = errors.New("the store has stalled")

var detachedCalls = make(chan struct{}, maxDetached)

// detached runs file calls, which nothing can interrupt, in a goroutine. It abandons that
// when the context ends, or moved has not been called for drainTimeout. The calls may still take effect later.
func detached[T any](ctx context.Context, do func(moved func()) (T, error)) (none T, _ error) {
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	ctx, allow, end := watch(ctx, drainTimeout)
	defer end()
	select {
	case detachedCalls <- struct{}{}:
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = do(func() { allow(drainTimeout) })
		<-detachedCalls
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

func runDetached(ctx context.Context, do func(moved func()) error) error {
	_, err := detached(ctx, func(moved func()) (struct{}, error) { return struct{}{}, do(moved) })
	return err
}

// watch returns a context that ends with errStalled after a time. Each call of allow sets that time anew.
func watch(ctx context.Context, first time.Duration) (_ context.Context, allow func(time.Duration), end func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(first, func() { cancel(errStalled) })
	moved, _ := ctx.Value(progressKey{}).(func())
	return ctx, func(d time.Duration) {
		if timer.Reset(d); moved != nil {
			moved()
		}
	}, func() { timer.Stop(); cancel(nil) }
}

type progressKey struct{}

// WithProgress returns a context under which a store calls moved whenever data moves, from any goroutine.
func WithProgress(ctx context.Context, moved func()) context.Context {
	return context.WithValue(ctx, progressKey{}, moved)
}

// A watchedReader reports each Read, and keeps those small.
type watchedReader struct {
	io.ReadCloser
	moved func(bytes int)
}

func (r watchedReader) Read(b []byte) (int, error) {
	n, err := r.ReadCloser.Read(b[:min(len(b), 256<<10)])
	r.moved(n)
	return n, err
}

// A watchedTransport ends each HTTP request that stalls.
type watchedTransport struct{ http.RoundTripper }

func (t watchedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, allow, end := watch(r.Context(), answerTimeout)
	r = r.WithContext(ctx)
	if r.Body != nil && r.Body != http.NoBody {
		patience := min(drainTimeout, answerTimeout+time.Duration(r.ContentLength/slowestDrain)*time.Second)
		allow(patience)
		r.Body = watchedReader{r.Body, func(int) { allow(patience) }}
	}
	response, err := t.RoundTripper.RoundTrip(r)
	if err != nil {
		end()
		return nil, err
	}
	allow(bodyTimeout)
	response.Body = watchedBody{watchedReader{response.Body, func(int) { allow(bodyTimeout) }}, end}
	return response, nil
}

type watchedBody struct {
	io.ReadCloser
	end func()
}

func (b watchedBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}
