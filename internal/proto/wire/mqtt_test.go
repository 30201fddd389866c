package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

func TestFormat4RefusesAnMQTTCommandThatHasTags(t *testing.T) {
	s := Submit{Session: 1, Writes: make([]Write, 2), MQTT: (&MQTTCommand{Number: 1, Tags: []uint64{0, 1 << 63}}).Append(nil)}
	var m MQTTCommand
	if err := m.DecodeIn(Format5, &s); err != nil || !slices.Equal(m.Tags, []uint64{0, 1 << 63}) {
		t.Errorf("format 5 reads %+v: %v", m, err)
	}
	if m.DecodeIn(Format4, &s) == nil {
		t.Errorf("format 4 reads %+v, which version 0.4.0 cannot", m)
	}
}

// FuzzMQTTParts requires whatever decodes to mean the same when it is encoded again.
func FuzzMQTTParts(f *testing.F) {
	f.Add((&MQTTCommand{Number: 1, Label: "meter", Tags: []uint64{7}, IDs: []uint16{1}, Marks: []MQTTMark{{1, 2}}}).Append(nil))
	f.Add((&MQTTSession{Crowded: true, Held: make([]MQTTHeld, 300)}).Append(nil))
	f.Add(Frame((&Summons{Connections: []SessionID{1, 2}}).Append(nil)).Body())
	f.Fuzz(func(t *testing.T, part []byte) {
		var command, sameCommand MQTTCommand
		if s := (Submit{Session: 1, Writes: make([]Write, 1), MQTT: part}); command.Decode(&s) == nil {
			if s.MQTT = command.Append(nil); sameCommand.Decode(&s) != nil || !reflect.DeepEqual(command, sameCommand) {
				t.Errorf("%+v became %+v", command, sameCommand)
			}
		}
		var session, sameSession MQTTSession
		if session.Decode(part) == nil && (sameSession.Decode(session.Append(nil)) != nil || !reflect.DeepEqual(session, sameSession)) {
			t.Errorf("%+v became %+v", session, sameSession)
		}
		if summons := new(Summons); summons.Decode(part) == nil && !bytes.Equal(Frame(summons.Append(nil)).Body(), part) {
			t.Errorf("%x is read as %+v", part, summons)
		}
	})
}
