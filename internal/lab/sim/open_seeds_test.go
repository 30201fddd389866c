package sim

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// expectOfSeed shows an open bug that has no story yet. A change in timing can make a seed miss its bug.
func expectOfSeed(t *testing.T, run func(uint64, io.Writer) Result, seed uint64, symptom string) {
	t.Helper()
	var shown error
	for _, f := range Sweep(run, seed, 1, 1).Failures {
		if shown = f.Err; !strings.Contains(shown.Error(), symptom) {
			t.Fatalf("seed %d fails in another way: %v", seed, shown)
		}
	}
	knownbug.Expect(t, shown)
}

// See journal/bugs/write-ran-late-just-after-a-cold-start.md.
func TestAWriteJustAfterAColdStartDoesNotRunLate(t *testing.T) {
	t.Parallel()
	if err := Run(280437015, nil).Err; err != nil {
		t.Error(err)
	}
}

// See journal/bugs/untraced-seeds.md.
func TestSeedsThatHaveNotBeenTraced(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		run     func(uint64, io.Writer) Result
		seed    uint64
		symptom string
	}{
		{Run, 280706872, "took effect in an entry made at"},
		{Run, 280709450, "took effect in an entry made at"},
		{RunWithMoves, 280568496, "took effect in an entry made at"},
		{Run, 280582237, "after one with time"},
		{RunWithMoves, 280410283, "writes pending"},
		{Run, 280464166, "no progress"},
	} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) { expectOfSeed(t, c.run, c.seed, c.symptom) })
	}
}
