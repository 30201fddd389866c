package least

import (
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestOfIsTheStartOfTheSortedValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values, n := rapid.SliceOf(rapid.IntRange(0, 50)).Draw(t, "values"), rapid.IntRange(0, 12).Draw(t, "n")
		want := slices.Sorted(slices.Values(values))[:min(n, len(values))]
		if got := Of(slices.Values(values), n, cmp.Compare); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
