package broker

import "corvale.example/harrowgate/internal/proto/wire"

// SuspendMaxBytes keeps the entries that a salvage adds from releasing anything by their size. The limit takes all
// kept records at once, so if there are any, resume raises it by that size, in whole MiB. It returns the raised limit, or 0.
func (b *Broker) SuspendMaxBytes() (resume func() (raised int64)) {
	const unit = 1 << 20
	limit, before := b.limits.Current().MaxBytes, b.entry.Bytes
	b.limits.OverrideMaxBytes(0)
	return func() int64 {
		b.limits.OverrideMaxBytes(limit)
		if limit == 0 || len(b.Keeping().Parcels) == 0 {
			return 0
		}
		b.limits.OverrideMaxBytes(max(limit, limit+int64(b.entry.Bytes-before+unit-1)/unit*unit)) // which may overflow
		return b.limits.Current().MaxBytes
	}
}

// ReleaseRead is topiclog.State.ReleaseRead.
func (b *Broker) ReleaseRead(commit wire.Commit) (through wire.Commit) {
	through = b.topicLog.ReleaseRead(commit)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.publish()
	return through
}

// RemainingThrough is topiclog.State.RemainingThrough.
func (b *Broker) RemainingThrough(commit wire.Commit) []Remaining {
	return b.topicLog.RemainingThrough(commit)
}

// Lose is topiclog.State.Lose.
func (b *Broker) Lose(topic string, through wire.Commit) { b.topicLog.Lose(topic, through) }
