package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/standin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

const fakeTrip = 10 * time.Millisecond

// A fake is a Transport to a cluster in memory, for tests under synctest.
type fake struct {
	t    *testing.T
	born time.Time

	mu sync.Mutex
	faults
	cluster *standin.Cluster
	dialled []string
	conns   []*fakeConn
	submits []int // the writes in each Submit
}

type faults struct {
	down                   map[string]bool // edges that refuse connections
	loseAnswers            bool            // but for those to submits without writes
	followed, loseFollowed int             // answers sent unasked, and which of them to lose
	holdWrites             time.Duration   // passes for the cluster before it takes any
	blockSends             bool            // likewise
	refusal                *wire.Error     // sent in place of a greeting
}

func newFake(t *testing.T, limits func(*broker.Limits)) *fake {
	return &fake{t: t, born: time.Now(), cluster: standin.NewCluster(limits)}
}

func (f *fake) with(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fake) set(to faults) { f.with(func() { f.faults = to }) }

func (f *fake) endSession() { f.with(func() { f.cluster.EndSession(time.Since(f.born), "gw") }) }

func (f *fake) client(cfg Config) *Client {
	f.t.Helper()
	if cfg.Transport = f; cfg.Edges == nil {
		cfg.Edges = []string{"edge"}
	}
	c, err := New(cfg)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(c.Kill)
	time.Sleep(2 * fakeTrip)
	return c
}

func (f *fake) wantStored(want ...string) {
	f.t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	if got := f.cluster.Payloads(); !slices.Equal(got, want) {
		f.t.Fatalf("the cluster holds %q, want %q", got, want)
	}
}

func (f *fake) Dial(_ context.Context, addr string, r Receiver) (Conn, error) {
	f.mu.Lock()
	f.dialled = append(f.dialled, addr)
	down, first := f.down[addr], f.cluster.Greeting()
	if f.refusal != nil {
		first = f.refusal.Append(nil)
	}
	conn := &fakeConn{fake: f, receiver: r, closed: make(chan struct{})}
	f.conns = append(f.conns, conn)
	f.mu.Unlock()
	if down {
		return nil, errors.New("connection refused")
	}
	r.Frame(first) // before Dial returns, as a Transport may
	return conn, nil
}

type fakeConn struct {
	*fake
	receiver Receiver
	closed   chan struct{}
	once     sync.Once

	fetch   wire.Fetch // that the next answer is to; its ID is 0 if none is owed
	allowed uint64
}

func (c *fakeConn) Send(frame []byte) error {
	var submit wire.Submit
	isSubmit := wire.Frame(frame).Type() == wire.TypeSubmit && submit.Decode(wire.Frame(frame).Body()) == nil
	spared := isSubmit && len(submit.Writes) == 0
	c.mu.Lock()
	if c.blockSends && !spared {
		c.mu.Unlock()
		<-c.closed
		return errors.New("closed")
	}
	defer c.mu.Unlock()
	if len(submit.Writes) > 0 {
		c.born = c.born.Add(-c.holdWrites)
	}
	if isSubmit {
		c.submits = append(c.submits, len(submit.Writes))
	}
	answer := c.cluster.Handle(time.Since(c.born), "gw", frame)
	if answers := c.follow(frame, answer); len(answers) > 0 && (spared || !c.loseAnswers) {
		time.AfterFunc(fakeTrip, func() {
			for _, answer := range answers {
				c.receiver.Frame(answer)
			}
		})
	}
	return nil
}

// follow returns a frame's answer, and those that an edge would send after it.
func (c *fakeConn) follow(frame, answer wire.Frame) (answers []wire.Frame) {
	var more wire.Continue
	owe := func() {
		var m wire.Delivery
		if check(c.t, m.Decode(answer.Body())); m.More() {
			c.fetch.ID, c.fetch.After = m.ID+1, m.Through
		} else {
			c.fetch.ID = 0
		}
	}
	switch {
	case frame.Type() == wire.TypeFetch && c.fetch.Decode(frame.Body()) == nil:
		answers, c.allowed = append(answers, answer), c.fetch.ID+uint64(c.fetch.Ahead)
		owe()
	case frame.Type() == wire.TypeContinue && more.Decode(frame.Body()) == nil:
		c.allowed = max(c.allowed, more.ID)
	case answer != nil:
		answers = append(answers, answer)
	}
	for c.fetch.ID != 0 && c.fetch.ID <= c.allowed {
		answer = c.cluster.Handle(time.Since(c.born), "gw", c.fetch.Append(nil))
		if c.followed++; c.followed != c.loseFollowed {
			answers = append(answers, answer)
		}
		owe()
	}
	return answers
}

func (c *fakeConn) Close() error {
	c.once.Do(func() { close(c.closed) })
	return nil
}

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func names(n int) (payloads []string) {
	for i := range n {
		payloads = append(payloads, fmt.Sprint("w", i+1))
	}
	return payloads
}

// A journal collects the outcomes of asynchronous writes.
type journal struct {
	mu      sync.Mutex
	tags    []uint64
	results []Result
	errs    []error
}

func (j *journal) note(w Write, r Result, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.tags, j.results, j.errs = append(j.tags, w.Tag), append(j.results, r), append(j.errs, err)
}

func (j *journal) publish(t *testing.T, c *Client, payloads ...string) {
	t.Helper()
	for i, p := range payloads {
		w := Write{Topic: "t", Payload: []byte(p), Tag: uint64(i + 1)}
		if err := c.PublishAsync(t.Context(), w, func(r Result, err error) { j.note(w, r, err) }); err != nil {
			t.Fatal(err)
		}
	}
}

func wantError(t *testing.T, err error, outcome Outcome, cause error) {
	t.Helper()
	if OutcomeOf(err) != outcome || !errors.Is(err, cause) {
		t.Fatalf("got %v, want a write that %v because of: %v", err, outcome, cause)
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
