package standby

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/past"
	"corvale.example/harrowgate/internal/replica/vsr"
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
}

// A Node is one of them, with its last answer.
type Node struct {
	Name string `json:"name"`
	Standing
	Promoted bool   `json:"promoted,omitempty"`
	Error    string `json:"error,omitempty"`
	// Untold says, after Promote, that no order to start can have reached it.
	Untold bool `json:"-"`

	remotes []remote // one for each credential that it may accept
}

// A decision is how a promotion ends.
type decision struct {
	Replaces bool     `json:"replaces"`
	Groups   []Graft  `json:"groups"`
	Needed   []string `json:"needed"` // see startOrder
}

// Open returns the standby whose folder this is.
func Open(folder config.Cluster) (c *Cluster, err error) {
	c = &Cluster{folder: folder}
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
	add := func(name, address string, role pki.Role) {
		n := &Node{Name: name}
		for _, credential := range credentials {
			transport := &http.Transport{
				TLSClientConfig: credential.ClientTLS(role), DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, TLSHandshakeTimeout: connectTimeout, DisableKeepAlives: true,
			}
			n.remotes = append(n.remotes, remote{address, &http.Client{Transport: transport}})
		}
		c.Nodes = append(c.Nodes, n)
	}
	for place, r := range folder.Replicas {
		add(folder.ReplicaName(place), r.Admin, pki.RoleReplica)
	}
	for place, e := range folder.Edges {
		add(folder.EdgeName(place), e.HTTPS, pki.RoleEdge)
	}
	return c, nil
}

// From returns the URL of the backup that it follows.
func (c *Cluster) From() string { return c.mark.From }

// Survey asks every node how it stands.
func (c *Cluster) Survey(ctx context.Context) {
	askAll(ctx, c.Nodes, pathStanding, func(*Node) any { return inquiry{Groups: c.folder.GroupCount()} })
}

func askAll(ctx context.Context, nodes []*Node, path string, order func(*Node) any) {
	timeout := orderTimeout
	if path == pathStanding {
		timeout = holdTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, n := range nodes {
		asking.Go(func() {
			var err error
			for _, r := range n.remotes {
				n.Standing, err = r.ask(ctx, path, order(n))
				if _, untrusted := errors.AsType[x509.UnknownAuthorityError](err); !untrusted {
					break
				}
			}
			n.Promoted, n.Error = errors.Is(err, errStarted) || err == nil && path == pathStart, ""
			if err != nil && !n.Promoted {
				n.Error = err.Error()
			}
		})
	}
	asking.Wait()
}

func (c *Cluster) replicasOf(group int) []*Node {
	return c.Nodes[c.folder.Place(group, 0):c.folder.Place(group+1, 0)]
}

func those(nodes []*Node, keep func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !keep(n) })
}

func waiting(n *Node) bool { return n.Error == "" && !n.Promoted }

// Parent returns the old cluster's folder: the given one, or else the one that the standby was made from, or else its copy of that.
func (c *Cluster) Parent(dir string) (parent config.Cluster, err error) {
	choices := []string{dir}
	if dir == "" {
		choices = []string{c.mark.Origin, c.ParentCopy()}
	}
	for _, dir := range choices {
		if parent, err = config.LoadCluster(dir); err == nil && parent.ID.String() != c.mark.Parent {
			err = fmt.Errorf("%s is not the folder of cluster %s, which this standby follows", dir, c.mark.Parent)
		} else if err == nil {
			_, err = parent.Authority()
		}
		if err == nil {
			break
		}
	}
	return parent, err
}

// ParentCopy returns where the standby keeps its copy of the old cluster's folder.
func (c *Cluster) ParentCopy() string { return filepath.Join(c.folder.Dir, parentFolder) }

// CheckAuthority is salvage.CheckAuthority, by what the replicas last said.
func (c *Cluster) CheckAuthority(parent config.Cluster) error {
	newest := slices.MaxFunc(c.Nodes, func(a, b *Node) int { return a.Through.Compare(b.Through) })
	return salvage.CheckAuthority(parent, newest.Authorities)
}

// Promote has every node that answers start as an ordinary one. It may be repeated, for
// the others or after a crash. It needs most of each group's replicas, and the data of one.
func (c *Cluster) Promote(ctx context.Context, parent config.Cluster, replace bool) (groups []salvage.Restored, err error) {
	if c.Survey(ctx); c.mark.Decided == nil {
		c.hold(ctx)
	}
	present := those(c.Nodes, waiting)
	if c.mark.Decided == nil {
		for _, n := range c.Nodes {
			n.Untold = n.Error != ""
		}
		err = c.decide(ctx, parent, replace)
	} else if c.mark.Decided.Replaces != replace {
		err = errors.New("this standby has already been promoted the other way, and that cannot change")
	}
	if err != nil {
		return nil, err
	}
	authority, err := c.folder.Authority()
	if err != nil {
		return nil, err
	}
	// The old cluster may have revoked these names since the standby was made, and the edges must carry the statement.
	orders := map[*Node]startOrder{}
	for _, n := range present {
		credential, err := c.folder.Renew(authority, n.Name)
		if err != nil {
			return nil, err
		}
		orders[n] = startOrder{credential.PEM(), c.mark.Decided.Groups[credential.Group.Index].SeamHead, slices.Contains(c.mark.Decided.Needed, n.Name), c.folder.Roster()}
	}
	if _, err := c.folder.Renew(authority, pki.AdminName); err != nil {
		return nil, err
	}
	askAll(ctx, present, pathStart, func(n *Node) any { return orders[n] })
	for _, g := range c.mark.Decided.Groups {
		groups = append(groups, g.restored())
	}
	return groups, nil
}

// hold has the replicas read the rest of the backup, and stay there. It waits for as long as a group's furthest is gaining.
func (c *Cluster) hold(ctx context.Context) {
	for gaining := true; gaining; {
		before := map[*Node]vsr.Op{}
		for _, n := range c.Nodes {
			before[n] = n.Head.Op
		}
		askAll(ctx, those(c.Nodes, waiting), pathStanding, func(*Node) any { return inquiry{Hold: true} })
		gaining, c.Troubles = false, nil
		for group := range c.folder.GroupCount() {
			if n, err := c.furthest(group); err == nil && n.Trouble != "" {
				gaining = gaining || n.Interrupted && n.Head.Op > before[n]
				c.Troubles = append(c.Troubles, fmt.Errorf("the backup may have more of group %d, whose replicas could read no further: %q", group, n.Trouble))
			}
		}
	}
}

// decide has the replicas add the seam, and saves the outcome.
func (c *Cluster) decide(ctx context.Context, parent config.Cluster, replace bool) error {
	if err := c.Lacking(); err != nil {
		return fmt.Errorf("nothing was promoted: %w", err)
	}
	if err := c.CheckAuthority(parent); err != nil && !c.OlderAuthority {
		return fmt.Errorf("nothing was promoted: %w", err)
	}
	leaders, facts := make([]*Node, c.folder.GroupCount()), make([]backup.Facts, c.folder.GroupCount())
	for group := range leaders {
		var err error
		if leaders[group], err = c.furthest(group); err == nil {
			facts[group].Names, err = past.ParseNames(leaders[group].Names)
		}
		if err != nil {
			return fmt.Errorf("nothing was promoted: %w", err)
		}
	}
	promotion, err := salvage.Promote(parent, c.folder, facts, replace)
	if err != nil {
		return err
	}
	d, groups := decision{Replaces: replace}, []salvage.Restored{}
	for group, leader := range leaders {
		graft, needed, err := c.graft(ctx, promotion, group, leader.Standing)
		if err != nil {
			return err
		}
		d.Groups, d.Needed, groups = append(d.Groups, graft), append(d.Needed, needed...), append(groups, graft.restored())
	}
	promotion.Record(groups)
	for group := range groups {
		d.Groups[group].Restored = groups[group]
	}
	c.mark.Decided = &d
	return c.mark.save(c.folder.Dir)
}

// furthest returns the replica of a group whose log the others are to have: one that has a seam already, or else the longest.
func (c *Cluster) furthest(group int) (best *Node, _ error) {
	replicas := c.replicasOf(group)
	for _, n := range replicas {
		switch {
		case n.Promoted:
			return nil, fmt.Errorf("%s has been promoted from another copy of this folder; go on from that one", n.Name)
		case n.Outgrown:
			return nil, errors.New(`the old cluster has been resized or split too often since this standby was made; use "harrowgate restore"`)
		case n.Ready && (best == nil || best.Grafted == nil && (n.Grafted != nil || n.Head.Last > best.Head.Last)):
			best = n
		}
	}
	if answering := len(those(replicas, waiting)); answering <= len(replicas)/2 {
		return nil, fmt.Errorf(`only %d of the %d replicas of group %d answer; see "harrowgate standby status"`, answering, len(replicas), group)
	} else if best == nil {
		return nil, fmt.Errorf(`no replica of group %d has a whole copy yet; see "harrowgate standby status"`, group)
	}
	return best, nil
}

// graft returns a group's seam, and the replicas without it that its majority needs.
func (c *Cluster) graft(ctx context.Context, promotion salvage.Promotion, group int, leader Standing) (_ Graft, needed []string, _ error) {
	replicas := those(c.replicasOf(group), waiting)
	seam, found, err := promotion.Seam(group, leader.Told)
	if err != nil {
		return Graft{}, nil, err
	}
	if leader.Grafted == nil {
		order := graftOrder{leader.Head, seam, rand.Uint64()}
		askAll(ctx, replicas, pathGraft, func(*Node) any { return order })
	}
	done := those(replicas, func(n *Node) bool { return n.Grafted != nil })
	if len(done) == 0 {
		for _, n := range replicas {
			err = errors.Join(err, fmt.Errorf("%s: %s", n.Name, n.Error))
		}
		return Graft{}, nil, fmt.Errorf("no node was started, so this may be run again:\n%w", err)
	}
	graft := *slices.MinFunc(done, func(a, b *Node) int { return a.Grafted.damage() - b.Grafted.damage() }).Grafted
	graft.Unheld, graft.Unread = found.Unheld, found.Unread
	lacking := those(replicas, func(n *Node) bool { return n.Grafted == nil || n.Grafted.SeamHead != graft.SeamHead })
	for _, n := range lacking[:max(0, c.folder.SizeOf(group)/2+1-len(replicas)+len(lacking))] {
		needed = append(needed, n.Name)
	}
	return graft, needed, nil
}

// damage ranks the logs that have a seam, of which only one is kept.
func (g *Graft) damage() int {
	if g.Holes == nil {
		return 0
	}
	return 1 + len(g.Holes.Lost)
}
