package rotating

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/auditing"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

// usesPatience is how long an edge has to give one page of its clients.
const usesPatience = 5 * time.Second

// Doubts are the reasons why there may be more stragglers than were found.
type Doubts struct {
	Incomplete bool                // the register is newer than the authority
	Lacking    []admin.RegisterEnd // the last grants of other copies of the register
	Unrecorded bool                // the signer's record lacks a part of the rotation that may matter
	Hidden     time.Time           // until then, gateways with tickets from the rotation before may make no handshake
	Unshown    bool                // see renewal.UsesPage
	Lost       bool                // the same
	Removed    []string            // edges that were removed in the rotation, and whose last handshakes this folder lacks
	Unasked    error               // of the edges that have not listed their clients
}

// A search finds each straggler once.
type search struct {
	cluster  config.Cluster
	outgoing []pki.Pin
	fresh    pki.Pin
	visit    func(registry.Grant)
	unused   bool                                              // the register is empty
	take     func(context.Context, []registry.Handshake) error // gets each page of an edge's uses

	unshown, lost, unrecorded atomic.Bool

	mu    sync.Mutex
	found map[credentialKey]bool
}

type credentialKey struct {
	name   string
	issued uint64
}

// Stragglers visits the credentials of the old authority that are in use. Those are the register's that have
// not moved, and any of which a copy has stayed behind, by the signer's record or by the edges' word.
func Stragglers(ctx context.Context, cluster config.Cluster, visit func(registry.Grant)) (doubts Doubts, _ error) {
	a, err := cluster.Authority()
	if err != nil || len(a.Certificates()) == 1 {
		return doubts, err
	}
	some, complete, err := registry.Of(cluster).Grants(registry.Page{Limit: 1})
	if err != nil {
		return doubts, err
	}
	doubts.Incomplete = !complete
	s := &search{cluster: cluster, outgoing: a.Outgoing(), fresh: a.Newest(), visit: visit, unused: len(some) == 0, found: map[credentialKey]bool{}}
	s.take = s.addUses
	recorded, err := registry.Of(cluster).HasAllCopies(a)
	if err != nil {
		return doubts, err
	}
	if !s.unused {
		if doubts.Removed, err = unaccounted(cluster, s.fresh); err != nil {
			return doubts, err
		}
	}
	if doubts.Hidden, err = hiddenUntil(cluster, a); err != nil {
		return doubts, err
	}
	isOld := func(g registry.Grant) bool {
		doubts.Unrecorded = doubts.Unrecorded || !recorded && g.Seen != nil && g.Seen.Authority == s.fresh
		return s.isOld(g)
	}
	if err := issuing.InUse(ctx, cluster, isOld, s.add); err != nil {
		return doubts, err
	}
	operator, err := a.Issue(pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin})
	if err != nil {
		return doubts, err
	}
	// The edges come first, since what one has forgotten by now it has given to the signer.
	doubts.Unasked = s.askEdges(ctx, operator)
	doubts.Unshown, doubts.Lost = s.unshown.Load(), s.lost.Load()
	doubts.Unrecorded = doubts.Unrecorded || s.unrecorded.Load()
	if err := registry.Of(cluster).RecordedBehind(s.fresh, func(behind []renewal.Client) error { return s.addClients(ctx, behind) }); err != nil {
		return doubts, err
	}
	first := admin.NewClient(cluster, operator)
	defer first.Close()
	directory := admin.Groups{first}.PeekDirectory(ctx)
	if first.Glance(ctx).Primary != nil {
		asking, cancel := context.WithTimeout(ctx, nodeTimeout)
		defer cancel()
		if directory, err = first.Directory(asking); err != nil {
			return doubts, err
		}
	}
	doubts.Lacking, err = auditing.LackingEnds(cluster, directory.RegisterEnds())
	return doubts, err
}

func (s *search) isOld(g registry.Grant) bool {
	onlyFresh := g.IsEnrolment() && g.Unrecorded.IsZero() && len(g.Signed) == 1 && g.Signed[s.fresh] != 0
	return g.Authority != s.fresh && !onlyFresh && (g.Seen == nil || g.Seen.Authority != s.fresh)
}

func (s *search) add(g registry.Grant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if key := (credentialKey{g.Name, g.Issued}); !s.found[key] {
		s.found[key] = true
		s.visit(g)
	}
}

func (s *search) addClients(ctx context.Context, behind []renewal.Client) error {
	grants := make([]registry.Grant, len(behind))
	for i, c := range behind {
		grants[i] = registry.Grant{Name: c.Name, Role: c.Role, Issued: c.Issued, Seen: &registry.Sighting{Expires: c.Expires, Authority: s.outgoing[0]}}
	}
	return issuing.EachUnrevoked(ctx, s.cluster, grants, s.add)
}

func (s *search) addUses(ctx context.Context, uses []registry.Handshake) error {
	behind, err := registry.Of(s.cluster).StayedBehind(s.fresh, uses)
	if err != nil {
		return err
	}
	return s.addClients(ctx, behind)
}

// KeepHandshakes records those that an edge has had with the old authority in a rotation, as the signer would.
// It does nothing outside a rotation, or in a folder that lacks the authority or that edge.
func KeepHandshakes(ctx context.Context, cluster config.Cluster, edge int) error {
	a, lacking := cluster.Authority()
	place := cluster.EdgePlace(edge)
	if lacking != nil || len(a.Certificates()) == 1 || place < 0 {
		return nil //nolint:nilerr // another operator's folder has no record to add to
	}
	operator, err := a.Issue(pki.Identity{Name: pki.AdminName, Role: pki.RoleAdmin})
	if err != nil {
		return err
	}
	s := &search{cluster: cluster, outgoing: a.Outgoing(), fresh: a.Newest(), take: func(_ context.Context, uses []registry.Handshake) error {
		var made []registry.Handshake
		for _, use := range uses {
			if !use.Open { // which may be from before the rotation
				made = append(made, registry.Handshake{Client: use.Client, First: use.Last, Last: use.Last, IsOld: true})
			}
		}
		return registry.Of(cluster).RecordHandshakes(a.Newest(), made, renewal.Receipt{})
	}}
	if err := s.askEdge(ctx, admin.NewNode(operator, pki.RoleEdge, cluster.HTTPSAddresses()[place])); err != nil {
		return err
	} else if s.lost.Load() {
		return errors.New("it has lost some")
	} else if s.unrecorded.Load() {
		return errors.New("it has given some to a signer whose record this folder lacks")
	}
	return accountFor(cluster, a.Newest(), edge)
}

func (s *search) askEdges(ctx context.Context, operator *pki.Credential) error {
	errs := make([]error, len(s.cluster.Edges))
	var asking sync.WaitGroup
	for i, address := range s.cluster.HTTPSAddresses() {
		asking.Go(func() {
			// An edge that is stopped may hold handshakes that no signer has recorded, if there are any clients.
			if err := s.askEdge(ctx, admin.NewNode(operator, pki.RoleEdge, address)); err != nil && (!s.unused || !errors.Is(err, syscall.ECONNREFUSED)) {
				errs[i] = fmt.Errorf("%s has not listed its clients: %w", s.cluster.EdgeName(i), err)
			}
		})
	}
	asking.Wait()
	return errors.Join(errs...)
}

func (s *search) askEdge(ctx context.Context, edge admin.Node) error {
	defer edge.Close()
	for _, authority := range s.outgoing {
		if err := s.askAbout(ctx, edge, authority); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) askAbout(ctx context.Context, edge admin.Node, authority pki.Pin) error {
	for query := (renewal.UsesQuery{Authority: authority}); ; {
		asked := time.Now()
		page, err := admin.Post[renewal.UsesPage](ctx, edge, usesPatience, renewal.UsesPath, query)
		if page.Lost {
			s.lost.Store(true)
		}
		if page.Unshown {
			s.unshown.Store(true)
		}
		if err == nil {
			err = s.checkReceipts(page.Receipts)
		}
		if err != nil || len(page.Uses) == 0 {
			return err
		}
		uses := make([]registry.Handshake, len(page.Uses))
		for i, use := range page.Uses {
			uses[i] = registry.Handshake{Client: use.Client, Open: use.Open, Last: asked.Add(-use.Age).UnixMilli()}
		}
		err = s.take(ctx, uses)
		last := page.Uses[len(page.Uses)-1].Name
		if err != nil || !page.More || last <= query.After {
			return err
		}
		query.After = last
	}
}

func (s *search) checkReceipts(receipts renewal.Receipts) error {
	honoured, err := registry.Of(s.cluster).Honours(s.fresh, receipts)
	if !honoured {
		s.unrecorded.Store(true)
	}
	return err
}
