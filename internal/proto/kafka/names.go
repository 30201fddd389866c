package kafka

import (
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/wire"
)

// PositionName returns the name of the position that has a consumer group's offsets in a topic.
// A group's id that is too long for that is cut short, and ends with its hash.
func PositionName(group, topic string) string {
	if room := wire.MaxName - 1 - len(topic); len(group) > room {
		hash := fmt.Sprintf("~%x", wire.KeyOf(group))
		group = strings.ToValidUTF8(group[:max(0, room-len(hash))], "") + hash
	}
	return group + "@" + topic
}

// ClientHash returns the wire.KafkaRequest.Client for a client's id. It is never 0.
func ClientHash(id string) uint64 { return max(xxh3.HashString(id), 1) }

// Offset returns the Kafka offset of a reader that has the records through a commit number. A record's offset is its commit number.
func Offset(after wire.Commit) int64 { return int64(after) + 1 }

// After is the reverse of Offset. It is at least 1, which is no record's number, since a read after 0 is told of no loss.
func After(offset int64) wire.Commit { return wire.Commit(max(offset, 2) - 1) }
