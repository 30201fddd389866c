package session_test

import (
	"bufio"
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"corvale.example/harrowgate/session"
)

// BenchmarkChanges writes each snapshot both ways, alternately first, under
// 150,000 visits a second from gateways of which the busiest is 30 times the quietest.
func BenchmarkChanges(b *testing.B) {
	for _, c := range []struct {
		name               string
		remembered, active int
		seconds            int
	}{
		{"300k/1s", 300_000, 300_000, 1},
		{"300k/5s", 300_000, 300_000, 5},
		{"300k/20s", 300_000, 300_000, 20},
		{"300k-of-1M/5s", 1 << 20, 300_000, 5},
	} {
		b.Run(c.name, func(b *testing.B) {
			d, random := driver{Table: newTable(b, session.DefaultLimits())}, rand.New(rand.NewPCG(1, 2))
			for g := range c.remembered {
				d.visit(g, 1)
				d.visit(g, 1)
			}
			follower, err := load(encode(b, d.Snapshot()))
			if err != nil {
				b.Fatal(err)
			}
			type held struct {
				gateway int
				id      session.ID
			}
			var open []held
			var out [2]bytes.Buffer
			var write, read [2]time.Duration
			for round := 0; b.Loop(); round++ {
				for range 150_000 * c.seconds {
					g := int(math.Log1p(29*random.Float64()) / math.Log(30) * float64(c.active))
					if open = append(open, held{g, d.open(g, 1)}); len(open) > 12_800 {
						d.Close(d.next(), key(open[0].gateway), open[0].id)
						open = open[1:]
					}
				}
				snapshot := d.Snapshot()
				for _, way := range [2]int{round % 2, 1 - round%2} {
					out[way].Reset()
					start := time.Now()
					if way == 0 {
						_, err = snapshot.WriteTo(&out[0])
					} else {
						_, err = snapshot.WriteChanges(&out[1])
					}
					write[way], start = write[way]+time.Since(start), time.Now()
					if err == nil && way == 0 {
						_, err = load(out[0].Bytes())
					} else if err == nil {
						err = follower.LoadChanges(bufio.NewReader(bytes.NewReader(out[1].Bytes())))
					}
					if read[way] += time.Since(start); err != nil {
						b.Fatal(err)
					}
				}
				snapshot.Release()
				if !bytes.Equal(encode(b, follower.Snapshot()), out[0].Bytes()) {
					b.Fatal("the changes do not add up to the full snapshot")
				}
			}
			for way, name := range []string{"full", "incr"} {
				b.ReportMetric(float64(out[way].Len())/(1<<20), name+"-MiB")
				b.ReportMetric(write[way].Seconds()*1000/float64(b.N), name+"-write-ms")
				b.ReportMetric(read[way].Seconds()*1000/float64(b.N), name+"-load-ms")
			}
		})
	}
}
