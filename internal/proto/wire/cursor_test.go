package wire

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
)

// meterCommands returns so many one-off writes, as the log holds them.
func meterCommands(count int) (commands []byte) {
	for range count {
		name := fmt.Append(nil, "meter-", rand.N(10_000_000))
		s := Submit{
			Nonce: Nonce{1}, Finished: Nonce{2}, Since: 450e12 - rand.N[Commit](1e8), Window: 1, Tenure: Yield, First: 1,
			Writes: []Write{{Topic: fmt.Appendf(nil, "meters/%s/energy", name), Payload: make([]byte, 160+rand.N(60)), Tag: 1.8e12 + rand.N[uint64](1e9)}},
		}
		cmd := Command{Gateway: true, Heard: 450e12, Name: name}
		cmd.Pack(&s, nil)
		commands = cmd.Append(commands)
	}
	return commands
}

func BenchmarkReadCommands(b *testing.B) {
	const count = 1000
	commands := meterCommands(count)
	var cmd Command
	var submit Submit
	each := func(name string, do func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for rest := commands; len(rest) > 0; {
					if rest, _ = cmd.Next(rest); do() != nil {
						b.Fatal("a command does not decode")
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/write")
		})
	}
	each("envelope", func() error { return nil })
	each("submit", func() error { return cmd.DecodeSubmit(&submit) })
	each("key", func() error { cmd.FillKey(); return nil })
	b.Run("survey", func(b *testing.B) {
		for b.Loop() {
			_, _ = SurveyCommands(commands)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/write")
	})
}

func TestAVarintIsReadAsTheStandardLibraryReadsIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		b := make([]byte, random.IntN(13))
		for i := range b {
			b[i] = byte(random.Uint32()) | Flag(random.IntN(4) > 0, 0x80)
		}
		c := NewCursor(b)
		got := c.Varint()
		if want, n := binary.Uvarint(b); c.Short() != (n <= 0) || n > 0 && (got != want || c.Len() != len(b)-n) {
			t.Fatalf("% x gives %d with %d bytes left, and not %d from %d bytes", b, got, c.Len(), want, n)
		}
	}
}
