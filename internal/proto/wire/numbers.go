package wire

import "corvale.example/harrowgate/session"

// The numbers that frames carry are the client table's own types.
type (
	// A Commit is a commit number: the place in the cluster's one order of a write or other operation, from 1.
	Commit = session.Commit
	// A SessionID is a session number: the commit number of its registration.
	SessionID = session.ID
	// A RequestNum counts a session's writes, from 1.
	RequestNum = session.RequestNum
)

// Commit reads a commit number.
func (c *Cursor) Commit() Commit { return Commit(c.U64()) }

// SessionID reads a session number.
func (c *Cursor) SessionID() SessionID { return SessionID(c.U64()) }

// RequestNum reads a request number.
func (c *Cursor) RequestNum() RequestNum { return RequestNum(c.U64()) }

// AppendU64 appends a number of any type in eight bytes.
func AppendU64[T ~uint64](b []byte, v T) []byte { return le.AppendUint64(b, uint64(v)) }
