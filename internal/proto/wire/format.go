package wire

// A Format is a version of everything that the cluster's nodes must read alike:
// the log's commands, the state machine's rules and the checkpoint. Each log
// entry names its format, which never falls from one entry to the next.
//
// The zero Format stands for Format1, so test with >= and <.
type Format uint8

// The formats.
const (
	Format1 Format = iota + 1
	Format2

	// LatestFormat is the highest that this build understands.
	LatestFormat = Format2
)

// ALPN is the TLS application protocol by which a peer shows that it
// understands Format2 and the frames that came with it.
const ALPN = "harrowgate/2"

// FormatSpoken returns the highest format that a peer understands, given the
// protocol that its TLS handshake chose.
func FormatSpoken(negotiated string) Format {
	if negotiated == ALPN {
		return Format2
	}
	return Format1
}
