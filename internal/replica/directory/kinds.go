package directory

import (
	"strconv"
	"strings"
)

// A Kind is the part of a key before its slash. The directory stores and carries facts of any
// kind, so a new one needs only a name here, and an effect in the broker if it has one.
type Kind string

// The kinds.
const (
	// Edge is named by the edge's id. The value is its addresses, which only operators read.
	// Every group refuses all certificates of one that is retired.
	Edge Kind = "edge"
	// Limit is named by a field of broker.Limits, and has that field's number.
	Limit Kind = "limit"
	// KafkaTopic is named as Kafka clients know it: see kafka.go.
	KafkaTopic Kind = "kafka"
	// Site is named by a host of replicas, in lower case. The value is its site.
	Site Kind = "site"
	// Move is named by a replica. The value is where it was last asked to move, and the stamp is when.
	// The replica's own group adopts it, since a move must work without the first group.
	Move Kind = "move"
	// Spare, Seat and Heal belong to package healing. Any group may be the first to log one.
	Spare Kind = "spare"
	Seat  Kind = "seat"
	Heal  Kind = "heal"
	// Register is named by a copy of the authority's register. The value is that copy's last grant, which only operators read.
	Register Kind = "register"
	// Era has one fact, with no value: see Directory.NextEra.
	Era Kind = "era"
)

// Key returns the key of one thing of this kind.
func (k Kind) Key(name string) string { return string(k) + "/" + name }

// Name is the reverse of Key. It reports false for a key of another kind.
func (k Kind) Name(key string) (string, bool) { return strings.CutPrefix(key, string(k)+"/") }

// EdgeKey returns the key of the edge with an id.
func EdgeKey(id int) string { return Edge.Key(strconv.Itoa(id)) }

// EdgeID is the reverse of EdgeKey.
func EdgeID(key string) (int, bool) {
	name, _ := Edge.Name(key)
	id, err := strconv.ParseUint(name, 10, 31)
	return int(id), err == nil && key == EdgeKey(int(id))
}
