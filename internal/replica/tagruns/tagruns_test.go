package tagruns

import (
	"math"
	"math/rand/v2"
	"testing"
)

type gateway struct {
	Set
	latest uint64
}

func (g *gateway) store(from, through uint64) {
	for tag := from; tag-from <= through-from; tag++ {
		g.Add(g.latest, tag)
		g.latest = tag
	}
}

func (g *gateway) expect(t *testing.T, want Answer, tags ...uint64) {
	t.Helper()
	for _, tag := range tags {
		if got := g.Has(g.latest, tag); got != want {
			t.Errorf("tag %d has answer %d, want %d", tag, got, want)
		}
	}
}

func TestMissingBatchesAreKnownLongAfterwardsAndCanBeSentAgain(t *testing.T) {
	var g gateway
	g.expect(t, Absent, 1)
	g.store(1, 4410)
	g.store(4412, 4999)
	g.store(5001, 1_000_000)
	g.expect(t, Stored, 1, 4410, 4412, 4999, 5001, 1_000_000)
	g.expect(t, Absent, 4411, 5000, 1_000_001)
	if g.Unordered() {
		t.Error("the tags have only risen")
	}
	g.store(5000, 5000)
	g.store(1_000_001, 1_000_002)
	g.expect(t, Stored, 1, 5000, 1_000_000, 1_000_002)
	g.expect(t, Absent, 4411, 1_000_003)
	if !g.Unordered() {
		t.Error("a tag has fallen")
	}
}

func TestTheLowestTagsAreForgottenFirst(t *testing.T) {
	var g gateway
	for tag := uint64(2); tag <= 200; tag += 2 {
		g.store(tag, tag)
	}
	g.expect(t, Stored, 200, 140)
	g.expect(t, Absent, 201, 199, 141)
	g.expect(t, TooLow, 2, 3, 100)
}

func TestARunLongerThanItsField(t *testing.T) {
	g := gateway{FromWords(longestRun-1, 0), longestRun - 1}
	g.store(longestRun, longestRun+5)
	g.expect(t, Stored, longestRun+5, longestRun-1000)
	g.expect(t, Absent, longestRun+6)
	g.expect(t, TooLow, 1)
}

func TestNoAnswerIsWrong(t *testing.T) {
	answers := map[Answer]int{}
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		g, stored, highest := gateway{}, map[uint64]bool{}, []uint64{0, 4400, math.MaxUint64 - 20}[seed%3]
		for range 40 {
			step := random.Uint64() >> []int{62, 62, 58, random.IntN(64)}[seed/3%4]
			tag := max(1, []uint64{highest + 1, highest + 1, g.latest + 1, highest + step, highest - step}[random.IntN(5)])
			g.store(tag, tag)
			g.Set, stored[tag], highest = FromWords(g.Words()), true, max(highest, tag)
			for near := range stored {
				for _, asked := range []uint64{max(1, near-1), near, max(1, near+1)} {
					got := g.Has(g.latest, asked)
					if answers[got]++; got == Stored && !stored[asked] || got == Absent && stored[asked] {
						t.Fatalf("seed %d: tag %d has answer %d, after %v", seed, asked, got, stored)
					}
				}
			}
		}
	}
	if min(answers[Stored], answers[Absent], answers[TooLow], answers[Blurred]) < 100_000 {
		t.Errorf("the answers were %v", answers)
	}
}

func FuzzWords(f *testing.F) {
	f.Add(uint64(3), uint64(1)<<63, uint64(900), uint64(7))
	f.Fuzz(func(t *testing.T, head, rest, latest, tag uint64) {
		g := gateway{FromWords(head, rest), latest}
		g.store(tag|1, tag|1)
		g.expect(t, Stored, tag|1)
	})
}

func BenchmarkAdd(b *testing.B) {
	for name, step := range map[string]uint64{"by one": 1, "by times": 15_000_000, "falling": math.MaxUint64} {
		b.Run(name, func(b *testing.B) {
			g := gateway{FromWords(1, 0), 1 << 50}
			for b.Loop() {
				g.Add(g.latest, g.latest+step)
				g.latest += step
			}
		})
	}
}
