package mqttconn

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A review reads the records of deliveries again. As any read, it brings a fleet command's payload only if the log permits that. It is needed:
//
//   - just before a fleet command's PUBREL, since it may have been cancelled;
//   - to repeat a PUBLISH, or judge a PUBREL, whose subscription has ended;
//   - to repeat one that the client had no room for. A Mosquitto bridge in MQTT 5 keeps the messages of sessions that the edge has forgotten.
type review struct {
	reader     uint32
	request    request
	deliveries []*outgoing // that the read is for
}

// askReview reads the record of a delivery. If it is for a PUBREL, it also reads those that are ready behind it.
func (sub *subscriber) askReview(first *outgoing) {
	r, s := &sub.review, first.sender
	if r.request.id != 0 || !sub.wakeAt(r.request.at) {
		return
	}
	sub.lastReader++
	r.reader = sub.lastReader
	if first.awaitsRecord() {
		s = first.sources[0]
	}
	through := first.Commit
	r.deliveries = []*outgoing{first}
	for _, o := range sub.outgoing[slices.Index(sub.outgoing, first)+1:] {
		if !o.awaitsRelease() {
			continue
		}
		if first.awaitsRecord() || o.sender != s || o.Commit < through || !sub.isFinal(o) {
			break
		}
		r.deliveries, through = append(r.deliveries, o), o.Commit
	}
	m := wire.Fetch{ID: sub.send(&r.request), Until: through, AtLeast: through, MaxBytes: gatewayBytes, Onward: true, Prefix: s.prefix, Filter: s.narrowing()}
	m.SetPlace(s.placeAt(first.Commit - 1))
	sub.out.Fetches = append(sub.out.Fetches, Fetch{r.reader, s.group, m, int(sub.writer.MaxSize)})
}

// reviewed takes the answer. A command whose record has gone is treated as one that has ended.
func (sub *subscriber) reviewed(m *wire.Delivery, records []byte) {
	deliveries, age := sub.review.deliveries, sub.now-sub.review.request.at
	sub.out.Stopped, sub.review = append(sub.out.Stopped, sub.review.reader), review{} // the next may be of another group
	var permitted []wire.Record
	var r wire.Record
	for err := error(nil); len(records) > 0 && err == nil; {
		records, err = r.NextStamped(records)
		if r.Age(age); err == nil && !r.Withheld() {
			permitted = append(permitted, r)
		}
	}
	switch first := deliveries[0]; {
	case m.Result == wire.RetryLater || m.Result == wire.OK && m.Through < first.Commit:
		sub.review.request.at = sub.now + retryPause
	case first.awaitsRecord():
		sub.publishAgain(first, permitted, age, m.View)
	case m.Result != wire.OK:
		sub.owner.dismiss(mqtt.Errorf(mqtt.Unavailable, "reading a command again was answered %v", m.Result))
	default:
		for _, o := range deliveries {
			if !o.unjudged || o.Commit > m.Through {
				continue
			}
			if o.unjudged = false; !slices.ContainsFunc(permitted, func(r wire.Record) bool { return r.Commit == o.Commit }) {
				o.endsAt = 0
			}
		}
	}
}

// publishAgain takes what a delivery's first source has read, which is its record or nothing. After a PUBREC, only the PUBREL can follow.
func (sub *subscriber) publishAgain(o *outgoing, found []wire.Record, age time.Duration, view wire.ViewID) {
	s := o.sources[0]
	if o.sources = o.sources[1:]; len(found) > 0 && found[0].Commit == o.Commit {
		r, left := &found[0], found[0].Age(age)
		if o.Received {
			o.sources, o.stage, o.unproven = nil, received, true
			sub.noteRecord(o, s, r, left)
			return
		}
		m := mqtt.Message{ID: o.ID, ExactlyOnce: true, Dup: !o.retried, Retain: sub.hasRetain(s, r)}
		if fits, _ := sub.write(s, &m, r, about{left: left, view: view}); fits {
			o.sources = nil
			sub.noteRecord(o, s, r, left)
			return
		}
	}
	switch {
	case o.awaitsRecord():
	case o.retried:
		o.unproven = true
		sub.finishDelivery(o, &mqtt.Packet{ID: o.ID, Reason: mqtt.OverQuota})
	default:
		sub.releaseUnread(o)
	}
}
