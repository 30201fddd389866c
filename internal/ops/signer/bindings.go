package signer

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
	"corvale.example/harrowgate/internal/replica/broker"
)

// bindPatience is how long one edge has to get some bindings committed. Renewals at the same edge wait meanwhile.
const bindPatience = 3 * time.Second

var (
	errTaken = errors.New("another device, with another factory key, has enrolled under this name")
	// errLater is no refusal: the device asks again.
	errLater = errors.New("the cluster has not stored this enrolment")
)

// bind refuses each enrolment whose name another device has taken. The cluster decides
// on a name that has no device in this folder, which may be an old copy, and only then does the folder record it.
func (s *signer) bind(decisions []decision, register registry.Register) error {
	enrolling, bindings, err := s.bindingsOf(decisions, register)
	if err != nil || len(enrolling) == 0 {
		return err
	}
	owned, err := registry.Of(s.cluster).HaveDevices(bindings)
	if err != nil {
		return err
	}
	var asking []*decision
	var fresh []registry.Binding
	for i, d := range enrolling {
		if !owned[i] {
			asking, fresh = append(asking, d), append(fresh, bindings[i])
		}
	}
	if len(fresh) > 0 {
		taken, err := s.logBindings(fresh)
		for i, d := range asking {
			if err == nil && taken[i] {
				d.refusal = errTaken
			} else if err != nil {
				d.refusal = errors.Join(errLater, err)
			}
		}
	}
	var granted []*decision
	var recorded []registry.Binding
	for i, d := range enrolling {
		if d.refusal == nil {
			granted, recorded = append(granted, d), append(recorded, bindings[i])
		}
	}
	bound, err := registry.Of(s.cluster).BindDevices(recorded)
	for i, isOwn := range bound {
		if !isOwn {
			granted[i].refusal = errTaken
		}
	}
	return err
}

// bindingsOf returns the enrolments among some decisions, and the binding that each needs.
func (s *signer) bindingsOf(decisions []decision, register registry.Register) (enrolling []*decision, bindings []registry.Binding, _ error) {
	for i, d := range decisions {
		if d.refusal == nil && d.device != nil {
			enrolling = append(enrolling, &decisions[i])
		}
	}
	if len(enrolling) == 0 {
		return nil, nil, nil
	}
	revocations, err := registry.Of(s.cluster).Revocations() // an enrolment by version 0.5.0 does not say that it readmits its name
	revokedBefore := make(map[string]uint64, len(revocations))
	for _, r := range revocations {
		revokedBefore[r.Name] = r.Latest()
	}
	for _, d := range enrolling {
		g := d.grant
		_, replacedBefore := registry.Enrolment(register.Grants[g.Name])
		bindings = append(bindings, registry.Binding{Grant: g, Device: d.device, From: min(g.Issued, max(replacedBefore, g.Readmitted, revokedBefore[g.Name]))})
	}
	return enrolling, bindings, err
}

// A bindingLog is the first group's record of the bindings. The signer reaches it through the edges.
type bindingLog struct {
	ctx     context.Context
	cluster func() config.Cluster // with the present edges
	turn    atomic.Uint32         // chooses the edge, and changes when that one fails
}

// commit reports for each binding whether another device has its name.
func (l *bindingLog) commit(bindings []registry.Binding) (taken []bool, _ error) {
	for part := range slices.Chunk(bindings, renewal.MaxBind) {
		verdicts, err := l.commitPart(part)
		if err != nil {
			return nil, err
		}
		taken = append(taken, verdicts...)
	}
	return taken, nil
}

func (l *bindingLog) commitPart(bindings []registry.Binding) (taken []bool, _ error) {
	cluster := l.cluster()
	order, err := orderOf(cluster, bindings)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(l.ctx, 2*bindPatience)
	defer cancel()
	addresses, failures := cluster.HTTPSAddresses(), errors.New("no edge has passed it on")
	for i, turn := 0, l.turn.Load(); i < len(addresses) && ctx.Err() == nil; i, turn = i+1, turn+1 {
		l.turn.Store(turn)
		bound, err := postOrder(ctx, cluster, addresses[turn%uint32(len(addresses))], order)
		if err == nil && len(bound.Taken) == len(bindings) {
			return bound.Taken, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func postOrder(ctx context.Context, cluster config.Cluster, address string, order *pki.Order) (renewal.Bound, error) {
	edge, err := connect(cluster, address)
	if err != nil {
		return renewal.Bound{}, err
	}
	defer edge.Close()
	return admin.Post[renewal.Bound](ctx, edge, bindPatience, renewal.BindPath, order)
}

func orderOf(cluster config.Cluster, bindings []registry.Binding) (*pki.Order, error) {
	authority, err := cluster.Authority()
	if err != nil {
		return nil, err
	}
	list := make([]broker.Binding, len(bindings))
	for i, b := range bindings {
		list[i] = broker.Binding{Name: b.Grant.Name, Issued: b.Grant.Issued, From: b.From}
		copy(list[i].Device[:], b.Device)
	}
	text, _ := json.Marshal(list)
	return authority.SignOrder(text)
}

// logEarlierBindings gives the cluster all of the folder's. It lacks those from before format 6, and those that a restore has lost.
func (s *signer) logEarlierBindings(ctx context.Context) {
	err := registry.Of(s.cluster).EachBinding(renewal.MaxBind, func(part []registry.Binding) error {
		for _, err := s.logBindings(part); err != nil && sleep(ctx, maxRedial); {
			_, err = s.logBindings(part)
		}
		return ctx.Err()
	})
	if err != nil && ctx.Err() == nil {
		s.log.Warn("cannot give the cluster the names that devices have enrolled under", "error", err)
	}
}
