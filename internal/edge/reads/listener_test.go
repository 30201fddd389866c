package reads

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A sleeper is a listener's gateway.
type sleeper struct{ news []wire.News }

func (s *sleeper) Tell(m wire.News) { s.news = append(s.news, m) }

func (s *sleeper) last() wire.News { return s.news[len(s.news)-1] }

// register registers a gateway that has read all that there is, and writes to "meters/".
func (w *world) register(reader uint64, prefix string) *sleeper {
	w.t.Helper()
	s := new(sleeper)
	w.core.Listen(w.now, &Registration{Reader: reader, After: w.head(), Lasts: time.Hour, Prefix: prefix, Stem: StemOf(prefix, []string{"meters/"})}, s)
	if len(s.news) == 0 {
		w.pass(2 * tick)
	}
	if len(s.news) != 1 || !s.last().Registered {
		w.t.Fatalf("a listener of %q is told %+v", prefix, s.news)
	}
	return s
}

func TestAStemIsTheWidestPrefixWithoutTheGatewaysWrites(t *testing.T) {
	for _, tc := range []struct{ followed, writes, stem string }{
		{"commands/7/", "meters/7/", "commands/"},
		{"acme/commands/7/", "acme/meters/7/", "acme/commands/"},
		{"site/7/in/", "site/7/out/", "site/7/in/"},
		{"commands/7", "meters/7/", "commands/7"},
		{"", "meters/7/", ""},
	} {
		if got := StemOf(tc.followed, []string{tc.writes}); got != tc.stem {
			t.Errorf("the stem of %q beside %q is %q", tc.followed, tc.writes, got)
		}
	}
}

func TestAFleetListensWithOneWatchAndOnlyTheRecipientIsWoken(t *testing.T) {
	w := newWorld(t)
	var fleet []*sleeper
	for i := range uint64(1000) {
		fleet = append(fleet, w.register(i, fmt.Sprintf("commands/%d/", i)))
	}
	w.write("commands/7/valve", 10)
	w.pass(3 * tick)
	for i, s := range fleet {
		if woken := s.last() == (wire.News{Result: wire.OK, Newest: w.head(), Seen: true, MayBeQuiet: true}); woken != (i == 7) {
			t.Errorf("listener %d is told %+v", i, s.news)
		}
	}
	if s := w.core.Stats(); s.Watched != 1 || s.Listeners != 1000 || s.Woken != 1 || s.Scans != 0 {
		t.Errorf("the core has %+v", s)
	}
}

func TestAListenerThatHasMissedARecordIsToldAtOnce(t *testing.T) {
	w := newWorld(t)
	w.write("commands/7/early", 10)
	w.pass(tick)
	w.register(1, "commands/1/")
	watchedFrom := w.head()
	w.write("commands/8/late", 10)
	w.pass(3 * tick)
	for prefix, want := range map[string]wire.News{
		"commands/7/": {Result: wire.OK, Newest: watchedFrom},
		"commands/8/": {Result: wire.OK, Newest: w.head(), Seen: true},
	} {
		s := new(sleeper)
		w.core.Listen(w.now, &Registration{Reader: 2, After: watchedFrom - 1, Lasts: time.Hour, Prefix: prefix, Stem: "commands/"}, s)
		if board := w.core.Board().Newest([]string{prefix}, nil); s.last() != want || board != want.Newest {
			t.Errorf("a listener of %q is told %+v, and a writer %d", prefix, s.news, board)
		}
	}
}

func TestAWakeUpThatMayBeLostIsRepeatedUntilTheGatewayRegistersAgain(t *testing.T) {
	w := newWorld(t)
	away, back := w.register(1, "commands/all/"), w.register(2, "commands/all/")
	w.write("commands/all/shed", 10)
	w.pass(2 * time.Second)
	w.register(2, "commands/all/")
	w.pass(6 * time.Minute)
	if len(away.news) != 8 || len(back.news) != 3 {
		t.Errorf("they are told %d and %d times", len(away.news), len(back.news))
	}
	if w.pass(time.Hour); w.core.Stats().Listeners != 0 {
		t.Errorf("%d listen beyond their time", w.core.Stats().Listeners)
	}
}

// Its gateway has had the record from another edge, and still relies on this one.
func TestAListenerThatHasMissedItsWakeUpIsWokenByTheNextRecord(t *testing.T) {
	for _, after := range []time.Duration{3 * time.Second, 10 * time.Second, time.Minute, 20 * time.Minute} {
		w := newWorld(t)
		s := w.register(1, "commands/1/")
		w.write("commands/1/valve", 10)
		for range 2 {
			w.pass(after)
			w.write("commands/1/valve", 10)
			if w.pass(time.Second); s.last().Newest != w.head() || s.last().Registered {
				t.Errorf("after %v it is last told %+v, and not of %d", after, s.last(), w.head())
			}
		}
	}
}

func TestAStemThatBringsMuchForFewIsWatchedInParts(t *testing.T) {
	w := newWorld(t)
	s := w.register(1, "video/1/")
	for range 2 * stemBytes / wire.MaxPayload {
		w.write("video/2/frame", wire.MaxPayload)
		w.pass(2 * tick)
	}
	if s.last().Result != wire.RetryLater {
		t.Fatalf("the listener is told %+v", s.news)
	}
	w.pass(linger + time.Second)
	s, fed := w.register(1, "video/1/"), w.fed
	w.write("video/2/frame", wire.MaxPayload)
	w.write("video/1/stop", 10)
	if w.pass(3 * tick); s.last().Newest != w.head() || w.fed-fed > 1000 {
		t.Errorf("the listener is told %+v, and the feed has brought %d bytes", s.news, w.fed-fed)
	}
}

func TestACredentialHasFewRegistrationsAndEachEnds(t *testing.T) {
	w := newWorld(t)
	for id := range uint32(3 * maxOwnListeners) {
		w.core.Listen(w.now, &Registration{ID: id, After: w.head(), Lasts: time.Minute, Prefix: "a/", Stem: "a/"}, new(sleeper))
	}
	if got := w.core.Stats().Listeners; got != maxOwnListeners {
		t.Errorf("it has %d", got)
	}
	if w.pass(2 * time.Minute); w.core.Stats().Listeners+w.core.Stats().Watched > 0 {
		t.Errorf("the core still has %+v", w.core.Stats())
	}
}

func TestANewEdgeTellsOnlyTheWritersWithEarlierCommandsToRead(t *testing.T) {
	w := newWorld(t)
	w.write("meters/1", 10)
	place, newest := w.head(), map[string]wire.Commit{}
	for i := range 200 {
		prefix := fmt.Sprintf("commands/%d/", i)
		if newest[prefix] = 0; i%2 == 0 {
			w.write(prefix+"valve", usualAnswer/20)
			newest[prefix] = w.head()
		}
	}
	w.pass(tick)
	needless := 0
	for range 100 {
		needless = 0
		for prefix, commit := range newest {
			told := w.core.Board().Newest([]string{prefix}, nil)
			if told != 0 && told < commit {
				t.Fatalf("%s has record %d, and is told of none above %d", prefix, commit, told)
			}
			needless += int(wire.Flag(commit == 0 && (told == 0 || told > place), 1))
		}
		w.pass(tick)
	}
	if s := w.core.Stats(); needless > 0 || s.Readers > 0 || s.HeldBytes > 0 || s.Scans > 20 {
		t.Errorf("%d gateways without commands are told to read, and the core has %+v", needless, s)
	}
}

func TestAGatewayThatIsNotRegisteredHereCollectsWithoutAScan(t *testing.T) {
	w := newWorld(t)
	for i := range uint64(fleetUsers) {
		w.register(i, fmt.Sprintf("commands/%d/", i))
	}
	after, want := w.head(), []wire.Commit{}
	for _, topic := range []string{"commands/x/a", "commands/xy/a", "commands/x/b/c", "commands/y/a", "commands/x/a"} {
		if w.write(topic, 10); topic[:11] == "commands/x/" {
			want = append(want, w.head())
		}
	}
	w.pass(2 * linger)
	for _, commit := range append(want, 0) {
		l := new(listener)
		w.core.Ask(w.now, NewClient(l), &Request{Once: true, Fetch: wire.Fetch{ID: 1, After: after, Limit: 1, Prefix: []byte("commands/x/")}})
		w.pass(3 * tick)
		if got := l.records(); len(l.answers) != 1 || (len(got) == 0) != (commit == 0) || commit != 0 && got[0].Commit != commit {
			t.Fatalf("after %d it got %+v, want record %d", after, got, commit)
		}
		after = l.answers[0].Through
		w.core.Taken(w.now, l.answers[0])
	}
	if s := w.core.Stats(); s.Scans != 0 {
		t.Errorf("that took %d scans", s.Scans)
	}
}

func TestAReliableRegistrationStandsForAsManyRepliesAsARequestMayHave(t *testing.T) {
	w, s := newWorld(t), new(sleeper)
	w.core.Listen(w.now, &Registration{After: w.head(), Lasts: time.Hour, Prefix: "commands/7/", Stem: "commands/", Reliable: true}, s)
	w.pass(2 * tick)
	for replies := 2; replies <= seal.MaxReplies; replies++ {
		w.write("commands/7/valve", 10)
		if w.pass(3 * tick); s.last() != (wire.News{Result: wire.OK, Newest: w.head(), Seen: true, Registered: replies < seal.MaxReplies}) {
			t.Fatalf("it is told %+v", s.news)
		}
	}
	w.write("commands/7/valve", 10)
	if w.pass(2 * wakeGaps[0]); len(s.news) != seal.MaxReplies || w.core.Stats().Listeners != 0 {
		t.Errorf("it is told %+v", s.news)
	}
}

func TestAQuietRegistrationIsAnsweredOnlyByAWakeUp(t *testing.T) {
	w := newWorld(t)
	w.register(1, "commands/1/")
	w.write("commands/1/valve", 10)
	w.pass(3 * tick)
	current, behind := new(sleeper), new(sleeper)
	for i, s := range []*sleeper{current, behind} {
		w.core.Listen(w.now, &Registration{ID: uint32(i), After: w.head() - wire.Commit(i), Lasts: time.Hour, Prefix: "commands/1/", Stem: "commands/", Quiet: true}, s)
	}
	w.pass(2 * time.Second)
	if len(current.news) != 0 || len(behind.news) != 2 || !behind.news[0].MayBeQuiet || behind.news[1].MayBeQuiet {
		t.Errorf("they are told %+v and %+v", current.news, behind.news)
	}
	w.write("commands/1/valve", 10)
	if w.pass(3 * tick); len(current.news) != 1 || current.last().Newest != w.head() {
		t.Errorf("of the next command it is told %+v", current.news)
	}
}
