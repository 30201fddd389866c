package wire

// TypeBook tells an edge where the replicas that have moved are. Its body is what config.Book encodes.
const TypeBook Type = 100

// AppendBook appends that frame.
func AppendBook(b, book []byte) []byte { return End(append(Begin(b, TypeBook), book...), len(b)) }

// AnnouncementProtocol is the ALPN with which a primary tells an edge, at its binary port, where its group is.
// It sends a [Lineup] and a book. The edge echoes the Lineup once it has taken both.
const AnnouncementProtocol = "harrowgate-announce/1"
