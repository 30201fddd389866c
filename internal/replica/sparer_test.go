package replica

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

const sparingBudget, sparingLimit = 8 << 20, 1 << 20

// A sparingRig has an offline meter, a consumer that has stopped, and a stopped auditor of the commands.
type sparingRig struct {
	*link
	t       *testing.T
	meter   follower
	request wire.RequestNum
}

func newSparingRig(t *testing.T, positioned bool) *sparingRig {
	l, _ := stoppedConsumer(t, sparingBudget, sparingBudget*5/4)
	r := &sparingRig{link: l, t: t, meter: follower{name: "meter-7", prefix: "commands/7", gateway: true}}
	l.issue(r.meter)
	expect(t, "the auditor opens", follower{name: "auditor", prefix: "commands/7"}.do(l, wire.PositionOpen, 0), wire.OK)
	if positioned {
		expect(t, "the meter opens", r.meter.do(l, wire.PositionOpen, 0), wire.OK)
	}
	return r
}

func (r *sparingRig) limit(limits broker.Limits) {
	expect(r.t, "the limit", r.operate(broker.AppendConfigure(nil, limits, broker.FieldMaxBytes|broker.FieldMaxAge)), nil)
}

// store returns the record's commit number.
func (r *sparingRig) store(topic string, size int) wire.Commit {
	r.request++
	expect(r.t, "a write to "+topic, r.outcome(r.settle(submitOf("writer", r.request, size, topic))), wire.Applied)
	defer r.pass(2 * TickInterval)
	return r.node.Status().Number
}

func (r *sparingRig) flood(topic string, bytes int) {
	for range bytes / 8000 {
		r.store(topic, 8000)
	}
	r.pass(2 * time.Second)
}

// retains reports whether a read from the oldest record begins at or before a commit number.
func (r *sparingRig) retains(topic string, commit wire.Commit) bool {
	reader := r.connect(r.node)
	reader.frame((&wire.Fetch{Prefix: []byte(topic), MaxBytes: 1}).Append(nil))
	r.pass(2 * TickInterval)
	expect(r.t, "the read", reader.records[0].Result, wire.OK)
	var first wire.Record
	_, err := first.NextStamped(reader.records[0].Data)
	return err == nil && first.Commit <= commit
}

func (r *sparingRig) expectWithinLimit() {
	r.t.Helper()
	if retained := r.node.applied.keeping.Behind(0); retained > sparingLimit+sparingLimit/16 {
		r.t.Fatalf("%d bytes are retained", retained)
	}
}

func TestASizeLimitSparesAGatewaysUnreadCommand(t *testing.T) {
	for _, positioned := range []bool{false, true} {
		r := newSparingRig(t, positioned)
		r.limit(broker.Limits{MaxBytes: sparingLimit})
		r.pass(time.Second)
		command := r.store("commands/7", 3000)
		r.pass(time.Second) // so that it is all of its stretch of the log
		reading := r.store("t/1", 100)
		r.flood("t/1", 2*sparingLimit)
		r.restartAll()
		r.pass(settleTime)
		r.link = r.connect(r.primary())
		r.flood("t/1", 2*sparingLimit)
		r.pass(2 * sparingPatience)
		r.expectWithinLimit()
		expect(t, "the command is retained", r.retains("commands/7", command), true)
		expect(t, "the reading is retained", r.retains("t/1", reading), false)

		expect(t, "the meter opens", r.meter.do(r.link, wire.PositionOpen, 0), wire.OK)
		expect(t, "it confirms the command", r.meter.do(r.link, wire.PositionAdvance, command), wire.OK)
		r.pass(2 * time.Second)
		expect(t, "the command is retained for the auditor", r.retains("commands/7", command), false)
	}
}

func TestASizeLimitThatEndsAFullDiskSparesCommands(t *testing.T) {
	r := newSparingRig(t, false)
	var commands []wire.Commit
	for range 10 {
		commands = append(commands, r.store("commands/7", 50))
		r.flood("t/1", sparingBudget/20)
	}
	r.fill()
	r.limit(broker.Limits{MaxBytes: sparingLimit})
	r.pass(3 * time.Second)
	r.store("t/1", 100)
	r.pass(2 * sparingPatience)
	r.expectWithinLimit()
	for _, command := range commands {
		expect(t, "a command is retained", r.retains("commands/7", command), true)
	}
}

func TestAPauseIsNotTakenForCommandsThatDoNotFit(t *testing.T) {
	r := newSparingRig(t, false)
	var commands []wire.Commit
	for range 10 {
		commands = append(commands, r.store("commands/7", 50))
		r.flood("t/1", sparingBudget/30)
	}
	r.limit(broker.Limits{MaxBytes: sparingLimit})
	for term := r.node.term; !term.sparer.watching || !term.keeper.busy; r.now += TickInterval { // until a step is under way
		if r.drain(); r.now > time.Hour {
			t.Fatal("the keeper has taken no step")
		}
		for _, n := range r.nodes {
			n.Tick()
		}
	}
	// A step that ends after a pause, and has gained nothing, is still only one.
	var s sparer
	const looks = int(sparingPatience / keepPause)
	for look := range looks + 1 {
		expect(t, "giving up", s.givesUp(time.Duration(look)*time.Hour, &r.node.applied.keeping, 0, sparingLimit), look == looks)
	}
	r.now += 2 * sparingPatience
	r.pass(2 * sparingPatience)
	r.link = r.connect(r.primary())
	r.expectWithinLimit()
	expect(t, "the first command is retained", r.retains("commands/7", commands[0]), true)
}

func TestCommandsThatDoNotFitAreGivenUpAndLaterOnesSpared(t *testing.T) {
	r := newSparingRig(t, true)
	first := r.store("commands/7", 50)
	r.flood("commands/7", sparingLimit/2)
	r.limit(broker.Limits{MaxBytes: sparingLimit})
	r.flood("t/1", 2*sparingLimit)
	r.pass(2 * sparingPatience)
	r.expectWithinLimit()
	expect(t, "the first command is retained", r.retains("commands/7", first), false)
	if copied := r.node.counts.KeptCopied; copied > sparingLimit/2 {
		t.Errorf("%d bytes were copied", copied)
	}

	later := r.store("commands/7", 50)
	r.flood("t/1", 2*sparingLimit)
	r.pass(2 * sparingPatience)
	r.expectWithinLimit()
	expect(t, "a later command is retained", r.retains("commands/7", later), true)
}

func TestTheLargestInterestsAreGivenUpAndNoOthers(t *testing.T) {
	for name, large := range map[string][]string{
		"a control room": {"reports/"}, "a bridge that also follows the commands": {""}, "several": {"reports/1", "reports/2", "reports/3"},
	} {
		for _, positioned := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", with positions: ", positioned), func(t *testing.T) {
				r := newSparingRig(t, positioned)
				for i, prefix := range large {
					room := follower{name: fmt.Sprint("room-", i), prefix: prefix, gateway: true}
					if r.issue(room); positioned {
						expect(t, "the room opens", room.do(r.link, wire.PositionOpen, 0), wire.OK)
					}
				}
				r.limit(broker.Limits{MaxBytes: sparingLimit})
				var commands []wire.Commit
				for range 3 {
					commands = append(commands, r.store("commands/7", 3000))
					for i := range 3 * sparingLimit / 8000 {
						r.store(fmt.Sprint("reports/", 1+i%3, "/", i), 8000) // no topic has much
					}
					r.restartAll()
					r.pass(settleTime)
					r.link = r.connect(r.primary())
					r.pass(3 * sparingPatience)
					r.expectWithinLimit()
				}
				expect(t, "the commands are retained", r.retains("commands/7", commands[0]), true)
			})
		}
	}
}

func TestSmallInterestsOutlastAnyNumberOfLargerOnes(t *testing.T) {
	for _, c := range []struct{ holders, records, size int }{{20, 24, 8000}, {100, 4, 8000}, {800, 1, 5000}, {4500, 1, 600}} {
		t.Run(fmt.Sprint(c.holders), func(t *testing.T) {
			t.Parallel()
			r, commands := newSparingRig(t, false), map[string]wire.Commit{}
			for i := range c.holders {
				r.issue(follower{name: fmt.Sprint("m", i), prefix: fmt.Sprint("firmware/", i, "/"), gateway: true})
				if topic := fmt.Sprint("commands/s", i, "/"); i%(c.holders/20) == 0 {
					r.issue(follower{name: fmt.Sprint("s", i), prefix: topic, gateway: true})
					commands[topic] = r.store(topic, 300)
				}
				for range c.records {
					r.store(fmt.Sprint("firmware/", i, "/"), c.size)
				}
			}
			r.limit(broker.Limits{MaxBytes: sparingLimit})
			r.pass(6 * sparingPatience)
			r.expectWithinLimit()
			for topic, command := range commands {
				expect(t, topic+" is retained", r.retains(topic, command), true)
			}
		})
	}
}

func TestACensusOfPartOfTheLogFindsTheLargestHolder(t *testing.T) {
	r := newSparingRig(t, false)
	r.issue(follower{name: "room", prefix: "reports/", gateway: true})
	for range 2000 {
		r.store("commands/7", 10)
		r.store("reports/1", 2000)
	}
	r.limit(broker.Limits{MaxBytes: sparingLimit})
	r.pass(2 * time.Second)
	whole, part := newCensus(&r.node.applied.keeping, 12345), newCensus(&r.node.applied.keeping, 12345)
	part.most = 1 << 20
	r.node.count(whole)
	r.node.count(part)
	r.pass(time.Second)
	expect(t, "both are done, and one is a sample", whole.done() && part.done() && part.sampled && !whole.sampled, true)
	if exact, estimate := whole.holdings.Bytes(), part.holdings.Bytes(); exact < 2<<20 || estimate < exact*3/4 || estimate > exact*5/4 {
		t.Errorf("%d bytes are estimated at %d", exact, estimate)
	}
	largest, _ := part.holdings.Largest(sparingLimit/4, 10)
	expect(t, "the largest", fmt.Sprint(largest), fmt.Sprint([]broker.InterestKey{broker.Interest{Text: "reports/"}.Key()}))
}

func TestAnAgeLimitTakesASparedCommand(t *testing.T) {
	r := newSparingRig(t, false)
	r.limit(broker.Limits{MaxBytes: sparingLimit, MaxAge: 30 * time.Second})
	command := r.store("commands/7", 50)
	r.flood("t/1", 2*sparingLimit)
	expect(t, "the command is retained", r.retains("commands/7", command), true)
	r.pass(35 * time.Second)
	expect(t, "the old command is retained", r.retains("commands/7", command), false)
}
