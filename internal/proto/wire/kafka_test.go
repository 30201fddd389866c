package wire

import (
	"reflect"
	"testing"
)

func FuzzKafka(f *testing.F) {
	door := KafkaDoor{Edge: 2, Port: 7504, Host: "e2"}
	f.Add((&KafkaRequest{Op: KafkaCommit, Take: true, Shares: 8, Holder: 7, Serial: 1, Name: "a@b", Prefix: "m/", Items: []KafkaItem{{Share: 7, Through: 9}}}).AppendBody(nil))
	f.Add((&KafkaRequest{Op: KafkaFetched, Shares: 256, Items: []KafkaItem{{Share: 255, View: 3, After: 1, Through: 9, Last: 4}}}).AppendBody(nil))
	f.Add((&KafkaRequest{Op: KafkaFetched, Shares: 1, Client: 6, Items: []KafkaItem{{After: 1, Through: 9, Lost: true}}}).AppendBody(nil))
	f.Add((&KafkaRequest{Op: KafkaPassed, AwaitsParent: true, Shares: 1, Serial: 4, Name: "a@b", Items: []KafkaItem{{Through: 9}}}).AppendBody(nil))
	for _, m := range []Message{
		&KafkaAnswer{Result: OK, Heir: &KafkaHeir{"billing", "m/", "a@b", 4, 1}, Items: []KafkaPlace{{OK, Place{1, 2, 0}, 4}}},
		&KafkaAnswer{Result: OK, Items: []KafkaPlace{{Gap, Place{1, 2, 3}, 4}}}, &KafkaHello{door, 5},
		&KafkaCatalog{Sum: 1, Doors: []KafkaDoor{door}, Topics: []KafkaTopic{{"meters", "meters/", 8}}},
	} {
		f.Add(Frame(m.Append(nil)).Body())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var m, again KafkaRequest
		if m.Decode(body) == nil && (again.Decode(m.AppendBody(nil)) != nil || !reflect.DeepEqual(m, again)) {
			t.Errorf("%+v became %+v", m, again)
		}
		type frame interface {
			Message
			Decode([]byte) error
		}
		for _, pair := range [][2]frame{{new(KafkaAnswer), new(KafkaAnswer)}, {new(KafkaHello), new(KafkaHello)}, {new(KafkaCatalog), new(KafkaCatalog)}} {
			if m, again := pair[0], pair[1]; m.Decode(body) == nil && (again.Decode(Frame(m.Append(nil)).Body()) != nil || !reflect.DeepEqual(m, again)) {
				t.Errorf("%+v became %+v", m, again)
			}
		}
	})
}
