package verify

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
)

// firstMQTT is the index of the first record that addFormat3 appends.
const firstMQTT = 10

func mqttRecord(commit, request, offset uint64, credential, id string) history.Record {
	r := history.Record{Commit: commit, Offset: offset, Session: 70, Request: request, Credential: credential, Topic: "m/" + credential + "/a", ID: id, Time: 11_000}
	r.Sum = raw.Checksum(r.Topic, []byte(id))
	return r
}

// addFormat3 adds two MQTT publishers, with subscribers and shares that read them, an old ticket and a discard.
func (s *story) addFormat3() {
	var deliveries []history.Delivery
	for _, r := range []history.Record{
		mqttRecord(71, 1, 0, "two", "up"), mqttRecord(72, 2, 1, "two", "up"), mqttRecord(73, 3, 2, "two", "down"),
		mqttRecord(74, 4, 0, "one", "left"), mqttRecord(75, 5, 1, "one", "right"), mqttRecord(76, 6, 2, "one", "left"),
	} {
		s.append(r)
		deliveries = append(deliveries, history.Delivery{Commit: r.Commit, Sum: r.Sum})
		s.Messages = append(s.Messages, history.Message{
			At: 11 * time.Second, Acknowledged: 12 * time.Second, Credential: r.Credential, QoS: map[string]int{"one": 1, "two": 2}[r.Credential],
			Write: history.Write{ID: r.ID, Topic: r.Topic, Sum: r.Sum}, Sendings: 2,
		})
	}
	s.Messages = s.Messages[:5] // the last record is a repeat
	will := history.Record{Commit: 78, Session: 77, Request: 1<<53 - 1, Credential: "gone", Topic: "w", ID: "will", Time: 11_000, Sum: 1}
	s.append(will)
	s.Wills = []history.Wills{{Credential: "gone", Writes: []history.Write{{ID: "will", Topic: "w", Sum: 1}}, Granted: true, Retained: "will"}}
	s.Resumptions = []history.Resumption{{Credential: "two", Present: true}}
	s.Subscriptions = []history.Subscription{
		{Prefix: "m/", Leaf: "a", Connections: [][]history.Delivery{deliveries[:3], nil, deliveries[2:]}},
		{Prefix: "m/", Leaf: "a", Late: true, Connections: [][]history.Delivery{slices.Clone(deliveries)}},
	}
	s.Shifts = []history.Shift{
		{Prefix: "m/", Records: []int{10, 11}, Tried: 71, Committed: 71, Outlived: true, Fenced: true},
		{Prefix: "m/", Records: []int{11, 12}},
		{Prefix: "m/", Share: 1, Records: []int{13, 14, 15}},
	}
	s.OldTickets = []history.OldTicket{{Known: true}}
	s.Discards = []history.Discard{{Before: []string{"old"}, After: []string{"new"}, Read: [][]string{{"new"}}, Glimpses: []history.Glimpse{{}}}}
}

var format3Doctorings = []doctoring{
	{"a QoS 2 message is stored twice", ExactlyOnce, func(s *story) { s.append(mqttRecord(79, 7, 3, "two", "down")) }},
	{"a will is stored twice", WillOnce, func(s *story) { s.append(history.Record{Commit: 79, Session: 77, Credential: "gone", ID: "will"}) }},
	{"the last will is lost", WillOnce, func(s *story) { s.Wills[0].Writes = append(s.Wills[0].Writes, history.Write{ID: "later"}) }},
	{"the retained message is an old one", LastValue, func(s *story) { s.Wills[0].Retained = "earlier" }},
	{"an equal QoS 2 message is taken for a repeat", ExactlyOnce, func(s *story) { s.Records[firstMQTT+1].Credential = "nobody" }},
	{"the last QoS 2 message is lost", ExactlyOnce, func(s *story) { s.Records[firstMQTT+2].Credential = "nobody" }},
	{"QoS 2 messages swap", ExactlyOnce, func(s *story) { s.Messages[1], s.Messages[2] = s.Messages[2], s.Messages[1] }},
	{"a QoS 1 message is lost", AtLeastOnce, func(s *story) { s.Records[firstMQTT+4].Credential = "nobody" }},
	{"a QoS 1 message that was sent once is stored twice", AtLeastOnce, func(s *story) { s.Messages[3].Sendings = 1 }},
	{"QoS 1 messages swap", AtLeastOnce, func(s *story) { s.Messages[3], s.Messages[4] = s.Messages[4], s.Messages[3] }},
	{"a PUBREC comes before the commit", Fresh, func(s *story) { s.Messages[0].Acknowledged = 50 * ms }},
	{"a session is forgotten", Persistent, func(s *story) { s.Resumptions[0].Present = false }},
	{"a reconnection skips a message", Delivered, func(s *story) { s.Subscriptions[0].Connections[2] = s.Subscriptions[0].Connections[2][2:] }},
	{"a subscription stops", Delivered, func(s *story) { s.Subscriptions[0].Connections[2] = nil }},
	{"a message changes", Delivered, func(s *story) { s.Subscriptions[0].Connections[0][1].Sum++ }},
	{"a follower's record is released", Held, func(s *story) { s.Subscriptions[1].Connections[0] = s.Subscriptions[1].Connections[0][1:] }},
	{"a follower is told of a release", Held, func(s *story) { s.Subscriptions[1].Connections[0][0].Released = true }},
	{"a worker starts beyond the commit", Shared, func(s *story) { s.Shifts[1].Records = []int{12} }},
	{"a worker starts before the commit", Shared, func(s *story) { s.Shifts[1].Records = []int{10, 11, 12} }},
	{"a gateway is in two shares", Shared, func(s *story) { s.Shifts[1].Records = []int{11, 12, 13} }},
	{"a gateway is in no share", Shared, func(s *story) { s.Shifts[2].Records = nil }},
	{"a share stops", Shared, func(s *story) { s.Shifts[1].Records = nil }},
	{"a replaced worker commits", Fenced, func(s *story) { s.Shifts[0].Fenced = false }},
	{"a ticket dies", Lasts, func(s *story) { s.OldTickets[0].Known = false }},
	{"a discarded record returns", Discarded, func(s *story) { s.Discards[0].Read[0] = []string{"old", "new"} }},
	{"a record is served just after its discard", Hidden, func(s *story) { s.Discards[0].Glimpses[0].IDs = []string{"old"} }},
	{"a late discard takes a newer record", Discarded, func(s *story) { s.Discards[0].Read[0] = nil }},
}
