package retained

import (
	"bufio"
	"bytes"
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

type rig struct {
	Table
	t        *testing.T
	commit   wire.Commit
	released wire.Commit
	moved    string
	clock    uint64
}

func (r *rig) Disowns(name string, _ bool) bool            { return name == r.moved }
func (r *rig) HasRecord(_ string, commit wire.Commit) bool { return commit > r.released }
func (r *rig) ExpiryClock() uint64                         { return r.clock }
func (r *rig) Date() int64                                 { return int64(r.commit) }
func (r *rig) Format() wire.Format                         { return wire.LatestFormat }

func (r *rig) put(writer, topic string, size int) (fits bool) {
	w := wire.Write{Topic: []byte(topic), Payload: make([]byte, size), Extras: wire.Extras{Expiry: r.clock + 100}}
	if fits = r.HasRoom([]byte(writer), &w, false); fits {
		r.commit++
		r.Put(r, []byte(writer), &w, r.commit, 1)
	}
	return fits
}

// expect loads the table from its checkpoint, and lists the topics of a filter in pages of one.
func (r *rig) expect(filter string, readsAfter wire.Commit, want string) {
	r.t.Helper()
	var b bytes.Buffer
	e := flat.NewEncoder(&b)
	r.Capture(r.Format())(e)
	_, err := e.Flush()
	d := flat.NewDecoder(bufio.NewReader(&b))
	r.Table = Table{}
	r.Load(d, r.Format())
	var got []string
	for q, more := (wire.MQTTRetainedQuery{ReadsAfter: readsAfter, Filter: filter}), true; more; more = q.After != "" {
		page := r.Query(r, &q)
		for _, m := range page.Messages {
			got = append(got, string(m.Topic))
		}
		q.After = page.Next
	}
	if strings.Join(got, " ") != want || err != nil || d.Err() != nil {
		r.t.Fatalf("%s gives %q, not %q: %v, %v", filter, got, want, err, d.Err())
	}
}

func TestAQueryGivesWhatMatchesAndIsNotStillToComeFromTheLog(t *testing.T) {
	r := &rig{t: t}
	for _, topic := range []string{"a", "a!", "a/", "a/1/x", "a/2", "a/gone", "ab", "a/1/x"} {
		r.put("gw", topic, 1)
	}
	r.put("other", "a/gone", 0)
	r.expect("a/#", r.commit, "a a/ a/1/x a/2")
	r.expect("+/+/x", r.commit, "a/1/x")
	r.expect("a", r.commit, "a")
	r.expect("a/#", 4, "a a/")
	r.released = 5
	r.expect("a/#", 4, "a a/ a/2")
	var merged []string
	for _, m := range r.Query(r, &wire.MQTTRetainedQuery{ReadsAfter: 4, MaxBytes: 999, Merges: true, Filter: "a/+/#"}).Messages {
		merged = append(merged, fmt.Sprintf("%s at %d has %d", m.Topic, m.Time, len(m.Payload)))
	}
	if got := strings.Join(merged, ", "); got != "a/ at 3 has 1, a/1/x at 8 has 0, a/2 at 5 has 1, a/gone at 9 has 0" {
		t.Errorf("an edge that merges groups is told: %s", got)
	}
}

func TestADiscardAndASplitTakeEffectAtOnceAndFreeTheirRoomLater(t *testing.T) {
	r := &rig{t: t}
	for i := range 2 * entryWork {
		r.put("gw", fmt.Sprint("old/", i), 1)
		r.put("moved", fmt.Sprint("moved/", i), 1)
	}
	r.Discard("old/", r.commit)
	r.moved = "moved"
	r.Discard("", 0)
	r.put("gw", "old/7", 1)
	for ; r.Sweeping(); r.Sweep(r) {
		r.expect("#", r.commit, "old/7")
	}
	if r.expect("#", r.commit, "old/7"); r.bytes != overhead+len("old/7")+1 {
		t.Errorf("%d bytes are in use", r.bytes)
	}
}

func TestAGatewayAtItsLimitMayReplaceItsMessagesUntilSomeExpire(t *testing.T) {
	r := &rig{t: t}
	for i := 0; r.put("gw", fmt.Sprint(i), 50_000); i++ {
		if r.bytes > MaxBytesEach {
			t.Fatal("it has passed its limit")
		}
	}
	if !r.put("gw", "0", 50_000) || !r.put("other", "new", 50_000) || r.put("gw", "new", 50_000) {
		t.Error("the limit is not the gateway's own")
	}
	r.clock += 100
	if r.Expire(r, 2); !r.put("gw", "new", 50_000) {
		t.Error("expired messages keep their room")
	}
}
