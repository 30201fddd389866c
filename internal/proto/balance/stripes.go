package balance

import "corvale.example/harrowgate/internal/proto/wire"

// Stripes divides the log into stretches of so many commit numbers. The readers of all shares, at all edges, read a
// stripe at the same backup, which then decodes it once for all of them. Only speed depends on their agreeing.
type Stripes wire.Commit

// StripesFor returns stripes that hold about eight entries, or answers, of this size if records have 256 bytes.
func StripesFor(bytes int) Stripes { return Stripes(max(1, bytes/32)) }

// After returns the number of the stripe that a reader at this position reads next.
func (s Stripes) After(position wire.Commit) uint64 { return uint64(position) / uint64(s) }

// End returns the last commit number of that stripe.
func (s Stripes) End(position wire.Commit) wire.Commit {
	return max(position, wire.Commit(s.After(position)+1)*wire.Commit(s))
}
