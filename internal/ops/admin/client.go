package admin

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// DefaultTimeout is how long a node has to describe itself.
	DefaultTimeout = 2 * time.Second

	// workTimeout is how long the primary has to list or commit something
	// before the client looks for the primary again.
	workTimeout = 5 * time.Second
	retryEvery  = 25 * time.Millisecond
	// A handover is asked for again after handoverTry, until heirWait has passed.
	handoverTry = time.Second
	heirWait    = 10 * time.Second
)

// A Client operates one group of a cluster. It is safe for concurrent use. Calls that
// need the primary wait for one until their context ends.
type Client struct {
	Group  wire.Group
	Lineup int // whose replicas it asks: see Serving
	// Timeout bounds each question to a node. Set it before the first call.
	Timeout time.Duration

	owners          *wire.Map // as the cluster's file had it
	replicas, edges nodes
	seats           *seats
	// moves counts the moves and the ends of seats that the replicas have told of, and that the cluster's folder lacked.
	moves atomic.Uint64
}

// Open returns a client for the cluster's first group, with its folder's admin credential.
func Open(cluster config.Cluster) (*Client, error) {
	credential, err := cluster.Admin()
	if err != nil {
		return nil, err
	}
	return NewClient(cluster, credential), nil
}

// NewClient returns a client for the cluster's first group that presents the given credential.
func NewClient(cluster config.Cluster, credential *pki.Credential) *Client {
	return newClient(cluster, 0, credential)
}

func newClient(cluster config.Cluster, group int, credential *pki.Credential) *Client {
	known := seatsOf(cluster, group)
	c := &Client{
		Group:    cluster.Group(group),
		Lineup:   cluster.Lineup(group).Number,
		Timeout:  DefaultTimeout,
		owners:   cluster.Map(),
		seats:    known,
		replicas: newNodes(known.guard(credential.GroupTLS(cluster.Group(group))), cluster.AdminAddresses(group)),
		edges:    newNodes(credential.ClientTLS(pki.RoleEdge), cluster.HTTPSAddresses()),
	}
	for i, h := range c.replicas.homes {
		place := cluster.Place(group, i)
		h.former, h.since = cluster.FormerAdminAddress(place), cluster.MovedAt[cluster.ReplicaName(place)]
	}
	return c
}

// Close releases the client's connections.
func (c *Client) Close() {
	c.replicas.http.CloseIdleConnections()
	c.edges.http.CloseIdleConnections()
}

// ReplicaStatus asks one replica for its status.
func (c *Client) ReplicaStatus(ctx context.Context, index int) (Status, error) {
	status, err := c.statusWherever(ctx, index)
	if err == nil && status.Index != index {
		return Status{}, fmt.Errorf("%s is replica %d, not replica %d", c.replicas.homes[index].current(), status.Index, index)
	}
	if err == nil && status.Lineups.Own != c.Lineup {
		return Status{}, fmt.Errorf("%s is of lineup %d, not of lineup %d; use a newer %s", c.replicas.homes[index].current(), status.Lineups.Own, c.Lineup, config.ClusterFile)
	}
	if listed := len(c.replicas.homes); err == nil && status.Status == Normal && status.Standings != nil && len(status.Standings) != listed {
		return Status{}, fmt.Errorf("%s lists %d replicas, and the cluster has %d", config.ClusterFile, listed, len(status.Standings))
	}
	if err := c.seats.checkRevoked(status.SpareName); err != nil { // its connection may be older than that news
		return Status{}, err
	}
	if c.seats.learnRevoked(status.ShutOut) {
		c.moves.Add(1)
	}
	c.learnMoves(status.Moves)
	if status.IsPrimary && status.Status == Normal {
		c.learnPlans(&status)
	}
	return status, err
}

// Status asks every replica at once, and waits for each to answer or time out.
func (c *Client) Status(ctx context.Context) Overview {
	return c.surveyMoved(ctx, func(Overview) bool { return false })
}

// Settled is Status that gives a change of view one Timeout to end. It does not wait for a cluster that is down.
func (c *Client) Settled(ctx context.Context) Overview {
	return c.surveySettled(ctx, func(Overview) bool { return false })
}

// Glance is Settled that stops waiting for the other replicas once it has found the primary.
func (c *Client) Glance(ctx context.Context) Overview {
	return c.surveySettled(ctx, func(o Overview) bool { return o.Primary != nil })
}

func (c *Client) surveySettled(ctx context.Context, enough func(Overview) bool) Overview {
	overview := c.surveyMoved(ctx, enough)
	for end := time.Now().Add(c.Timeout); overview.changingView() && time.Now().Before(end) && pause(ctx); {
		overview = c.surveyMoved(ctx, enough)
	}
	return overview
}

// surveyMoved repeats a survey that has learnt of a move.
func (c *Client) surveyMoved(ctx context.Context, enough func(Overview) bool) Overview {
	for {
		moves := c.moves.Load()
		overview := c.survey(ctx, enough)
		if c.moves.Load() == moves {
			return overview
		}
	}
}

// survey collects the replicas' statuses until enough is satisfied.
func (c *Client) survey(ctx context.Context, enough func(Overview) bool) Overview {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := make([]Replica, len(c.replicas.homes))
	arrivals := make(chan Replica, len(replicas))
	for i := range replicas {
		replicas[i] = unreachable(i, errors.New("not waited for"))
		go func() {
			if status, err := c.ReplicaStatus(ctx, i); err != nil {
				arrivals <- unreachable(i, err)
			} else {
				arrivals <- Replica{Status: status}
			}
		}()
	}
	var overview Overview
	for range replicas {
		replica := <-arrivals
		replicas[replica.Index] = replica
		overview = summarize(replicas)
		if enough(overview) {
			break
		}
	}
	return overview
}

// Primary waits until a majority follows one primary, and returns its status.
// Replicas that are down or frozen do not delay it. ErrTooOld comes with the status.
func (c *Client) Primary(ctx context.Context) (Status, error) {
	return c.awaitPrimary(ctx, 0)
}

func (c *Client) awaitPrimary(ctx context.Context, fromView uint64) (Status, error) {
	found := func(o Overview) bool { return o.Primary != nil && o.View >= fromView }
	why := "no replica answered in time"
	for {
		overview := c.survey(ctx, found)
		if found(overview) {
			primary := overview.Replicas[*overview.Primary].Status
			return primary, primary.CheckVersion()
		}
		if err := overview.failure(ErrForbidden); err != nil {
			return Status{}, err
		}
		if ctx.Err() == nil {
			why = overview.Problem()
		}
		if !pause(ctx) {
			return Status{}, fmt.Errorf("found no primary: %s", why)
		}
	}
}

func pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(retryEvery):
		return true
	}
}

// askPrimary repeats a request until a primary gives a final answer.
func askPrimary[T any](ctx context.Context, c *Client, path string, body any) (T, error) {
	for {
		var value T
		primary, err := c.Primary(ctx)
		if err != nil {
			return value, err
		}
		value, err = ask[T](ctx, c.replicas, primary.Index, workTimeout, path, body)
		if final(err) || !pause(ctx) {
			return value, err
		}
	}
}

func final(err error) bool {
	_, answered := errors.AsType[*remoteError](err)
	return err == nil || answered && !errors.Is(err, ErrNotPrimary) && !errors.Is(err, ErrNotServing)
}

// Commit has the primary commit a change.
func (c *Client) Commit(ctx context.Context, change Change) (Changed, error) {
	if err := change.Validate(); err != nil {
		return Changed{}, err
	}
	primary, err := c.Primary(ctx)
	if err != nil {
		return Changed{}, err
	}
	if change.Since == 0 {
		change.Since = primary.Commit
	}
	changed, err := askPrimary[Changed](ctx, c, pathCommit, change)
	if err == nil && changed.Groups > c.owners.Count() && change.concernsEveryGroup() {
		err = fmt.Errorf("group %d has split from this one meanwhile, and may lack the change; run this again", changed.Groups-1)
	}
	return changed, err
}

// Inspect asks every replica what it remembers of a credential.
func (c *Client) Inspect(ctx context.Context, name string) []Answer[Credential] {
	return askAll[Credential](ctx, c.replicas, c.Timeout, pathInspect, inspectRequest{name})
}

// InspectAt asks one replica what it remembers of a credential.
func (c *Client) InspectAt(ctx context.Context, index int, name string) (Credential, error) {
	return ask[Credential](ctx, c.replicas, index, workTimeout, pathInspect, inspectRequest{name})
}

// InspectPrimary asks the primary what it remembers of a credential.
func (c *Client) InspectPrimary(ctx context.Context, name string) (Credential, error) {
	return askPrimary[Credential](ctx, c, pathInspect, inspectRequest{name})
}

// Topics asks the primary for one page of topics.
func (c *Client) Topics(ctx context.Context, query TopicQuery) ([]Topic, error) {
	return askPrimary[[]Topic](ctx, c, pathTopics, query)
}

// Handover moves the primary's role to a replica, or to AnyReplica, and
// returns the old primary's status and the new one's.
func (c *Client) Handover(ctx context.Context, to int) (before, after Status, err error) {
	if count := len(c.replicas.homes); to < AnyReplica || to >= count {
		return before, after, fmt.Errorf("there is no replica %d; they are 0 to %d", to, count-1)
	}
	if before, err = c.Primary(ctx); err != nil || before.Index == to {
		return before, before, err
	}
	if to != AnyReplica {
		if status, err := c.ReplicaStatus(ctx, to); err != nil {
			return before, after, fmt.Errorf("replica %d cannot take over: %w", to, err)
		} else if status.Status != Normal && status.Status != ViewChange {
			return before, after, fmt.Errorf("replica %d cannot take over: its status is %s", to, status.Status)
		}
	}
	// A backup that serves can be unready for a moment, as after losing an
	// election, and the primary carries on if its heir is slow to catch up.
	// An election at the same time can choose a third, which is asked in turn.
	for from, end := before, time.Now().Add(heirWait); ; {
		if after, err = c.tryHandover(ctx, from, to); err == nil {
			if after.Index == to || to == AnyReplica && after.Index != before.Index {
				return before, after, nil
			}
			from, err = after, fmt.Errorf("the view changed, but replica %d became the primary", after.Index)
		}
		if time.Now().After(end) || errors.Is(err, ErrForbidden) || !pause(ctx) {
			return before, after, fmt.Errorf("replica %d did not hand over: %w", before.Index, err)
		}
	}
}

func (c *Client) tryHandover(ctx context.Context, from Status, to int) (Status, error) {
	_, err := ask[struct{}](ctx, c.replicas, from.Index, workTimeout, pathHandover, handoverRequest{to})
	if err != nil && !errors.Is(err, ErrNotPrimary) { // it has already gone
		return Status{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, handoverTry)
	defer cancel()
	return c.awaitPrimary(ctx, from.View+1)
}

// AskEdges gets path from every edge at once.
func AskEdges[T any](ctx context.Context, c *Client, path string) []Answer[T] {
	return askAll[T](ctx, c.edges, c.Timeout, path, nil)
}
