package wire

import (
	"encoding/binary"
	"fmt"

	"corvale.example/harrowgate/internal/proto/rule"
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

// The operations. Those for which isNamed holds are about one named position, and most others about all of a credential's.
const (
	// KafkaOffsets returns the committed place of every share.
	KafkaOffsets KafkaOp = iota + 1
	// KafkaCommit commits each item's Through.
	KafkaCommit
	// KafkaFetched notes that a client is about to be given each item's records: those above After and through Through.
	KafkaFetched
	// KafkaResume returns the place from which to serve a client that asks for the records above each item's After.
	KafkaResume
	// KafkaRecognize asks whether the Client reads for a consumer group, at each item's After. It needs format 6.
	KafkaRecognize
	// KafkaAssigned notes that the Client was assigned partitions as a member. Its group need have no position. It needs format 6.
	KafkaAssigned

	// With the others, which need format 8, an edge makes the positions in a split's child and in its parent agree.

	// KafkaNextHeir returns the first such position from the Serial'th consumer group on. It is of no credential.
	KafkaNextHeir
	// KafkaPositions returns for every share the place that Kafka has reached, and as Bound its position.
	KafkaPositions
	// KafkaPassed says that the parent's partition has no uncommitted record through each item's Through. Serial is the KafkaHeir's Made.
	KafkaPassed
	// KafkaTakeBack lets a consumer group go on where another kind of reader has overtaken it. The records of the gateways that splits
	// moved have been read through each item's Through. Serial is how many groups the edge knows. It is Truncated, and changes
	// nothing, if a position would have to go back to records that it can no longer hold.
	KafkaTakeBack
)

func (op KafkaOp) isNamed() bool { return op < KafkaFetched || op >= KafkaPositions }

// The flags of a KafkaRequest.
const (
	kafkaTake = 1 << iota
	kafkaHasClient
	kafkaLeft
	kafkaAwaitsParent
)

// A KafkaRequest is about some shares of one prefix.
//
//	| op 1 | flags 1: take 1, client 2, left 4, awaits parent 8 | shares 2 | holder, serial: varints | name length 1 | name | prefix length 1 | prefix |
//	| client 8, if flagged | (share 1 | view 8 | after, through, last: varints | lost 1, if the client is flagged)... |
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

	// Client stands for the Kafka client's id: see kafka.ClientIn. KafkaOffsets and KafkaCommit add it to the group's readers.
	Client uint64 `format:"6"`
	// Left comes with KafkaOffsets when the group's last reader has left. If Holder still has the group, it then forgets its readers.
	// Client is then 0, or the Bound of an earlier answer, whose readers stay.
	Left bool `format:"6"`

	// AwaitsParent leaves it to KafkaPassed to move a position that is before its group's split. Edges set it whenever the format allows.
	AwaitsParent bool `format:"8"`
}

// Format returns the lowest cluster format that understands the request.
func (m *KafkaRequest) Format() Format {
	if m.AwaitsParent || m.Op >= KafkaNextHeir {
		return Format(rule.KafkaFollowsParent)
	}
	if m.Client != 0 || m.Left || m.Op >= KafkaRecognize {
		return Format6
	}
	return Format5
}

// A KafkaItem is one share's part of a KafkaRequest.
type KafkaItem struct {
	Share          uint16
	View           ViewID // of Through, if it is known
	After, Through Commit
	Last           Commit // the last record that is fetched, or 0 if there is none
	// Lost says that the fetch passes over records that are gone. In a commit, it says that the
	// client wants whatever is oldest, even if that cannot be held. It is sent only with a Client.
	Lost bool `format:"6"`
}

// AppendBody appends the command's body.
func (m *KafkaRequest) AppendBody(b []byte) []byte {
	flags := Flag(m.Take, kafkaTake) | Flag(m.Client != 0, kafkaHasClient) | Flag(m.Left, kafkaLeft) | Flag(m.AwaitsParent, kafkaAwaitsParent)
	b = appendVarints(le.AppendUint16(append(b, byte(m.Op), flags), m.Shares), m.Holder, m.Serial)
	b = AppendText(AppendText(b, m.Name), m.Prefix)
	if m.Client != 0 {
		b = AppendU64(b, m.Client)
	}
	for _, item := range m.Items {
		b = appendVarints(AppendU64(append(b, byte(item.Share)), item.View), item.After, item.Through, item.Last)
		if m.Client != 0 {
			b = append(b, Flag(item.Lost, 1))
		}
	}
	return b
}

// Decode reads a body.
func (m *KafkaRequest) Decode(body []byte) error {
	c := NewCursor(body)
	op, flags := KafkaOp(c.U8()), c.U8()
	*m = KafkaRequest{Op: op, Shares: c.U16(), Holder: c.Varint(), Serial: c.Varint(), Name: string(c.Text()), Prefix: string(c.Text())}
	m.Take, m.Left, m.AwaitsParent = flags&kafkaTake != 0, flags&kafkaLeft != 0, flags&kafkaAwaitsParent != 0
	if flags&kafkaHasClient != 0 {
		m.Client = c.U64()
	}
	for next := uint16(0); c.Len() > 0; {
		item := KafkaItem{Share: uint16(c.U8()), View: ViewID(c.U64()), After: Commit(c.Varint()), Through: Commit(c.Varint()), Last: Commit(c.Varint())}
		item.Lost = m.Client != 0 && c.U8() != 0
		if item.Share < next || item.Share >= m.Shares || m.Op == KafkaFetched && max(item.After, item.Last) > item.Through {
			return fmt.Errorf("%w: share %d of a Kafka request is out of order or range", ErrMalformed, item.Share)
		}
		m.Items, next = append(m.Items, item), item.Share+1
	}
	switch err := c.Finish("Kafka request"); {
	case err != nil:
		return err
	case m.Op < KafkaOffsets || m.Op > KafkaTakeBack || m.Shares == 0 || m.Shares > MaxShares:
		return fmt.Errorf("%w: Kafka operation %d on %d shares", ErrMalformed, m.Op, m.Shares)
	case (m.Name != "") != m.Op.isNamed() || len(m.Name) > MaxName || (m.Take || m.Op == KafkaCommit) && (m.Holder == 0 || m.Name == ""):
		return fmt.Errorf("%w: Kafka operation %d has the wrong name or holder", ErrMalformed, m.Op)
	}
	return nil
}

// A KafkaAnswer answers a KafkaRequest.
//
//	| result 1, plus 128 with an heir | heir: owner, prefix, name as length 1 and text, then made, next: varints | (result 1 | view 8 | after, accepted, bound: varints)... |
type KafkaAnswer struct {
	// Result is OK, or a refusal as in Positioned.
	Result Result
	// Items has one element for each of the request's, or for KafkaOffsets, KafkaPositions and an Heir one for each share.
	// KafkaFetched, KafkaAssigned, KafkaPassed and KafkaTakeBack have none.
	Items []KafkaPlace
	// Heir answers KafkaNextHeir. It is nil after the last.
	Heir *KafkaHeir `format:"8"`
}

// A KafkaHeir is a consumer group's position in a split's child, which depends on the one in the parent.
// Each of the answer's items has the place of a share's position, and as Bound how far its group has come in the child's own partition.
type KafkaHeir struct {
	Owner, Prefix, Name string
	Made                Commit
	Next                uint64 // the Serial that asks for the one after it
}

const kafkaHasHeir = 128

// A KafkaPlace is one share's part of a KafkaAnswer.
//
// A commit is OK, or Invalid if the log has not reached its number. It is Gap if it passes
// numbers that nobody has fetched, of which the first stretch is above After and through Bound.
// From format 6 on, a commit that leaves no fetched record uncommitted may be followed by one more element for each share.
// That is Gap if the share is still before a record that another share has committed, with the stretch up to that record.
//
// For KafkaOffsets, the first share's Bound stands for the group's readers before the request.
// A share that needs KafkaTakeBack first is Conflict, there and in a commit.
//
// KafkaResume is OK if a consumer group vouches for the Place, and otherwise NotFound. Either way
// Bound is the lowest number from which the client or one of the credential's groups can go on, or 0 if none is known.
//
// KafkaRecognize is OK if the client is a reader of a group that can stand there, and Gap if it is any other reader or has been
// a member. Otherwise it is Conflict if the credential has a group, for which the client may still read, and else NotFound.
// Bound is the lowest position of the credential's groups, or 0. Place is set if the credential is known to have fetched through there from this log.
type KafkaPlace struct {
	Result Result
	Place
	Bound Commit
}

// Append appends the frame.
func (m *KafkaAnswer) Append(b []byte) []byte {
	out := append(Begin(b, TypeKafkaAnswer), byte(m.Result)|Flag(m.Heir != nil, kafkaHasHeir))
	if h := m.Heir; h != nil {
		out = appendVarints(AppendText(AppendText(AppendText(out, h.Owner), h.Prefix), h.Name), uint64(h.Made), h.Next)
	}
	for _, item := range m.Items {
		out = appendVarints(AppendU64(append(out, byte(item.Result)), item.View), item.After, item.Accepted, item.Bound)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *KafkaAnswer) Decode(body []byte) error {
	c := NewCursor(body)
	result := c.U8()
	if *m = (KafkaAnswer{Result: Result(result &^ kafkaHasHeir)}); result&kafkaHasHeir != 0 {
		m.Heir = &KafkaHeir{string(c.Text()), string(c.Text()), string(c.Text()), Commit(c.Varint()), c.Varint()}
	}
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
