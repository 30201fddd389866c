package presence

import (
	"bufio"
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A rig is a table that is loaded from its checkpoint before each entry.
type rig struct {
	Table
	t     *testing.T
	moved string // the names that begin with it are another group's
	cut   int
}

func (r *rig) Disowns(name string, _ bool) bool {
	return r.moved != "" && strings.HasPrefix(name, r.moved)
}
func (*rig) Expiry(Client, wire.SessionID) time.Duration { return time.Hour }
func (r *rig) Cut(Client, wire.SessionID)                { r.cut++ }

func (r *rig) entry(elapsed time.Duration) {
	if write := r.Capture(); write != nil {
		var b bytes.Buffer
		e := flat.NewEncoder(&b)
		write(e)
		_, err := e.Flush()
		d := flat.NewDecoder(bufio.NewReader(&b))
		r.Table = Table{}
		if r.Load(d); err != nil || d.Err() != nil {
			r.t.Fatal(err, d.Err())
		}
	}
	r.Advance(r, elapsed)
}

func (r *rig) pass(d time.Duration) {
	for range d / time.Second {
		r.entry(time.Second)
	}
}

var someWill = (&wire.MQTTWill{Topic: []byte("t")}).Append(nil)

func (r *rig) connect(prefix string, count int) {
	for i := range count {
		r.Connect(Client{Name: fmt.Sprint(prefix, i), Gateway: true}, wire.SessionID(1+i), wire.Nonce{1}, 7, someWill)
	}
}

// store stores all the wills that are due, and returns how many.
func (r *rig) store() (count int) {
	for r.HasDue() {
		list, _ := wire.DecodeMQTTDueWills(r.Offer(r))
		for _, due := range list {
			if _, found := r.TakeWill(Client{Name: due.Name, ID: due.Client, Gateway: true}, due.Connection); found {
				count++
			}
		}
	}
	return count
}

func TestADeadEdgesConnectionsEndAFewWithEachEntry(t *testing.T) {
	r := &rig{t: t}
	r.connect("gw", 3*entryWork)
	r.entry(time.Hour)
	if r.pass(wire.MQTTLeaseTime - longestStep); r.cut != entryWork || !r.Busy() {
		t.Fatalf("%d connections have ended with the lease", r.cut)
	}
	r.pass(MoveTime + 2*time.Second)
	r.Offer(r) // to an edge that dies
	r.pass(offerTime)
	if stored := r.store(); stored != 3*entryWork || !r.Idle() || r.willBytes != 0 {
		t.Errorf("%d wills are stored, and %d bytes left", stored, r.willBytes)
	}
}

func TestOnlyAGatewaysOwnGroupKeepsItsWillAfterASplit(t *testing.T) {
	r := &rig{t: t, moved: "moved"}
	r.connect("kept", 300)
	r.connect("moved", 300)
	r.Split()
	r.pass(time.Minute)
	if stored := r.store(); stored != 300 || r.cut != 300 {
		t.Errorf("%d wills are stored, of %d connections", stored, r.cut)
	}
}

func TestALogThatLostItsEndDropsTheWillsFromBefore(t *testing.T) {
	r := &rig{t: t}
	r.connect("gw", 10)
	r.Doubt(6)
	if r.entry(0); r.cut != 6 {
		t.Errorf("%d connections have ended", r.cut)
	}
	r.pass(time.Minute)
	if stored := r.store(); stored != 4 {
		t.Errorf("%d wills are stored", stored)
	}
}

func TestACredentialHasOnlySoManyWills(t *testing.T) {
	var table Table
	for id := range uint64(MaxWillsEach) {
		table.Connect(Client{Name: "gw", ID: id, Gateway: true}, 1, wire.Nonce{1}, 7, someWill)
	}
	for client, want := range map[Client]bool{{Name: "gw", ID: MaxWillsEach}: false, {Name: "gw"}: true, {Name: "g"}: true} {
		if table.HasRoom(client, someWill) != want {
			t.Errorf("room for %+v is not %t", client, want)
		}
	}
}

func TestAClientWithoutAnIdentifierIsKnownByItsWill(t *testing.T) {
	anonymous := func(payload string) []byte {
		return (&wire.MQTTWill{Anonymous: true, Topic: []byte("t"), Payload: []byte(payload)}).Append(nil)
	}
	const dead, alive = 7, 8
	for name, c := range map[string]struct {
		first, second []byte
		after         time.Duration
		lease         uint64
		stored        int
	}{
		"it returns before the lease has run out": {anonymous("a"), anonymous("a"), 10 * time.Second, alive, 0},
		"it returns after that":                   {anonymous("a"), anonymous("a"), wire.MQTTLeaseTime + time.Second, alive, 0},
		"another program has another will":        {anonymous("a"), anonymous("b"), 10 * time.Second, alive, 1},
		"clients with identifiers have one will":  {someWill, someWill, 10 * time.Second, alive, 1},
		"both were at the dead edge":              {anonymous("a"), anonymous("a"), 0, dead, 2},
	} {
		r := &rig{t: t}
		r.Connect(Client{Name: "gw", ID: 1, Gateway: true}, 1, wire.Nonce{1}, dead, c.first)
		r.pass(c.after)
		r.Connect(Client{Name: "gw", ID: 2, Gateway: true}, 2, wire.Nonce{2}, c.lease, c.second)
		r.pass(wire.MQTTLeaseTime + MoveTime + time.Second - c.after)
		if stored := r.store(); stored != c.stored {
			t.Errorf("if %s, %d wills are stored", name, stored)
		}
	}
}
