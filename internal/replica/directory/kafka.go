package directory

import (
	"strconv"
	"strings"

	"corvale.example/harrowgate/internal/proto/wire"
)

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
