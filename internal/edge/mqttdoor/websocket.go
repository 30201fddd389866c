package mqttdoor

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/gobwas/ws"
)

// maxUpgrade bounds the HTTP request that opens a WebSocket.
const maxUpgrade = 8 << 10

// A webSocket unwraps the MQTT bytes of a connection that began with an HTTP request. No MQTT client
// begins with that letter, so both share a port. It is given bytes as they arrive, and needs no goroutine.
type webSocket struct {
	out     io.Writer // must not wait, and must keep each write whole
	open    atomic.Bool
	pending []byte // the start of the request, of a frame's header, or of a control frame's payload

	frame      ws.Header
	read       int64 // of its payload
	inFrame    bool
	fragmented bool // a continuation frame is due
}

func beginsWebSocket(data []byte) bool { return data[0] == 'G' }

// unwrap returns the MQTT bytes among those that have arrived, and overwrites its argument. The error is io.EOF after a close frame.
func (w *webSocket) unwrap(data []byte) (packets []byte, err error) {
	if !w.open.Load() {
		data, err = w.upgrade(data)
	}
	for packets = data[:0]; err == nil && (len(data) > 0 || w.inFrame && w.frame.Length == 0); {
		if !w.inFrame {
			data, err = w.readHeader(data)
			continue
		}
		part := data[:min(int64(len(data)), w.frame.Length-w.read)]
		ws.Cipher(part, w.frame.Mask, int(w.read%4))
		data, w.read = data[len(part):], w.read+int64(len(part))
		w.inFrame = w.read < w.frame.Length
		if !w.frame.OpCode.IsControl() {
			packets = append(packets, part...)
		} else if w.pending = append(w.pending, part...); !w.inFrame {
			err, w.pending = w.control(), nil
		}
	}
	return packets, err
}

func (w *webSocket) upgrade(data []byte) (rest []byte, err error) {
	w.pending = append(w.pending, data...)
	request, rest, whole := bytes.Cut(w.pending, []byte("\r\n\r\n"))
	switch {
	case len(request) > maxUpgrade:
		return nil, fmt.Errorf("its HTTP request is longer than %d bytes", maxUpgrade)
	case !whole:
		return nil, nil
	}
	var host, origin string
	upgrader := ws.Upgrader{
		Protocol: func(name []byte) bool { return string(name) == "mqtt" },
		OnHost:   func(value []byte) error { host = string(value); return nil },
		OnHeader: func(name, value []byte) error {
			if string(name) == "Origin" {
				origin = string(value)
			}
			return nil
		},
		OnBeforeUpgrade: func() (ws.HandshakeHeader, error) { return ws.HandshakeHeaderString(""), checkOrigin(origin, host) },
	}
	_, err = upgrader.Upgrade(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(w.pending), w.out})
	w.pending = nil
	w.open.Store(err == nil)
	return rest, err
}

// checkOrigin refuses a page of another host. A browser would show its user's certificate on behalf of any page.
func checkOrigin(origin, host string) error {
	page, err := url.Parse(origin)
	if origin == "" || err == nil && strings.EqualFold(page.Hostname(), (&url.URL{Host: host}).Hostname()) {
		return nil
	}
	return ws.RejectConnectionError(ws.RejectionStatus(http.StatusForbidden), ws.RejectionReason("the request's Origin is another host than its Host"))
}

func (w *webSocket) readHeader(data []byte) (rest []byte, err error) {
	had := len(w.pending)
	w.pending = append(w.pending, data[:min(len(data), ws.MaxHeaderSize-had)]...)
	r := bytes.NewReader(w.pending)
	w.frame, err = ws.ReadHeader(r)
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return nil, nil
	case err != nil:
		return nil, err
	case w.frame.OpCode == ws.OpText:
		return nil, errors.New("MQTT needs binary frames, and this one is text")
	}
	state := ws.StateServerSide
	if w.fragmented {
		state = state.Set(ws.StateFragmented)
	}
	if !w.frame.OpCode.IsControl() {
		w.fragmented = !w.frame.Fin
	}
	rest = data[len(w.pending)-r.Len()-had:]
	w.pending, w.inFrame, w.read = w.pending[:0], true, 0
	return rest, ws.CheckHeader(w.frame, state)
}

func (w *webSocket) control() error {
	switch w.frame.OpCode {
	case ws.OpPing:
		return w.send(ws.NewPongFrame(w.pending))
	case ws.OpClose:
		_ = w.close() // the connection ends in any case
		return io.EOF
	default:
		return nil
	}
}

func (w *webSocket) send(frame ws.Frame) error {
	if !w.open.Load() {
		return nil // the client was answered in HTTP
	}
	whole, err := ws.CompileFrame(frame)
	if err == nil {
		_, err = w.out.Write(whole)
	}
	return err
}

func (w *webSocket) write(packets []byte) error { return w.send(ws.NewBinaryFrame(packets)) }

func (w *webSocket) close() error {
	return w.send(ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusNormalClosure, "")))
}
