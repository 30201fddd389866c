package compress

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

type codec struct {
	name           string
	encode, decode func(dst, src []byte) []byte
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newZstd takes as its dictionary, if any, some earlier traffic.
func newZstd(name string, dictionary []byte) codec {
	encoding := []zstd.EOption{zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false)}
	decoding := []zstd.DOption{zstd.WithDecoderConcurrency(1)}
	if dictionary != nil {
		encoding, decoding = append(encoding, zstd.WithEncoderDictRaw(1, dictionary)), append(decoding, zstd.WithDecoderDictRaw(1, dictionary))
	}
	e, d := must(zstd.NewWriter(nil, encoding...)), must(zstd.NewReader(nil, decoding...))
	return codec{
		name, func(dst, src []byte) []byte { return e.EncodeAll(src, dst[:0]) },
		func(dst, src []byte) []byte { return must(d.DecodeAll(src, dst[:0])) },
	}
}

func BenchmarkBatches(b *testing.B) {
	const writes = 8192
	for _, payload := range payloads {
		for _, c := range []codec{
			{"s2", func(dst, src []byte) []byte { return s2.Encode(dst[:cap(dst)], src) }, func(dst, src []byte) []byte { return must(s2.Decode(dst[:cap(dst)], src)) }},
			newZstd("zstd", nil), newZstd("zstd+dictionary", batches(2, payload.make, 32, 32)[0]),
		} {
			for _, size := range []int{1, 4, 16, 64} {
				b.Run(fmt.Sprintf("%s/%s/%d", payload.name, c.name, size), func(b *testing.B) {
					var encoding, decoding time.Duration
					var raw, stored int
					packed, restored := make([]byte, 1<<16), make([]byte, 1<<16)
					all := batches(1, payload.make, size, writes)
					for b.Loop() {
						for _, batch := range all {
							start := time.Now()
							packed = c.encode(packed, batch)
							middle := time.Now()
							restored = c.decode(restored, packed)
							encoding, decoding = encoding+middle.Sub(start), decoding+time.Since(middle)
							if !bytes.Equal(restored, batch) {
								b.Fatal("a batch came back changed")
							}
							raw, stored = raw+len(batch), stored+min(len(batch), len(packed))
						}
					}
					for unit, total := range map[string]int{"raw-B": raw, "stored-B": stored, "encode-ns": int(encoding), "decode-ns": int(decoding)} {
						b.ReportMetric(float64(total)/float64(b.N*writes), unit+"/write")
					}
					b.ReportMetric(0, "ns/op")
				})
			}
		}
	}
}
