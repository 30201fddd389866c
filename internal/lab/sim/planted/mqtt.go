package main

const (
	mqttState    = "internal/replica/mqttsessions/commands.go"
	mqttSend     = "internal/edge/mqttconn/send.go"
	mqttOverlap  = "internal/edge/mqttconn/overlap.go"
	mqttExactly  = "internal/edge/mqttconn/exactly.go"
	mqttScopes   = "internal/replica/broker/scopes.go"
	mqttWills    = "internal/replica/presence/presence.go"
	mqttLeases   = "internal/replica/presence/leases.go"
	mqttWatching = "internal/replica/mqttsessions/watching.go"
	mqttKeeper   = "internal/edge/mqttlease/keeper.go"
	mqttPublish  = "internal/edge/mqttconn/publish.go"
)

// mqttBugs loosen each of the rules that make QoS 2 exactly once, and those of subscriptions.
var mqttBugs = []bug{
	{"mqtt: a late CONNECT displaces a newer connection", mqttState, "case since < old.connection:", "case false:"},
	{
		"mqtt: a CONNECT leaves the earlier connection its commands", mqttState,
		"\ta.Session, a.MQTT = s.connection, s.Append(nil)\n",
		"\tif old.connection != 0 {\n\t\ts.connection, s.number = old.connection, 0\n\t}\n\ta.Session, a.MQTT = s.connection, s.Append(nil)\n",
	},
	{"mqtt: a repeated command runs again", mqttState, "\tif cmd.Number == s.number {\n", "\tif cmd.Number == s.number {\n\t\ts.number--\n\t}\n\tif false {\n"},
	{"mqtt: a message is stored without its packet id", mqttState, "\tcase id != 0:\n", "\tcase false:\n"},
	{
		"mqtt: any message with a held id is a repeat", mqttPublish,
		"pub.holds(m.id) && slices.Contains(pub.held, m.held()) {", "pub.holds(m.id) {",
	},
	{"mqtt: a repeat that comes before the CONNACK is stored", "internal/edge/mqttconn/connect.go", "\tc.publisher.answerEarlyRepeats()\n", ""},
	{
		"mqtt: an acknowledgement comes before the commit", "internal/edge/mqttconn/command.go",
		"\tcmd.MQTT, c.command = part.Append(nil), cmd\n",
		"\tcmd.MQTT, c.command = part.Append(nil), cmd\n\tc.publisher.stored(&command{messages: messages}, make([]wire.Reply, 16))\n\tcmd.messages = nil\n",
	},
	{
		"mqtt: a PUBCOMP comes before the commit", "internal/edge/mqttconn/publisher.go",
		"\tpub.named(id)\n", "\tpub.out.Write, pub.reused = pub.writer.Ack(pub.out.Write, 7, id, nil), append(pub.reused, id) // a PUBCOMP\n",
	},
	{"mqtt: an edge stops reading while messages wait for an id", mqttPublish, "pub.waitsForAnID() && slices.", "false && slices."},
	{"mqtt: a session that holds ids is forgotten", "internal/replica/mqttsessions/table.go", "return s.guardsRepeats() || len(s.Subscriptions) > 0 || len(s.Leftovers) > 0 || s.persistent && s.Revision != 0", "return false"},
	{"mqtt: forgetting a session does not raise the horizon", "internal/replica/mqttsessions/seats.go", "\t\tr.horizon = max(r.horizon, r.table.At(oldest).fence())\n", ""},
	{"mqtt: ids that a connection has not named are dropped", "internal/edge/mqttconn/inherited.go", "pub.unnamed = append(pub.unnamed, h.ID)", "pub.reuse(h.ID)"},
	{"mqtt: the subscriber that holds a full disk cannot connect", "internal/replica/budget/ration.go", "Unblocks:\n\t\treturn allowed()", "Unblocks:\n\t\treturn cmd.Kind != wire.KindSubmit && allowed()"},
	{"mqtt: a position passes a record that is not acknowledged", "internal/edge/mqttconn/position.go", "through = s.unacknowledged[0].after", "through = s.taken"},
	{"mqtt: a position releases topics that its filter does not match", "internal/edge/mqttconn/position.go", "sub.ask(s.group, &m)", "m.Filter = nil\nsub.ask(s.group, &m)"},
	{"mqtt: a filter that was given up holds the log", "internal/replica/topiclog/scopes.go", "for range retireStep {", "for range 0 {"},
	{"mqtt: overlapping filters each send a copy", mqttSend, ", sub.share(s, &r):", ":"},
	{"mqtt: a filter's position passes a record that another has only sent", mqttOverlap, "s.await(sent{id: other.unacknowledged[i].id, commit: r.Commit, shared: true})", "_ = i"},
	{"mqtt: a repeat lacks DUP", mqttSend, "max(s.repeatsThrough, sub.highestSent[s.group])", "sub.highestSent[s.group]"},
	{"mqtt: a repeat without DUP is stored", mqttPublish, "if pub.holds(m.id) && slices.Contains(pub.held, m.held()) {", "if p.Dup && pub.holds(m.id) && slices.Contains(pub.held, m.held()) {"},
	{"mqtt: a user property is dropped", "internal/edge/mqttconn/properties.go", "m.Headers = m.Headers.Add(f.Name, f.Value)", ""},
	{"mqtt: a tag is forgotten with its connection", mqttState, " tags: old.tags,", ""},
	{
		"mqtt: on a full disk a SUBSCRIBE waits for an earlier one", "internal/edge/mqttconn/subscribe.go",
		"if sub.conn.session != 0 && ch.reasons == nil {", "if sub.conn.session != 0 && ch.reasons == nil && ch == sub.changes[0] {",
	},
	{"mqtt: a record does not age while it waits at the edge", mqttSend, "r.Age(sub.now - s.askedAt)", "r.Age(0)"},
	{"mqtt: the notice of an expired record is published", mqttSend, "case r.Withheld():", ""},
	{"mqtt: a message's expiry is not stored", "internal/edge/mqttconn/properties.go", "m.Expiry = max(1, ", "_ = max(1, "},
	{"mqtt retained: the first is never replaced", "internal/replica/retained/retained.go", "if len(w.Payload) > 0 {", "if t.find(w.Topic) != nil {\n\t} else if len(w.Payload) > 0 {"},
	{"mqtt QoS 2: a session forgets its deliveries", "internal/edge/mqttconn/subscriber.go", "\tsub.inheritOutbox(&found.MQTTOutbox)\n", ""},
	{"mqtt QoS 2: a position passes a record at its PUBREC", mqttExactly, "o.stage, o.Received, o.revision = received, true, sub.revise()", "o.stage = received\no.Received = !sub.conn.persistent\nif sub.conn.persistent {\nsub.acknowledged(p)\n}"},
	{"mqtt QoS 2: a gateway is sent several at once", "internal/edge/mqttconn/window.go", "return !slices.ContainsFunc(sub.outgoing, (*outgoing).isUnderWay)", "return slices.Contains(sub.outgoing, nil) || true"},
	{"mqtt QoS 2: an expired record gets its PUBREL", mqttExactly, "case sub.now >= o.endsAt:", "case false:"},
	{"mqtt QoS 2: a wider filter repeats records", mqttOverlap, "if r.Commit <= other.from && sub.list.defersTo(s, other)", "if false && sub.list.defersTo(s, other)"},
	{"mqtt shared: a share goes to no member", "internal/replica/mqttsessions/shared.go", "for share := rank;", "for share := rank + members;"},
	{"mqtt will: it stays once it is stored", mqttWills, "\tt.remove(w)\n\terr := will.Decode", "\terr := will.Decode"},
	{"mqtt will: a goodbye leaves it", mqttWills, "if !how.Goodbye && len(w.will) > 0", "if len(w.will) > 0"},
	{"mqtt will: a later CONNECT leaves it", mqttWills, "\t\tt.remove(old)\n", "\t\treturn\n"},
	{"mqtt will: its delay is ignored", mqttWills, "time.Duration(will.Delay)*time.Second", "0"},
	{"mqtt will: a revocation leaves it", mqttWatching, "r.host.IsRevoked(&r.Command.Key, &will)", "will.Issued == 1"},
	{"mqtt will: a dead edge keeps its lease", mqttLeases, "t.clock-l.renewed >= wire.MQTTLeaseTime", "false"},
	{"mqtt will: a lease runs out on a full disk", mqttWatching, "\t\telapsed = 0\n", ""},
	{"mqtt will: a message follows it", mqttState, "\tif s.cut {\n", "\tif false {\n"},
	{"mqtt will: its client stays connected", mqttKeeper, "\t\t\tk.config.Lapsed(core, a.Session)\n", ""},
	{"mqtt will: an end that was not logged is not reported", mqttKeeper, "g.ended = append(g.ended, *e)", ""},
	{"mqtt: a low tag is taken for a repeat", "internal/replica/mqttsessions/tags.go", "case found && t.recent[i] == m:", "case m.tag != 0 && i < len(t.recent):"},
	{"mqtt retained: it is sent after its expiry", "internal/edge/mqttconn/retained.go", "r.Expiry != 0 && left <= 0 || ", ""},
}
