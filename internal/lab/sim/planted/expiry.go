package main

const (
	edgeExpiry    = "internal/edge/reads/expiry.go"
	gatewayExpiry = "internal/gateway/expiry.go"
)

// expiryBugs lose a record's headers, or lengthen or shorten its life.
var expiryBugs = []bug{
	{"expiry: a reader gets no headers or expiry from the log", "internal/replica/broker/decode.go", "\t\t\t\tr.Extras = write.Extras\n", ""},
	{"expiry: the feed's records are not judged", "internal/edge/reads/feed.go", "extended: r.HasExtras(), ", ""},
	{"expiry: a gateway's command waits for no barrier", edgeExpiry, "case expiresWithin(a, e.clock, ^uint64(0)):", "case false:"},
	{"expiry: a barrier's round trip is not counted", edgeExpiry, "age := now - e.sentAt", "age := now - now"},
	{"expiry: the back office loses payloads too", edgeExpiry, "Binding: r.Gateway}", "Binding: true}"},
	{"expiry: an old gateway gets a notice for a command", edgeExpiry, "record.Withheld() && (r.Plain || r.NoNotices)", "record.Withheld() && r.NoNotices"},
	{"expiry: an old client gets headers", edgeExpiry, "\t\tif r.Plain {\n", "\t\tif false {\n"},
	{"expiry: a client does not count the time that it holds a command", "internal/gateway/consumer/expiry.go", "sinceFetch(b.askedAt, now)", "sinceFetch(b.askedAt, b.arrived)"},
	{"expiry: a slow fetch ends a command early", "internal/gateway/consumer/expiry.go", "\treturn again\n", "\treturn false\n"},
	{"expiry: a life begins again when its write is repeated", gatewayExpiry, "c.clock.skipped + w.ExpiresAt)", "c.clock.skipped + max(w.ExpiresAt, now+time.Second))"},
	{"expiry: a writer stamps by the clock for deadlines", gatewayExpiry, " - c.clock.skipped + w.ExpiresAt)", " + w.ExpiresAt)"},
	{"expiry: an outbox keeps the clock for deadlines", "internal/gateway/deadline.go", "k.originAt(now) - k.skipped", "k.originAt(now)"},
	{"expiry: a barrier gives the clock for deadlines", "internal/replica/barrier.go", "clock := n.clock.ExpiryClock()", "clock := n.clock.Told().Millis()"},
}
