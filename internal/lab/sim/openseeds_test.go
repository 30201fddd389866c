package sim

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// See journal/bugs/open-seeds.md.
func TestSeedsThatShowOpenBugs(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{770018758, 770024267, 770066964, 780023453} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, Run(seed, nil).Err)
		})
	}
}
