package budget

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// checkEvery is how often the file system is asked for its free space.
	checkEvery = 100 * time.Millisecond
	// A full disk takes writes again once it has a fortieth of its budget for them, or mostSlack if that is less.
	mostSlack = 128 << 20
	// reclaimEvery bounds how often a full disk asks for a checkpoint.
	reclaimEvery = 500 * time.Millisecond
	// The reserve is allocated in so many pieces. A replica whose log is short has leastPieces,
	// and more as the log grows: until then a remedy could free no more than it holds.
	pieces, leastPieces = 16, 2
	// The last part of a file system's reserve, one in remediesPart, is for remedies alone.
	remediesPart = 16
)

// A Shortage is why a replica's disk is full.
type Shortage string

// The shortages.
const (
	LogShortage        Shortage = "log"         // the log has used up the budget
	CheckpointShortage Shortage = "checkpoints" // they leave the log too little of it
	FileSystemShortage Shortage = "file_system" // it is nearly full, whatever the budget
)

// A Report explains the use of a replica's disk.
type Report struct {
	Checkpoints int64 // their part of the bytes used
	Free        int64 // on the file system
	Reserve     int64 // allocated beside that
	Space       Space
	Shortage    Shortage // empty unless the disk is full
	// Beyond says that releasing the whole log would not end the shortage for long.
	Beyond bool
}

// A Reading is what a replica knows of its disk without waiting for it.
type Reading struct {
	Budget      int64
	Used        int64 // of the budget
	Checkpoints int64 // their part of Used
	Unstored    int64 // applied, and not yet part of Used
	Reserve     int64 // allocated, and not yet used
}

// A Gauge follows one replica's disk. It needs a Reading before any other use.
type Gauge struct {
	Reading
	full bool

	checkDue                  time.Duration
	checking, checked, failed bool
	free                      int64 // with the allocated reserve
	// The least that Used has been since free was asked for, and since the check that is under way began.
	// What a trim gives back counts only once the file system has shown it.
	usedThen, usedAsked int64

	// As of the last checkpoint that was asked for to free space.
	reclaimDue                      time.Duration
	reclaimedFloor, reclaimedCommit wire.Commit
	leastUsed                       int64 // since then
}

// Read takes the latest Reading.
func (g *Gauge) Read(r Reading) {
	if r.Reserve < g.Reserve {
		g.checkDue = 0 // the store may have found the file system full
	}
	g.Reading = r
	g.usedThen, g.usedAsked = min(g.usedThen, r.Used), min(g.usedAsked, r.Used)
	// Once full it stays so until there is some room, or it would flap.
	g.full = g.Cramped() || r.Used >= r.Budget-r.Budget/10 || g.full && r.Used >= max(r.Budget-r.Budget/8, r.Budget-r.Budget/10-mostSlack)
}

// A Check is work for the store, which ends with a look at the file system.
type Check struct {
	// Files that only save time go, so far as they would pass nine tenths of Budget or leave less than WantFree.
	// That is well before they could make the disk full.
	Budget, WantFree int64
	// The reserve is to be so many pieces of a size.
	Pieces    int
	PieceSize int64
}

// BeginCheck returns a Check if one is due. EndCheck must follow it.
func (g *Gauge) BeginCheck(now time.Duration) (c Check, due bool) {
	if now < g.checkDue || g.checking {
		return Check{}, false
	}
	g.checking, g.checkDue, g.usedAsked = true, now+checkEvery, g.Used
	reserve := Reserve(g.Budget)
	c = Check{Budget: g.Budget, WantFree: 2*reserve + g.Space(0).Capacity/9, PieceSize: max(1, reserve/pieces)}
	c.Pieces = int(min(max(min(g.Used, g.Budget-g.Used)/c.PieceSize, leastPieces), pieces))
	return c, true
}

// EndCheck takes the bytes that the store could still use, its reserve among them.
func (g *Gauge) EndCheck(free int64, err error) {
	g.checking, g.checked, g.failed, g.free, g.usedThen = false, true, err != nil, free, g.usedAsked
}

func (g *Gauge) measured() bool { return g.checked && !g.failed }

// freeAt returns what is free once so many bytes are used.
func (g *Gauge) freeAt(used int64) int64 { return g.free - max(0, used-g.usedThen) }

// Full reports whether the replica is within its reserve.
func (g *Gauge) Full() bool { return g.full }

// Cramped reports whether it is the file system that has no more than the reserve.
func (g *Gauge) Cramped() bool { return g.measured() && g.free <= Reserve(g.Budget) }

// Crowded reports whether the file system has under three times the reserve.
func (g *Gauge) Crowded() bool { return g.free < 3*Reserve(g.Budget) }

// CrowdedByCheckpoints reports whether they leave the log too little of the budget.
func (g *Gauge) CrowdedByCheckpoints() bool { return g.Checkpoints >= g.Budget-g.Budget/3 }

// Space returns how the disk would stand after so many more bytes.
func (g *Gauge) Space(more int64) Space {
	used, tenth, reserve := g.Used+g.Unstored+more, g.Budget/10, Reserve(g.Budget)
	s := Space{Room: g.Budget - tenth - used}
	s.Overdraft = float64(-s.Room) / float64(tenth)
	if g.measured() {
		room := g.freeAt(used) - reserve
		s.Room, s.OfFileSystem = min(s.Room, room), room < s.Room
		s.Overdraft = max(s.Overdraft, float64(-room)/float64(reserve))
	}
	s.Capacity = used + s.Room
	return s
}

// Leeway returns how the file system would stand after so many more bytes.
func (g *Gauge) Leeway(more int64) health.Leeway {
	switch free, reserve := g.freeAt(g.Used+g.Unstored+more), Reserve(g.Budget); {
	case !g.measured():
		return health.Short
	case free > reserve:
		return health.Ample
	case free > reserve/remediesPart:
		return health.Short
	}
	return health.Spent
}

// BackupRoom returns how many more bytes a backup may store. It stops well inside its reserve, where the primary has long
// been refusing writes unless other backups have more room. If commits need it, it catches up as far as the remedies' part.
func (g *Gauge) BackupRoom() vsr.Room {
	reserve := Reserve(g.Budget)
	growth := min(g.Checkpoints/8, g.Budget/50) // of the checkpoints that it writes after it has stopped
	room := vsr.Room{Left: g.Budget - reserve/8 - growth - g.Used, Space: math.MaxInt64}
	room.Spare = !g.full && !g.Space(reserve/4).IsTight() // which leaves time to trim
	switch free := g.freeAt(g.Used); {
	case !g.checked:
		room.Space = reserve/16 - (g.Used - g.usedAsked) // a guess, until the file system answers
	case g.measured():
		room.Left, room.Margin = min(room.Left, free-reserve/2), reserve/remediesPart
		room.Space = free - min(growth, room.Margin/2)
	}
	return room
}

// Report explains the disk's use, and its shortage if the caller says that there is one.
func (g *Gauge) Report(short bool) Report {
	r := Report{Checkpoints: g.Checkpoints, Free: max(0, g.free-g.Reserve), Reserve: g.Reserve, Space: g.Space(0)}
	switch {
	case !short:
	case g.Cramped() || r.Space.OfFileSystem:
		r.Shortage, r.Beyond = FileSystemShortage, g.free+g.Used-g.Checkpoints < Reserve(g.Budget)
	case g.CrowdedByCheckpoints():
		r.Shortage, r.Beyond = CheckpointShortage, true
	default:
		r.Shortage = LogShortage
	}
	return r
}

// WantsCheckpoint reports whether one would free space that is needed, given the state's floor and commit
// number. The caller must then ask for one. The log is trimmed only behind a checkpoint, and with no
// writes none is due. They begin before the disk is full, so that released log never makes it so.
func (g *Gauge) WantsCheckpoint(now time.Duration, floor, commit wire.Commit, shortage Shortage) bool {
	step, s := Reserve(g.Budget)/4, g.Space(0)
	g.leastUsed = min(g.leastUsed, g.Used)
	tight := s.Room < s.Capacity/9+2*step && g.Used-g.leastUsed >= step
	released := (s.IsTight() || g.full || tight) && floor > g.reclaimedFloor
	mayShrink := shortage == CheckpointShortage && commit > g.reclaimedCommit
	if !released && !mayShrink || now < g.reclaimDue {
		return false
	}
	g.reclaimedFloor, g.reclaimedCommit, g.reclaimDue, g.leastUsed = floor, commit, now+reclaimEvery, g.Used
	return true
}
