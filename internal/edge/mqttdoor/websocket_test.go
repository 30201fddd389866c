package mqttdoor

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"
)

func upgradeFrom(origin string) []byte {
	return []byte("GET /mqtt HTTP/1.1\r\nHost: edge:7502\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n" +
		"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: mqtt\r\norigin: " + origin + "\r\n\r\n")
}

func masked(op ws.OpCode, fin bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(op, fin, []byte(payload))))
}

// feed gives a WebSocket a stream in pieces of a size.
func feed(stream []byte, size int) (packets, answer string, err error) {
	var out bytes.Buffer
	w := webSocket{out: &out}
	for piece := range slices.Chunk(slices.Clone(stream), size) {
		var got []byte
		got, err = w.unwrap(piece)
		if packets += string(got); err != nil {
			break
		}
	}
	return packets, out.String(), err
}

var longPayload = strings.Repeat("x", 300)

var wholeStream = slices.Concat(upgradeFrom("https://edge"), masked(ws.OpBinary, false, "first"), masked(ws.OpPing, true, "there?"),
	masked(ws.OpContinuation, true, longPayload), masked(ws.OpBinary, true, ""), masked(ws.OpClose, true, ""))

func TestAWebSocketGivesItsBytesHoweverTheyAreCut(t *testing.T) {
	for size := 1; size <= len(wholeStream); size++ {
		packets, answer, err := feed(wholeStream, size)
		if packets != "first"+longPayload || !errors.Is(err, io.EOF) || !strings.Contains(answer, "Protocol: mqtt\r\n") || !strings.Contains(answer, "there?") {
			t.Fatalf("in pieces of %d it gives %q and %v, and answers %q", size, packets, err, answer)
		}
	}
}

func TestWhatAWebSocketRefuses(t *testing.T) {
	for name, stream := range map[string][]byte{
		"another site's page": append(upgradeFrom("https://other"), masked(ws.OpBinary, true, "x")...),
		"text":                append(upgradeFrom("https://edge"), masked(ws.OpText, true, "x")...),
		"no mask":             append(upgradeFrom("https://edge"), ws.MustCompileFrame(ws.NewBinaryFrame([]byte("x")))...),
		"an endless request":  bytes.Repeat([]byte("G"), maxUpgrade+1),
		"plain HTTP":          []byte("GET / HTTP/1.1\r\nHost: edge\r\n\r\n"),
	} {
		if packets, _, err := feed(stream, 100); err == nil || packets != "" {
			t.Errorf("%s gives %q and %v", name, packets, err)
		}
	}
}

func FuzzWebSocket(f *testing.F) {
	f.Add(wholeStream)
	f.Fuzz(func(t *testing.T, stream []byte) {
		whole, _, _ := feed(stream, max(1, len(stream)))
		if pieces, _, _ := feed(stream, 3); pieces != whole && len(stream) < maxUpgrade {
			t.Errorf("it gives %q in pieces, and %q whole", pieces, whole)
		}
	})
}
