package edgeserver

import (
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// An edge that was down during a split or a resize learns of it only after it has been shown the statement.
func TestTheHeraldTellsReplicasThatTheEdgeLearnsOfLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		sizes, shown := []int{1}, map[[2]int]int{}
		ctx, cancel := context.WithTimeout(t.Context(), statementRepeat*3/2)
		defer cancel()
		time.AfterFunc(statementRepeat*3/4, func() {
			mu.Lock()
			defer mu.Unlock()
			sizes = []int{2, 1}
		})
		proclaim(ctx, func() []int {
			mu.Lock()
			defer mu.Unlock()
			return sizes
		}, func(group, index int) {
			mu.Lock()
			defer mu.Unlock()
			shown[[2]int{group, index}]++
		})
		if want := map[[2]int]int{{0, 0}: 2, {0, 1}: 1, {1, 0}: 1}; !maps.Equal(shown, want) {
			t.Errorf("it was shown %v times, want %v", shown, want)
		}
	})
}
