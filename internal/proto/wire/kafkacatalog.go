package wire

import "slices"

// From format 5 on, an edge that serves Kafka clients sends each replica a KafkaHello with every
// ping. The primary answers with a KafkaCatalog. That is how edges learn of each other's doors.
const (
	TypeKafkaHello   Type = 125
	TypeKafkaCatalog Type = 126
)

// The most that a KafkaCatalog lists.
const (
	MaxKafkaTopics = 1024
	MaxKafkaDoors  = 1024
)

// A KafkaDoor is where one edge serves Kafka clients.
//
//	| edge 4 | port 2 | host length 1 | host |
type KafkaDoor struct {
	Edge int32
	Port uint16
	Host string
	// Reaches has a bit for each group whose primary the edge has just heard from. It is 0 before format 6.
	Reaches uint64
}

func (d KafkaDoor) append(b []byte) []byte {
	return AppendText(le.AppendUint16(le.AppendUint32(b, uint32(d.Edge)), d.Port), d.Host)
}

func (c *Cursor) kafkaDoor() KafkaDoor {
	return KafkaDoor{Edge: int32(c.U32()), Port: c.U16(), Host: string(c.Text())}
}

// A KafkaTopic is the name under which Kafka clients read a prefix. Each share of each group is a partition.
type KafkaTopic struct {
	Name   string `json:"name"`
	Prefix string `json:"prefix"`
	Shares uint16 `json:"shares"`
}

// A KafkaHello says that a door is open.
//
//	| door | sum 8 | the door's reaches 8, unless that is 0 |
type KafkaHello struct {
	Door KafkaDoor
	Sum  uint64 // of the catalog whose topics the edge has
}

// Append appends the frame.
func (m *KafkaHello) Append(b []byte) []byte {
	out := le.AppendUint64(m.Door.append(Begin(b, TypeKafkaHello)), m.Sum)
	if m.Door.Reaches != 0 {
		out = le.AppendUint64(out, m.Door.Reaches)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *KafkaHello) Decode(body []byte) error {
	c := NewCursor(body)
	*m = KafkaHello{Door: c.kafkaDoor(), Sum: c.U64()}
	if c.Len() > 0 {
		m.Door.Reaches = c.U64()
	}
	return c.Finish("Kafka hello")
}

// A KafkaCatalog lists the open doors and the Kafka topics.
//
//	| sum 8 | flags 1: same 1, reaches 2 | doors 2 | (door | [its reaches 8])... | (shares 2 | name length 1 | name | prefix length 1 | prefix)... |
type KafkaCatalog struct {
	Sum    uint64 // changes whenever the topics do
	Same   bool   // the hello had this Sum, so Topics is left out
	Doors  []KafkaDoor
	Topics []KafkaTopic
}

// Append appends the frame.
func (m *KafkaCatalog) Append(b []byte) []byte {
	reaches := slices.ContainsFunc(m.Doors, func(d KafkaDoor) bool { return d.Reaches != 0 })
	out := append(le.AppendUint64(Begin(b, TypeKafkaCatalog), m.Sum), Flag(m.Same, 1)|Flag(reaches, 2))
	out = le.AppendUint16(out, uint16(len(m.Doors)))
	for _, door := range m.Doors {
		out = door.append(out)
		if reaches {
			out = le.AppendUint64(out, door.Reaches)
		}
	}
	for _, topic := range m.Topics {
		out = AppendText(AppendText(le.AppendUint16(out, topic.Shares), topic.Name), topic.Prefix)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *KafkaCatalog) Decode(body []byte) error {
	c := NewCursor(body)
	sum, flags := c.U64(), c.U8()
	*m = KafkaCatalog{Sum: sum, Same: flags&1 != 0}
	for range min(c.U16(), MaxKafkaDoors) {
		door := c.kafkaDoor()
		if flags&2 != 0 {
			door.Reaches = c.U64()
		}
		m.Doors = append(m.Doors, door)
	}
	for c.Len() > 0 && len(m.Topics) < MaxKafkaTopics {
		topic := KafkaTopic{Shares: c.U16(), Name: string(c.Text()), Prefix: string(c.Text())}
		if topic.Shares == 0 || topic.Shares > MaxShares {
			return ErrMalformed
		}
		m.Topics = append(m.Topics, topic)
	}
	return c.Finish("Kafka catalog")
}
