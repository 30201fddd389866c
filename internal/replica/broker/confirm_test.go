package broker

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// twins are two brokers that are given the same commands. The quick one gets advances as edges send them. The other gets them with a filter that means
// the same and is not the position's, and is restarted before each entry. So it takes no short way, and has nothing at hand that only saves time.
type twins struct {
	*rand.Rand
	t            *testing.T
	quick, plain *primary
	names        []string
	records      []wire.Handing
	commands     int
}

// commit pads the shorter entry, so that the logs are equally long.
func (w *twins) commit(quick, plain []byte) (answers []byte) {
	pad := func(commands []byte, size int) []byte {
		return (&wire.Command{Kind: wire.KindBarrier, Body: make([]byte, size)}).Append(slices.Clip(commands))
	}
	if screened, appraised := w.quick.Screen(quick), w.plain.Appraise(plain, 0); !slices.EqualFunc(screened, appraised, func(a, b Appraisal) bool { return (a.Use == NoUse) == (b.Use == NoUse) }) {
		w.t.Fatalf("after op %d they are screened as %+v, and appraised as %+v", w.quick.head.Op, screened, appraised)
	}
	restart(w.t, w.plain.Broker)
	for i, r := range w.records {
		topic := []byte("commands/" + w.names[i%len(w.names)] + "/shed")
		if gone := w.quick.topicLog.MayBeGone(topic, r.Commit); gone != w.plain.topicLog.MayBeGone(topic, r.Commit) {
			w.t.Fatalf("after op %d, record %d of %s may be gone: %v", w.quick.head.Op, r.Commit, topic, gone)
		}
	}
	w.quick.now += 100 * time.Millisecond
	w.plain.now = w.quick.now
	answers = w.quick.commitEntry(pad(quick, max(0, len(plain)-len(quick)))).Answers
	if want := w.plain.commitEntry(pad(plain, max(0, len(quick)-len(plain)))).Answers; !bytes.Equal(answers, want) {
		w.t.Fatalf("op %d is answered\n%x, want\n%x", w.quick.head.Op, answers, want)
	}
	requireSameState(w.t, w.quick.Broker, w.plain.Broker)
	return answers
}

func (w *twins) both(commands []byte) []byte { return w.commit(commands, commands) }

func (w *twins) from(gateway string, p *wire.Position) *wire.Command {
	c := command(gateway, wire.KindPosition, p.Append(nil))
	c.Gateway, c.Heard = true, w.quick.heard()
	return c
}

// open makes the usual position of a gateway, one that it shares a prefix with others in, or that of an MQTT subscription.
func (w *twins) open(gateway string, kind int) []byte {
	p := wire.Position{Op: wire.PositionOpen, Name: []byte("own"), Prefix: []byte("commands/" + gateway + "/"), Made: wire.MadeWhenever}
	switch kind {
	case 1:
		p.Name, p.Prefix = []byte("all"), []byte("commands/")
	case 2:
		p.Filter = append(slices.Clip(p.Prefix), '+')
		p.Name = []byte(wire.MQTTSharedPosition(string(p.Filter)))
	}
	return w.from(gateway, &p).Append(nil)
}

func (w *twins) send() {
	first := w.quick.head.Last + 1
	w.commands++
	w.both(w.quick.partsFor(w.t, fmt.Sprint(w.commands), w.names, 10))
	for i, name := range w.names {
		w.records = append(w.records, wire.Handing{Commit: first + wire.Commit(i), Reader: wire.ReaderOf(wire.KeyOf(name))})
	}
}

func (w *twins) handOver() {
	var list wire.HandOver
	for range len(w.names) {
		r := w.records[len(w.records)-1-w.IntN(min(len(w.records), 3*len(w.names)))]
		r.Reader += uint64(wire.Flag(w.IntN(20) == 0, 1))
		list = list.Add(r)
	}
	w.both((&wire.Command{Kind: wire.KindHandOver, Body: list}).Append(nil))
}

// advance moves some positions. Each way to be unusual is rare, so that it often comes alone.
func (w *twins) advance() {
	var quick, plain []byte
	head := w.quick.head.Last
	for _, c := range w.quick.Consumers()() {
		if w.IntN(3) > 0 {
			continue
		}
		p := wire.Position{Op: wire.PositionAdvance, Commit: head, Name: []byte(c.Name), Prefix: []byte(c.Prefix), Filter: []byte(c.Filter), Made: c.Made}
		heard, denied := head, uint16(0)
		for _, differ := range []func(){
			func() { p.Commit -= wire.Commit(w.IntN(int(min(head, 300)))) }, func() { p.Commit = head + 1000 }, func() { p.Commit = c.Position },
			func() { heard = c.Made - 1 }, func() { denied = 1 },
			func() { p.Untold = true }, func() { p.Unsubscribed = c.Filter != "" }, func() { p.Optional = true }, func() { p.Accepted = head },
			func() { p.Unhanded = wire.Unhanded{{After: head / 2, Through: head}} },
		} {
			if w.IntN(12) == 0 {
				differ()
			}
		}
		if w.IntN(4) > 0 {
			p.View = w.quick.lineage.Views().At(p.Commit).ID
		}
		brief := p.MayBeBrief() && w.IntN(2) == 0
		switch n := w.IntN(12); {
		case !brief && n == 0:
			p.Made--
		case !brief && n == 1 && c.Filter == "":
			p.Prefix = []byte("other/")
		}
		p.ID = p.Check()
		cmd := w.from(c.Owner, &p)
		if cmd.Heard, cmd.Denied = heard, denied; brief {
			cmd.PackAdvance(&p, nil)
		}
		quick = cmd.Append(quick)
		if p.Filter = nil; c.Filter == "" {
			p.Filter = append(slices.Clip(p.Prefix), '#')
		}
		cmd.Packed, cmd.Body = false, wire.Frame(p.Append(nil)).Body()
		plain = cmd.Append(plain)
	}
	w.commit(quick, plain)
}

func (w *twins) status(id int) (a wire.FleetAnswer) {
	c := command("room", wire.KindFleet, (&wire.FleetRequest{Op: wire.FleetStatus, ID: fmt.Append(nil, id)}).Append(nil))
	c.Heard = w.quick.heard()
	frame, _, _ := wire.NextAnswer(w.both(c.Append(nil)))
	if err := a.Decode(frame.Body()); err != nil {
		w.t.Fatal(err)
	}
	return a
}

func (w *twins) disturb() {
	name := w.names[w.IntN(len(w.names))]
	switch w.IntN(7) {
	case 0:
		w.both(w.quick.operatorNow(AppendDropTopics(nil, "commands/"+name[:7], true)))
	case 1:
		w.both(w.quick.operatorNow(AppendConfigure(nil, Limits{MaxAge: time.Duration(w.IntN(2)) * 300 * time.Millisecond}, FieldMaxAge)))
	case 2:
		w.both(w.quick.operatorNow(AppendRevoke(nil, name, 1)))
	case 3:
		w.quick.head.Last += 100
		w.plain.head.Last += 100
		w.both(nil)
	case 4:
		w.both(w.quick.operatorNow(AppendDropConsumer(nil, "own", name)))
		w.both(w.open(name, 0))
	default:
		w.both(w.open(name, 1+w.IntN(2)))
	}
}

func TestTheShortWaysOfABroadcastGiveTheResultsOfTheLongOnes(t *testing.T) {
	var total [wire.FateCount]uint32
	for seed := range uint64(4) {
		limits := DefaultLimits()
		limits.KeepBytes = int64(seed%2) << 30
		w := &twins{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, names: meterNames(40)}
		w.quick, w.plain = newSizedPrimary(wire.LatestFormat, limits, Growth{}), newSizedPrimary(wire.LatestFormat, limits, Growth{})
		var opens []byte
		for _, name := range w.names {
			opens = append(opens, w.open(name, 0)...)
		}
		w.both(opens)
		for w.send(); w.quick.head.Op < 250; {
			[]func(){w.send, w.handOver, w.handOver, w.advance, w.advance, w.disturb, func() { w.status(w.commands) }}[w.IntN(7)]()
		}
		for id := range w.commands {
			for fate, count := range w.status(id + 1).Counts {
				total[fate] += count
			}
		}
	}
	if min(total[wire.FateDelivered], total[wire.FateMayHaveHad], total[wire.FateMissed]) < 100 {
		t.Errorf("the fates were only %v", total)
	}
}

func TestABroadcastAllocatesNothingForEachRecipient(t *testing.T) {
	const recipients = 1000
	p, names := newSizedPrimary(wire.LatestFormat, DefaultLimits(), Growth{}), meterNames(recipients)
	w := &twins{quick: p}
	for _, name := range names {
		p.issue(name, 1, "commands/"+name+"/")
		p.commitEntry(w.open(name, 0))
	}
	var entries [][]byte
	positions, first := p.Consumers()(), p.head.Last+1
	for round := range 2 { // AllocsPerRun leaves out the first
		var list wire.HandOver
		for i, name := range names {
			list = list.Add(wire.Handing{Commit: first + wire.Commit(i), Reader: wire.ReaderOf(wire.KeyOf(name))})
		}
		commands := (&wire.Command{Kind: wire.KindHandOver, Body: list}).Append(p.partsFor(t, fmt.Sprint(round), names, 10))
		for _, c := range positions {
			cmd := wire.Command{Kind: wire.KindPosition, Gateway: true, Heard: first, Name: []byte(c.Owner)}
			cmd.PackAdvance(&wire.Position{Commit: first + recipients, Name: []byte(c.Name), Prefix: []byte(c.Prefix), Made: c.Made}, nil)
			commands = cmd.Append(commands)
		}
		entries, first = append(entries, commands), first+wire.Commit(numbersOf(commands))
	}
	// A topic with a second record takes one, to note the gap between them.
	if allocations := testing.AllocsPerRun(1, func() {
		p.Screen(entries[0])
		p.commitEntry(entries[0])
		entries = entries[1:]
	}); allocations > recipients*3/2 || p.fates.Awaits() || p.positionOf("own").Position < first-2*recipients {
		t.Errorf("%v allocations for %d recipients, or they have not all confirmed", allocations, recipients)
	}
}
