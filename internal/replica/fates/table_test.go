package fates

import (
	"bufio"
	"bytes"
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A history gives a table its commit numbers.
type history struct {
	Table
	last wire.Commit
	keep int64
	// device makes the calls in place of the control room.
	device string
}

func (h *history) call(id string, numbers int) Call {
	call := Call{FleetRequest: &wire.FleetRequest{ID: []byte(id)}, Sender: []byte("control"), At: h.last + 1, Format: wire.Format6}
	if call.Rights = wire.PrefixesOf([]string{"commands/" + h.device}); h.device != "" {
		call.Sender = []byte(h.device)
	}
	h.Advance(0, call.At)
	h.last += wire.Commit(numbers)
	return call
}

// send sends the part that begins at first, and returns its first commit number.
func (h *history) send(id string, expiry uint64, total, first int, names ...string) (wire.Commit, wire.Result) {
	call := h.call(id, len(names))
	call.Part = wire.FleetPart{Total: uint32(total), First: uint32(first), Count: uint16(len(names)), Expiry: expiry, Topic: wire.Template{Before: []byte("commands/")}}
	for _, name := range names {
		call.Part.Names = wire.AppendText(call.Part.Names, name)
	}
	result, _ := h.Send(call, h.keep, func() string { return "" })
	return call.At, result
}

func (h *history) hand(commit wire.Commit, name string) wire.Permit {
	return h.HandOver(wire.Handing{Commit: commit, Reader: readerOf([]byte(name))})
}

func (h *history) confirm(name string, passage Passage) {
	h.Confirm(wire.Format6, gateway(name), 0, h.last, wire.Unhanded{}, func([]byte, wire.Commit) Passage { return passage })
}

func (h *history) list(id string) string {
	call := h.call(id, 1)
	call.List = 1<<wire.FateCount - 1
	a := h.Describe(call, wire.OK, "")
	if a.Result != wire.OK {
		return a.Result.String()
	}
	var words []string
	for name, fate := range a.Recipients() {
		words = append(words, fmt.Sprintf("%s=%v", name, fate))
	}
	return strings.Join(words, " ")
}

func encode(s *Snapshot) []byte {
	var image bytes.Buffer
	e := flat.NewEncoder(&image)
	s.Encode(e)
	_, _ = e.Flush()
	return image.Bytes()
}

func decode(image []byte) (t Table, _ error) {
	d := flat.NewDecoder(bufio.NewReader(bytes.NewReader(image)))
	t.Decode(d, wire.Format6)
	return t, d.Err()
}

func TestTheFateOfOneRecipient(t *testing.T) {
	const expiry = 60_000
	for story, want := range map[string]string{
		"":                                  "pending",
		"confirm":                           "pending",
		"get":                               "pending",
		"get confirm":                       "delivered",
		"get confirm-another-prefix":        "pending",
		"get confirm-after-discard":         "may_have_had",
		"get confirm cancel notice":         "delivered",
		"get-if-it-fits confirm":            "may_have_had",
		"get cancel":                        "may_have_had",
		"get cancel confirm":                "delivered",
		"get cancel notice confirm":         "may_have_had",
		"get expire":                        "may_have_had",
		"get nearly-expire confirm":         "delivered",
		"get expire confirm":                "delivered",
		"get expire notice confirm":         "may_have_had",
		"get confirm-unhanded":              "may_have_had",
		"revoke":                            "missed",
		"revoke reissue":                    "pending",
		"revoke get confirm":                "delivered",
		"revoke cancel":                     "cancelled",
		"get revoke":                        "may_have_had",
		"get confirm revoke":                "delivered",
		"salvage revoke":                    "may_have_had",
		"cancel notice confirm expire":      "cancelled",
		"expire notice confirm cancel":      "expired",
		"stranger cancel":                   "cancelled",
		"salvage cancel":                    "may_have_had",
		"salvage get confirm":               "delivered",
		"get salvage confirm":               "may_have_had",
		"get expire salvage confirm":        "may_have_had",
		"get confirm salvage":               "delivered",
		"cancel salvage":                    "cancelled",
		"cancel salvage-before-that":        "may_have_had",
		"expire salvage-before-that":        "may_have_had",
		"expire cancel salvage-before-that": "expired",
		"expire salvage":                    "expired",
	} {
		for _, restarts := range []bool{false, true} {
			h := new(history)
			at, _ := h.send("c", expiry, 1, 0, "a")
			for step := range strings.FieldsSeq(story) {
				switch step {
				case "get", "notice", "stranger":
					if permit := h.hand(at, map[bool]string{true: "b", false: "a"}[step == "stranger"]); (permit == wire.PermitGranted) != (step == "get") {
						t.Errorf("%q: the permit for %s is %d", story, step, permit)
					}
				case "confirm", "confirm-another-prefix", "confirm-after-discard":
					h.confirm("a", map[string]Passage{"confirm": Read, "confirm-another-prefix": NotCovered, "confirm-after-discard": MayBeLost}[step])
				case "confirm-unhanded":
					h.Confirm(wire.Format5, gateway("a"), 0, at, wire.Unhanded{{Through: at}}, func([]byte, wire.Commit) Passage { return Read })
				case "revoke", "reissue":
					h.ReviewCommand([]byte("c"), Prospect{Comes: func(_, _ []byte, _ wire.Commit) bool { return step == "reissue" }})
				case "get-if-it-fits":
					h.HandOver(wire.Handing{Commit: at, Reader: readerOf([]byte("a")), Unsure: true})
				case "cancel":
					h.Cancel(h.call("c", 1))
				case "expire", "nearly-expire":
					h.Advance(expiry-uint64(wire.Flag(step != "expire", 1)), h.last)
				case "salvage", "salvage-before-that":
					h.Salvage(h.last - wire.Commit(wire.Flag(step != "salvage", 1)))
					for _, doubt := range h.Doubts() {
						h.HandOver(doubt)
					}
				}
				if restarts {
					var err error
					if h.Table, err = decode(encode(h.Snapshot(wire.Format6))); err != nil {
						t.Fatal(err)
					}
				}
			}
			if got := h.list("c"); got != "a="+want {
				t.Errorf("%q, with restarts %t: got %s, want %s", story, restarts, got, want)
			}
		}
	}
}

func TestALargeCommandIsReviewedInStepsThatOutlastRestarts(t *testing.T) {
	const total, step = 5 * wire.MaxPartRecipients, 300
	h := &history{keep: MaxBytes}
	for first := 0; first < total; first += wire.MaxPartRecipients {
		var names []string
		for i := range wire.MaxPartRecipients {
			names = append(names, fmt.Sprint(first+i))
		}
		h.send("c", 0, total, first, names...)
	}
	looks := 0
	isEven := func(name, _ []byte, _ wire.Commit) bool { looks++; return name[len(name)-1]%2 == 0 }
	h.ReviewCommand([]byte("c"), Prospect{Comes: isEven})
	for steps := 1; h.Reviewing(); steps++ {
		var err error
		h.ContinueReview(step, Prospect{Comes: isEven})
		if h.Table, err = decode(encode(h.Snapshot(wire.Format6))); err != nil || looks > steps*step {
			t.Fatalf("%d steps have looked at %d recipients: %v", steps, looks, err)
		}
	}
	if a := h.Describe(h.call("c", 1), wire.OK, ""); a.Counts[wire.FateMissed] != total/2 || looks != total {
		t.Errorf("after %d looks the counts are %v", looks, a.Counts)
	}
}

func TestNoPartIsAddedAfterASalvage(t *testing.T) {
	h := new(history)
	h.send("c", 0, 2, 0, "a")
	h.Salvage(h.last)
	if _, result := h.send("c", 0, 2, 1, "b"); result != wire.Closed {
		t.Errorf("a part that the lost history may have sent is %v", result)
	}
}

func TestASnapshotDoesNotChange(t *testing.T) {
	h := new(history)
	at, _ := h.send("c", 0, 2, 0, "a")
	s := h.Snapshot(wire.Format6)
	before := encode(s)
	h.hand(at, "a")
	h.send("c", 0, 2, 1, "b")
	if !bytes.Equal(before, encode(s)) {
		t.Error("it has changed")
	}
}

func TestOnlyCommandsThatEndedAWhileAgoMakeRoom(t *testing.T) {
	h := new(history)
	h.send("live", 0, 1, 0, "a")
	at, _ := h.send("ended", 0, 1, 0, "a")
	h.hand(at, "a")
	h.Cancel(h.call("ended", 1))
	h.keep = MaxBytes
	for n := range MaxCommands - 2 {
		h.send(fmt.Sprint(n), 0, 2, 0, "a")
	}
	if _, result := h.send("more", 0, 1, 0, "a"); result != wire.Refused || h.list("ended") != "a=may_have_had" {
		t.Errorf("one command too many is %v, and the ended one has %s", result, h.list("ended"))
	}
	h.Advance(leastKept, h.last)
	h.keep = 0
	if h.send("0", 0, 2, 1, "b"); h.list("ended") != "truncated" || h.hand(at, "a") == wire.PermitGranted || h.Awaits() {
		t.Errorf("with no room for names, the ended one has %s", h.list("ended"))
	}
	if _, result := h.send("more", 0, 1, 0, "a"); result != wire.OK || h.list("ended") != "not_found" || h.list("live") != "a=pending" {
		t.Errorf("a further command is %v, the ended one has %s, and the live one %s", result, h.list("ended"), h.list("live"))
	}
}

func FuzzDecode(f *testing.F) {
	h := new(history)
	at, _ := h.send("c", 5, 3, 0, "a", "b")
	h.hand(at, "a")
	f.Add(encode(h.Snapshot(wire.Format6)))
	f.Fuzz(func(_ *testing.T, image []byte) {
		if table, err := decode(image); err == nil {
			h := &history{Table: table, last: table.nowAt + wire.MaxPartRecipients}
			h.hand(at+1, "b")
			h.confirm("a", Read)
			h.list("c")
		}
	})
}

// BenchmarkRecipient takes each of a million recipients through sending, hand-over and confirmation.
func BenchmarkRecipient(b *testing.B) {
	names := make([]string, 1<<20)
	for i := range names {
		names[i] = fmt.Sprintf("meter-%07d", i)
	}
	for b.Loop() {
		h := &history{keep: MaxBytes}
		for first := 0; first < len(names); first += wire.MaxPartRecipients {
			h.send("c", 0, len(names), first, names[first:][:wire.MaxPartRecipients]...)
		}
		for i, name := range names {
			h.hand(wire.Commit(i+1), name)
		}
		for _, name := range names {
			h.confirm(name, Read)
		}
		if a := h.Describe(h.call("c", 1), wire.OK, ""); int(a.Counts[wire.FateDelivered]) != len(names) {
			b.Fatalf("%+v", a.CommandState)
		}
		b.ReportMetric(float64(len(encode(h.Snapshot(wire.Format6))))/float64(len(names)), "checkpoint-B/recipient")
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(names)), "ns/recipient")
}

func gateway(name string) Gateway { return Gateway{[]byte(name), readerOf([]byte(name))} }
