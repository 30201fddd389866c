package edge

import (
	"net/netip"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Role is what a certificate lets its holder do.
type Role string

// The roles that an edge serves. It refuses any other.
const (
	Gateway  Role = "gateway"  // registers and writes
	Consumer Role = "consumer" // reads and keeps positions
	Admin    Role = "admin"    // as a consumer, and inspects the edge
)

// An Identity is what a verified certificate says.
type Identity struct {
	Name     string
	Role     Role
	Topics   []string // the prefixes allowed; none means every topic
	Follow   []string // the prefixes that a gateway may read
	Priority bool
	Issued   uint64 // Unix nanoseconds
	// Precedents decides, with Issued, which revocations cover the certificate.
	Precedents wire.Precedents
	// Expires is the date on which the certificate ends, in Unix milliseconds. A door
	// that checks that with each request leaves it 0.
	Expires uint64
	// Speaks is the newest format that the client understands, from its handshake.
	Speaks wire.Format
	// From is where the client connected from, if the door knows. It is only shown to operators.
	From netip.Addr
}

// isRevoked takes the key of the identity's name, and a function that returns the time of a key's revocation, or 0.
func (id *Identity) isRevoked(key wire.Key, timeOf func(wire.Key) uint64) bool {
	before := timeOf(key)
	return wire.IsRevoked(id.Issued, id.Precedents, before) ||
		wire.IsRevokedAsOld(id.Name, id.Issued, id.Precedents, before, func(name string) uint64 { return timeOf(wire.KeyOf(name)) })
}

// covers reports whether the identity has the right to every topic that begins
// with prefix. A topic is a prefix of itself.
func (id *Identity) covers(prefix []byte) bool { return within(prefix, id.Topics) }

// coversReading is covers for a read. The identity must have passed mayRead.
// Reading the audit trail needs a right that names its prefix. The right to every topic is not enough.
func (id *Identity) coversReading(prefix []byte) bool {
	if wire.IsAudit(prefix) {
		return slices.ContainsFunc(id.Readable(), func(allowed string) bool { return wire.IsAudit(allowed) && strings.HasPrefix(string(prefix), allowed) })
	}
	return within(prefix, id.Readable())
}

// Reads reports whether the identity may read any prefix.
func (id *Identity) Reads() bool { return id.Role != Gateway || len(id.Follow) > 0 }

// Readable returns the prefixes that an identity that may read is limited to, if any.
func (id *Identity) Readable() []string {
	if id.Role == Gateway {
		return id.Follow
	}
	return id.Topics
}

func within(prefix []byte, limits []string) bool {
	for _, allowed := range limits {
		if len(prefix) >= len(allowed) && string(prefix[:len(allowed)]) == allowed {
			return true
		}
	}
	return len(limits) == 0
}

func (id *Identity) mayRead() error {
	if !id.Reads() {
		return forbidden("%q has the role gateway and no prefix to follow, so it may not read records or keep positions; issue it with --follow", id.Name)
	}
	return nil
}

func (id *Identity) mayWrite() error {
	if id.Role != Gateway {
		return forbidden("only a gateway may hold a session and write, and %q has the role %s", id.Name, id.Role)
	}
	return nil
}
