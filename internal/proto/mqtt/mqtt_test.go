package mqtt

import (
	"encoding/hex"
	"strings"
	"testing"
)

func unhex(text string) []byte {
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		panic(err)
	}
	return data
}

var packets = []struct {
	name    string
	version Version
	bytes   string
	want    Reason
}{
	{"connect", 0, "10 0d 0004 4d515454 04 02 003c 0001 61", Success},
	{"connect with properties", 0, "10 16 0004 4d515454 05 00 003c 08 11 00000100 21 0014 0001 61", Success},
	{"connect of MQTT 3.1", 0, "10 0f 0006 4d5149736470 03 02 003c 0001 61", BadVersion},
	{"connect with the reserved flag", 0, "10 0d 0004 4d515454 04 03 003c 0001 61", Malformed},
	{"connect whose identifier claims too much", 0, "10 0d 0004 4d515454 04 02 003c ffff 61", Malformed},
	{"connect with a receive maximum of 0", 0, "10 11 0004 4d515454 05 00 003c 03 21 0000 0001 61", Malformed},
	{"publish", V311, "34 07 0001 61 0005 6869", Success},
	{"publish with id 0", V311, "32 05 0001 61 0000", Malformed},
	{"publish at QoS 3", V311, "36 05 0001 61 0001", Malformed},
	{"publish whose topic is not UTF-8", V311, "30 03 0001 ff", Malformed},
	{"publish whose properties claim too much", V5, "30 07 0001 61 ffffff7f", Malformed},
	{"publish with an unknown property", V5, "30 06 0001 61 02 7f 00", Malformed},
	{"release", V5, "62 04 0005 00 00", Success},
	{"release without its flags", V311, "60 02 0005", Malformed},
	{"release with a reason in 3.1.1", V311, "62 03 0005 00", Malformed},
	{"subscribe", V5, "82 07 0001 00 0001 23 2d", Success},
	{"subscribe to nothing", V311, "82 02 0001", Malformed},
	{"subscribe with options of 5 in 3.1.1", V311, "82 06 0001 0001 23 05", Malformed},
	{"ping with a body", V311, "c0 01 00", Malformed},
	{"a server's packet", V311, "20 02 0000", ProtocolError},
}

func TestPacketsAreTakenOrRefusedWithTheirReason(t *testing.T) {
	for _, c := range packets {
		data, got := unhex(c.bytes), Success
		if size, err := Size(data, 1000); size != len(data) || err != nil {
			t.Errorf("%s has size %d of %d: %v", c.name, size, len(data), err)
		}
		if err := new(Packet).Decode(data, c.version); err != nil {
			got = err.Reason
		}
		if got != c.want {
			t.Errorf("%s gives %#x, not %#x", c.name, got, c.want)
		}
	}
}

func TestALengthIsJudgedBeforeItsBytesCome(t *testing.T) {
	for header, want := range map[string]Reason{"30 ffffff7f": TooLarge, "30 ffffffff": Malformed, "30 ffff": Success, "30": Success} {
		size, err := Size(unhex(header), 1<<20)
		if size != 0 || (err == nil) != (want == Success) || err != nil && err.Reason != want {
			t.Errorf("%s gives %d and %v", header, size, err)
		}
	}
}

func TestFilters(t *testing.T) {
	for _, c := range []struct{ filter, prefix, matches, misses string }{
		{"a/b", "a/b", "a/b", "a/bc a/b/ a"},
		{"a/#", "a/", "a a/ a/b/c", "ab b/a"},
		{"a/+/c", "a/", "a/b/c a//c", "a/c a/b/c/d a/b"},
		{"a/+", "a/", "a/ a/b", "a a/b/c"},
		{"#", "", "a / a/$", "$SYS/a"},
		{"+/+", "", "/a a/b", "a $a/b"},
		{"$a/#", "$a/", "$a/b", "a/b"},
	} {
		if prefix, valid := Prefix(c.filter); !valid || prefix != c.prefix {
			t.Errorf("%s has the prefix %q, and is valid: %t", c.filter, prefix, valid)
		}
		for want, topics := range map[bool]string{true: c.matches, false: c.misses} {
			for topic := range strings.FieldsSeq(topics) {
				if Matches(c.filter, []byte(topic)) != want {
					t.Errorf("%s matches %s: %t", c.filter, topic, !want)
				}
			}
		}
	}
	for _, filter := range []string{"", "a#", "a/#/b", "a/b+", "++"} {
		if _, valid := Prefix(filter); valid {
			t.Errorf("%q is taken for a filter", filter)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, c := range packets {
		f.Add(unhex(c.bytes), c.version == V5)
	}
	f.Fuzz(func(t *testing.T, data []byte, five bool) {
		size, err := Size(data, 1<<16)
		if err != nil || size == 0 || size > len(data) {
			return
		}
		var p Packet
		if p.Decode(data[:size], map[bool]Version{false: V311, true: V5}[five]) != nil {
			return
		}
		taken := len(p.Client) + len(p.User) + len(p.Topic) + len(p.Payload)
		for _, filter := range p.Filters {
			taken += len(filter.Text)
			if prefix, valid := Prefix(string(filter.Text)); valid && Matches(string(filter.Text), data) && !strings.HasPrefix(string(data)+"/", prefix) {
				t.Errorf("%q matches %q, which does not begin with %q", filter.Text, data, prefix)
			}
		}
		if taken > size || p.QoS > 2 || p.QoS > 0 && p.ID == 0 {
			t.Errorf("%x gives %+v", data[:size], p)
		}
	})
}
