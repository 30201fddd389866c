package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

// This file puts dragonboat's clients in the generator, each with a certificate
// and a mutual TLS connection to the server, as Harrowgate's are. The protocol is
// the least that would do. A slot is one of a connection's writes in flight.
//
//	request  | slot 1 | payload |
//	answer   | slot 1 | failed 1 |
//
// Both ends send the messages that are ready together in one record. Nothing is
// checksummed, checked against rights, or throttled.

// Front is the argument of Node.Listen.
type Front struct {
	Plan
	Credential []byte
}

// Listen prepares the connections' slots, and hands them to clients as they connect.
func (n *Node) Listen(f Front, address *string) error {
	credential, err := pki.Parse(f.Credential)
	if err = errors.Join(err, n.Prepare(f.Plan, nil)); err != nil {
		return err
	}
	l, err := tls.Listen("tcp", "127.0.0.1:0", credential.ServerTLS(pki.RoleGateway))
	if err != nil {
		return err
	}
	debug.SetGCPercent(400)
	go func() {
		for _, slots := range n.conns {
			if conn, err := l.Accept(); err == nil {
				go serveSlots(conn, slots, f.Load.Payload)
			}
		}
	}()
	*address = l.Addr().String()
	return nil
}

func serveSlots(conn net.Conn, slots []writer, size int) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Hour) // dragonboat insists on a deadline
	defer cancel()
	out := &sharedWriter{conn: conn, gather: len(slots) > 1}
	propose := func(slot int, payload []byte) {
		answer := [2]byte{byte(slot)}
		if slots[slot](ctx, 0, payload) != nil {
			answer[1] = 1
		}
		_ = out.send(answer[:], nil) // the reader sees the failure too
	}
	payloads, ready := make([][]byte, len(slots)), make([]chan struct{}, len(slots))
	for slot := range slots {
		payloads[slot], ready[slot] = make([]byte, size), make(chan struct{}, 1)
		go func() {
			for range ready[slot] {
				propose(slot, payloads[slot])
			}
		}()
	}
	for in := bufio.NewReader(conn); ; {
		slot, err := in.ReadByte()
		if err == nil {
			_, err = io.ReadFull(in, payloads[slot])
		}
		switch {
		case err != nil:
			return
		case len(slots) == 1:
			propose(0, payloads[0])
		default:
			ready[slot] <- struct{}{}
		}
	}
}

// A sharedWriter lets whoever finds it idle write for everybody.
type sharedWriter struct {
	conn   net.Conn
	gather bool // others may be about to send

	mu             sync.Mutex
	pending, spare []byte
	writing        bool
}

func (w *sharedWriter) send(head, body []byte) (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pending = append(append(w.pending, head...), body...)
	if w.writing {
		return nil
	}
	w.writing = true
	if w.gather {
		w.mu.Unlock()
		runtime.Gosched()
		w.mu.Lock()
	}
	for len(w.pending) > 0 && err == nil {
		w.pending, w.spare = w.spare[:0], w.pending
		w.mu.Unlock()
		_, err = w.conn.Write(w.spare)
		w.mu.Lock()
	}
	w.writing = false
	return err
}

func (p *dragonboatPeer) prepareTLS(w workload, server int) (func() (result, error), error) {
	authority, err := pki.NewAuthority(false)
	if err != nil {
		return nil, err
	}
	front, err := authority.Issue(pki.Identity{Name: pki.EdgeName(0), Role: pki.RoleEdge})
	if err != nil {
		return nil, err
	}
	var address string
	if err := callNode(server, "Listen", Front{Plan{w, p.sessions}, front.PEM()}, &address); err != nil {
		return nil, err
	}
	w.ClientRetries = true // an attempt ends only with its answer
	debug.SetGCPercent(400)
	conns, err := connect(w, 64, func(i int) ([]writer, error) {
		credential, err := authority.Issue(pki.Identity{Name: "gateway-" + strconv.Itoa(i), Role: pki.RoleGateway})
		if err != nil {
			return nil, err
		}
		conn, err := tls.Dial("tcp", address, credential.ClientTLS(pki.RoleEdge))
		if err != nil {
			return nil, err
		}
		return slotWriters(conn, w.Depth), nil
	})
	runtime.GC()
	return func() (result, error) { return generate(w, conns), nil }, err
}

func slotWriters(conn net.Conn, depth int) (slots []writer) {
	out, answers := &sharedWriter{conn: conn, gather: depth > 1}, make([]chan bool, depth)
	for slot := range answers {
		answers[slot] = make(chan bool, 1)
		head := []byte{byte(slot)}
		slots = append(slots, func(ctx context.Context, _ uint64, payload []byte) error {
			if err := out.send(head, payload); err != nil {
				return err
			}
			select {
			case failed := <-answers[slot]:
				if failed {
					return errors.New("the proposal failed")
				}
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	go func() {
		var answer [2]byte
		for in := bufio.NewReaderSize(conn, 64); ; {
			if _, err := io.ReadFull(in, answer[:]); err != nil {
				return
			}
			answers[answer[0]] <- answer[1] != 0
		}
	}()
	return slots
}
