package replica

import (
	"bytes"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A sample of spared records has about sampleBytes from each of surveySamples places in the log, and as many parcels.
const sampleBytes = 8 << 10

// sampleSpared samples the records that remain through the size limit's cut. It passes over what it cannot read.
func sampleSpared(reader *logread.Reader, k *broker.Keeping) (samples []broker.SparedSample) {
	// add takes some of the remains of a read, which stands for so many bytes of log or of parcels.
	add := func(r logread.Remains, standsFor int64) {
		first, rest := len(samples), r.Records
		for len(rest) > 0 && len(r.Records)-len(rest) < sampleBytes {
			var record wire.Record
			next, err := record.NextStamped(rest)
			if err != nil || record.Commit > k.Spared {
				break
			}
			samples = append(samples, broker.SparedSample{Topic: bytes.Clone(record.Topic), Commit: record.Commit, Bytes: int64(len(rest) - len(next))})
			rest = next
		}
		remaining := float64(standsFor) * float64(len(r.Records)) / float64(max(1, r.Examined, len(r.Records)))
		for i := first; i < len(samples); i++ {
			samples[i].Bytes = int64(remaining * float64(samples[i].Bytes) / float64(len(r.Records)-len(rest)))
		}
	}
	behind, end := k.Behind(k.Through), min(k.Spared, k.Swept)
	length, parcels := behind-k.Behind(end), min(len(k.Parcels), surveySamples)
	for i := int64(0); i < surveySamples && k.Through < end; i++ {
		after := min(max(k.Reaching(behind-length*i/surveySamples), k.Through), end-1)
		if r, err := reader.LogRemains(after, end, sampleBytes, 2*vsr.MaxBody, maxKeepStep); err == nil {
			add(r, max(length/surveySamples, int64(len(r.Records))/surveySamples))
		}
	}
	for i := range parcels {
		stretch := k.Parcels[i*len(k.Parcels)/parcels : (i+1)*len(k.Parcels)/parcels]
		var size int64
		largest := 0
		for j, p := range stretch {
			if size += int64(p.Bytes); p.Bytes > stretch[largest].Bytes {
				largest = j
			}
		}
		if r, err := reader.ParcelRemains(stretch[largest : largest+1]); err == nil {
			add(r, size)
		}
	}
	return samples
}
