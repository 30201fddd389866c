package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The benchmarks use the disk that holds TMPDIR.

const benchReplicas = 5

// A benchLog appends entries of log-normal sizes to a store of its own.
type benchLog struct {
	*Store
	b       *testing.B
	fs      vfs.FS
	rng     *rand.Rand
	payload []byte
	last    vsr.Header
	waits   []time.Duration
	bytes   int64
}

func newBenchLog(b *testing.B, seed int) *benchLog {
	l := &benchLog{b: b, fs: vfs.OS(b.TempDir()), rng: rand.New(rand.NewPCG(uint64(seed), 0))}
	l.payload = noise(l.rng, vsr.MaxBody)
	l.open()
	b.Cleanup(func() { check(b, l.Close()) })
	return l
}

func (l *benchLog) open() {
	s, _, err := Open(l.fs, testID, Options{})
	check(l.b, err)
	l.Store = s
}

func (l *benchLog) append(meanSize int) {
	const sigma = 0.8
	var group []vsr.Entry
	for size := 1 + int(float64(meanSize)*math.Exp(sigma*l.rng.NormFloat64()-sigma*sigma/2)); size > 0; size -= vsr.MaxBody {
		e := child(l.last, 0, l.payload[:min(size, vsr.MaxBody)])
		group, l.bytes, l.last = append(group, e), l.bytes+int64(e.Size()), e.Header
	}
	start := time.Now()
	if err := l.Append(group); err != nil {
		l.b.Error(err)
	}
	l.waits = append(l.waits, time.Since(start))
}

// grow adds history that is not measured.
func (l *benchLog) grow(bytes int64, meanSize int) {
	for l.bytes < bytes && !l.b.Failed() {
		l.append(meanSize)
	}
	l.waits, l.bytes = nil, 0
}

func each(logs []*benchLog, do func(*benchLog)) {
	var wg sync.WaitGroup
	for _, l := range logs {
		wg.Go(func() { do(l) })
	}
	wg.Wait()
}

func newBenchLogs(b *testing.B) (logs []*benchLog) {
	for i := range benchReplicas {
		logs = append(logs, newBenchLog(b, i))
	}
	return logs
}

// measure has every log make b.N appends at once. MB/s is for each log.
func measure(b *testing.B, logs []*benchLog, meanSize int) {
	b.ResetTimer()
	each(logs, func(l *benchLog) {
		for range b.N {
			l.append(meanSize)
		}
	})
	b.StopTimer()
	var waits []time.Duration
	var bytes int64
	for _, l := range logs {
		waits, bytes = append(waits, l.waits...), bytes+l.bytes
	}
	b.SetBytes(bytes / int64(len(waits)))
	slices.Sort(waits)
	for unit, q := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999} {
		b.ReportMetric(waits[int(q*float64(len(waits)))].Seconds()*1000, unit)
	}
}

// BenchmarkAppend runs five logs on one disk. Give it a count, such as
// -benchtime 1000x: there are spares for only 1 GiB.
func BenchmarkAppend(b *testing.B) {
	for _, meanSize := range []int{1 << 10, 16 << 10, 128 << 10, 512 << 10, 2 << 20} {
		for _, files := range []string{"new", "recycled"} {
			b.Run(fmt.Sprintf("%dKiB/%s", meanSize>>10, files), func(b *testing.B) {
				logs := newBenchLogs(b)
				if files == "recycled" && b.N > 1 {
					each(logs, func(l *benchLog) {
						l.grow(min(int64(b.N*meanSize)+DefaultSegmentSize, maxSpares*DefaultSegmentSize), 1<<20)
						err := errors.Join(l.WriteCheckpoint(l.last, bytes.NewReader(nil)), l.closeSegment(&l.log), l.Trim(l.last.Op))
						if err != nil {
							b.Error(err)
						}
					})
				}
				measure(b, logs, meanSize)
			})
		}
	}
}

// BenchmarkAppendBeside measures appends of 16 KiB to five logs while one of
// them does other work without a pause.
func BenchmarkAppendBeside(b *testing.B) {
	const history = 256 << 20
	state := make([]byte, 32<<20)
	beside := func(name string, work func(s *Store, at vsr.Op) (next vsr.Op, bytes int, err error)) {
		b.Run(name, func(b *testing.B) {
			logs := newBenchLogs(b)
			if b.N > 1 {
				logs[0].grow(history, 32<<10)
			}
			ctx, stop := context.WithCancel(b.Context())
			var wg sync.WaitGroup
			var done int
			start := time.Now()
			wg.Go(func() {
				for at := vsr.Op(1); work != nil && b.N > 1 && ctx.Err() == nil; {
					next, bytes, err := work(logs[0].Store, at)
					if at, done = next, done+bytes; err != nil {
						b.Error(err)
						return
					}
				}
			})
			measure(b, logs, 16<<10)
			stop()
			wg.Wait()
			b.ReportMetric(float64(done)/1e6/time.Since(start).Seconds(), "other-MB/s")
		})
	}
	beside("nothing", nil)
	beside("catch-up", func(s *Store, at vsr.Op) (vsr.Op, int, error) {
		entries, err := s.Read(at%7000+1, 1<<20)
		bytes := 0
		for _, e := range entries {
			bytes += e.Size()
		}
		return at + vsr.Op(len(entries)), bytes, err
	})
	beside("checkpoints", func(s *Store, at vsr.Op) (vsr.Op, int, error) {
		return at + 1, len(state), s.WriteCheckpoint(vsr.Header{Op: at}, bytes.NewReader(state))
	})
}

func BenchmarkRead(b *testing.B) {
	l := newBenchLog(b, 0)
	l.grow(512<<20, 32<<10)
	var at vsr.Op
	var bytes int64
	for b.Loop() {
		for _, e := range must(l.Read(at%(l.last.Op/2)+1, 1<<20)) {
			at, bytes = e.Op, bytes+int64(e.Size())
		}
	}
	b.SetBytes(bytes / int64(b.N))
}

func BenchmarkOpen(b *testing.B) {
	l := newBenchLog(b, 0)
	l.grow(1<<30, 256<<10)
	b.SetBytes(l.Usage().Log)
	for b.Loop() {
		check(b, l.Close())
		l.open()
	}
}

// BenchmarkViewChange does a backup's disk work for a new view that drops its
// last entry, early in a recycled segment: the worst case, as the cut frees it all.
func BenchmarkViewChange(b *testing.B) {
	l := newBenchLog(b, 0)
	for b.Loop() {
		b.StopTimer()
		l.grow(DefaultSegmentSize, 1<<20)
		check(b, errors.Join(l.WriteCheckpoint(l.last, bytes.NewReader(nil)), l.closeSegment(&l.log), l.Trim(l.last.Op)))
		l.append(1000)
		kept := l.last
		l.append(1000)
		b.StartTimer()
		check(b, errors.Join(l.SaveMeta(vsr.Meta{}), l.Truncate(kept)))
		l.last = kept
		l.append(1000)
	}
}
