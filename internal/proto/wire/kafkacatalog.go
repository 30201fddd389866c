package wire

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
//	| edge 4 | reaches 8 | port 2 | host length 1 | host |
type KafkaDoor struct {
	Edge int32
	Port uint16
	Host string
	// Reaches has a bit for each group whose primary the edge has just heard from.
	Reaches uint64
}

func (d KafkaDoor) append(b []byte) []byte {
	return AppendText(le.AppendUint16(le.AppendUint64(le.AppendUint32(b, uint32(d.Edge)), d.Reaches), d.Port), d.Host)
}

func (c *Cursor) kafkaDoor() KafkaDoor {
	return KafkaDoor{Edge: int32(c.U32()), Reaches: c.U64(), Port: c.U16(), Host: string(c.Text())}
}

// A KafkaTopic is the name under which Kafka clients read a prefix. Each share of each group is a partition.
type KafkaTopic struct {
	Name   string `json:"name"`
	Prefix string `json:"prefix"`
	Shares uint16 `json:"shares"`
}

// A KafkaHello says that a door is open.
//
//	| door | sum 8 |
type KafkaHello struct {
	Door KafkaDoor
	Sum  uint64 // of the catalog whose topics the edge has
}

// Append appends the frame.
func (m *KafkaHello) Append(b []byte) []byte {
	return End(le.AppendUint64(m.Door.append(Begin(b, TypeKafkaHello)), m.Sum), len(b))
}

// Decode reads a body.
func (m *KafkaHello) Decode(body []byte) error {
	c := NewCursor(body)
	*m = KafkaHello{Door: c.kafkaDoor(), Sum: c.U64()}
	return c.Finish("Kafka hello")
}

// A KafkaCatalog lists the open doors and the Kafka topics.
//
//	| sum 8 | same 1 | doors 2 | door... | (shares 2 | name length 1 | name | prefix length 1 | prefix)... |
type KafkaCatalog struct {
	Sum    uint64 // changes whenever the topics do
	Same   bool   // the hello had this Sum, so Topics is left out
	Doors  []KafkaDoor
	Topics []KafkaTopic
}

// Append appends the frame.
func (m *KafkaCatalog) Append(b []byte) []byte {
	out := le.AppendUint16(append(le.AppendUint64(Begin(b, TypeKafkaCatalog), m.Sum), Flag(m.Same, 1)), uint16(len(m.Doors)))
	for _, door := range m.Doors {
		out = door.append(out)
	}
	for _, topic := range m.Topics {
		out = AppendText(AppendText(le.AppendUint16(out, topic.Shares), topic.Name), topic.Prefix)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *KafkaCatalog) Decode(body []byte) error {
	c := NewCursor(body)
	*m = KafkaCatalog{Sum: c.U64(), Same: c.U8() != 0}
	for range min(c.U16(), MaxKafkaDoors) {
		m.Doors = append(m.Doors, c.kafkaDoor())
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
