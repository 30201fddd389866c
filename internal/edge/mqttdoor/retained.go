package mqttdoor

import (
	"time"

	"corvale.example/harrowgate/internal/edge/mqttconn"
	"corvale.example/harrowgate/internal/proto/wire"
)

// query asks for retained messages. groupCount is mqttconn.Effects.Groups.
func (c *client) query(q *mqttconn.Query, groupCount int) {
	h := c.door.groups.Now().Set[q.Group].Hub
	asked, hubAsked := c.door.now(), h.Lock()
	defer h.Unlock()
	h.Core.Errand(hubAsked, &wire.Command{Kind: wire.KindMQTTRetained, Body: q.Append(nil)}, func(m wire.Message) {
		a, _ := m.(*wire.Answer)
		if groupCount != 0 && groupCount != c.door.groups.Now().Map.Count() {
			a = nil // it may lack what a split has moved to a group that the connection has yet to ask
		}
		c.post(func(now time.Duration) { c.logic.Queried(now, q.ID, a, h.Core.Uplink.ExpiryClock(hubAsked+now-asked)) })
	})
}
