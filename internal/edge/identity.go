package edge

import "corvale.example/harrowgate/internal/proto/wire"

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
	Priority bool
	Issued   uint64 // Unix nanoseconds
	// Speaks is the newest format that the client understands, from its handshake.
	Speaks wire.Format
}

// covers reports whether the identity has the right to every topic that begins
// with prefix. A topic is a prefix of itself.
func (id *Identity) covers(prefix []byte) bool {
	for _, allowed := range id.Topics {
		if len(prefix) >= len(allowed) && string(prefix[:len(allowed)]) == allowed {
			return true
		}
	}
	return len(id.Topics) == 0
}

func (id *Identity) mayRead() error {
	if id.Role == Gateway {
		return forbidden("only a consumer may read records and keep positions, and %q has the role %s", id.Name, id.Role)
	}
	return nil
}

func (id *Identity) mayWrite() error {
	if id.Role != Gateway {
		return forbidden("only a gateway may hold a session and write, and %q has the role %s", id.Name, id.Role)
	}
	return nil
}
