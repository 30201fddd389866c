package wire

import (
	"fmt"
	"testing"
)

// BenchmarkSurvey decodes one-off writes, as a replica does before it logs, applies, indexes or serves them.
func BenchmarkSurvey(b *testing.B) {
	const commands, heard = 300, 1 << 48
	var batch []byte
	for i := range commands {
		write := Write{Topic: fmt.Appendf(nil, "meters/meter-%08d/energy", i), Payload: make([]byte, 160+i%61), Tag: uint64(1 + i)}
		c := Command{Gateway: true, Heard: heard, Name: fmt.Appendf(nil, "meter-%08d", i)}
		c.Pack(&Submit{Nonce: Nonce{1}, Finished: Nonce{2}, Since: heard - 5000, Window: MaxWindow, Tenure: Yield, First: 1, Writes: []Write{write}}, nil)
		batch = c.Append(batch)
	}
	for b.Loop() {
		if s, err := SurveyCommands(batch); err != nil || s.Numbers != 2*commands {
			b.Fatal(s, err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/commands, "ns/write")
}
