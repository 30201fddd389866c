package httpsdoor

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/base/acked"
	"corvale.example/harrowgate/internal/base/gather"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/edge/signing"
	"corvale.example/harrowgate/internal/proto/wire"
)

// dismissalTime is how long a connection that will not be served stays open.
const dismissalTime = 5 * time.Second

type callerKey struct{}

// A caller is an HTTPS connection.
type caller struct {
	door       *Door
	layout     *groups.Layout // when it connected, or a consumer last looked
	hub        *hub.Hub       // of its home group when it connected, for all that needs no lock
	seat       hub.Seat
	guests     []*groups.Guest // in each group that it reads; nil for a consumer's home
	heard      []wire.Commit   // by group, before its handshake
	tls        *tls.Conn
	socket     *gatherer
	raw        syscall.RawConn
	guard      acked.Guard // for commands that expire
	identity   edge.Identity
	conn       *edge.Conn // nil if the core refused it
	refusal    error
	answers    chan wire.Message
	positioned bool // in several groups, since its last read
	onlyLast   bool // see AdmitForLast
}

// newCaller counts a connection against its credential before its first call.
func (d *Door) newCaller(shaken net.Conn, heard []wire.Commit) *caller {
	side, onlyLast := shaken.(sideConn)
	if onlyLast {
		shaken = side.Conn
	}
	conn, layout := shaken.(*tls.Conn), d.Groups.Now()
	c := &caller{door: d, layout: layout, tls: conn, onlyLast: onlyLast, heard: layout.Extend(heard), answers: make(chan wire.Message, 1)}
	c.identity, c.refusal = hub.Identify(conn)
	if c.refusal != nil { // the handshake admits no other certificate without an identity
		c.refusal = errOnlyEnrols
	}
	c.hub, c.guests = layout.Set[layout.Home(&c.identity)].Hub, make([]*groups.Guest, c.groupsRead())
	c.seat.Place(c.hub, &c.identity)
	socket := conn.NetConn().(*accept.Socket)
	c.socket = &gatherer{ReadWriteCloser: gather.Direct(socket.TCPConn)}
	c.raw, _ = socket.SyscallConn() // it fails only for a nil connection
	c.guard.Socket, c.guard.Close = c.raw, c.hangUp
	socket.Divert(c.socket)
	if c.refusal != nil {
		socket.Charge("\t"+conn.ConnectionState().PeerCertificates[0].Subject.String(), c.hangUp) // no name has a tab
		time.AfterFunc(signing.VisitTime, c.hangUp)
		return c
	}
	socket.Charge(c.identity.Name, c.hangUp)
	c.open()
	return c
}

// Answer implements edge.Asker.
func (c *caller) Answer(m wire.Message) {
	switch own := m.(type) {
	case *wire.Answer:
		kept := *own
		kept.Replies = slices.Clone(own.Replies)
		m = &kept
	case *wire.FleetAnswer:
		kept := *own
		kept.Data = slices.Clone(own.Data)
		m = &kept
	case *wire.Positioned:
		m = new(*own)
	case *wire.Delivery:
		m = new(*own) // a refusal, without data
	}
	select {
	case c.answers <- m:
	default:
		c.Close(nil) // there is one request at a time, and one answer to each
	}
}

// Close implements edge.Closer.
func (c *caller) Close(*wire.Error) {
	c.hub.Workers.Go(c.hangUp)
}

// Moved implements edge.Mover.
func (c *caller) Moved(to *edge.Core) { c.seat.Moved(to) }

func (c *caller) hangUp() {
	_ = c.tls.NetConn().Close()
}

// open has the core admit the connection. One that it refuses has a short time
// to make a call, whose answer says why.
func (c *caller) open() {
	if c.refusal == nil {
		h, now := c.seat.Lock()
		conn, refusal := c.seat.Open(now, edge.CallTerms, c)
		if refusal == nil {
			conn.Backdate(c.door.Groups.Now().Extend(c.heard)[conn.Core().Group().Index])
		}
		h.Unlock()
		if refusal == nil {
			c.conn = conn
			for i, group := range c.layout.Set[:len(c.guests)] {
				if group.Hub != h && c.identity.Role != edge.Gateway || len(c.identity.Follow) > 0 { // a split can move a gateway at any time
					c.guests[i] = group.GuestSince(c.identity, c.heard[i], c)
				}
			}
			return
		}
		c.refusal = refusal
	}
	c.dismiss()
}

// dismiss closes the connection soon.
func (c *caller) dismiss() {
	c.tls.NetConn().(*accept.Socket).Dismiss()
	time.AfterFunc(dismissalTime, c.hangUp)
}

func (c *caller) end() {
	for _, guest := range c.guests {
		guest.Leave()
	}
	if c.conn != nil {
		h, now := c.seat.Lock()
		c.seat.Leave(now)
		h.Unlock()
		c.conn = nil
	}
}

// ask gives the core the request that set makes of m, and waits for its answer,
// which is of type A. A read that is permitted has no answer: it is returned instead.
func ask[A, M any](c *call, set func(*edge.Request, *edge.Identity, M) error, m M) (answer *A, read *reads.Request, err error) {
	if c.err != nil {
		return nil, nil, c.err
	}
	if c.refusal != nil {
		return nil, nil, c.refusal
	}
	var r edge.Request
	if err := set(&r, &c.identity, m); err != nil {
		return nil, nil, err
	}
	guest := c.guests[c.group]
	h, now := c.seat.Lock()
	if c.identity.Role != edge.Gateway {
		c.conn.MergeGroup(c.group, c.layout.Map, c.obstacle())
	}
	out := h.Core.Receive(now, c.conn, &r, c.caller)
	atHome := c.conn.ReadsAtHome()
	h.Unlock()
	var refusal *wire.Error
	if out.Elsewhere {
		h = c.layout.Set[c.group].Hub
		out.Pause, refusal = guest.Position(&r, c.caller)
	} else if out.Read != nil && guest != nil && !atHome {
		refusal = guest.Enter()
	}
	r.Release()
	c.endUpload()
	if refusal != nil {
		return nil, nil, refusal
	}
	time.Sleep(out.Pause)
	if out.Read != nil {
		return nil, out.Read, nil
	}
	answer, ok := any(c.await(c.r.Context(), h)).(*A)
	if !ok {
		return nil, nil, &wire.Error{Code: wire.CodeBusy, Text: "the cluster did not answer in time; the request may still run"}
	}
	return answer, nil, nil
}

func answerWait(group *hub.Hub) time.Duration {
	defer group.Unlock()
	return group.Core.Uplink.AnswerWait(group.Lock())
}

// await returns nil if no answer comes from a group in time.
func (c *caller) await(ctx context.Context, group *hub.Hub) wire.Message {
	for began, waits := time.Now(), true; waits; {
		select {
		case m := <-c.answers:
			return m
		case <-ctx.Done():
			waits = false
		case <-time.After(callTimeout):
			waits = time.Since(began) < answerWait(group)
		}
	}
	// The next call starts afresh, so this one's late answer cannot reach it.
	c.end()
	defer c.open()
	select {
	case m := <-c.answers:
		return m
	default:
		return nil
	}
}
