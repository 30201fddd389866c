package admin

import (
	"context"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/directory"
)

// KafkaTopics lists them by name.
func (gs Groups) KafkaTopics(ctx context.Context) ([]wire.KafkaTopic, error) {
	d, err := gs[0].Directory(ctx)
	return directory.KafkaTopics(d.Facts), err
}

// SetKafkaTopic defines a topic, or removes it if it has no shares. It returns what the topic was.
// It does not change one that exists, since clients' offsets would then stand for other records.
func (gs Groups) SetKafkaTopic(ctx context.Context, topic wire.KafkaTopic) (was wire.KafkaTopic, _ error) {
	if err := directory.CheckKafkaTopic(topic); err != nil {
		return was, err
	}
	primary, err := gs[0].Primary(ctx)
	if err != nil {
		return was, err
	}
	topics, err := gs.KafkaTopics(ctx)
	if at := slices.IndexFunc(topics, func(t wire.KafkaTopic) bool { return t.Name == topic.Name }); at >= 0 {
		was = topics[at]
	}
	switch {
	case err != nil || was == topic:
	case topic.Shares == 0 && was.Shares == 0:
		err = fmt.Errorf("there is no Kafka topic %s; \"harrowgate kafka list\" shows them", topic.Name)
	case topic.Shares != 0 && was.Shares != 0:
		err = fmt.Errorf("the Kafka topic %s exists, with the prefix %q and %d shares; choose another name", was.Name, was.Prefix, was.Shares)
	case topic.Shares != 0 && len(topics) == wire.MaxKafkaTopics:
		err = fmt.Errorf("the cluster has %d Kafka topics, which is the most", len(topics))
	default:
		_, err = gs[0].Commit(ctx, Change{Directory: &DirectoryChange{KafkaTopic: &topic}, Since: primary.Commit})
	}
	return was, err
}
