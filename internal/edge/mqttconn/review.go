package mqttconn

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A fleet command can be cancelled between its PUBLISH and its PUBREL. So the connection reads
// it again just before the PUBREL. As any read, that brings the payload only if the log permits it.
//
// A record is also read again if the client had no room for it. A Mosquitto bridge in MQTT 5 keeps the messages of its earlier sessions, which the edge has forgotten.
type review struct {
	reader     uint32
	request    request
	deliveries []*outgoing // that the read is for
}

// askReview reads the record of the first delivery in the queue, with those that are ready behind it.
func (c *Conn) askReview(first *outgoing) {
	r, s := &c.review, first.sender
	if r.request.id != 0 || !c.wakeAt(r.request.at) {
		return
	}
	if r.reader == 0 {
		c.lastReader++
		r.reader = c.lastReader
	}
	through := first.Commit
	r.deliveries = []*outgoing{first}
	for _, o := range c.outgoing[slices.Index(c.outgoing, first)+1:] {
		if !o.awaitsRelease() {
			continue
		}
		if first.refused || o.sender != s || o.Commit < through || !c.isFinal(o) {
			break
		}
		r.deliveries, through = append(r.deliveries, o), o.Commit
	}
	m := wire.Fetch{ID: c.send(&r.request), Until: through, AtLeast: through, MaxBytes: gatewayBytes, Onward: true, Prefix: s.prefix, Filter: c.narrowing(s)}
	m.SetPlace(s.placeAt(first.Commit - 1))
	c.out.Fetches = append(c.out.Fetches, Fetch{r.reader, s.group, m, int(c.writer.MaxSize)})
}

// reviewed takes the answer. A command whose record has gone is treated as one that has ended.
func (c *Conn) reviewed(m *wire.Delivery, records []byte) {
	deliveries, age := c.review.deliveries, c.now-c.review.request.at
	c.review.request, c.review.deliveries = request{}, nil
	switch m.Result {
	case wire.OK:
	case wire.RetryLater:
		c.review.request.at = c.now + retryPause
		return
	default:
		c.dismiss(mqtt.Errorf(mqtt.Unavailable, "reading a command again was answered %v", m.Result))
		return
	}
	var permitted []wire.Commit
	var r wire.Record
	for err := error(nil); len(records) > 0 && err == nil; {
		records, err = r.NextStamped(records)
		left := r.Age(age)
		if err != nil || r.Withheld() {
			continue
		}
		permitted = append(permitted, r.Commit)
		if o := deliveries[0]; o.refused && o.Commit == r.Commit {
			fits, _ := c.write(o.sender, &mqtt.Message{ID: o.ID, ExactlyOnce: true, Retain: c.hasRetain(o.sender, &r)}, &r, about{left: left, view: m.View})
			o.refused = !fits
		}
	}
	if o := deliveries[0]; o.refused && o.Commit <= m.Through {
		o.refused, o.unproven = false, true
		c.finishDelivery(o, &mqtt.Packet{ID: o.ID, Reason: mqtt.OverQuota})
	}
	for _, o := range deliveries {
		if !o.unjudged || o.Commit > m.Through {
			continue
		}
		if o.unjudged = false; !slices.Contains(permitted, o.Commit) {
			o.endsAt = 0
		}
	}
}
