package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"io"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// fingerprintCheckpointEvery is how many entries lie between the checkpoints that a fingerprint includes.
const fingerprintCheckpointEvery = 64

// A fingerprint is a trace that is hashed and not shown. It also takes in the replicated state.
type fingerprint struct{ hash.Hash }

// Fingerprint runs a seed, and returns a hash of its trace, its counts of paths, its outcome, the digest after
// every entry and regular checkpoints. A change that keeps all behaviour keeps every seed's hash.
func Fingerprint(run func(seed uint64, trace io.Writer) Result, seed uint64) (Result, uint64) {
	f := fingerprint{sha256.New()}
	result := run(seed, f)
	_, _ = fmt.Fprint(f, result.Steps, result.Paths, result.Err)
	return result, binary.BigEndian.Uint64(f.Sum(nil))
}

// traceState adds the state that an entry has left to a trace, if that is a fingerprint.
func traceState(trace io.Writer, e *vsr.Entry, b *broker.Broker) {
	f, wanted := trace.(fingerprint)
	if !wanted {
		return
	}
	_, _ = fmt.Fprintln(f, e.Op, e.Sum, b.Digest())
	if e.Op%fingerprintCheckpointEvery == 0 {
		_, _ = b.Snapshot().WriteTo(f) // a hash takes every write
	}
}
