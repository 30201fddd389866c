package replica

import (
	"errors"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/budget"
	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// maxChanges bounds the operators' changes that wait to be committed.
const maxChanges = 64

// Why a change may fail. It may have been committed all the same.
var (
	ErrNotPrimary = errors.New("this replica is not the primary")
	ErrBusy       = errors.New("too many changes are waiting to be committed")
	// ErrNoSpace is certain: the change was not made.
	ErrNoSpace = errors.New("the replicas' file systems have space only for changes that free some: release records or free space first")
)

type change struct {
	done func(commit wire.Commit, err error) // nil once called
}

func (c *change) finish(commit wire.Commit, err error) {
	if done := c.done; done != nil {
		c.done = nil
		done(commit, err)
	}
}

// Commit logs count of the broker's own commands, even on a full disk, but only remedies
// (broker.IsRemedy) when a file system has hardly any space. It calls
// done once, perhaps at once, with a commit number at or after theirs. done
// must neither wait nor call the node.
func (n *Node) Commit(commands []byte, count int, done func(commit wire.Commit, err error)) {
	if n.term != nil {
		if s := n.standing(n.budget.unwritten + int64(len(commands))); !budget.AdmitsChange(&s, commands) {
			done(0, ErrNoSpace)
			return
		}
		n.term.sweep.hurryIf(true) // it may release records
	}
	n.commit(sender{numbers: count}, commands, done)
}

func (n *Node) commit(s sender, commands []byte, done func(commit wire.Commit, err error)) {
	t := n.term
	if t == nil {
		done(0, ErrNotPrimary)
		return
	}
	t.changes = slices.DeleteFunc(t.changes, func(c *change) bool { return c.done == nil })
	if len(t.changes) >= maxChanges {
		done(0, ErrBusy)
		return
	}
	s.change = &change{done}
	t.changes = append(t.changes, s.change)
	n.enqueue(s, commands)
	n.propose()
}

// Query calls ask between two entries, where it may read the broker, and then
// done as any lane's. Writes wait for ask, so it must be quick.
func (n *Node) Query(ask func(*broker.Broker), done func()) {
	n.host.Run(vsr.LaneApply, func() { ask(n.machine.broker) }, done)
}

// Handover begins to pass the primary's part to a replica, or with -1 to the best one.
func (n *Node) Handover(to int) error {
	if n.term == nil {
		return ErrNotPrimary
	}
	defer n.proceed()
	return n.vsr.Handover(to)
}

// StepAside is [vsr.Replica.StepAside].
func (n *Node) StepAside(aside time.Duration) error {
	if n.term == nil {
		return ErrNotPrimary
	}
	defer n.proceed()
	return n.vsr.StepAside(aside)
}

// StepBack is [vsr.Replica.StepBack].
func (n *Node) StepBack() { n.vsr.StepBack() }

// Dismiss is [vsr.Replica.Dismiss].
func (n *Node) Dismiss(replica int) (ready bool) {
	defer n.proceed()
	return n.vsr.Dismiss(replica)
}

// EndDismissal is [vsr.Replica.EndDismissal].
func (n *Node) EndDismissal(replica int) { n.vsr.EndDismissal(replica) }

// Status describes a node.
type Status struct {
	vsr.Status
	Serving   bool
	IsPrimary bool // and edges are told so
	// Number is the highest commit number applied. Replicas at the same Number
	// have the same Digest; it is 0 before the first commit.
	Number wire.Commit
	Digest uint64

	Lost    LostHistory
	OnCopy  bool           // see Node.OnCopy
	PutBack broker.PutBack // the proof of old disks that stops this replica, if any
	Lineage broker.Lineage

	// FormatAwaits lists the replicas that keep the cluster from a newer format,
	// and OldEdgeLinks counts the links of edges that do.
	FormatAwaits []int
	OldEdgeLinks int
	AwaitsGroups bool // no edge has found the other groups ready for it

	DiskUsed int64
	DiskFull bool // this replica's own
	Refusing bool // this primary refuses some writes, or all, for lack of disk
	// Holders are refused first. OthersRefused says that only priority writes are
	// taken, and PriorityRefused that not even those are.
	Holders                        []budget.Holder
	OthersRefused, PriorityRefused bool
	Room                           budget.Report
	KeptFull                       bool // unread records hold the log, and this primary has no room to keep them
	Edges                          int
	QueuedBytes                    int
	Work                           Counts

	Health health.Status
}

// Status describes the node, without waiting for any lane.
func (n *Node) Status() Status {
	r := n.role()
	s := Status{
		Status: n.vsr.Status(), Serving: r.serving, IsPrimary: r.primary, Number: n.applied.commit, Digest: n.applied.digest,
		DiskUsed: n.budget.Used, DiskFull: n.budget.Full(), Room: n.budget.report, Edges: len(n.edges.list), Work: n.counts,
	}
	s.Health, s.Lost = n.health.Status(), n.history.Lost()
	s.FormatAwaits, s.OldEdgeLinks = n.formats.laggards()
	s.OnCopy, s.PutBack, s.Lineage = n.history.OnCopy(), n.history.putBack(), n.applied.lineage
	if s.State == vsr.StateNormal && !s.Serving && s.PutBack.Seen == 0 {
		s.Reason = "waiting for the primary's first entry, and for its count of the cluster's clock"
	}
	s.AwaitsGroups = n.formats.awaitsOthers()
	if t := n.term; t != nil {
		s.Refusing, s.Holders = t.refusing, n.refusedHolders()
		s.OthersRefused, s.PriorityRefused = t.full, t.full && n.standing(0).Overdraft >= budget.PriorityShare
		s.QueuedBytes, s.KeptFull = n.term.queuedBytes, n.term.keeper.blocked
	}
	return s
}
