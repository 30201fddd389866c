package wire

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

// vectors are the published ones. They were not made by this package's encoders.
type vectors struct {
	Checksums []struct {
		Topic, Payload hexBytes
		Checksum       string
	}
	Frames []struct {
		Name, Type string
		Bytes      hexBytes
		Fields     map[string]any
	}
	Refused []struct {
		Name  string
		Bytes hexBytes
		Error ErrorCode
	}
}

func loadVectors(t testing.TB) (v vectors) {
	text, err := os.ReadFile("../../../docs/reference/protocol-vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if err != nil || len(v.Checksums) == 0 || len(v.Frames) == 0 || len(v.Refused) == 0 {
		t.Fatalf("the vectors are missing: %v", err)
	}
	return v
}

type message interface {
	Append([]byte) []byte
	Decode([]byte) error
}

// newMessage returns nil for an unknown type.
func newMessage(t Type) message {
	return map[Type]message{
		TypeGreeting: new(Greeting), TypeSubmit: new(Submit), TypeClose: new(Close), TypeAnswer: new(Answer),
		TypePing: new(Ping), TypePong: new(Pong), TypeError: new(Error), TypeFetch: new(Fetch), TypeDelivery: new(Delivery),
		TypePosition: new(Position), TypePositioned: new(Positioned), TypeContinue: new(Continue),
		TypeBatch: new(Batch), TypeAnswers: new(Answers), TypeState: new(State), TypeRevoked: new(Revoked),
	}[t]
}

// decode reads a frame as an edge does.
func decode(b []byte, limit int) (message, error) {
	frame, rest, err := Split(b, limit)
	if err != nil {
		return nil, err
	}
	if frame == nil || len(rest) > 0 || newMessage(frame.Type()) == nil {
		return nil, ErrMalformed
	}
	m := newMessage(frame.Type())
	err = m.Decode(frame.Body())
	if submit, ok := m.(*Submit); ok && err == nil {
		err = submit.Verify()
	}
	return m, err
}

var wordStart = regexp.MustCompile(`([a-z])([A-Z])`)

// describe renders a decoded value as the vectors' JSON does.
func describe(name string, v reflect.Value) any {
	switch {
	case name == "checksum" || name == "digest":
		return fmt.Sprintf("%016x", v.Uint())
	case v.CanUint():
		return float64(v.Uint())
	case v.CanInt():
		return float64(v.Int())
	case v.Kind() == reflect.Bool:
		return v.Bool()
	case v.Kind() == reflect.Struct:
		fields := map[string]any{}
		for field, value := range v.Fields() {
			if field.Tag.Get("format") != "" && value.IsZero() {
				continue // the vectors of format 1 do not list later fields
			}
			name := strings.ToLower(wordStart.ReplaceAllString(field.Name, "${1}_$2"))
			fields[name] = describe(name, value)
		}
		return fields
	case v.Kind() == reflect.String || v.Type().Elem().Kind() == reflect.Uint8:
		return fmt.Sprintf("%x", v.Interface())
	}
	list := []any{}
	for _, item := range v.Seq2() {
		list = append(list, describe("", item))
	}
	return list
}

func splitRecords(data []byte) (records []Record, err error) {
	for len(data) > 0 && err == nil {
		var r Record
		data, err = r.NextStamped(data)
		records = append(records, r)
	}
	return records, err
}

func TestFrameVectors(t *testing.T) {
	covered := map[Type]bool{}
	for _, v := range loadVectors(t).Frames {
		t.Run(v.Name, func(t *testing.T) {
			m, err := decode(v.Bytes, MaxFrame)
			if err != nil {
				t.Fatal(err)
			}
			covered[Frame(v.Bytes).Type()] = true
			value := reflect.ValueOf(m).Elem()
			got := describe("", value).(map[string]any)
			typeName := value.Type().Name()
			if m, ok := m.(*Delivery); ok {
				records, err := splitRecords(m.Data)
				if err != nil {
					t.Fatal(err)
				}
				delete(got, "data")
				got["records"], m.Data = describe("", reflect.ValueOf(records)), nil
				for _, r := range records {
					m.Data = r.AppendStamped(m.Data)
				}
			}
			maps.DeleteFunc(got, func(name string, value any) bool {
				return v.Fields[name] == nil && (value == false || value == 0.0) // a vector need not list what its frame leaves out
			})
			if !strings.EqualFold(typeName, v.Type) || !reflect.DeepEqual(got, v.Fields) {
				t.Errorf("decoded as %s\n%v, want %s\n%v", typeName, got, v.Type, v.Fields)
			}
			if again := m.Append([]byte("before")); !bytes.Equal(again[len("before"):], v.Bytes) {
				t.Errorf("encoded as %x", again)
			}
		})
	}
	if len(covered) != 12 {
		t.Errorf("the vectors cover only the types %v", covered)
	}
}

func TestChecksumVectors(t *testing.T) {
	for _, v := range loadVectors(t).Checksums {
		if got := fmt.Sprintf("%016x", Checksum(v.Topic, v.Payload)); got != v.Checksum {
			t.Errorf("%q, %q: got %s, want %s", v.Topic, v.Payload, got, v.Checksum)
		}
	}
}

func TestRefusedVectors(t *testing.T) {
	causes := map[ErrorCode]error{CodeMalformed: ErrMalformed, CodeTooLarge: ErrTooLarge, CodeVersion: ErrVersion}
	for _, v := range loadVectors(t).Refused {
		if _, err := decode(v.Bytes, MaxClientFrame); err == nil || !errors.Is(err, causes[v.Error]) {
			t.Errorf("%s: got %v, want %v", v.Name, err, causes[v.Error])
		}
	}
}

func TestEveryBodyCutShortIsRefused(t *testing.T) {
	for _, v := range loadVectors(t).Frames {
		frame := Frame(v.Bytes)
		if frame.Type() == TypeError || frame.Type() == TypeDelivery {
			continue // these end in bytes of any length
		}
		for n := range frame.Body() {
			if newMessage(frame.Type()).Decode(frame.Body()[:n]) == nil {
				t.Errorf("%s: the first %d bytes were accepted", v.Name, n)
			}
		}
	}
}

func TestLargestWriteFitsAClientFrame(t *testing.T) {
	w := Write{Topic: bytes.Repeat([]byte{'t'}, MaxTopic), Payload: make([]byte, MaxPayload)}
	w.Checksum = Checksum(w.Topic, w.Payload)
	m := Submit{Nonce: Nonce{1}, Since: 1, Window: 1, First: 1, Writes: []Write{w}}
	if _, err := decode(m.Append(nil), MaxClientFrame); err != nil {
		t.Error(err)
	}
}
