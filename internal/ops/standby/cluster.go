package standby

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/auditing"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
)

const (
	// connectTimeout is how long a node has to take a connection, and again to shake hands.
	connectTimeout = 3 * time.Second
	// A node counts as absent if it takes longer than these to hold still, or to carry out another order.
	holdTimeout  = 2 * lastLook
	orderTimeout = holdFor
)

// A Cluster is a standby, as its operator sees it.
type Cluster struct {
	folder config.Cluster
	mark   mark
	// Nodes has the replicas in the order of the cluster's file, and then the edges.
	Nodes []*Node
	// Troubles are what Promote went on in spite of.
	Troubles []error
	// OlderAuthority has Promote go on in spite of CheckAuthority.
	OlderAuthority bool
	// Seen gives Promote what was found of earlier salvages outside the old folder.
	Seen func() salvage.Trace
	// Leave is as in salvage.Restore.
	Leave func(salvage.Trace)
	// Warn is told what the new cluster will lack, before Promote changes anything.
	Warn func(error)

	afresh  bool     // as noneStarted found at the start of Promote
	revoked sync.Map // of uint64, by a node's name: see readRevocations
}

// A Node is one of them, with its last answer.
type Node struct {
	Name string `json:"name"`
	Standing
	Promoted bool   `json:"promoted,omitempty"`
	Error    string `json:"error,omitempty"`
	// Untold says, after Promote, that no order to start can have reached it.
	Untold bool `json:"-"`
	// Reserve says, after Promote, that it lacks the seam, and keeps its own copy until StartReserves.
	Reserve bool `json:"-"`

	dir       string // the operator's copy of its folder
	isReplica bool
	remotes   []remote // one for each credential that it may accept
	order     startOrder
	lag       time.Duration // of its clock behind this machine's
	unreached bool          // the last order found no connection
}

// Open returns the standby whose folder this is.
func Open(folder config.Cluster) (c *Cluster, err error) {
	c = &Cluster{folder: folder, Seen: func() salvage.Trace { return nil }, Warn: func(error) {}}
	if c.mark, err = readMark(folder.Dir); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf(`%s is not a folder that "harrowgate standby" has made`, folder.Dir)
	}
	operator, loading := pki.Load(filepath.Join(folder.Dir, operatorFile))
	if err = errors.Join(err, loading); err != nil {
		return nil, err
	}
	credentials := []*pki.Credential{operator}
	if renewed, err := folder.Admin(); err == nil && c.mark.Decided != nil {
		credentials = append(credentials, renewed) // a promoted node may trust only a newer authority
	}
	if authority, err := folder.Authority(); err == nil { // and so may one that Grow has added
		if present, err := authority.For(folder.ID).Issue(pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin}); err == nil {
			credentials = append(credentials, present)
		}
	}
	add := func(name, dir, address string, role pki.Role) {
		n := &Node{Name: name, dir: dir, isReplica: role == pki.RoleReplica}
		for _, credential := range credentials {
			n.remotes = append(n.remotes, remote{address, dial.HTTPClient(c.refusingRevoked(credential.ClientTLS(role)), connectTimeout, 0)})
		}
		c.Nodes = append(c.Nodes, n)
	}
	for place, r := range folder.Replicas {
		add(folder.ReplicaName(place), folder.ReplicaDir(place), r.Admin, pki.RoleReplica)
	}
	for place, e := range folder.Edges {
		add(folder.EdgeName(place), folder.EdgeDir(place), e.HTTPS, pki.RoleEdge)
	}
	return c, c.readRevocations()
}

// From returns the URL of the backup that it follows.
func (c *Cluster) From() string { return c.mark.From }

// OpenBackup returns that backup, with the key that the replicas were given.
func (c *Cluster) OpenBackup() (*backup.Archive, error) {
	return openBackup(c.folder.ReplicaDir(0), c.mark.From)
}

// Survey asks every node how it stands.
func (c *Cluster) Survey(ctx context.Context) { c.survey(ctx, c.Nodes) }

// Inspect is Survey, but each replica first looks for its archived records again. It has the extracts deleted that are needed no more.
func (c *Cluster) Inspect(ctx context.Context) {
	askAll(ctx, holdTimeout, c.Nodes, pathStanding, func(*Node) any { return inquiry{Groups: c.folder.GroupCount(), Stock: true} })
	if followed := c.followed(); len(followed) > 0 {
		keepers := those(c.Nodes, func(n *Node) bool { return len(n.Extracts) > 0 })
		askAll(ctx, holdTimeout, keepers, pathStanding, func(*Node) any { return inquiry{Groups: c.folder.GroupCount(), Followed: followed} })
	}
}

func (c *Cluster) survey(ctx context.Context, nodes []*Node) {
	askAll(ctx, holdTimeout, nodes, pathStanding, func(*Node) any { return inquiry{Groups: c.folder.GroupCount()} })
}

func askAll(ctx context.Context, timeout time.Duration, nodes []*Node, path string, order func(*Node) any) {
	var asking sync.WaitGroup
	for _, n := range nodes {
		asking.Go(func() {
			ctx, cancel := dial.WithTimeout(ctx, n.remotes[0].address, timeout)
			defer cancel()
			n.Standing = Standing{}
			err := n.ask(ctx, path, order(n), &n.Standing)
			n.lag = time.Since(n.Date)
			cause, _ := errors.AsType[*net.OpError](err)
			n.unreached = cause != nil && cause.Op == "dial"
			n.Promoted, n.Error = errors.Is(err, errStarted) || err == nil && path == pathStart, ""
			if err != nil && !n.Promoted {
				n.Error = err.Error()
			}
		})
	}
	asking.Wait()
}

func (n *Node) ask(ctx context.Context, path string, order, answer any) (err error) {
	for _, r := range n.remotes {
		err = r.ask(ctx, path, order, answer)
		if _, untrusted := errors.AsType[x509.UnknownAuthorityError](err); !untrusted {
			break
		}
	}
	return err
}

func (c *Cluster) majority(group int) int { return c.folder.SizeOf(group)/2 + 1 }

func (c *Cluster) replicasOf(group int) []*Node {
	return c.Nodes[c.folder.Place(group, 0):c.folder.Place(group+1, 0)]
}

func those(nodes []*Node, keep func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !keep(n) })
}

func waiting(n *Node) bool { return n.Error == "" && !n.Promoted }

func failed(n *Node) bool { return n.Error != "" }

// Parent returns the old cluster's folder: the given one, or else the newer of the one that the standby was made from and its copy of that.
func (c *Cluster) Parent(dir string) (config.Cluster, error) {
	if dir != "" {
		return c.loadParent(dir)
	}
	origin, lost := c.loadParent(c.mark.Origin)
	copied, err := c.loadParent(c.ParentCopy())
	if lost != nil || err == nil && predates(origin, copied) {
		return copied, err
	}
	return origin, nil
}

func (c *Cluster) loadParent(dir string) (config.Cluster, error) {
	parent, err := config.LoadCluster(dir)
	if err == nil && parent.ID.String() != c.mark.Parent {
		err = fmt.Errorf("%s is not the folder of cluster %s, which this standby follows", dir, c.mark.Parent)
	} else if err == nil {
		_, err = parent.Authority()
	}
	return parent, err
}

// predates reports whether one copy of a cluster's folder has an older authority than another, or the same and a shorter register.
func predates(a, b config.Cluster) bool {
	return salvage.HasOlderAuthority(a, b) || !salvage.HasOlderAuthority(b, a) && registry.Of(a).RegisterSize() < registry.Of(b).RegisterSize()
}

// CheckRegister fails if the old cluster is known to have issued credentials that a copy of its folder does not list.
// The cluster's directory shows that, and so does the folder that the standby was made from.
func (c *Cluster) CheckRegister(parent config.Cluster) error {
	var size int64
	if origin, err := c.loadParent(c.mark.Origin); err == nil {
		size = registry.Of(origin).RegisterSize()
	}
	for _, n := range c.Nodes {
		size = max(size, int64(n.Told.Size))
	}
	if size > registry.Of(parent).RegisterSize() {
		return fmt.Errorf("%s lacks credentials that were issued since it was copied. %s", parent.Dir, unlistedRemedy)
	}
	end, err := c.lackingEnd(parent)
	if end != nil {
		return fmt.Errorf("%s lacks credentials such as %q, from %q. %s", parent.Dir, end.Name, end.Folder, unlistedRemedy)
	}
	return err
}

const unlistedRemedy = "They would work after a promotion, but not be listed or renewed; copy the newest authority/ there, " +
	"and add the lines that only another folder's authority/issued.txt has"

// lackingEnd returns a grant that the replicas' last answers have, and a folder's register lacks, or nil.
func (c *Cluster) lackingEnd(folder config.Cluster) (*admin.RegisterEnd, error) {
	var lists []past.Names
	for _, n := range c.replicasOf(0) {
		if names, unanswered := past.ParseNames(n.Names); unanswered == nil {
			lists = append(lists, names)
		}
	}
	lacking, err := auditing.LackingEnds(folder, admin.Directory{Facts: past.Merge(lists...).Facts}.RegisterEnds())
	if err != nil || len(lacking) == 0 {
		return nil, err
	}
	return &lacking[0], nil
}

// ParentCopy returns where the standby keeps its copy of the old cluster's folder.
func (c *Cluster) ParentCopy() string { return filepath.Join(c.folder.Dir, parentFolder) }

// CheckAuthority is salvage.CheckAuthority, by what the replicas last said.
func (c *Cluster) CheckAuthority(parent config.Cluster) error {
	newest := slices.MaxFunc(c.Nodes, func(a, b *Node) int { return a.Through.Compare(b.Through) })
	return salvage.CheckAuthority(parent, newest.Authorities)
}

// CheckLocks fails if a promotion would need the store for the keys of the archive, since the old folder's ticket key does not unlock them.
func (c *Cluster) CheckLocks(parent config.Cluster) error {
	key, lost := folders.TicketKey(parent)
	foreign := func(id volume.LockID) bool { return lost != nil || id != key.ArchiveLock().ID() }
	if slices.ContainsFunc(c.Nodes, func(n *Node) bool { return slices.ContainsFunc(n.Locks, foreign) }) {
		return fmt.Errorf("%s lacks the ticket key that unlocks the encrypted archive; copy the old cluster's authority/ over the one there", parent.Dir)
	}
	return nil
}

var errUnfinished = errors.New(`a promotion was begun and not finished; run "harrowgate promote" again, or make a new standby`)

// Unfinished returns an error if a promotion has begun, and by the last answers has started no node.
func (c *Cluster) Unfinished() error {
	begun := c.mark.Decided != nil || slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.Grafted != nil })
	if (begun || c.mark.Attempt != "") && !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.Promoted }) {
		return errUnfinished
	}
	return nil
}

// Problem says why a node is not ready to take over with all but the last moments, or is empty.
func (c *Cluster) Problem(n *Node) string {
	switch {
	case n.Promoted:
		return `promoted; see "harrowgate status"`
	case n.Error != "":
		return "unreachable: " + n.Error
	case n.Grafted != nil:
		return "STOPPED following, for a promotion that is unfinished"
	case n.Newest < wire.OldestFormat:
		return "it runs " + wire.TooOld + ", so upgrade it"
	case n.Newest < c.format():
		return fmt.Sprintf("its release cannot read the log's format %d, so upgrade it", c.format())
	case n.Trouble != "":
		return fmt.Sprintf("failing: %q", n.Trouble)
	case !n.Ready:
		return "making its first copy"
	case !n.isReplica:
	case n.Through.IsZero() || n.Undated:
		return "behind by an unknown time"
	case n.behind() > admin.BackupLate:
		return fmt.Sprintf("%v behind", n.behind().Round(time.Second))
	}
	return n.Unarchived
}
