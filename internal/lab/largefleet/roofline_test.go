package largefleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/vfs"
)

// BenchmarkMisses times one change to a random cache line, when some are asked for together. It bounds what any table of that size can do.
func BenchmarkMisses(b *testing.B) {
	memory := vfs.Aligned(2<<30-64, 1)
	for i := 0; i < len(memory); i += 4096 {
		memory[i] = 1
	}
	for _, mib := range []uint64{128, 2047} {
		for _, together := range []int{32, 256} {
			b.Run(fmt.Sprintf("MiB=%d/together=%d", mib, together), func(b *testing.B) {
				const round = 4096
				var times []time.Duration
				lines := make([]*byte, round)
				for turn := uint64(0); b.Loop(); turn++ {
					for i := range lines {
						lines[i] = &memory[flat.Mix(turn, uint64(i))%(mib<<20)]
					}
					start := time.Now()
					for group := range slices.Chunk(lines, together) {
						for _, line := range group {
							flat.Fetch(line)
						}
						for _, line := range group {
							*line++
						}
					}
					times = append(times, time.Since(start))
				}
				slices.Sort(times)
				b.ReportMetric(float64(times[len(times)/2])/round, "ns/op")
			})
		}
	}
}
