package gateway

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

var sampleState = State{Cluster: [16]byte{1}, Commit: 2, Finished: wire.Nonce{3}, Attempt: Attempt{
	Nonce: wire.Nonce{4}, Since: 5, Window: 16, Session: 6, Done: 7, Digest: 8, Numbered: 9,
}}

const goldenState = "01" + "01000000000000000000000000000000" + "0200000000000000" + "03000000000000000000000000000000" +
	"04000000000000000000000000000000" + "0500000000000000" + "10" + "0600000000000000" + "0700000000000000" + "0800000000000000" + "09"

func TestStateFormat(t *testing.T) {
	b := sampleState.Append(nil)
	if hex.EncodeToString(b) != goldenState || len(b) != 91 {
		t.Fatalf("encoded as %x", b)
	}
	if got, err := DecodeState(b); got != sampleState || err != nil {
		t.Errorf("decoded as %+v, %v", got, err)
	}
	b[0] = 7
	if _, err := DecodeState(b); err == nil || !strings.Contains(err.Error(), "version 7") {
		t.Errorf("an unknown version gave %v", err)
	}
}

func FuzzDecodeState(f *testing.F) {
	f.Add(sampleState.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := DecodeState(b); err == nil && len(b) > 0 && !bytes.Equal(s.Append(nil), b) {
			t.Errorf("%x does not survive a round trip", b)
		}
	})
}

// FuzzReceive feeds any frames to a core with writes in flight, which must
// neither panic nor lose one.
func FuzzReceive(f *testing.F) {
	nonce := wire.Nonce{1, 0, 0, 0, 0, 0, 0, 0, 1}
	granted := wire.Answer{Result: wire.Registered, Nonce: nonce, Session: 9, First: 2, Replies: []wire.Reply{{Result: wire.Applied}}}
	ended := wire.Answer{Result: wire.SessionEnded, Session: 9, Known: true, Receipt: wire.Receipt{Session: 9, Through: 2}}
	f.Add(ended.Append(granted.Append(nil)))
	f.Add((&wire.Pong{Token: 1 << 63}).Append((&wire.Error{Code: wire.CodeBusy}).Append(nil)))
	f.Fuzz(func(t *testing.T, frames []byte) {
		c, _ := New(Config{Window: 2, Edges: 1, Random: func() uint64 { return 1 }}, State{Commit: 5}, make([]Write, 3))
		c.Link(0)
		finished := 0
		frames = append((&wire.Greeting{Commit: 5}).Append(nil), frames...)
		for now := time.Duration(0); len(frames) > 0; now += 100 * time.Millisecond {
			frame, rest, _ := wire.Split(frames, wire.MaxFrame)
			if frame == nil {
				frame, rest = frames, nil
			}
			_ = c.Receive(now, 0, frame)
			frames, finished = rest, finished+len(c.Finished(nil))
			c.Poll(now, nil)
		}
		if finished+c.Pending() != 3 {
			t.Errorf("%d finished and %d pending, of 3", finished, c.Pending())
		}
	})
}
