package admin

import (
	"fmt"
	"strconv"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/telemetry"
)

// DiskWarnings says what is wrong with the disks of a replica of that name, before it stops any write.
func (s Status) DiskWarnings(name string) (warnings []string) {
	if log := s.Log; log.OfFileSystem && !log.Full {
		warnings = append(warnings, fmt.Sprintf("the file system of %s is too small for its disk_budget of %v, so writes stop at %s; free some space, or enlarge it",
			name, config.Size(log.Budget), config.Size(log.Capacity).Rounded()))
	}
	if n := s.Counters.ReadErrors; n > 0 {
		warnings = append(warnings, fmt.Sprintf("the disk of %s has failed %d reads since that replica started; "+
			"its peers supply what it cannot read, but replace the disk if the number grows", name, n))
	}
	for _, failure := range s.SaveErrors {
		warnings = append(warnings, fmt.Sprintf("%s cannot save a file that a restore would need: %q", name, failure))
	}
	return warnings
}

// pinMetric has a label for whichever reader is awaited, since the page about a filling disk must name it.
func (l Log) pinMetric() telemetry.Metric {
	labels := map[string]string{}
	for label, name := range map[string]string{"consumer": l.PinnedByConsumer, "topic": l.PinnedByTopic, "followed_prefix": l.PinnedByFollowed} {
		if name != "" {
			labels[label] = labelValue(name)
		}
	}
	m := telemetry.Flag("log_pinned", "Whether unread records keep the log from being deleted. A label names the consumer, or else the topic or prefix that nobody reads.", len(labels) > 0)
	m.Labels = labels
	return m
}

// labelValue escapes a name, since a label must be UTF-8 and a name need not be.
func labelValue(name string) string {
	quoted := strconv.Quote(name)
	return quoted[1 : len(quoted)-1]
}
