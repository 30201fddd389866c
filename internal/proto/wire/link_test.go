package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"
)

var goldenCommand = Command{
	Kind: KindClose, Priority: true, Denied: 0x0102, Key: KeyOf("gw1"), Name: []byte("gw1"),
	Body: Frame((&Close{Session: 7}).Append(nil)).Body(),
}

// Commands are stored in the log, so these bytes are also a disk format.
const goldenCommandBytes = "09000000 02 01 0201 548bde871843b762a33793b6314e939e 03677731 070000000000000000"

var goldenLinkFrames = []struct {
	message message
	bytes   string
}{
	{
		&Batch{ID: 1, View: 2, Control: true, Commands: goldenCommand.Append(nil)},
		"38000000 01 40 0100000000000000 0200000000000000 02" + goldenCommandBytes,
	},
	{
		&Answers{ID: 1, Frames: (&Ping{Token: 3}).Append(AppendNoAnswer(nil))},
		"1c000000 01 41 0100000000000000 00000000 0a000000 01 05 0300000000000000",
	},
	{
		&State{View: 1, Commit: 2, Credits: 3, PriorityCredits: 4, Lease: 5, Serving: true, Pressure: true},
		"1f000000 01 42 0100000000000000 0200000000000000 03000000 04000000 05000000 05",
	},
	{
		&Revoked{List: []Revocation{{Key: Key{9}, IssuedBefore: 8}}},
		"1a000000 01 43 09000000000000000000000000000000 0800000000000000",
	},
}

func TestLinkFrameFormats(t *testing.T) {
	for _, g := range goldenLinkFrames {
		got := g.message.Append(nil)
		if want := strings.ReplaceAll(g.bytes, " ", ""); hex.EncodeToString(got) != want {
			t.Errorf("%T is encoded as\n%x, want\n%s", g.message, got, want)
		}
		if m, err := decode(got, MaxFrame); err != nil || !reflect.DeepEqual(m, g.message) {
			t.Errorf("%+v is decoded as %+v, %v", g.message, m, err)
		}
	}
}

func TestCommandsUseOneNumberForEachOperation(t *testing.T) {
	two := []Write{{Topic: []byte("t")}, {Topic: []byte("t")}}
	var commands []byte
	for _, s := range []Submit{
		{Nonce: Nonce{1}, Since: 1, Window: 2, First: 1, Writes: two}, // 3
		{Session: 2, First: 3, Writes: two},                           // 2
		{Session: 2},                                                  // 1
	} {
		commands = (&Command{Kind: KindSubmit, Body: s.AppendBody(nil)}).Append(commands)
	}
	if s, err := SurveyCommands(goldenCommand.Append(commands)); s.Numbers != 7 || err != nil {
		t.Errorf("got %d, %v, want 7", s.Numbers, err)
	}
	if _, err := SurveyCommands((&Command{Kind: KindBroker}).Append(commands)); err == nil {
		t.Error("an edge may send the primary's own commands")
	}
}

func addFrames(f *testing.F) {
	v := loadVectors(f)
	for _, frame := range v.Frames {
		f.Add([]byte(frame.Bytes))
	}
	for _, frame := range v.Refused {
		f.Add([]byte(frame.Bytes))
	}
	for _, g := range goldenLinkFrames {
		f.Add(g.message.Append(nil))
	}
}

// FuzzDecode requires whatever decodes to encode, and to mean the same again.
func FuzzDecode(f *testing.F) {
	addFrames(f)
	f.Fuzz(func(t *testing.T, b []byte) {
		if len(b) >= HeaderSize {
			b = End(bytes.Clone(b), 0) // so that mutations reach the bodies
		}
		m, err := decode(b, MaxFrame)
		if err != nil {
			return
		}
		if again, err := decode(m.Append(nil), MaxFrame); err != nil || !reflect.DeepEqual(m, again) {
			t.Errorf("%+v became %+v, %v", m, again, err)
		}
		switch m := m.(type) {
		case *Delivery:
			_, _ = splitRecords(m.Data)
		case *Batch:
			if s, err := SurveyCommands(m.Commands); err == nil && (s.Numbers > 0) != (len(m.Commands) > 0) {
				t.Errorf("%d bytes of commands use %d numbers", len(m.Commands), s.Numbers)
			}
		case *Answers:
			for rest := m.Frames; len(rest) > 0 && err == nil; {
				_, rest, err = NextAnswer(rest)
			}
		}
	})
}

// FuzzFraming requires the two ways of reading a stream to agree.
func FuzzFraming(f *testing.F) {
	addFrames(f)
	f.Fuzz(func(t *testing.T, b []byte) {
		split, _, _ := Split(b, MaxClientFrame)
		read, err := ReadFrame(bytes.NewReader(b), nil, MaxClientFrame)
		if !bytes.Equal(split, read) || (err == nil) != (split != nil) {
			t.Errorf("Split gave %x, and ReadFrame %x, %v", split, read, err)
		}
	})
}

// Append leaves those fields out of a State without replicas, so it would not come back the same.
func TestAStateThatHasTheLaterFieldsNamesItsReplicas(t *testing.T) {
	body := Frame((&State{Replicas: 5, Clock: 1}).Append(nil)).Body()
	body[len(body)-11] = 0
	if err := new(State).Decode(body); !errors.Is(err, ErrMalformed) {
		t.Errorf("got %v", err)
	}
}
