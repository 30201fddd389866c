package edge

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Whatever a client sends, the edge passes on only what the primary accepts.
func FuzzClientFrame(f *testing.F) {
	f.Add((&wire.Submit{Nonce: wire.Nonce{1}, Since: 1, Window: 2, First: 1, Writes: []wire.Write{writeOf("t", "p")}}).Append(nil))
	f.Add((&wire.Close{Session: 2}).Append(nil))
	f.Add((&wire.Ping{}).Append(nil))
	f.Add((&wire.Fetch{Replica: 6}).Append(nil))
	f.Add((&wire.Position{Op: wire.PositionOpen, Name: []byte("p")}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		w := newWorld(t, 2, Config{})
		for _, role := range []Role{Gateway, Consumer} {
			c := w.open(Identity{Name: string(role), Role: role}, StreamTerms)
			for frame, rest, _ := wire.Split(data, wire.MaxClientFrame); frame != nil; frame, rest, _ = wire.Split(rest, wire.MaxClientFrame) {
				c.send(frame)
			}
			w.settle()
			w.core.Closed(w.now, c.conn)
		}
		w.settle()
		w.requireIdle()
	})
}

// Each four bytes of a script are one submit, or an event between two. Unlike raw frames they
// all have right checksums and overlap, so they reach the code that drops and rebuilds repeats.
func FuzzSubmitSequence(f *testing.F) {
	f.Add([]byte{0, 0, 1, 1, 0, 0, 1, 2, 5, 0, 0, 0, 0, 0, 2, 3})
	f.Fuzz(func(t *testing.T, script []byte) {
		w := newWorld(t, 2, Config{})
		var g *client
		for step := range slices.Chunk(script[:len(script)&^3], 4) {
			if g == nil || g.reason != nil {
				g = w.open(Identity{Name: "g", Role: Gateway, Speaks: wire.LatestFormat}, StreamTerms)
			}
			switch step[0] % 8 {
			case 4:
				g.redraw()
			case 5:
				w.settle()
				g.answers()
			case 6:
				w.pass(time.Duration(step[1]) * time.Millisecond)
			default:
				first := []wire.RequestNum{0, 1<<32 - 4, 1<<63 - 4, 1<<64 - 4}[step[1]%4] + wire.RequestNum(step[2]%8)
				g.submitWrites(first, slices.Repeat([]wire.Write{writeOf("t", "p")}, int(step[3]%(wire.MaxWindow+2)))...)
			}
		}
		if g != nil {
			w.core.Closed(w.now, g.conn)
		}
		w.pass(time.Second)
		w.requireIdle()
	})
}

func TestRequestNumbersPastTheLastEndOnlyTheirConnection(t *testing.T) {
	w := newWorld(t, 2, Config{})
	g := w.open(Identity{Name: "g", Role: Gateway, Speaks: wire.LatestFormat}, StreamTerms)
	g.submit(math.MaxInt64)
	g.submit(math.MaxInt64, math.MaxInt64+1)
	if w.settle(); g.reason == nil || g.reason.Code != wire.CodeMalformed {
		t.Errorf("the connection ended with %v", g.reason)
	}
	w.registered("other")
}

// The primary would close the link at such a command, each time that the edge repeated it.
func TestADoorCannotPassOnASubmitThatDoesNotDecode(t *testing.T) {
	m := wire.Submit{Session: 1, Writes: []wire.Write{writeOf("t", "p")}}
	if err := new(Request).SetSubmit(&Identity{Role: Gateway}, &m); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("request number 0 got %v", err)
	}
}

func FuzzLinkFrame(f *testing.F) {
	f.Add((&wire.State{View: 3, Primary: true, Credits: 1}).Append(nil))
	f.Add((&wire.Revoked{List: []wire.Revocation{{Key: wire.KeyOf("g"), IssuedBefore: 1}}}).Append(nil))
	f.Add((&wire.Answers{Frames: (&wire.Answer{Result: wire.RetryLater, Nonce: wire.Nonce{1}}).Append(nil)}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		w := newWorld(t, 2, Config{})
		g := w.gateway("g")
		g.submit(1)
		id := w.take()[0].ID
		frame, _, _ := wire.Split(slices.Clone(data), wire.MaxFrame)
		if frame != nil && frame.Type() == wire.TypeAnswers && len(frame.Body()) >= 8 {
			binary.LittleEndian.PutUint64(frame.Body(), id)
		}
		if frame != nil && w.core.Uplink.Frame(w.now, 0, frame) != nil {
			g.expect("")
		}
	})
}

// Clients that obey no rule, on tiny limits, through failovers: a call still
// gets exactly one answer, and nothing is left behind.
func TestRandomTrafficLeaksNothing(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, 2, Config{Seed: seed, MaxPendingBytes: 3000, MaxWaitingBytes: 1500, MaxBatchBytes: 300})
		clients := make([]*client, 8)
		calling := make([]bool, len(clients))
		connect := func(i int) {
			clients[i], calling[i] = w.open(Identity{Name: fmt.Sprint("g", i%5), Role: Gateway, Priority: i == 3}, []*Terms{StreamTerms, CallTerms}[i%2]), false
		}
		collect := func(i int) {
			n := len(clients[i].answers())
			if clients[i].conn.terms == CallTerms && n > 0 {
				if n > 1 || !calling[i] {
					t.Fatalf("seed %d: a call got a second answer", seed)
				}
				calling[i] = false
			}
		}
		for i := range clients {
			connect(i)
		}
		for range 400 {
			i := random.IntN(len(clients))
			collect(i)
			switch c, action := clients[i], random.IntN(20); {
			case action == 0 || c.reason != nil:
				w.core.Closed(w.now, c.conn)
				connect(i)
			case action == 1:
				w.take()
				w.view++
				w.announce()
			case action == 2:
				c.redraw()
			case action == 3:
				c.close()
			case action < 8:
				w.pass(time.Duration(random.IntN(150)) * time.Millisecond)
			case !calling[i]:
				calling[i] = c.conn.terms == CallTerms
				c.submit(wire.RequestNum(1 + random.Uint64N(5)))
			}
		}
		w.pass(time.Minute)
		for i := range clients {
			if collect(i); calling[i] {
				t.Fatalf("seed %d: a call was never answered", seed)
			}
		}
		w.requireIdle()
	}
}
