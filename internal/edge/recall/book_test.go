package recall

import (
	"net/netip"
	"os"
	"reflect"
	"testing"
	"testing/synctest"
	"time"
)

func endsAt(port uint16) Ends {
	return Ends{netip.MustParseAddrPort("127.0.0.1:7400"), netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), port)}
}

func (b *Book) mustSave(t *testing.T) {
	t.Helper()
	if err := b.save(100); err != nil {
		t.Fatal(err)
	}
}

func expectFormer(t *testing.T, dir string, want ...Listener) {
	t.Helper()
	if got, err := NewBook(dir).Former(100); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("the next run finds %v, and not %v: %v", got, want, err)
	}
}

func TestTheNextRunFindsTheListenersThatStillWait(t *testing.T) {
	dir := t.TempDir()
	b := NewBook(dir)
	b.Connected(endsAt(1))
	b.Connected(endsAt(2))
	b.Registered(Listener{Ends: endsAt(3), Dismissal: []byte("old")}, 200)
	b.mustSave(t)
	b.Closed(endsAt(1))
	b.Registered(Listener{Ends: endsAt(3), Dismissal: []byte("new")}, 200)
	b.Registered(Listener{Ends: endsAt(4), Dismissal: []byte("end")}, 100)
	b.mustSave(t)
	expectFormer(t, dir, Listener{Ends: endsAt(2), Dismissal: []byte{}}, Listener{Ends: endsAt(3), Dismissal: []byte("new")})
}

func TestListenersAreKeptUntilARunHasRecalledThem(t *testing.T) {
	dir := t.TempDir()
	first, second := NewBook(dir), NewBook(dir)
	first.Connected(endsAt(1))
	first.mustSave(t)
	second.Connected(endsAt(2))
	second.mustSave(t)
	expectFormer(t, dir, Listener{Ends: endsAt(1), Dismissal: []byte{}}, Listener{Ends: endsAt(2), Dismissal: []byte{}})
	second.recalled.Store(true)
	second.mustSave(t)
	expectFormer(t, dir, Listener{Ends: endsAt(2), Dismissal: []byte{}})
}

func TestDamageCostsOnlyItsOwnRecord(t *testing.T) {
	dir := t.TempDir()
	var data []byte
	for port := range uint16(3) {
		data = appendRecord(data, 1, 200, Listener{Ends: endsAt(port)})
	}
	data[clientAt] ^= 1
	if err := os.WriteFile(NewBook(dir).path, data[:len(data)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	expectFormer(t, dir, Listener{Ends: endsAt(1), Dismissal: []byte{}})
}

func TestTheFileDoesNotGrowWithListenersThatComeAndGo(t *testing.T) {
	b := NewBook(t.TempDir())
	for range 10 {
		for port := range uint16(20_000) {
			b.Connected(endsAt(port))
			b.Closed(endsAt(port))
		}
		b.mustSave(t)
		if info, err := os.Stat(b.path); err != nil || info.Size() > leastGrowth {
			t.Fatalf("the file is %+v: %v", info, err)
		}
	}
}

func TestARegistrationThatMayHaveOvertakenTheLastIsRecalledToo(t *testing.T) {
	dir := t.TempDir()
	b := NewBook(dir)
	all := []Listener{
		{Ends: endsAt(1), Dismissal: []byte("1st"), Rivalled: true},
		{Ends: endsAt(1), Dismissal: []byte("2nd")},
		{Ends: endsAt(1), Dismissal: []byte("3rd"), Rivalled: true},
		{Ends: endsAt(1), Dismissal: []byte("4th"), Rivalled: true},
	}
	for i, l := range all {
		b.Registered(l, 200+uint32(i))
	}
	b.mustSave(t)
	expectFormer(t, dir, all[1:]...)
}

func TestARecallGoesOnUntilEachListenerHasReturnedOrWouldHaveChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		first, second := NewBook(dir), NewBook(dir)
		const away, returns, ends = 1, 2, 3
		for port, until := range map[uint16]uint32{away: 10_000, returns: 10_000, ends: 400} {
			first.Registered(Listener{Ends: endsAt(port), Dismissal: []byte("old")}, until)
		}
		first.mustSave(t)
		began, last := time.Now(), map[Ends]time.Duration{}
		send := func(l Listener) {
			now := time.Since(began)
			if gap := now - last[l.Ends]; gap > max(now/3, 6*time.Second) {
				t.Errorf("after %v, a listener has not been recalled for %v", now, gap)
			}
			if last[l.Ends] = now; l.Ends == endsAt(returns) && now > time.Minute {
				second.Registered(Listener{Ends: l.Ends, Dismissal: []byte("new")}, 10_000)
				second.mustSave(t)
			}
		}
		second.Recall(t.Context(), func() uint32 { return 100 + uint32(time.Since(began).Seconds()) }, Ways{Send: send}, func(int, error) {})
		for port, until := range map[uint16]time.Duration{away: 35 * time.Minute, returns: 70 * time.Second, ends: 260 * time.Second} {
			if got := last[endsAt(port)]; got < until*4/5 || got > until*6/5 {
				t.Errorf("listener %d is last recalled after %v, and not about %v", port, got, until)
			}
		}
		second.mustSave(t)
		expectFormer(t, dir, Listener{Ends: endsAt(returns), Dismissal: []byte("new")})
	})
}
