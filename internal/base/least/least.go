// Package least picks one sorted page out of many values, in memory that follows the page.
package least

import (
	"iter"
	"slices"
)

// Of returns the n least of the values, in order. It holds at most 2n at a time.
func Of[T any](values iter.Seq[T], n int, compare func(a, b T) int) (page []T) {
	cut := func() {
		slices.SortFunc(page, compare)
		page = page[:min(len(page), n)]
	}
	full := false // page[:n] is sorted, so nothing beyond its last is wanted
	for v := range values {
		if n == 0 || full && compare(v, page[n-1]) >= 0 {
			continue
		}
		page = append(page, v)
		if len(page)/2 == n {
			cut()
			full = true
		}
	}
	cut()
	return page
}
