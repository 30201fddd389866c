package history

// A Message is one that an MQTT client published, in a persistent session. A credential's are
// recorded in the order that they were first sent. Two in a row at QoS 2 may have the same Write.
type Message struct {
	At           Time
	Acknowledged Time // by PUBACK or PUBREC; 0 if it never was
	Credential   string
	QoS          int
	Write        Write
	Sendings     int
}

// A Resumption is the CONNACK for an MQTT session that had had one before.
type Resumption struct {
	At         Time
	Credential string
	Present    bool
}

// Wills are those of one MQTT client that never says goodbye. All are retained, on one topic.
type Wills struct {
	Credential string
	Writes     []Write // one for each CONNECT, in order
	Granted    bool    // some CONNECT was, and so the client tried until its last one was
	Retained   string  // the ID of the retained message that a subscriber got in the end
}

// A Subscription is all that an MQTT 5 subscriber was given for the filter Prefix + "+/" + Leaf.
type Subscription struct {
	Prefix, Leaf string // Prefix is within the run's
	// Late marks a gateway that was issued to follow the prefix, and first connected after the log was released.
	Late        bool         `json:",omitzero"`
	Connections [][]Delivery // in order
}

// A Delivery is one message to a subscriber.
type Delivery struct {
	Commit   uint64
	Sum      uint64
	Released bool `json:",omitzero"`
}

// A Shift is one worker's time on a named share. A share's shifts follow one another, and its last reads to the end.
type Shift struct {
	Share   int
	Prefix  string // within the run's
	Records []int  // indexes into History.Records
	// Tried is the highest commit number that it asked to commit, and Committed the highest that was acknowledged.
	Tried, Committed uint64
	// Outlived is set if it tried to commit once the next worker had been given a batch. Fenced says that it was refused.
	Outlived, Fenced bool `json:",omitzero"`
}

// A Discard is a prefix outside the run's, which an operator discarded between two rounds of writes.
type Discard struct {
	Prefix        string
	Before, After []string   // the IDs of the acknowledged writes
	Read          [][]string // from each replica, after the load
	Glimpses      []Glimpse  `json:",omitzero"`
}

// A Glimpse is a read of a Discard's prefix that began once the discard had been acknowledged.
type Glimpse struct {
	Reader string
	Asked  Time
	IDs    []string
}

// An OldTicket is one from before the load, tried at an edge after it.
type OldTicket struct {
	Edge  string
	Known bool
}
