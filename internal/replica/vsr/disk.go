package vsr

import (
	"errors"
	"io"

	"corvale.example/harrowgate/internal/proto/wire"
)

// ErrMissing means that the disk does not hold what was asked for, whole. It
// is the only error of a Disk that does not stop the replica.
var ErrMissing = errors.New("not on this disk")

// ErrReopen ends a run of a replica that can go on once its disk has been opened anew.
var ErrReopen = errors.New("the data folder must be opened anew")

// Meta is what a replica remembers beside its log and checkpoint.
type Meta struct {
	View View // it speaks in no earlier view
	Keep Op   // retention has released every entry before this one
	// Whole is false from when the disk is found empty or cut short by damage
	// until the replica has rejoined. Formatting sets it.
	Whole bool
	// Unused says that formatting set View, and the replica has entered no view since.
	Unused bool
	// Replicas is the cluster's size, or 0 until the disk is formatted or has joined.
	Replicas int
	// Folder is drawn at random by a replica of a later lineup than the first, so that a fork can name its disk.
	// Damage makes it 0, as it clears Whole.
	Folder uint64
	// Recalled is saved together with View.
	Recalled Recalls
}

// Recovered is what a Disk held when it was opened. All of it is synced.
type Recovered struct {
	Meta Meta // zero if it is missing or damaged
	// Checkpoint is the last entry that the checkpoint covers; zero if there
	// is no checkpoint or it does not verify.
	Checkpoint Header
	// Head is the last entry of the unbroken hash chain that continues from
	// Checkpoint, or Checkpoint itself. Nothing after it can be read, or comes
	// back later unless the disk is still Provisional.
	Head Header
	// Damaged says that something synced is gone from Meta, Checkpoint or the
	// log after it. A torn tail is not damage, nor is a hole below Checkpoint.
	// The store must not forget damage across a second crash: it clears
	// Meta.Whole on disk before it removes the evidence.
	Damaged bool
	// MayBeWhole says that the damage is provisional, and that the meta record says Whole or cannot be read.
	MayBeWhole bool
	// State is what the opener made of the checkpoint while that was verified, or nil. It means nothing here.
	State any
}

// A Disk holds a replica's durable state. Every change is synced before its
// method returns.
//
// SaveMeta, Append, SetAside, Truncate and InstallCheckpoint are called from LaneLog.
// Fill, Retry, Trim, WriteCheckpoint, ReceiveCheckpoint, ReadReceived, Overflowed and TrimForReceived are called
// from LaneBulk. The other methods are called from any goroutine, and Hole,
// Locate, Provisional and Unreadable never wait for the device.
type Disk interface {
	SaveMeta(Meta) error
	// MendMeta rereads what was saved last, and writes it again where it is damaged.
	MendMeta() (mended bool, err error)

	// Provisional reports whether Recovered.Damaged may be due to read errors, and is not yet recorded. Opening the
	// disk again may then find it whole. SaveMeta, Append, Truncate and InstallCheckpoint make the damage final.
	Provisional() bool
	// Unreadable reports whether read errors may hide something that is wanted.
	Unreadable() bool
	// Retry tries those reads again, and fills holes with what it finds. A Provisional disk gives ErrReopen if any succeeds.
	Retry() error

	// Append adds consecutive entries after the head.
	Append(entries []Entry) error
	// Truncate removes every entry after head, which is not before the checkpoint.
	Truncate(head Header) error
	// SetAside keeps consecutive entries outside the log, for an operator.
	SetAside(entries []Entry) error
	// Read returns consecutive, verified entries starting with from: at least
	// one, and no more once they pass maxBytes. It returns ErrMissing if from
	// is not held or is found damaged; Hole reports that damage from then on.
	// The entries' bytes are never changed afterwards.
	Read(from Op, maxBytes int) ([]Entry, error)
	// Reread is Read from the device itself, whatever memory holds.
	Reread(from Op, maxBytes int) ([]Entry, error)
	// CheckEnd reads up to maxBytes more of the space that the next entries will take, and reports
	// whether the log should go on there. If not, the next SaveMeta moves it on.
	CheckEnd(maxBytes int) (sound bool, err error)
	// Hole returns the first range of ops within [from, through] that the disk
	// does not hold.
	Hole(from, through Op) (first, last Op, found bool)
	// Fill stores consecutive committed entries that lie in a hole, at or
	// before the head. Any that it already holds are ignored. It gives ErrMissing
	// if they do not link to the log after the hole, and may then enlarge the hole.
	Fill(entries []Entry) error
	// Locate returns a held op, as late as its index allows, whose First is at
	// most the commit number; 0 if there is none. Reading on from that op
	// reaches the commit number soon.
	Locate(number wire.Commit) Op
	// Trim lets the disk drop entries before an op that the checkpoint covers.
	Trim(before Op) error

	// WriteCheckpoint replaces the checkpoint with the state after entry at,
	// which is synced in the log and later than the current checkpoint.
	WriteCheckpoint(at Header, state io.WriterTo) error
	// ReadCheckpoint passes the checkpoint's state to load.
	ReadCheckpoint(load func(io.Reader) error) error
	// CheckpointChunk returns up to maxBytes of a checkpoint's file for a
	// peer. With op 0 it takes the current checkpoint. The one before it stays
	// readable too; any other gives ErrMissing.
	CheckpointChunk(op Op, offset int64, maxBytes int) (Chunk, error)
	// ReceiveCheckpoint stores a chunk of a peer's checkpoint. Chunks come in
	// order, and offset 0 starts anew. They need not be synced yet.
	ReceiveCheckpoint(Chunk) error
	// ReadReceived verifies and syncs the received file, passes its state to
	// load and returns the entry that it covers. A bad file gives ErrMissing.
	ReadReceived(load func(io.Reader) error) (Header, error)
	// Overflowed reports whether that file is only in memory, because it needs space that the log takes.
	Overflowed() bool
	// TrimForReceived is Trim, and then stores such a file. If there is still no space, it drops the file and gives ErrMissing.
	TrimForReceived(before Op) error
	// InstallCheckpoint makes the received file the checkpoint, and its entry
	// the head. Every entry held at this time is committed and before that
	// one, and stays; the ops between them are a hole.
	InstallCheckpoint() error
}

// A Chunk is part of a checkpoint's file.
type Chunk struct {
	Op     Op // the entry that the checkpoint covers
	Offset int64
	Size   int64 // of the whole file
	Data   []byte
}
