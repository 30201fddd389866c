package wire

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"reflect"
	"testing"
)

// FuzzListening requires whatever decodes to encode, and to mean the same again.
func FuzzListening(f *testing.F) {
	type codec interface {
		Message
		Decode([]byte) error
	}
	for _, m := range []Message{
		&Listen{1, 2, 3, []byte("a/"), true, true}, &News{OK, true, 7, true, true, true}, &Collect{Fetch{Limit: 1, View: 3, Prefix: []byte("a/")}, 200},
		&Await{Listen{ID: 1, Prefix: []byte("a/")}, 4, 5, 200}, &Have{1, 2},
	} {
		f.Add(Frame(m.Append(nil)).Body())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, pair := range [][2]codec{{new(Listen), new(Listen)}, {new(News), new(News)}, {new(Collect), new(Collect)}, {new(Await), new(Await)}, {new(Have), new(Have)}} {
			if m, again := pair[0], pair[1]; m.Decode(body) == nil && (again.Decode(Frame(m.Append(nil)).Body()) != nil || !reflect.DeepEqual(m, again)) {
				t.Errorf("%+v became %+v", m, again)
			}
		}
	})
}

// The vectors were not made by this package's encoders.
func TestListeningVectors(t *testing.T) {
	var all vectors
	text, err := os.ReadFile("../../../docs/reference/listening-vectors.json")
	if err != nil || json.Unmarshal(text, &all) != nil || len(all.Frames) == 0 {
		t.Fatalf("the vectors are missing: %v", err)
	}
	for _, v := range all.Frames {
		m := map[string]message{"listen": new(Listen), "news": new(News), "await": new(Await), "have": new(Have)}[v.Type]
		err := m.Decode(Frame(v.Bytes).Body())
		got := describe("", reflect.ValueOf(m).Elem()).(map[string]any)
		maps.DeleteFunc(got, func(_ string, value any) bool { return value == false || value == 0.0 })
		if err != nil || !reflect.DeepEqual(got, v.Fields) || !bytes.Equal(m.Append(nil), v.Bytes) {
			t.Errorf("%s: decoded as %v (%v), and encoded as %x", v.Name, got, err, m.Append(nil))
		}
	}
}

func FuzzBriefAdvance(f *testing.F) {
	f.Add(uint64(900), uint64(1000), true, []byte{})
	f.Add(uint64(1000), uint64(1), false, []byte("12345678\x01"))
	f.Fuzz(func(t *testing.T, commit, heard uint64, optional bool, junk []byte) {
		var got Position
		p, cmd := Position{Op: PositionAdvance, Commit: Commit(commit), Name: []byte("a"), Made: 5, Optional: optional}, Command{Heard: Commit(heard >> 2)}
		if cmd.PackAdvance(&p, nil); p.MayBeBrief() && (cmd.DecodePosition(&got) != nil || got.ID != p.Check() || got.Commit != p.Commit || got.Optional != optional) {
			t.Errorf("%+v became %+v", p, got)
		}
		if cmd.Body = junk; cmd.DecodePosition(&got) == nil && got.Op != PositionAdvance {
			t.Errorf("%x became %+v", junk, got)
		}
	})
}
