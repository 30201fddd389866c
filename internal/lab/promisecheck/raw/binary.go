package raw

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// patience is how long one call waits for its answer.
const patience = 4 * time.Second

// A Conn is a binary connection that records all that crosses it.
type Conn struct {
	conn    *tls.Conn
	format2 bool
	log     *history.Writer
	sent    map[subject][]history.Call // oldest first
}

// Dial connects to an edge and reads its greeting. Without format2 it is a client of the first release.
func Dial(addr string, config *tls.Config, format2 bool, log *history.Writer) (*Conn, error) {
	if format2 {
		config = config.Clone()
		config.NextProtos = []string{"harrowgate/2"}
	}
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", addr, config)
	if err != nil {
		return nil, err
	}
	err = conn.SetDeadline(time.Now().Add(patience))
	kind, body, readErr := readFrame(conn)
	if err = errors.Join(err, readErr); err != nil || kind != typeGreeting || len(body) != 16+8+4+bit(format2) {
		conn.Close()
		return nil, errors.Join(errors.New("no greeting"), err)
	}
	return &Conn{conn: conn, format2: format2, log: log, sent: map[subject][]history.Call{}}, nil
}

// Close drops the connection.
func (c *Conn) Close() { c.conn.Close() }

// Ambiguous reports whether an answer to call could be mistaken for one to a
// different call on this connection. Such a call must go another way.
func (c *Conn) Ambiguous(call *history.Call) bool {
	return slices.ContainsFunc(c.sent[subjectOf(call)], func(earlier history.Call) bool {
		if !c.format2 {
			return earlier.First == call.First && !bytes.Equal(encode(&earlier), encode(call))
		}
		for i, w := range call.Writes {
			if j := call.First + uint64(i) - earlier.First; j < uint64(len(earlier.Writes)) && earlier.Writes[j].ID != w.ID {
				return true
			}
		}
		return false
	})
}

// Send sends a call and does not wait.
func (c *Conn) Send(call *history.Call) error {
	call.Format2 = c.format2
	c.log.AddCall(call)
	c.sent[subjectOf(call)] = append(c.sent[subjectOf(call)], *call)
	return c.write(encode(call))
}

func (c *Conn) write(frame []byte) error {
	if err := c.conn.SetDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	_, err := c.conn.Write(frame)
	return err
}

// Do sends a call and waits for an answer to it. After an error, close the connection.
func (c *Conn) Do(call history.Call) (history.Answer, error) {
	if err := c.Send(&call); err != nil {
		return history.Answer{}, err
	}
	for {
		kind, body, err := readFrame(c.conn)
		if err != nil && !errors.Is(err, errMalformed) {
			return history.Answer{}, err
		}
		answer, about, err := interpret(kind, body, c.format2)
		if answer.Result == "" {
			return answer, err
		}
		if i := slices.IndexFunc(c.sent[about], func(sent history.Call) bool { return fits(&sent, &answer) }); i >= 0 {
			answer.Call = c.sent[about][i].ID
		} else if answer.Result == history.ShutOut {
			answer.Call = call.ID
		}
		answer.At = c.log.Now()
		c.log.Add(history.Event{Answer: &answer})
		if err != nil || about == subjectOf(&call) && fits(&call, &answer) {
			return answer, err
		}
	}
}
