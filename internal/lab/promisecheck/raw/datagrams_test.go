package raw

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"net"
	"os"
	"runtime"
	"testing"
)

type hexBytes []byte

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

func TestTheDocumentedDatagrams(t *testing.T) {
	var v struct {
		Time       uint32
		Edge       uint16
		Keys, Hint hexBytes
		Ticket     struct{ Bytes hexBytes }
		Request    struct{ ID, Frame, Bytes hexBytes }
		Replies    []struct {
			Count        byte
			Frame, Bytes hexBytes
		}
	}
	text, err := os.ReadFile("../../../../docs/reference/datagram-vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if err != nil || len(v.Replies) == 0 {
		t.Fatal("no vectors: ", err)
	}
	ticket := newTicket(v.Ticket.Bytes, v.Keys)
	request := ticket.seal(v.Request.ID, v.Time, v.Edge, v.Request.Frame)
	if !bytes.Equal(request, v.Request.Bytes) {
		t.Errorf("the request is %x", request)
	}
	if got := ticket.open(request, v.Hint); got.is != "hint" {
		t.Errorf("the hint is %+v", got)
	}
	for _, want := range v.Replies {
		got := ticket.open(request, want.Bytes)
		if got.time != v.Time || got.mark != v.Edge || got.count != want.Count || (got.is == "bare") != (len(want.Frame) == 0) || !bytes.HasSuffix(want.Frame, got.body) {
			t.Errorf("%x is %+v", want.Bytes, got)
		}
		if want.Bytes[30]++; ticket.open(request, want.Bytes).is != "a wrong tag" {
			t.Errorf("%x opens", want.Bytes)
		}
	}
}

func TestNoSocketHasTheAddressOfAnEarlierOne(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has many loopback addresses")
	}
	edge, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = edge.Close() }()
	used := map[string]bool{}
	for range 2000 {
		socket, err := dialApart(edge.LocalAddr().String())
		if err != nil {
			t.Fatal(err)
		}
		from := socket.LocalAddr().String()
		if err := socket.Close(); err != nil || used[from] {
			t.Fatalf("%s was used before, or closing it failed: %v", from, err)
		}
		used[from] = true
	}
}
