package refusals

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"
)

func TestABookKeepsEachCredentialsLatestDifferentRefusals(t *testing.T) {
	b := New(func(string, ...any) {})
	for _, topic := range strings.Fields("a b a c d e a") {
		b.Note("meter", netip.Addr{}, Refusal{HTTPS, topic, strings.Repeat("x", 1000)})
	}
	var got string
	for _, e := range b.Of("meter").Refusals {
		if got += fmt.Sprint(e.Topic, e.Count, " "); len(e.Reason) != maxText {
			t.Errorf("a reason has %d bytes", len(e.Reason))
		}
	}
	if counts := b.Counts(); got != "a3 e1 d1 c1 " || counts[HTTPS] != 7 || len(b.Of("other").Refusals) > 0 {
		t.Errorf("it keeps %q, and counts %v", got, counts)
	}
}

func TestABookForgetsTheCredentialsThatWereRefusedLongestAgo(t *testing.T) {
	b := New(func(string, ...any) {})
	const all = 2*MaxCredentials + 5
	for i := range all {
		if b.Note(fmt.Sprint(i), netip.Addr{}, Refusal{Door: TLS}); i%1000 == 0 {
			b.Note("steady", netip.Addr{}, Refusal{Door: TLS})
		}
	}
	if kept := len(b.refused.recent) + len(b.refused.older); kept > MaxCredentials || len(b.Of("0").Refusals) > 0 || len(b.Of(fmt.Sprint(all-MaxCredentials/2+20)).Refusals) != 1 {
		t.Errorf("it keeps %d credentials, or the wrong ones", kept)
	}
	if steady := b.Of("steady").Refusals; len(steady) != 1 || steady[0].Count != all/1000+1 {
		t.Errorf("one that is refused all along has %+v", steady)
	}
}

func TestARankingCountsTwoHoursAndSaysWhereItHasForgotten(t *testing.T) {
	start := time.Date(2030, 1, 1, 0, 30, 0, 0, time.UTC)
	l := newLedger(start)
	add := func(name string, count int, after time.Duration) {
		for i := range count {
			l.add(name, netip.Addr{}, Refusal{Reason: fmt.Sprint(i)}, start.Add(after))
		}
	}
	expect := func(after time.Duration, want string, partial bool) {
		t.Helper()
		r, got := l.rank(start.Add(after)), ""
		for _, c := range r.Credentials[:min(3, len(r.Credentials))] {
			got += fmt.Sprint(c.Name, c.Count, " ")
		}
		if got != want || r.Partial != partial || len(r.Credentials) > MaxRanked {
			t.Errorf("after %v it ranks %q of %d, since %v", after, got, len(r.Credentials), r.Since)
		}
	}
	add("old", 50, 0)
	add("steady", 9, 0)
	add("steady", 7, time.Hour)
	expect(time.Hour, "old50 steady16 ", true)
	add("steady", 1, 2*time.Hour)
	add("new", 10, 2*time.Hour)
	expect(2*time.Hour, "new10 steady8 ", false)
	for i := range MaxCredentials {
		if add(fmt.Sprint("x", i, ":"), 1, 2*time.Hour); i == MaxCredentials/2 {
			add("new", 1, 2*time.Hour)
		}
	}
	if _, since := l.of("steady"); !since.Equal(start.Add(2 * time.Hour)) {
		t.Errorf("it claims to remember since %v", since)
	}
	expect(2*time.Hour, "new11 x16381:1 x16382:1 ", true)
}
