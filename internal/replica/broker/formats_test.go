package broker

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// leastFormat is the format to which the tests' entries are raised. It changes only between the runs of TestMain.
var leastFormat wire.Format

// oldFormatTests matches the names of the tests of upgrades, and of rules that a later format has replaced.
const oldFormatTests = `Format[1-7]|Upgrade`

// TestMain runs the tests twice. First every entry is raised to the newest format, which new clusters run. Then each entry
// has the format that its test gives it, which is usually the one that introduced the rule, and in which stored logs replay.
// The first run leaves out oldFormatTests, and benchmarks and fuzzing have no second.
func TestMain(m *testing.M) {
	flag.Parse()
	skip := flag.Lookup("test.skip").Value
	asked := skip.String()
	leastFormat = wire.LatestFormat
	_ = skip.Set(strings.TrimPrefix(asked+"|"+oldFormatTests, "|")) // a string flag takes any value
	if m.Run() != 0 {
		fmt.Printf("These tests failed with every entry raised to the newest format. Only those named like %q may need an older one.\n", oldFormatTests)
		return
	}
	for _, once := range []string{"test.bench", "test.fuzz", "test.list"} {
		if flag.Lookup(once).Value.String() != "" {
			return
		}
	}
	leastFormat = 0
	_ = skip.Set(asked)
	m.Run()
}

// raised returns the format in which this run applies an entry.
func raised(format wire.Format) uint8 { return uint8(max(format, leastFormat)) }
