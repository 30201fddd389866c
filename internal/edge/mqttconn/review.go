package mqttconn

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A fleet command can be cancelled between its PUBLISH and its PUBREL. So the connection reads
// it again just before the PUBREL. As any read, that brings the payload only if the log permits it.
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
	for _, o := range c.outgoing[slices.Index(c.outgoing, first):] {
		if !o.awaitsRelease() {
			continue
		}
		if o.sender != s || o.Commit < through || !c.isFinal(o) {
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
	deliveries := c.review.deliveries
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
		if records, err = r.NextStamped(records); err == nil && !r.Withheld() {
			permitted = append(permitted, r.Commit)
		}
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
