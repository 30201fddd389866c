package fates

import (
	"math/rand/v2"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestJustThePartsThatRemainAreFound(t *testing.T) {
	h, random := &history{keep: MaxBytes}, rand.New(rand.NewPCG(1, 2))
	var firsts []wire.Commit
	for first := 0; first < 20_000; {
		size := 1 + random.IntN(wire.MaxPartRecipients)
		at, _ := h.send("c", 0, 1<<20, first, slices.Repeat([]string{"a"}, size)...)
		firsts, h.last = append(firsts, at), h.last+wire.Commit(random.IntN(2)*(stretches*stretchNumbers-size))
		first += size
	}
	for ; len(h.parts) > 0; h.dropPart(h.commands[0]) {
		for _, first := range firsts {
			for commit := first - 1; commit <= first+wire.MaxPartRecipients; commit += 31 {
				want := slices.IndexFunc(h.parts, func(p *part) bool { return p.commit <= commit && commit < p.commit+wire.Commit(len(p.stages)) })
				if p, i := h.find(commit); want < 0 && p != nil || want >= 0 && (p != h.parts[want] || p.commit+wire.Commit(i) != commit) {
					t.Fatalf("with %d parts left, record %d is not found in part %d", len(h.parts), commit, want)
				}
			}
		}
	}
}
