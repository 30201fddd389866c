package admin

// A Skip is the commit numbers above From and through To.
type Skip struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// Credential is what one replica remembers of a credential's name.
type Credential struct {
	Commit    uint64    `json:"commit"`  // the replica had applied through here
	Session   *Session  `json:"session"` // nil if it has no live session
	Receipts  []Receipt `json:"receipts"`
	LastEnded uint64    `json:"last_ended"` // its last session to end, whether or not that ran anything
	Horizon   uint64    `json:"horizon"`    // sessions at or below this number may have been forgotten
	// Skipped are the numbers above Horizon that the log has passed over. A session among them is of a lost history.
	Skipped       []Skip `json:"skipped,omitempty"`
	RevokedBefore uint64 `json:"revoked_before"` // Unix nanoseconds; 0 if never revoked
	TableFull     bool   `json:"table_full"`     // no slot is free
	DiskFull      bool   `json:"disk_full"`
	MQTT          bool   `json:"mqtt,omitempty"` // some MQTT session of it is remembered
	// LastTag is the tag of its latest record that has one: 0 if there is none, and
	// nil if that is not known.
	LastTag       *uint64 `json:"last_tag"`
	LastTagCommit uint64  `json:"last_tag_commit,omitempty"` // that record's
	// LostAfter, unless 0, is the commit number to which its group last went back in time.
	LostAfter uint64 `json:"lost_after_commit,omitempty"`
	// Current says that the state includes everything acknowledged before the
	// question. No replica can tell that of itself, so a [Client] sets it.
	Current bool `json:"current"`
}

// Session is a live session.
type Session struct {
	Number         uint64  `json:"number"`
	Nonce          string  `json:"nonce"`   // hexadecimal
	Yielded        bool    `json:"yielded"` // it ends whenever its slot is wanted
	Window         int     `json:"window"`
	AppliedThrough uint64  `json:"applied_through"`
	IdleMS         int64   `json:"idle_ms"`
	Replies        []Reply `json:"replies"` // oldest first
}

// Reply is a stored reply.
type Reply struct {
	Request uint64 `json:"request"`
	Refused bool   `json:"refused"`
	Commit  uint64 `json:"commit"`
	Offset  uint64 `json:"offset"`
}

// Receipt is what remains of an ended session. Newer ones come first.
type Receipt struct {
	Session        uint64  `json:"session"`
	Nonce          string  `json:"nonce"`
	AppliedThrough uint64  `json:"applied_through"`
	Refused        uint16  `json:"refused"`           // bit i: request AppliedThrough-i was refused
	Replies        []Reply `json:"replies,omitempty"` // that it keeps, oldest first
}

// MaxTopicPage bounds [TopicQuery.Limit].
const MaxTopicPage = 100_000

// A TopicQuery asks for the first Limit topics, in byte order of name, that
// begin with Prefix and sort after After.
type TopicQuery struct {
	Prefix string `json:"prefix"`
	After  string `json:"after"`
	Limit  int    `json:"limit"`
}

// Topic describes a topic.
type Topic struct {
	Name       string `json:"name"`
	Records    uint64 `json:"records"` // ever written, retained or not
	LastCommit uint64 `json:"last_commit"`
	// Deletable says that the group has none of its records any more.
	Deletable bool `json:"deletable,omitempty"`
}

// Consumer describes a named position.
type Consumer struct {
	Name     string `json:"name"`
	Share    string `json:"share,omitempty"` // I/N, if the name is divided
	Prefix   string `json:"prefix"`
	Filter   string `json:"filter,omitempty"` // of an MQTT subscription that reads only some topics of the prefix
	Position uint64 `json:"position"`
	Lag      uint64 `json:"lag"` // commit numbers from Position to the newest record of any topic; 0 if its prefix has nothing unread

	LagBytes  int64  `json:"lag_bytes"`         // about how much log that is
	Owner     string `json:"owner"`             // the credential that made it
	Gateway   bool   `json:"gateway,omitempty"` // the owner is a gateway, whose names are its own
	Made      uint64 `json:"made,omitempty"`    // the commit number at which it was made
	IdleMS    int64  `json:"idle_ms"`           // since it was made or last advanced
	Truncated bool   `json:"truncated"`         // an age or size limit released records beyond Position
	// Untold says that an MQTT subscription has missed records, and that its client has not been told.
	Untold bool `json:"untold,omitempty"`
	// NameBytes is set if the name is not UTF-8, since a JSON string cannot carry it then.
	NameBytes []byte `json:"name_bytes,omitempty"`
	// PrefixBytes is the same for a prefix, which may end within a character.
	PrefixBytes []byte `json:"prefix_bytes,omitempty"`
}
