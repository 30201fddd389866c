package verify

import (
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

func (c *checker) checkMessages() {
	sent, stored := map[string][]history.Message{}, map[string][]history.Record{}
	for _, m := range c.Messages {
		sent[m.Credential] = append(sent[m.Credential], m)
		if m.Sendings > 1 {
			c.Seen["MQTT message sent again"]++
		}
	}
	for _, r := range c.log {
		stored[r.Credential] = append(stored[r.Credential], r)
	}
	for _, credential := range sortedKeys(sent) {
		messages, records, rule := sent[credential], stored[credential], ExactlyOnce
		if messages[0].QoS == 1 {
			records, rule = c.firstCopies(messages, records), AtLeastOnce
		}
		c.matchMessages(rule, messages, records)
	}
	for _, r := range c.Resumptions {
		c.require(Persistent, r.Present, "%+v", r)
	}
}

// firstCopies leaves out the repeats that QoS 1 allows, which is one for each time that a message was sent again.
func (c *checker) firstCopies(messages []history.Message, records []history.Record) (first []history.Record) {
	sendings, copies := map[string]int{}, map[string]int{}
	for _, m := range messages {
		sendings[m.Write.ID] = m.Sendings
	}
	for _, r := range records {
		copies[r.ID]++
		if copies[r.ID] == 1 {
			first = append(first, r)
			continue
		}
		c.Seen["MQTT message stored again at QoS 1"]++
		c.require(AtLeastOnce, copies[r.ID] <= sendings[r.ID], "%+v was sent only %d times", r, sendings[r.ID])
	}
	return first
}

// matchMessages requires a record for each message in turn, up to the last that was acknowledged, and no others.
func (c *checker) matchMessages(rule Rule, messages []history.Message, records []history.Record) {
	for i, r := range records {
		ok := i < len(messages) && r.ID == messages[i].Write.ID
		c.require(rule, ok, "record %d of its credential is %+v, and that message was %+v", i, r, messages[min(i, len(messages)):min(i+1, len(messages))])
		if !ok {
			return
		}
		if at := messages[i].Acknowledged; at != 0 {
			c.acknowledged(at, r)
		}
	}
	for _, m := range messages[len(records):] {
		c.require(rule, m.Acknowledged == 0, "%+v is not in the log", m)
	}
}

// checkSubscriptions lets a connection begin by repeating, and then requires one matching record after another.
func (c *checker) checkSubscriptions() {
	for _, s := range c.Subscriptions {
		rule := Delivered
		if s.Late {
			rule = Held
		}
		var want []history.Delivery
		for _, r := range c.log {
			if strings.HasPrefix(r.Topic, c.Header.Prefix+s.Prefix) && strings.HasSuffix(r.Topic, "/"+s.Leaf) {
				want = append(want, history.Delivery{Commit: r.Commit, Sum: r.Sum})
			}
		}
		reached := 0
		for i, got := range s.Connections {
			if len(got) == 0 {
				continue
			}
			from := slices.Index(want, got[0])
			ok := from >= 0 && from <= reached && slices.Equal(got, want[from:min(from+len(got), len(want))])
			c.require(rule, ok, "connection %d got %d messages from %+v, which is number %d of those that match, and %d had come before", i, len(got), got[0], from, reached)
			reached = max(reached, from+len(got))
		}
		c.require(rule, reached >= len(want), "%d of %d messages came", reached, len(want))
	}
}

// checkWills uses that a will's record has the commit number of its CONNECT as its session.
func (c *checker) checkWills() {
	for _, wills := range c.Wills {
		var last history.Record
		for _, r := range c.log {
			if r.Credential == wills.Credential {
				c.Seen["MQTT will stored"]++
				c.require(WillOnce, r.Session > last.Commit, "%+v was stored after the CONNECT of %+v", last, r)
				last = r
			}
		}
		if wills.Granted {
			final := wills.Writes[len(wills.Writes)-1]
			c.require(WillOnce, last.ID == final.ID, "the last will was %s, and the last record is %+v", final.ID, last)
			c.require(LastValue, wills.Retained == last.ID, "the retained message is %q, and the last record is %+v", wills.Retained, last)
		}
	}
}
