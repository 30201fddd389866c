package broker

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/commanding"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// partsFor returns the commands that send a fleet command.
func (p *primary) partsFor(t *testing.T, id string, names []string, payloadBytes int) (commands []byte) {
	plan, err := commanding.NewPlan(id, "commands/{name}/shed", names, bytes.Repeat([]byte("x"), payloadBytes), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, part := range plan.Parts {
		c := command("room", wire.KindFleet, (&wire.FleetRequest{Op: wire.FleetSend, ID: plan.ID, Part: part}).Append(nil))
		c.Heard = p.heard()
		commands = c.Append(commands)
	}
	return commands
}

func meterNames(count int) (names []string) {
	for i := range count {
		names = append(names, meterName(i))
	}
	return names
}

func feedOf(after wire.Commit, maxBytes uint32, runs bool, watched ...string) *logread.Query {
	q := &logread.Query{Fetch: wire.Fetch{After: after, MaxBytes: maxBytes}, Set: new(prefixes.Set), Runs: runs}
	for _, prefix := range watched {
		q.Set.Put(prefix, struct{}{})
	}
	return q
}

// followFeeds serves some feeds together until all have reached the head. It returns the records of each, and how many bytes brought them.
func (p *primary) followFeeds(t *testing.T, feeds ...*logread.Query) (records [][]byte, sent []int) {
	records, sent = make([][]byte, len(feeds)), make([]int, len(feeds))
	for more := true; more; {
		if err := p.NewReader(&p.log).Serve(feeds...); err != nil {
			t.Fatal(err)
		}
		more = false
		for i, q := range feeds {
			expanded, err := wire.ExpandRuns(q.Answer.Data)
			if err != nil || q.Answer.Result != wire.OK {
				t.Fatalf("a feed was answered %v: %v", q.Answer.Result, err)
			}
			records[i], sent[i], more = append(records[i], expanded...), sent[i]+len(q.Answer.Data), more || q.Answer.Through < q.Answer.Head
			q.GoOn()
		}
	}
	return records, sent
}

func TestAFeedsRunsExpandToTheRecordsThatItWouldHaveHad(t *testing.T) {
	random, p := rand.New(rand.NewPCG(1, 2)), newSizedPrimary(wire.LatestFormat, DefaultLimits(), Growth{})
	for i := range 12 {
		names := meterNames(1 + random.IntN(3000>>(i%3*5)))
		random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		p.commitEntry(append(p.partsFor(t, fmt.Sprint("a", i), names, random.IntN(600)), p.partsFor(t, fmt.Sprint("b", i), []string{"m", "mm", "mmm"}, 0)...))
	}
	for range 20 {
		var feeds []*logread.Query
		for _, watched := range [][]string{{"commands/"}, {"commands/meter-"}, {"commands/meter-1", "commands/mm"}, {"other/"}} {
			after, limit := 1+wire.Commit(random.IntN(int(p.head.Last))), uint32(2000<<random.IntN(10))
			feeds = append(feeds, feedOf(after, limit, true, watched...), feedOf(after, limit, false, watched...))
		}
		records, _ := p.followFeeds(t, feeds...)
		for i := 0; i < len(feeds); i += 2 {
			if !bytes.Equal(records[i], records[i+1]) {
				t.Fatalf("feed %d has %d bytes of records with runs, and %d or others without", i/2, len(records[i]), len(records[i+1]))
			}
		}
	}
	if _, sent := p.followFeeds(t, feedOf(1, 0, true, "commands/"), feedOf(1, 0, false, "commands/")); sent[1] == 0 || sent[0] > sent[1]/20 {
		t.Errorf("the feed took %d bytes with runs, and %d without", sent[0], sent[1])
	}
}
