package edge

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/standin"
	"corvale.example/harrowgate/internal/proto/wire"
)

const testReplicas = 5

// testDate is the cluster's date when a test begins.
const testDate = 500_000 * time.Hour

// A world is one edge, the state machine behind it, and a fake clock.
type world struct {
	t       testing.TB
	core    *Core
	primary *standin.Primary
	view    uint64
	now     time.Duration
	nonces  uint64
	demand  wire.Demand // the last that the primary was sent
}

func newWorld(t testing.TB, slots int, config Config) *world {
	config.Replicas = testReplicas
	w := &world{t: t, core: New(config), primary: standin.NewPrimary(slots), now: time.Hour}
	w.announce()
	return w
}

func (w *world) leader() int { return int(w.view % testReplicas) }

func (w *world) fromReplica(index int, frame []byte) {
	w.t.Helper()
	if err := w.core.Uplink.Frame(w.now, index, frame); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) announce() {
	state := w.primary.State(w.view)
	state.Replicas, state.Clock = testReplicas, uint64((testDate + w.now).Milliseconds())
	w.fromReplica(w.leader(), state.Append(nil))
}

// take returns the batches that the edge sends the present primary.
func (w *world) take() (batches []wire.Batch) {
	w.t.Helper()
	for frames := w.core.Uplink.AppendOutbound(w.now, nil, w.leader()); len(frames) > 0; {
		frame, rest, err := wire.Split(frames, wire.MaxFrame)
		if err == nil && frame.Type() == wire.TypeDemand && w.demand.Decode(frame.Body()) == nil {
			frames = rest
			continue
		}
		if err == nil && (frame.Type() == wire.TypePathTest || frame.Type() == wire.TypeTurn) {
			frames = rest
			continue
		}
		var batch wire.Batch
		if err != nil || batch.Decode(frame.Body()) != nil || batch.View != w.view {
			w.t.Fatalf("bad batch %+v in view %d: %v", batch, w.view, err)
		}
		batches, frames = append(batches, batch), rest
	}
	return batches
}

func (w *world) commit(batch wire.Batch) (answers []byte) {
	w.t.Helper()
	w.primary.Now = w.now
	answers, err := w.primary.Answer(nil, &batch)
	if err != nil {
		w.t.Fatal(err)
	}
	return answers
}

// settle lets the primary answer until the edge has nothing more for it.
func (w *world) settle() {
	w.t.Helper()
	for batches := w.take(); len(batches) > 0; batches = w.take() {
		for _, batch := range batches {
			w.fromReplica(w.leader(), w.commit(batch))
		}
		w.announce()
	}
}

func (w *world) pass(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += min(max(TickInterval, d/1000), end-w.now)
		w.announce()
		w.core.Tick(w.now)
		w.settle()
	}
}

// requireIdle fails if the edge still holds anything for a request.
func (w *world) requireIdle() {
	w.t.Helper()
	c := w.core
	if c.Uplink.PendingBytes() != 0 || !c.Uplink.HasRoom() || c.commands.waitingBytes != 0 || c.commands.queue.bytes != 0 ||
		c.commands.queue.flows != 0 || c.admission.inFlight != 0 || c.admission.queue.Len() != 0 {
		w.t.Fatalf("the edge is not idle: %+v, %d credits in use", c.Stats(w.now), c.admission.inFlight)
	}
	for cred := range c.credentials.all {
		cred.inFlight.expire(w.now + maxCrossing)
		if cred.pending != 0 || cred.latest != nil || cred.pendingBytes != 0 || cred.inFlight.prints != (inFlight{}).prints {
			w.t.Fatalf("%s still has %d commands pending and the marks %x", cred.name, cred.pending, cred.inFlight.prints)
		}
	}
}

// A client is a connection, and a gateway's least state.
type client struct {
	w      *world
	conn   *Conn
	visits *Identity // if it has no connection
	asker  Asker     // the client itself, also in a copy of it
	frames []wire.Frame
	reads  []wire.Fetch
	reason *wire.Error

	nonce   wire.Nonce
	since   wire.Commit
	session wire.SessionID
}

func (c *client) Answer(m wire.Message)    { c.frames = append(c.frames, m.Append(nil)) }
func (c *client) Close(reason *wire.Error) { c.reason = reason }

func (w *world) open(identity Identity, terms *Terms) *client {
	w.t.Helper()
	c := &client{w: w}
	c.asker = c
	var refusal *wire.Error
	if c.conn, refusal = w.core.Open(w.now, identity, terms, c); refusal != nil {
		w.t.Fatal(refusal)
	}
	c.frames = nil
	c.redraw()
	return c
}

func (w *world) gateway(name string) *client {
	return w.open(Identity{Name: name, Role: Gateway}, StreamTerms)
}

// registered returns a gateway that holds a session.
func (w *world) registered(name string) *client {
	w.t.Helper()
	c := w.gateway(name)
	c.submit()
	w.settle()
	c.expect("registered")
	return c
}

// redraw makes the client's next submit a new registration.
func (c *client) redraw() {
	c.w.nonces++
	binary.LittleEndian.PutUint64(c.nonce[:], c.w.nonces)
	c.since, c.session = c.w.core.Uplink.Commit(), 0
}

func (c *client) send(frame []byte) time.Duration {
	if c.visits != nil {
		c.conn, _ = c.w.core.Visit(c.w.now, wire.KeyOf(c.visits.Name), c.visits, visitTerms)
	}
	out := c.w.core.Frame(c.w.now, c.conn, frame, c.asker)
	if out.Read != nil {
		c.reads = append(c.reads, out.Read.Fetch)
	}
	return out.Pause
}

func writeOf(topic, payload string) wire.Write {
	return wire.Write{Checksum: wire.Checksum([]byte(topic), []byte(payload)), Topic: []byte(topic), Payload: []byte(payload)}
}

// submit sends consecutive requests in one frame.
func (c *client) submit(requests ...wire.RequestNum) time.Duration {
	var writes []wire.Write
	first := wire.RequestNum(0)
	for _, n := range requests {
		first = requests[0]
		writes = append(writes, writeOf("t", fmt.Sprint("payload ", n)))
	}
	return c.submitWrites(first, writes...)
}

func (c *client) submitWrites(first wire.RequestNum, writes ...wire.Write) time.Duration {
	m := wire.Submit{Session: c.session, Nonce: c.nonce, Since: c.since, Window: wire.MaxWindow, First: first, Writes: writes}
	return c.send(m.Append(nil))
}

func (c *client) close() { c.send((&wire.Close{Session: c.session, Quiet: true}).Append(nil)) }

// answers takes what has arrived.
func (c *client) answers() (list []wire.Answer) {
	c.w.t.Helper()
	for _, frame := range c.frames {
		var a wire.Answer
		if err := a.Decode(frame.Body()); err != nil || frame.Type() != wire.TypeAnswer {
			c.w.t.Fatalf("a frame of type %d is not an answer: %v", frame.Type(), err)
		}
		if a.Result == wire.Registered && a.Nonce == c.nonce {
			c.session = a.Session
		}
		list = append(list, a)
	}
	c.frames = nil
	return list
}

// heard describes what has arrived: "N:result" for a write, or else the result.
func (c *client) heard() string {
	c.w.t.Helper()
	var words []string
	for _, a := range c.answers() {
		if len(a.Replies) == 0 {
			words = append(words, a.Result.String())
		}
		for i, reply := range a.Replies {
			words = append(words, fmt.Sprintf("%d:%v", a.First+wire.RequestNum(i), reply.Result))
		}
	}
	return strings.Join(words, " ")
}

func (c *client) expect(want string) {
	c.w.t.Helper()
	if got := c.heard(); got != want {
		c.w.t.Fatalf("%s heard %q, want %q", c.conn.identity.Name, got, want)
	}
}
