// Package session is a bounded client table for exactly-once requests under
// any replicated log.
//
// A Table is a function of the committed log alone. For each log entry, call
// Advance with the entry's timestamp, then Register, Request, KeepAlive, Close
// or End for each operation in it, each with its own commit number. Every
// operation takes constant time and, once the table has reached its working
// size, allocates nothing.
//
// A credential holds at most one session. A session runs its requests strictly
// in order and keeps the last few replies. An active session is never evicted:
// a full table tells newcomers to retry later, and reports Pressure so that
// holders can take turns. When a session ends, a Receipt records how far it got,
// so its client can tell which requests ran before it resends any.
//
// A registration may also Yield: its session is never active, and
// ends whenever its slot is wanted. Such a registration runs even when every slot
// is leased, and the replies of its session are kept with the receipt.
//
// A Table belongs to one goroutine. A Snapshot may be written from another.
package session
