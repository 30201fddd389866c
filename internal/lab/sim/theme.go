package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// An ordinary seed spreads its few dozen faults over many kinds, so a bug that needs one feature and two particular
// faults is rare in a sweep. A focused run starts from the same plan, and makes a few themes dominate it.

// features says which optional parts of the simulator a run uses.
type features struct {
	kafka                                                   bool // a consumer group; only in focused runs
	healing                                                 bool // likewise; it rules out moves, resizes, splits and groups
	orders                                                  bool // fleet commands
	readErrors                                              bool // on all replicas at once
	postponing                                              bool // of checkpoints
	fences                                                  bool // within a run's time
	split                                                   bool // which rules out all the others
	emptying                                                bool // the first group's splits move all its gateways
	mqtt, growth, expiries, shared, grouped, moved, resized bool
}

func featuresOf(seed uint64) features {
	return features{
		mqtt: seed%5 == 0, growth: seed%13 == 6, expiries: seed%3 == 1, orders: seed%8 == 2, shared: seed%7 == 3, grouped: seed%7 == 5, resized: seed%13 == 9,
		readErrors: seed%17 == 8, postponing: seed%11 == 4, fences: seed%19 < 6, emptying: seed/1000%3 == 1,
	}
}

// A theme is a feature, and the faults that bear on it.
type theme struct {
	name   string
	enable func(*features, *plan, *rand.Rand) // may be nil
	faults []string
}

var themes = []theme{
	{"mqtt", func(f *features, _ *plan, _ *rand.Rand) { f.mqtt = true },
		[]string{"edge crash", "edge pause", "retention limit", "topics deleted"}},
	{"full-disk", func(_ *features, p *plan, r *rand.Rand) {
		p.addStrays(r)
		p.Pieced = 0 // such large writes do not fit the disk
	}, []string{"full device", "consumer restart", "position deleted", "crash"}},
	{"salvage", func(_ *features, p *plan, _ *rand.Rand) {
		if p.Strays == 0 {
			p.DiskBudget = 1 << 30 // a run on a small disk does not end with a restore
		}
		p.favour("backup of every disk")
	}, []string{"salvage", "crash of all", "handover", "partition", "retention limit", "topics deleted"}},
	{"clocks", func(f *features, p *plan, _ *rand.Rand) { f.expiries, p.Marks = true, 0.9 },
		[]string{"power cut of every node", "stepped clocks", "wrong wall clock", "clock jump", "gateway reboot", "suspended gateway", "start without some replicas"}},
	{"commands", func(f *features, _ *plan, _ *rand.Rand) { f.orders = true },
		[]string{"edge crash", "edge pause", "stranded edge", "partition", "crash", "crash of all", "lagging minority", "retention limit"}},
	{"gateways", func(_ *features, p *plan, r *rand.Rand) { p.Silence, p.ClockRate = 0.3, pick(r, 0, 1, 20) },
		[]string{"gateway reboot", "gateway silence", "gateway reset", "gateway clone", "suspended gateway", "old frame", "operator", "edge crash"}},
	{"readers", func(f *features, p *plan, r *rand.Rand) { f.shared, p.Consumers = r.IntN(2) == 0, max(2, p.Consumers) },
		[]string{"retention limit", "topics deleted", "consumer restart", "position deleted", "position made anew by a twin", "revocation"}},
	{"disks", nil,
		[]string{"crash in a write", "failed sync", "wiped disk", "old disk", "bit flip at rest", "bit flip in use", "lagging minority", "crash of all"}},
	{"read-errors", func(f *features, _ *plan, _ *rand.Rand) { f.readErrors = true },
		[]string{"crash", "crash of all", "partition", "handover", "consumer restart"}},
	{"fences", func(f *features, _ *plan, _ *rand.Rand) { f.fences = true },
		[]string{"crash", "crash of all", "partition", "pause", "old disk", "too many empty disks", "start without some replicas"}},
	{"upgrade", func(_ *features, p *plan, _ *rand.Rand) { p.UpgradeBy = p.Length / 2 },
		[]string{"crash", "handover", "edge crash", "gateway reboot"}},
	{"moves", func(f *features, _ *plan, _ *rand.Rand) { f.moved = true },
		[]string{"crash", "partition", "handover", "wiped disk"}},
	{"growth", func(f *features, _ *plan, _ *rand.Rand) { f.growth = true },
		[]string{"crash", "crash of all", "handover", "partition", "wiped disk", "topics deleted"}},
	{"resize", func(f *features, _ *plan, _ *rand.Rand) { f.resized = true },
		[]string{"crash", "pause", "partition", "handover", "wiped disk", "old disk", "edge crash"}},
	{"split", func(f *features, _ *plan, _ *rand.Rand) { f.split = true },
		[]string{"crash", "pause", "partition", "handover", "wiped disk", "old disk", "edge crash", "edge pause", "gateway reboot"}},
	{"kafka", func(f *features, _ *plan, _ *rand.Rand) { f.kafka = true },
		[]string{"edge crash", "edge pause", "crash", "crash of all", "partition", "handover", "retention limit"}},
	{"receipts", func(f *features, p *plan, r *rand.Rand) { // the table has room at first, and must forget while protections last
		f.growth, p.Gateways, p.Holders, p.Leasing = false, 8+r.IntN(5), 0, pick(r, 0, 0, 0.3)
		p.Limits.Sessions, p.Limits.Receipts, p.WriteEvery = pick(r, 1, 2, 3), 4+r.IntN(5), pick(r, 200*ms, 700*ms, 2*time.Second)
	}, []string{"operator", "crash", "crash of all", "wiped disk", "gateway reboot", "gateway silence", "old frame"}},
	{"archive", func(_ *features, p *plan, _ *rand.Rand) { p.Archived, p.Consumers = true, max(1, p.Consumers) },
		[]string{"crash", "crash of all", "handover", "partition", "wiped disk", "old disk", "consumer restart", "retention limit", "topics deleted", "salvage", "stepped clocks"}},
	{"groups", func(f *features, _ *plan, _ *rand.Rand) { f.grouped = true },
		[]string{"revocation", "edge crash", "stranded edge"}},
	// The last undrawn themes change what a lost record or a lost machine means, so "any" does not draw them.
	{"giving-up", func(_ *features, p *plan, _ *rand.Rand) {
		p.Archived, p.GivesUp, p.Consumers = true, true, max(1, p.Consumers)
	},
		[]string{"crash", "crash of all", "handover", "partition", "wiped disk", "consumer restart", "topics deleted"}},
	{"healing", func(f *features, _ *plan, _ *rand.Rand) { f.healing = true },
		[]string{"crash", "crash of all", "partition", "pause", "handover", "old disk"}},
}

const undrawn = 2

// Themes returns the names that Focused accepts.
func Themes() (names []string) {
	for _, t := range themes {
		names = append(names, t.name)
	}
	return names
}

// Focused returns a function like Run, in whose runs the named themes dominate.
// Each "any" among the names stands for a theme that the seed draws.
func Focused(names ...string) (func(seed uint64, trace io.Writer) Result, error) {
	known := Themes()
	for _, name := range names {
		if name != "any" && !slices.Contains(known, name) {
			return nil, fmt.Errorf("there is no theme %q: choose from any, %s", name, strings.Join(known, ", "))
		}
	}
	return func(seed uint64, trace io.Writer) Result {
		r := rand.New(rand.NewPCG(seed, 0x666f_6375_73))
		w, with := newWorld(r, drawPlan(r), trace), featuresOf(seed)
		with.shared, with.grouped = false, false // only their own themes bring these, since groups rule out an upgrade and expiries
		if r.IntN(2) == 0 {
			w.plan.Faults = nil // only the themes' faults, and the one below
		}
		w.plan.favour(pick(r, faults...).name)
		for _, name := range names {
			t := pick(r, themes[:len(themes)-undrawn]...)
			if name != "any" {
				t = themes[slices.Index(known, name)]
			}
			w.logf("theme: %s", t.name)
			w.count("theme: "+t.name, 1)
			t.apply(&with, &w.plan, r)
		}
		if with.healing {
			with.fences, with.split, with.moved, with.resized, with.grouped, w.plan.UpgradeBy = true, false, false, false, false, 0
		}
		with.split = with.split && !w.plan.GivesUp // both sides' oracles share the older records, and each group gives them up by itself
		return w.play(seed, with)
	}, nil
}

func (t theme) apply(with *features, p *plan, r *rand.Rand) {
	if t.enable != nil {
		t.enable(with, p, r)
	}
	for _, name := range t.faults {
		if r.IntN(3) > 0 {
			p.favour(name)
		}
	}
}

// favour makes a fault four times as likely as one that the plan merely includes.
func (p *plan) favour(fault string) { p.Faults = append(p.Faults, fault, fault, fault, fault) }
