package wire

import "errors"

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
	Format3
	Format4
	Format5
	Format6
	Format7
	Format8

	// OldestFormat is the lowest in which this build works with other nodes and serves clients.
	// It applies a stored log of an earlier one, and then turns to LatestFormat at once.
	OldestFormat = Format7
	// LatestFormat is the highest that this build understands.
	LatestFormat = Format8
)

// ErrLaterRelease ends the error for a log entry or a backup that only a later release can read.
// The "promote" of 0.6.0 looks for these words.
var ErrLaterRelease = errors.New("so upgrade it")

// TooOld names, in messages, the releases that do not know OldestFormat.
const TooOld = "a version before 0.7.0"

// The TLS application protocols. By each, a peer shows that it understands a
// format and the frames that came with it.
const (
	ALPN  = "harrowgate/2"
	ALPN3 = "harrowgate/3"
	ALPN4 = "harrowgate/4"
	ALPN5 = "harrowgate/5"
	ALPN6 = "harrowgate/6"
	ALPN7 = "harrowgate/7"
	ALPN8 = "harrowgate/8"
)

// Protocols returns the application protocols that a node speaks, newest first.
func Protocols() []string { return []string{ALPN8, ALPN7, ALPN6, ALPN5, ALPN4, ALPN3, ALPN} }

// FormatSpoken returns the highest format that a peer understands, given the
// protocol that its TLS handshake chose.
func FormatSpoken(negotiated string) Format {
	switch negotiated {
	case ALPN8:
		return Format8
	case ALPN7:
		return Format7
	case ALPN6:
		return Format6
	case ALPN5:
		return Format5
	case ALPN4:
		return Format4
	case ALPN3:
		return Format3
	case ALPN:
		return Format2
	}
	return Format1
}
