package history

// An Order is a command with headers and an expiry, as its control room sent it.
type Order struct {
	ID      string // its payload
	Headers string // quoted, in order
	Expires Time   // by the recorder's clock
	Commit  uint64 // 0 if it was not acknowledged with a number
}

// A Hearing is what a listening gateway was handed of an Order. They are recorded in that order.
type Hearing struct {
	Commit  uint64
	ID      string // the payload; empty in a notice
	Headers string
	Notice  bool `json:",omitzero"`
	// Asked is before the call that returned it, and Returned after.
	Asked, Returned Time
	// Fresh, if not 0, is a time after which the library still said that it was not stale.
	Fresh Time `json:",omitzero"`
}
