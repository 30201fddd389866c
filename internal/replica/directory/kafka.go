package directory

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"corvale.example/harrowgate/internal/proto/wire"
)

// maxKafkaName leaves room for a consumer group's id in the name of its position.
const maxKafkaName = 64

var kafkaName = regexp.MustCompile(fmt.Sprintf(`^[A-Za-z0-9._-]{1,%d}$`, maxKafkaName))

// CheckKafkaTopic returns why a topic cannot be defined, if it cannot. One without shares stands for its removal.
func CheckKafkaTopic(t wire.KafkaTopic) error {
	switch {
	case !kafkaName.MatchString(t.Name) || t.Name == "." || t.Name == "..":
		return fmt.Errorf("%.80q cannot name a Kafka topic: use 1 to %d ASCII letters, digits, dots, hyphens and underscores", t.Name, maxKafkaName)
	case t.Shares > wire.MaxShares:
		return fmt.Errorf("a Kafka topic has at most %d shares", wire.MaxShares)
	case len(t.Prefix) > wire.MaxTopic || !utf8.ValidString(t.Prefix):
		return fmt.Errorf("a prefix is UTF-8 of at most %d bytes", wire.MaxTopic)
	case wire.IsAudit(t.Prefix):
		return fmt.Errorf("a Kafka topic cannot have the prefix %q: read the audit trail with consume", t.Prefix)
	}
	return nil
}

// SetKafkaTopic returns the change that defines a Kafka topic, or removes it if it has no shares.
// The fact's value is the number of shares, a space and the prefix.
func SetKafkaTopic(t wire.KafkaTopic) Change {
	return Change{Verb: Set, Key: KafkaTopic.Key(t.Name), Value: strconv.Itoa(int(t.Shares)) + " " + t.Prefix}
}

// KafkaTopics returns those that some facts define, up to wire.MaxKafkaTopics.
func KafkaTopics(facts []Fact) []wire.KafkaTopic {
	topics := []wire.KafkaTopic{}
	for _, f := range facts {
		name, isTopic := KafkaTopic.Name(f.Key)
		count, prefix, _ := strings.Cut(f.Value, " ")
		if shares, _ := strconv.Atoi(count); isTopic && shares > 0 && shares <= wire.MaxShares && len(prefix) <= wire.MaxTopic && len(topics) < wire.MaxKafkaTopics {
			topics = append(topics, wire.KafkaTopic{Name: name, Prefix: prefix, Shares: uint16(shares)})
		}
	}
	return topics
}
