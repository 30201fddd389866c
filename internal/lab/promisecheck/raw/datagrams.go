package raw

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

const (
	maxDatagram = 1200
	// replyWait is how long a request waits for its answer, and echoWait how long one that must get none does.
	replyWait = time.Second
	echoWait  = 40 * time.Millisecond
)

// ErrDeadTicket is the hint. Get another ticket.
var ErrDeadTicket = errors.New("the edge does not know the ticket")

// A Ticket sends sealed datagrams, and records them and their replies.
type Ticket struct {
	log            *history.Writer
	sealed         []byte
	request, reply cipher.AEAD
	skew           int64             // the cluster's clock less ours, in seconds
	marks          map[string]uint16 // by address

	answered []byte // the latest request, if it had a mark and a final reply
}

// GetTicket gets one over a connection of its own.
func GetTicket(addr string, config *tls.Config, log *history.Writer) (*Ticket, error) {
	c, err := Dial(addr, config, true, log)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if err := c.write([]byte{2, 0, 0, 0, 1, typeAskTicket}); err != nil {
		return nil, err
	}
	kind, body, err := readFrame(c.conn)
	if err != nil || kind != typeTicket || len(body) <= 4+4+2 {
		return nil, errors.Join(errors.New("no ticket"), err)
	}
	state := c.conn.ConnectionState()
	keys, err := state.ExportKeyingMaterial("EXPORTER-harrowgate-datagram-1", nil, 32)
	if err != nil {
		return nil, err
	}
	t := newTicket(body[10:], keys)
	t.log, t.skew, t.marks[addr] = log, int64(le.Uint32(body))-time.Now().Unix(), le.Uint16(body[8:])
	return t, nil
}

func newTicket(sealed, keys []byte) *Ticket {
	gcm := func(key []byte) cipher.AEAD {
		block, _ := aes.NewCipher(key) // neither can fail with a key of 16 bytes
		aead, _ := cipher.NewGCM(block)
		return aead
	}
	return &Ticket{sealed: sealed, request: gcm(keys[:16]), reply: gcm(keys[16:]), marks: map[string]uint16{}}
}

// Fits reports whether a call fits a datagram.
func (t *Ticket) Fits(c *history.Call) bool {
	return 1+2+len(t.sealed)+12+4+2+len(encode(c))+16 <= maxDatagram
}

func (t *Ticket) seal(id []byte, now uint32, mark uint16, frame []byte) []byte {
	head := append(le.AppendUint16([]byte{0xd1}, uint16(len(t.sealed))), t.sealed...)
	return t.request.Seal(slices.Concat(head, id), id, append(le.AppendUint16(le.AppendUint32(nil, now), mark), frame...), head)
}

func (t *Ticket) sealFor(addr string, c *history.Call, off time.Duration) []byte {
	id := make([]byte, 12)
	rand.Read(id)
	return t.seal(id, uint32(time.Now().Add(off).Unix()+t.skew), t.marks[addr], encode(c))
}

// A reply is a datagram that came back.
type reply struct {
	is    string // as in history.Packet.Got
	time  uint32
	mark  uint16
	count byte
	kind  byte
	body  []byte
}

func (t *Ticket) open(request, datagram []byte) reply {
	echo := request[3+len(t.sealed):][:8]
	switch {
	case len(datagram) < 9 || len(datagram) > maxDatagram || !bytes.Equal(datagram[1:9], echo):
		return reply{is: "the wrong size or echo"}
	case datagram[0] == 0xd3 && len(datagram) == 9:
		return reply{is: "hint"}
	case datagram[0] != 0xd2 || len(datagram) < 9+12+7+16:
		return reply{is: "neither reply nor hint"}
	}
	text, err := t.reply.Open(nil, datagram[9:21], datagram[21:], datagram[:9])
	if err != nil {
		return reply{is: "a wrong tag"}
	}
	r := reply{is: "bare", time: le.Uint32(text), mark: le.Uint16(text[4:]), count: text[6]}
	if rest := bytes.NewReader(text[7:]); rest.Len() > 0 {
		r.is = "frame"
		if r.kind, r.body, err = readFrame(rest); err != nil || rest.Len() > 0 {
			r.is = "not one frame"
		}
	}
	return r
}

// sockets counts those that dialApart has opened.
var sockets atomic.Uint32

// dialApart opens a socket that no late reply to an earlier socket can reach, if the edge is on this machine.
// Ports are soon used again, so each socket has a loopback address of its own, on systems that have so many.
func dialApart(addr string) (net.Conn, error) {
	to, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return nil, err
	}
	var dialer net.Dialer
	if runtime.GOOS == "linux" && to.IP.IsLoopback() && to.IP.To4() != nil {
		n := sockets.Add(1)
		dialer.LocalAddr = &net.UDPAddr{IP: net.IPv4(127, 128|byte(n>>16), byte(n>>8), byte(n))}
	}
	return dialer.Dial("udp", to.String())
}

// send sends one datagram from a socket of its own, and returns the first reply that is not Held.
func (t *Ticket) send(addr, kind string, request []byte, wait time.Duration) (reply, error) {
	socket, err := dialApart(addr)
	if err != nil {
		return reply{}, err
	}
	defer socket.Close()
	packet := history.Packet{At: t.log.Now(), Kind: kind, Sent: len(request)}
	defer func() { t.log.Add(history.Event{Packet: &packet}) }()
	if _, err := socket.Write(request); err != nil {
		return reply{}, err
	}
	if err := socket.SetReadDeadline(time.Now().Add(wait)); err != nil {
		return reply{}, err
	}
	for buffer := make([]byte, 2*maxDatagram); ; {
		n, err := socket.Read(buffer)
		if err != nil {
			return reply{}, err
		}
		r := t.open(request, buffer[:n])
		packet.Bytes, packet.Got = packet.Bytes+n, append(packet.Got, r.is)
		if r.kind != typeHeld {
			return r, nil
		}
	}
}

// Do sends a call and waits for its answer.
func (t *Ticket) Do(addr string, call history.Call) (history.Answer, error) {
	call.Format2, call.Datagram, t.answered = true, true, nil
	t.log.AddCall(&call)
	for range 2 {
		request, marked := t.sealFor(addr, &call, 0), t.marks[addr] != 0
		r, err := t.send(addr, history.Request, request, replyWait)
		switch {
		case err != nil:
			return history.Answer{}, err
		case r.is == "hint":
			return history.Answer{}, ErrDeadTicket
		case r.is == "bare":
			t.skew, t.marks[addr] = int64(r.time)-time.Now().Unix(), r.mark
			continue
		case r.is != "frame" || r.kind == typeCutOff:
			return history.Answer{}, errors.New("no answer")
		}
		t.marks[addr] = r.mark
		answer, about, err := interpret(r.kind, r.body, true)
		if answer.Result == "" {
			return answer, err
		}
		if answer.Result == history.ShutOut || about == subjectOf(&call) && fits(&call, &answer) {
			answer.Call = call.ID
		}
		answer.At = t.log.Now()
		t.log.Add(history.Event{Answer: &answer})
		if marked && slices.ContainsFunc(answer.Replies, history.Reply.Final) {
			t.answered = request
		}
		return answer, err
	}
	return history.Answer{}, errors.New("the time or the mark is wrong again")
}

// Replay sends the latest request again, as a Copy, Elsewhere or Damaged, if an edge must have taken it.
func (t *Ticket) Replay(addr, kind string) {
	request := slices.Clone(t.answered)
	if request == nil {
		return
	}
	if kind == history.Damaged {
		// The id changes, so that it is not dropped as a mere copy.
		request[3+len(t.sealed)]++
	}
	_, _ = t.send(addr, kind, request, echoWait) // what comes of it is on record
}

// Misdate sends a call whose time is off by so much.
func (t *Ticket) Misdate(addr string, call history.Call, off time.Duration) {
	call.Format2, call.Datagram = true, true
	t.log.AddCall(&call)
	_, _ = t.send(addr, history.Untimely, t.sealFor(addr, &call, off), echoWait) // likewise
}
