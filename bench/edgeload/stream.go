package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A stream is a gateway that speaks the binary protocol, one write a frame.
type stream struct {
	conn   net.Conn
	reader *bufio.Reader
	frame  wire.Frame
	answer wire.Answer
	submit wire.Submit
	out    []byte
}

func dialTLS(ctx context.Context, address string, credential *pki.Credential) (net.Conn, error) {
	config := credential.ClientTLS(pki.RoleEdge)
	config.DynamicRecordSizingDisabled = true
	return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
}

func dialStream(ctx context.Context, address string, credential *pki.Credential, topic string) (*stream, error) {
	conn, err := dialTLS(ctx, address, credential)
	if err != nil {
		return nil, err
	}
	s := &stream{conn: conn, reader: bufio.NewReaderSize(conn, 1024)}
	var greeting wire.Greeting
	if err := s.receive(wire.TypeGreeting, &greeting); err != nil {
		return nil, err
	}
	registration := wire.Submit{Nonce: wire.Nonce{1}, Since: greeting.Commit, Window: wire.MaxWindow}
	if _, err := conn.Write(registration.Append(nil)); err != nil {
		return nil, err
	}
	// A registration that is told to retry later stays in the edge's queue.
	for s.answer.Result != wire.Registered {
		if err := s.receive(wire.TypeAnswer, &s.answer); err != nil {
			return nil, err
		}
	}
	w := wire.Write{Topic: []byte(topic), Payload: make([]byte, *payloadSize)}
	w.Checksum = wire.Checksum(w.Topic, w.Payload)
	s.submit = wire.Submit{Session: s.answer.Session, Writes: []wire.Write{w}}
	return s, nil
}

func (s *stream) receive(want wire.Type, into interface{ Decode([]byte) error }) (err error) {
	if s.frame, err = wire.ReadFrame(s.reader, s.frame, wire.MaxFrame); err != nil {
		return err
	}
	if s.frame.Type() != want {
		return fmt.Errorf("got a frame of type %d: %q", s.frame.Type(), s.frame.Body())
	}
	return into.Decode(s.frame.Body())
}

func (s *stream) run(ctx context.Context, share float64, done func(due time.Time)) error {
	context.AfterFunc(ctx, func() { _ = s.conn.Close() })
	var due [wire.MaxWindow]time.Time
	var answered uint64
	schedule := newSchedule(share)
	for {
		if s.submit.First == answered {
			schedule.wait(ctx)
		}
		s.out = s.out[:0]
		for now := time.Now(); s.submit.First-answered < uint64(*depth) && schedule.isDue(now); { //nolint:gosec // A flag.
			s.submit.First++
			due[s.submit.First%wire.MaxWindow] = schedule.take(now)
			s.out = s.submit.Append(s.out)
		}
		if _, err := s.conn.Write(s.out); err != nil {
			return err
		}
		for more := true; more; more = s.reader.Buffered() > 0 {
			if err := s.receive(wire.TypeAnswer, &s.answer); err != nil {
				return err
			}
			if answered++; s.answer.First != answered || len(s.answer.Replies) != 1 || s.answer.Replies[0].Result != wire.Applied {
				return fmt.Errorf("request %d got %+v", answered, s.answer)
			}
			done(due[answered%wire.MaxWindow])
		}
	}
}

// A schedule says when a gateway's writes fall due: at random in an open loop,
// and always in a closed one.
type schedule struct {
	mean time.Duration
	next time.Time
}

func newSchedule(share float64) *schedule {
	s := &schedule{next: time.Now()}
	if *rate > 0 {
		s.mean = time.Duration(float64(time.Second) / (*rate * share))
		s.take(s.next)
	}
	return s
}

func (s *schedule) isDue(now time.Time) bool { return !now.Before(s.next) }

func (s *schedule) wait(ctx context.Context) {
	for ctx.Err() == nil && s.mean > 0 && !s.isDue(time.Now()) {
		time.Sleep(min(time.Until(s.next), time.Second))
	}
}

func (s *schedule) take(now time.Time) (due time.Time) {
	if s.mean == 0 {
		return now
	}
	due = s.next
	s.next = due.Add(time.Duration(rand.ExpFloat64() * float64(s.mean))) //nolint:gosec // Load.
	return due
}
