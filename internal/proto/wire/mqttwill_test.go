package wire

import (
	"bytes"
	"testing"
)

// requireStable requires that what decodes is encoded in a way that decodes to the same again.
func requireStable[T any, P interface {
	*T
	Decode([]byte) error
	Append([]byte) []byte
}](t *testing.T, data []byte) {
	t.Helper()
	first, second := P(new(T)), P(new(T))
	if first.Decode(data) == nil && (second.Decode(first.Append(nil)) != nil || !bytes.Equal(first.Append(nil), second.Append(nil))) {
		t.Errorf("%+v became %+v", first, second)
	}
}

func FuzzMQTTWillsAndRetainedMessages(f *testing.F) {
	will := (&MQTTWill{Topic: []byte("t"), Payload: []byte("gone"), Delay: 5}).Append(nil)
	f.Add(will)
	f.Add((&MQTTRenewal{Lease: 1, Ended: []MQTTEnded{{Name: "gw"}}}).Append(nil))
	f.Add((&MQTTDueWill{Name: "gw", Will: will}).Append(nil))
	f.Add((&MQTTRetainedQuery{Filter: "a/#"}).Append(nil))
	f.Add((&MQTTRetainedPage{Messages: []Record{{Topic: []byte("t")}}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireStable[MQTTWill](t, data)
		requireStable[MQTTRenewal](t, data)
		requireStable[MQTTRetainedQuery](t, data)
		requireStable[MQTTRetainedPage](t, data)
		_, _ = DecodeMQTTDueWills(data)
	})
}
