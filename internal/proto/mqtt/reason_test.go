package mqtt

import (
	"bytes"
	"testing"
)

func TestNoPacketHasAReasonThatTheStandardForbidsInIt(t *testing.T) {
	w := Writer{Version: V5}
	ack := func(t Type) func(Reason) []byte {
		return func(r Reason) []byte { return w.Ack(nil, t, 1, &Error{Reason: r}) }
	}
	subAck := func(t Type) func(Reason) []byte {
		return func(r Reason) []byte { return w.SubAck(nil, t, 1, []Reason{r}, "") }
	}
	for name, c := range map[string]struct {
		write    func(Reason) []byte
		at       int
		refusals string
	}{
		"CONNACK":    {func(r Reason) []byte { return w.Refuse(nil, &Error{Reason: r}) }, 3, "80 81 82 83 84 85 86 87 88 89 8a 8c 90 95 97 99 9a 9b 9c 9d 9f"},
		"PUBACK":     {ack(PubAck), 4, "80 83 87 90 91 97 99"},
		"PUBREC":     {ack(PubRec), 4, "80 83 87 90 91 97 99"},
		"PUBCOMP":    {ack(PubComp), 4, "92"},
		"SUBACK":     {subAck(SubAck), 5, "80 83 87 8f 91 97 9e a1 a2"},
		"UNSUBACK":   {subAck(UnsubAck), 5, "80 83 87 8f 91"},
		"DISCONNECT": {func(r Reason) []byte { return w.Disconnect(nil, &Error{Reason: r}) }, 2, "80 81 82 83 87 89 8b 8d 8e 8f 90 93 94 95 96 97 98 99 9a 9b 9c 9d 9e 9f a0 a1 a2"},
	} {
		for r := Reason(0x80); r != 0; r++ {
			if sent := c.write(r); (len(sent) > 0 || name != "CONNACK" && name != "DISCONNECT") && bytes.IndexByte(unhex(c.refusals), sent[c.at]) < 0 {
				t.Errorf("for %#x a %s has %#x", r, name, sent[c.at])
				break
			}
		}
	}
}

func TestAClientThatShouldTryAgainGetsNoConnAck(t *testing.T) {
	for _, version := range []Version{V5, V311} {
		for reason, final := range map[Reason]bool{ShuttingDown: false, Unavailable: false, Busy: false, TakenOver: false, NotAuthorized: true, OverQuota: true} {
			if got := (&Writer{Version: version}).Refuse(nil, &Error{Reason: reason}); len(got) > 0 != final {
				t.Errorf("for %#x version %d gets %x", reason, version, got)
			}
		}
	}
}

func TestAClientThatShouldComeBackGetsNoDisconnect(t *testing.T) {
	for reason, final := range map[Reason]bool{ShuttingDown: false, Unavailable: false, Busy: false, Silent: false, TakenOver: true, NotAuthorized: true, OverQuota: true} {
		if got := (&Writer{Version: V5}).Disconnect(nil, &Error{Reason: reason}); len(got) > 0 != final {
			t.Errorf("for %#x it gets %x", reason, got)
		}
	}
}

func TestAReasonStringIsEscaped(t *testing.T) {
	if got := (&Writer{Version: V5}).Disconnect(nil, Errorf(BadTopic, "a\x00\xff\ufeff")); !bytes.HasSuffix(got, []byte("a%00%FF%EF%BB%BF")) {
		t.Errorf("the packet is %q", got)
	}
}
