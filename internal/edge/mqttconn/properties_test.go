package mqttconn

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

func describe(list mqtt.PropertyList) string {
	var fields []string
	for f := range list.All() {
		switch f.ID {
		case mqtt.UserProperty:
			fields = append(fields, fmt.Sprintf("%s=%q", f.Name, f.Value))
		case mqtt.PayloadFormat, mqtt.MessageExpiry:
			fields = append(fields, fmt.Sprintf("%d=%d", f.ID, f.Number))
		default:
			fields = append(fields, fmt.Sprintf("%d=%q", f.ID, f.Value))
		}
	}
	return fmt.Sprint(fields)
}

func TestPropertiesAreStoredAsHeadersAndComeBackAsTheyWere(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.manual, r.now = true, time.Second
	client := r.With(mqtt.Field{ID: mqtt.PayloadFormat, Number: 1}).With(mqtt.Field{ID: mqtt.ContentType, Value: []byte("text/csv")}).
		With(mqtt.Field{ID: mqtt.ResponseTopic, Value: []byte("own/reply")}).With(mqtt.Field{ID: mqtt.CorrelationData, Value: []byte{0, 0xff}}).
		WithUser("a", "1").WithUser("", "").WithUser("a", "2")
	r.send(client.WithUser(commitProperty, "3").With(mqtt.Field{ID: mqtt.MessageExpiry, Number: 60}).Publish(nil, 1, 1, "own/t", []byte("x")))
	write := r.submit.Writes[0]
	var headers []string
	for name, value := range write.Headers.All() {
		headers = append(headers, fmt.Sprintf("%s=%s", name, value))
	}
	want := "[mqtt-payload-format=utf-8 mqtt-content-type=text/csv mqtt-response-topic=own/reply mqtt-correlation-data=\x00\xff a=1 = a=2]"
	if fmt.Sprint(headers) != want || write.Expiry != rigClock+61_000 || write.Checksum != write.Sum() {
		t.Fatalf("the write has the headers %q and the expiry %d", headers, write.Expiry)
	}
	r.commit()
	r.deliverTo(1, wire.Delivery{}, wire.Record{Commit: 11, Topic: write.Topic, Payload: write.Payload, Extras: wire.Extras{Headers: write.Headers}})
	r.commit()
	if got, want := describe(r.got[1].Properties), describe(client.WithUser(commitProperty, "11").Properties); got != want {
		t.Errorf("a subscriber gets %s, not %s", got, want)
	}
}

func TestNoHeaderMakesAPacketThatAClientMustRefuse(t *testing.T) {
	var headers wire.Headers
	for _, h := range [][2]string{
		{"mqtt-payload-format", "utf-8"}, {"mqtt-response-topic", "a/#"}, {"mqtt-content-type", "a"}, {"mqtt-content-type", "b"},
		{"binary", "\x00\xff"}, {releasedProperty, "true"},
	} {
		headers = headers.Add([]byte(h[0]), []byte(h[1]))
	}
	got := describe(propertiesOf(nil, &wire.Record{Payload: []byte{0xff}, Extras: wire.Extras{Headers: headers}}, 0, false))
	want := `[mqtt-payload-format="utf-8" mqtt-response-topic="a/#" 3="a" mqtt-content-type="b" binary="%00%FF" harrowgate-escaped="true"]`
	if got != want {
		t.Errorf("the properties are %s", got)
	}
}

func TestNoPropertyHasAByteOrderMark(t *testing.T) {
	var headers wire.Headers
	for _, name := range []string{"mqtt-response-topic", "mqtt-content-type", "\ufeffby"} {
		headers = headers.Add([]byte(name), []byte("\ufeffa"))
	}
	got := describe(propertiesOf(nil, &wire.Record{Extras: wire.Extras{Headers: headers}}, 0, false))
	if got != `[mqtt-response-topic="%EF%BB%BFa" mqtt-content-type="%EF%BB%BFa" %EF%BB%BFby="%EF%BB%BFa" harrowgate-escaped="true"]` {
		t.Errorf("the properties are %s", got)
	}
}

func TestAPropertyThatNeedsNoStoringEndsNoConnection(t *testing.T) {
	r := newRig(t, mqtt.V5)
	client := r.WithUser("harrowgate-commit", "1")
	alias := client
	alias.Properties = append([]byte{0x23, 0, 1}, client.With(mqtt.Field{ID: mqtt.PayloadFormat}).Properties...)
	r.send(r.WithUser("region", "north").Connect("c", false, 0))
	r.grant(wire.MQTTSession{})
	r.send(alias.Publish(nil, 0, 0, "own/t", nil), alias.Publish(nil, 1, 1, "", nil), r.WithUser("a", "b").Unsubscribe(2, "own/#"))
	if writes := r.submit.Writes; len(writes) != 2 || string(writes[1].Topic) != "own/t" || writes[0].HasExtras() {
		t.Fatalf("the writes are %+v", writes)
	}
	r.commit()
	r.expect("connack, puback 1, unsuback 2 (11)")
}

// Whatever headers a record has, its message can be read.
func FuzzHeadersAsProperties(f *testing.F) {
	f.Add([]byte(wire.Headers{}.Add([]byte("mqtt-content-type"), []byte("\x00")).Add([]byte("a"), []byte("\xff"))))
	f.Fuzz(func(t *testing.T, headers []byte) {
		if wire.Headers(headers).Check() != nil {
			return
		}
		w := mqtt.Writer{Version: mqtt.V5}
		packet, _ := w.Publish(nil, &mqtt.Message{Topic: []byte("t"), Properties: propertiesOf(nil, &wire.Record{Extras: wire.Extras{Headers: headers}}, 0, false)})
		if err := new(mqtt.Packet).Decode(packet, mqtt.V5); err != nil {
			t.Errorf("%q gives %x: %v", headers, packet, err)
		}
	})
}
