package wire

import (
	"encoding/binary"
	"fmt"
)

// From format 5 on, an edge's Kafka door keeps its consumer groups' offsets in the log. No client sends or gets these.
const (
	// KindKafka has a KafkaRequest for its body. The command's credential is the Kafka client's.
	KindKafka Kind = 24
	// TypeKafkaAnswer answers it.
	TypeKafkaAnswer Type = 124
)

// A KafkaOp is what a KafkaRequest does. Each may be repeated safely.
type KafkaOp uint8

// The operations. Those before KafkaFetched are about one named position, and the rest about all of a credential's.
const (
	// KafkaOffsets returns the committed place of every share.
	KafkaOffsets KafkaOp = iota + 1
	// KafkaCommit commits each item's Through.
	KafkaCommit
	// KafkaFetched notes that a client is about to be given each item's records: those above After and through Through.
	KafkaFetched
	// KafkaResume returns the place from which to serve a client that asks for the records above each item's After.
	KafkaResume
	// KafkaRefused notes that the Connection is about to be told of a loss above each item's After. It needs format 6.
	KafkaRefused
	// KafkaReturned says that the Connection has come back to that loss, and asks whether it may pass. It needs format 6.
	KafkaReturned
)

// The flags of a KafkaRequest. All but the first need format 6.
const (
	kafkaTake = 1 << iota
	kafkaHasConnection
	kafkaMember
	kafkaAsked
)

// KafkaMarks say more about a KafkaItem. They are sent only with a Connection.
type KafkaMarks uint8

const (
	// KafkaLost marks a fetch that passes over records that are gone.
	KafkaLost KafkaMarks = 1 << iota
	// KafkaEarliest marks a commit that names the partition's beginning, and not an offset.
	KafkaEarliest
	// KafkaLatest marks one that names its end.
	KafkaLatest
	// KafkaReset comes with KafkaReturned if the edge has seen the client reset its offset.
	KafkaReset
)

// A KafkaRequest is about some shares of one prefix.
//
//	| op 1 | flags 1: take 1, connection 2, member 4, asked 8 | shares 2 | holder, serial: varints | name length 1 | name | prefix length 1 | prefix |
//	| connection 8, if flagged | (share 1 | view 8 | after, through, last: varints | marks 1, if the connection is flagged)... |
type KafkaRequest struct {
	Op KafkaOp
	// Take first makes the position if it is new, and gives all its shares to Holder.
	Take   bool
	Shares uint16
	Holder uint64 // as in a Claim; it names one coordinator of the consumer group
	// Serial orders the commits of one holder, so that a late copy undoes none.
	Serial       uint64
	Name, Prefix string
	Items        []KafkaItem // by rising share

	// Connection is a random number that names the Kafka client's connection.
	Connection uint64 `format:"6"`
	// Member says that the consumer group has members, so that a commit is one of theirs.
	Member bool `format:"6"`
	// Asked says that a client has asked for the group's offsets. Without it, KafkaOffsets only makes the position.
	Asked bool `format:"6"`
}

// Format returns the lowest cluster format that understands the request.
func (m *KafkaRequest) Format() Format {
	if m.Connection != 0 || m.Member || m.Asked || m.Op > KafkaResume {
		return Format6
	}
	return Format5
}

// A KafkaItem is one share's part of a KafkaRequest.
type KafkaItem struct {
	Share          uint16
	View           ViewID // of Through, if it is known
	After, Through Commit
	Last           Commit     // the last record that is fetched, or 0 if there is none
	Marks          KafkaMarks `format:"6"`
}

// AppendBody appends the command's body.
func (m *KafkaRequest) AppendBody(b []byte) []byte {
	flags := Flag(m.Take, kafkaTake) | Flag(m.Connection != 0, kafkaHasConnection) | Flag(m.Member, kafkaMember) | Flag(m.Asked, kafkaAsked)
	b = appendVarints(le.AppendUint16(append(b, byte(m.Op), flags), m.Shares), m.Holder, m.Serial)
	b = AppendText(AppendText(b, m.Name), m.Prefix)
	if m.Connection != 0 {
		b = AppendU64(b, m.Connection)
	}
	for _, item := range m.Items {
		b = appendVarints(AppendU64(append(b, byte(item.Share)), item.View), item.After, item.Through, item.Last)
		if m.Connection != 0 {
			b = append(b, byte(item.Marks))
		}
	}
	return b
}

// Decode reads a body.
func (m *KafkaRequest) Decode(body []byte) error {
	c := NewCursor(body)
	op, flags := KafkaOp(c.U8()), c.U8()
	*m = KafkaRequest{Op: op, Shares: c.U16(), Holder: c.Varint(), Serial: c.Varint(), Name: string(c.Text()), Prefix: string(c.Text())}
	m.Take, m.Member, m.Asked = flags&kafkaTake != 0, flags&kafkaMember != 0, flags&kafkaAsked != 0
	if flags&kafkaHasConnection != 0 {
		m.Connection = c.U64()
	}
	for next := uint16(0); c.Len() > 0; {
		item := KafkaItem{Share: uint16(c.U8()), View: ViewID(c.U64()), After: Commit(c.Varint()), Through: Commit(c.Varint()), Last: Commit(c.Varint())}
		if m.Connection != 0 {
			item.Marks = KafkaMarks(c.U8())
		}
		if item.Share < next || item.Share >= m.Shares || m.Op == KafkaFetched && max(item.After, item.Last) > item.Through {
			return fmt.Errorf("%w: share %d of a Kafka request is out of order or range", ErrMalformed, item.Share)
		}
		m.Items, next = append(m.Items, item), item.Share+1
	}
	switch err := c.Finish("Kafka request"); {
	case err != nil:
		return err
	case m.Op < KafkaOffsets || m.Op > KafkaReturned || m.Shares == 0 || m.Shares > MaxShares:
		return fmt.Errorf("%w: Kafka operation %d on %d shares", ErrMalformed, m.Op, m.Shares)
	case (m.Name != "") != (m.Op < KafkaFetched) || len(m.Name) > MaxName || (m.Take || m.Op == KafkaCommit) && (m.Holder == 0 || m.Name == ""):
		return fmt.Errorf("%w: Kafka operation %d has the wrong name or holder", ErrMalformed, m.Op)
	}
	return nil
}

// A KafkaAnswer answers a KafkaRequest.
//
//	| result 1 | (result 1 | view 8 | after, accepted, bound: varints)... |
type KafkaAnswer struct {
	// Result is OK, or a refusal as in Positioned.
	Result Result
	// Items has one element for each of the request's, or for KafkaOffsets one for each share. KafkaFetched and KafkaRefused have none.
	Items []KafkaPlace
}

// A KafkaPlace is one share's part of a KafkaAnswer.
//
// A commit is OK, or Invalid if the log has not reached its number. It is Gap if it passes
// numbers that nobody has fetched, of which the first stretch is above After and through Bound.
// From format 6 on, a commit that leaves no fetched record uncommitted may be followed by one more element for each share.
// That is Gap if the share is still before a record that another share has committed, with the stretch up to that record.
//
// KafkaResume is OK if a consumer group vouches for the Place, and otherwise NotFound. Either way Bound is the
// lowest number from which one of the credential's groups can go on. From format 6 on it is 0 if a group stands before a loss.
//
// KafkaReturned is OK if the client has reset its offset since it was refused, and otherwise NotFound.
type KafkaPlace struct {
	Result Result
	Place
	Bound Commit
}

// Append appends the frame.
func (m *KafkaAnswer) Append(b []byte) []byte {
	out := append(Begin(b, TypeKafkaAnswer), byte(m.Result))
	for _, item := range m.Items {
		out = appendVarints(AppendU64(append(out, byte(item.Result)), item.View), item.After, item.Accepted, item.Bound)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *KafkaAnswer) Decode(body []byte) error {
	c := NewCursor(body)
	*m = KafkaAnswer{Result: Result(c.U8())}
	for c.Len() > 0 && len(m.Items) < 2*MaxShares {
		m.Items = append(m.Items, KafkaPlace{Result(c.U8()), Place{ViewID(c.U64()), Commit(c.Varint()), Commit(c.Varint())}, Commit(c.Varint())})
	}
	return c.Finish("Kafka answer")
}

func appendVarints[T ~uint64](b []byte, numbers ...T) []byte {
	for _, number := range numbers {
		b = binary.AppendUvarint(b, uint64(number))
	}
	return b
}
