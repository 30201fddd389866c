package replica

import (
	"cmp"
	"errors"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/coldlog"
	"corvale.example/harrowgate/internal/replica/logread"
)

// With an archive, the primary first tries to keep the unread records of an old stretch, which costs no request. So it begins
// that at the budget over keepFromArchived, and has volumes proved once it is blocked, or they lie archiveEighths of the budget back.
// Large checkpoints leave the log less, so three quarters of the budget in use are cause enough too.
const (
	keepFromArchived = 3
	archiveEighths   = 3
)

// A primary that cannot read a volume back steps aside for asideFor, if the others can read that volume's head.
// It waits blindPatience, or if it has read the head too, as all may fail alike, lamePatience.
const (
	blindPatience, lamePatience = 10 * time.Second, time.Minute
	asideFor                    = 10 * time.Minute
)

var errNoFetcher = errors.New("this replica cannot read a store")

// An archivist is a replica's part in its group's archive.
type archivist struct {
	node   *Node
	cache  *coldlog.Cache
	prover *coldlog.Prover

	term     *term // in which the prover's work so far was done
	logging  bool  // a proof is on its way through the log
	rejected uint64
	waited   time.Duration // since when the primary has wanted to raise the local floor, or 0
	local    wire.Commit   // what that was then
	failing  time.Duration // since when the primary has wanted to read a volume back, and failed; or 0
	why      error         // the last volume was rejected; nil once one has been proved
}

func newArchivist(n *Node) *archivist {
	fetch := n.config.Fetch
	if fetch == nil {
		fetch = func(_ coldlog.Request, work func([]byte, error), done func()) {
			n.host.Spawn(func() { work(nil, errNoFetcher) }, done)
		}
	}
	return &archivist{
		node: n, cache: coldlog.NewCache(cmp.Or(n.config.ArchiveCacheBytes, coldlog.CacheBytes), fetch, n.host.Now),
		prover: coldlog.NewProver(n.host, fetch, n.disk, func() logread.Decoder { return n.machine.broker.NewDecoder() }),
	}
}

// tick reads the next volume back, and at the primary logs the outcome.
func (a *archivist) tick() {
	n, t := a.node, a.node.term
	a.cache.Tick(n.applied.archive.List)
	if t != a.term {
		a.term, a.logging, a.failing = t, false, 0
		a.prover.Restart()
	}
	a.watchProgress()
	next := n.applied.archive.Next()
	if next != nil && next.Lock != 0 {
		next = new(*next)
		next.Label = a.cache.Unlock(next.Label)
	}
	if next == nil || next.Lock != 0 || !n.serving() {
		a.prover.Work(nil, false)
		a.failing = 0
		return
	}
	outcome := a.prover.Work(next, t != nil && a.wanted(next.Commit))
	a.watchFailures(next, outcome)
	if t == nil && outcome == coldlog.Unsound { // only the primary's word counts, and this replica's read may have been a bad one
		a.prover.Retry()
	}
	if t == nil || a.logging || outcome == coldlog.Unfinished || outcome == coldlog.Sound && len(a.doubters(next)) > (n.config.Replicas-1)/2 {
		return
	}
	if a.logging, a.why = true, a.prover.Trouble(); outcome == coldlog.Unsound {
		a.rejected++
	}
	n.commit(sender{numbers: 1}, broker.AppendProof(nil, next, outcome == coldlog.Sound), func(wire.Commit, error) {
		if a.term == t {
			a.logging = false
		}
	})
}

// watchFailures has a primary step aside that alone keeps the log from moving to the archive.
func (a *archivist) watchFailures(next *archived.Volume, outcome coldlog.Outcome) {
	n, patience := a.node, lamePatience
	if a.prover.Vouches() == 0 {
		patience = blindPatience
	}
	switch now := n.host.Now(); {
	case a.waited == 0 || outcome != coldlog.Unfinished || a.prover.Trouble() == nil:
		a.failing = 0
	case a.failing == 0:
		a.failing = now
	case now-a.failing >= patience && n.config.Replicas-1-len(a.doubters(next)) > n.config.Replicas/2:
		a.failing = now
		_ = n.vsr.StepAside(asideFor) // it fails while another handover is under way
	}
}

func (a *archivist) watchProgress() {
	n, state := a.node, &a.node.applied.archive
	from := state.Spent
	if proved := state.Proved(); len(proved) > 0 {
		from = proved[len(proved)-1].Commit
	}
	if next := state.List.Next(state.Spent); next != nil {
		from = next.Commit - 1
	}
	if wants := n.term != nil && state.Store != "" && a.wanted(from+1); !wants {
		a.waited = 0
	} else if a.waited == 0 || a.local != state.Local() {
		a.waited, a.local = n.host.Now(), state.Local()
	}
}

// doubters returns the replicas that have not said that they have read a volume's head.
func (a *archivist) doubters(v *archived.Volume) (replicas []int) {
	n := a.node
	for i := range n.config.Replicas {
		if i != n.config.Index && n.vsr.Sight(i).Note.Vouches != coldlog.Token(v) {
			replicas = append(replicas, i)
		}
	}
	return replicas
}

// wanted reports, at the primary, whether the log through a commit number is to leave the disks for the archive.
func (a *archivist) wanted(through wire.Commit) bool {
	n, keeping := a.node, &a.node.applied.keeping
	return through <= n.applied.archive.Ripe && (n.term.refusing || n.term.keeper.blocked || through > keeping.Swept ||
		keeping.Behind(through) >= n.keepingBudget()/8*archiveEighths || n.budget.Used >= n.keepingBudget()/4*3 || n.budget.Crowded() || n.health.FullBackupsBudget() > 0)
}

// UseArchiveLocks gives the node those with which it unlocks the labels of the archive's volumes.
func (n *Node) UseArchiveLocks(locks volume.Locks) { n.archivist.cache.UseLocks(locks) }

// ArchiveNeeds returns, at the primary, what the group needs of each store, by its URL. The claims hold for all later states too.
func (n *Node) ArchiveNeeds() map[string]archived.Needs {
	state, needs := &n.applied.archive, map[string]archived.Needs{}
	for _, store := range state.Stores() {
		needs[store] = archived.Needs{Claims: state.Claims(store), Proved: archived.ClaimsOf(state.Proved(), store)}
	}
	if state.Store == "" {
		return needs
	}
	// Any volume that the group may yet take ends after the proved ones, or else above the floor.
	own, first := needs[state.Store], max(1, min(n.vsr.Status().Keep, n.applied.op))
	if proved := state.Proved(); len(proved) > 0 {
		first = min(first, proved[len(proved)-1].Last+1)
	}
	own.Origin = state.Origin
	own.Claims, own.Since = append(own.Claims, archived.Claim{Group: n.config.Group, First: first}), state.Since
	if gap := state.Gap(state.Spent); n.term != nil && n.archivist.wanted(gap.After+1) {
		own.Gap = &gap
	}
	needs[state.Store] = own
	return needs
}

// ArchiveStatus describes a replica's part in the archive.
type ArchiveStatus struct {
	broker.Archiving
	coldlog.Stats
	// Proving is why this replica could not read the next volume, or why this primary rejected the last.
	Proving  error
	Rejected uint64 // volumes, since it started
	Retained int64  // bytes of log above the floor
	// The rest is set at the primary: see admin.Archive.
	Waiting, Lasts time.Duration
	Offered        bool
	Doubters       []int
}

// Archive describes it.
func (n *Node) Archive() ArchiveStatus {
	a := n.archivist
	s := ArchiveStatus{Archiving: n.applied.archive, Stats: a.cache.Stats(), Proving: cmp.Or(a.prover.Trouble(), a.why), Rejected: a.rejected}
	s.Retained = n.applied.keeping.Behind(0)
	if n.term == nil || a.waited == 0 {
		return s
	}
	s.Waiting = max(time.Millisecond, n.host.Now()-a.waited)
	s.Lasts = n.applied.keeping.TimeFor(max(0, n.standing(0).Room), s.Local())
	if next := s.Next(); next != nil {
		s.Offered, s.Doubters = true, a.doubters(next)
	}
	return s
}
