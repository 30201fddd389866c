package raw

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// patience is how long one call waits for its answer.
const patience = 4 * time.Second

// A Conn is a binary connection that records all that crosses it.
type Conn struct {
	conn net.Conn
	log  *history.Writer
	sent map[subject]sentCall
}

type sentCall struct {
	id    int
	frame []byte
}

// Dial connects to an edge and reads its greeting.
func Dial(addr string, config *tls.Config, log *history.Writer) (*Conn, error) {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", addr, config)
	if err != nil {
		return nil, err
	}
	err = conn.SetDeadline(time.Now().Add(patience))
	kind, _, readErr := readFrame(conn)
	if err = errors.Join(err, readErr); err != nil || kind != typeGreeting {
		conn.Close()
		return nil, errors.Join(errors.New("no greeting"), err)
	}
	return &Conn{conn: conn, log: log, sent: map[subject]sentCall{}}, nil
}

// Close drops the connection.
func (c *Conn) Close() { c.conn.Close() }

// Ambiguous reports whether an answer to call could be mistaken for one to a
// different call on this connection. Such a call must go another way.
func (c *Conn) Ambiguous(call *history.Call) bool {
	earlier, ok := c.sent[subjectOf(call)]
	return ok && !bytes.Equal(earlier.frame, encode(call))
}

// Send sends a call and does not wait.
func (c *Conn) Send(call history.Call) error {
	c.log.AddCall(&call)
	frame := encode(&call)
	if _, ok := c.sent[subjectOf(&call)]; !ok {
		c.sent[subjectOf(&call)] = sentCall{call.ID, frame}
	}
	if err := c.conn.SetDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	_, err := c.conn.Write(frame)
	return err
}

// Do sends a call and waits for an answer to it. After an error, close the connection.
func (c *Conn) Do(call history.Call) (history.Answer, error) {
	if err := c.Send(call); err != nil {
		return history.Answer{}, err
	}
	for {
		answer, about, err := c.next()
		if errors.Is(err, errMalformed) {
			answer = history.Answer{Result: "malformed", Word: err.Error()}
		} else if err != nil {
			return answer, err
		}
		answer.Call, answer.At = c.sent[about].id, c.log.Now()
		c.log.Add(history.Event{Answer: &answer})
		if err != nil || about == subjectOf(&call) {
			return answer, err
		}
	}
}

func (c *Conn) next() (history.Answer, subject, error) {
	const busy = 6
	kind, body, err := readFrame(c.conn)
	switch {
	case err != nil:
	case kind == typeAnswer:
		return decodeAnswer(body)
	case kind == typeError && len(body) > 0 && body[0] == busy:
		err = errors.New("the edge is busy")
	default:
		err = fmt.Errorf("%w: type %d, %q", errMalformed, kind, body)
	}
	return history.Answer{}, subject{}, err
}
