package refusals

import (
	"fmt"
	"strings"
	"testing"
)

func TestABookKeepsEachCredentialsLatestDifferentRefusals(t *testing.T) {
	b := New(func(string, ...any) {})
	for _, topic := range strings.Fields("a b a c d e a") {
		b.Note("meter", Refusal{HTTPS, topic, strings.Repeat("x", 1000)})
	}
	var got string
	for _, e := range b.Of("meter") {
		if got += fmt.Sprint(e.Topic, e.Count, " "); len(e.Reason) != maxText {
			t.Errorf("a reason has %d bytes", len(e.Reason))
		}
	}
	if counts := b.Counts(); got != "a3 e1 d1 c1 " || counts[HTTPS] != 7 || len(b.Of("other")) > 0 {
		t.Errorf("it keeps %q, and counts %v", got, counts)
	}
}

func TestABookForgetsTheCredentialsThatWereRefusedLongestAgo(t *testing.T) {
	b := New(func(string, ...any) {})
	const all = 2*MaxCredentials + 5
	for i := range all {
		if b.Note(fmt.Sprint(i), Refusal{Door: TLS}); i%1000 == 0 {
			b.Note("steady", Refusal{Door: TLS})
		}
	}
	if kept := len(b.recent) + len(b.older); kept > MaxCredentials || len(b.Of("0")) > 0 || len(b.Of(fmt.Sprint(all-MaxCredentials/2+20))) != 1 {
		t.Errorf("it keeps %d credentials, or the wrong ones", kept)
	}
	if steady := b.Of("steady"); len(steady) != 1 || steady[0].Count != all/1000+1 {
		t.Errorf("one that is refused all along has %+v", steady)
	}
}
