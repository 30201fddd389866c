package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

func (op *operator) surveyGroups(ctx context.Context) []clusterStatus {
	statuses, _ := eachGroup(op, func(op *operator) (clusterStatus, error) { return op.surveyAfterElection(ctx), nil })
	for group, status := range statuses {
		if status.Primary != nil { // a replica may have taken over since the command began
			op.cluster = op.cluster.WithMoves(group, status.mostAdvanced().Moves)
		}
		op.learnMovePlans(group, status)
	}
	return statuses
}

// learnMovePlans takes in the moves of a group that other operators have asked for. One of this folder's that
// they have called off stays pending, and so fails every wait, until this operator calls it off too or asks for another.
func (op *operator) learnMovePlans(group int, status clusterStatus) {
	for _, p := range status.MovePlans() {
		if !p.CalledOff {
			op.cluster = op.cluster.WithMovePlan(op.cluster.Place(group, p.Index), p.Residence, status.Arrived(p.Index), false)
		}
	}
}

// wasCalledOff reports whether a group's log has called off the last move that the folder has for one of its replicas.
func (op *operator) wasCalledOff(place int, status clusterStatus) bool {
	_, index := op.cluster.Seat(place)
	return status.MoveCalledOff(index, op.cluster.Destination(place).Since)
}

// forgetCalledOffMove puts a replica of the operator's group back where it is, if its move was called off.
func (op *operator) forgetCalledOffMove(index int, status clusterStatus) {
	if place := op.place(index); op.wasCalledOff(place, status) {
		op.cluster = op.cluster.WithMovePlan(place, op.cluster.Destination(place), status.Arrived(index), true)
	}
}

// pendingMoves returns the places of the replicas that were told to move, and that are still on their old machines by
// what their group says. A group of which no replica answers has none.
func (op *operator) pendingMoves(statuses []clusterStatus) (places []int) {
	for group, status := range statuses {
		places = append(places, op.pendingIn(group, status)...)
	}
	return places
}

// pendingIn is pendingMoves for one group.
func (op *operator) pendingIn(group int, status clusterStatus) (places []int) {
	if !knowsOfMoves(status) {
		return nil
	}
	return op.unconfirmedIn(group, status)
}

func knowsOfMoves(status clusterStatus) bool {
	return slices.ContainsFunc(status.Replicas, func(r admin.Replica) bool { return !r.Absent() && !r.Opening })
}

// unconfirmedIn returns the places of a group's replicas that were told to move, and are not known to have arrived.
func (op *operator) unconfirmedIn(group int, status clusterStatus) (places []int) {
	for index, r := range status.Replicas {
		place, atNewAddress := op.cluster.Place(group, index), knowsOfMoves(status) && !r.Absent() && r.Moving == ""
		if (!atNewAddress || op.wasCalledOff(place, status)) && op.cluster.IsMoving(place, status.Arrived(index)) {
			places = append(places, place)
		}
	}
	return places
}

// callsOff reports whether a host is the one that a replica has yet to leave.
func (op *operator) callsOff(place int, host string, pending []int) bool {
	return slices.Contains(pending, place) && strings.EqualFold(host, config.Host(op.cluster.Former[op.cluster.ReplicaName(place)].Peer))
}

// hasLeft reports whether the folder or the log shows that a replica, which is not moving, has moved away from a host.
func (op *operator) hasLeft(ctx context.Context, place int, host string, status clusterStatus) (bool, error) {
	name := op.cluster.ReplicaName(place)
	isThere := func(at config.ReplicaAddresses) bool { return strings.EqualFold(host, config.Host(at.Peer)) }
	for filedPlace, at := range op.filed.Replicas {
		if op.filed.ReplicaName(filedPlace) == name && op.filed.MovedAt[name] < op.cluster.MovedAt[name] && isThere(at) {
			return true, nil
		}
	}
	if isThere(op.filed.Former[name]) {
		return true, nil
	}
	if op.cluster.MovedAt[name] == 0 || status.Primary == nil { // without one, no move is planned either
		return false, nil
	}
	d, err := op.groups[status.group.Index].Directory(ctx)
	return strings.EqualFold(host, d.HostLeft(name, op.cluster.MovedAt[name])), err
}

func (op *operator) remakeFolders(ctx context.Context, statuses []clusterStatus, moves []move, rate config.Size) error {
	leaving := map[string]config.Size{} // the replicas that leave each machine, which share its rate
	for _, m := range moves {
		group, _ := op.cluster.Seat(m.place)
		if status := statuses[group.Index]; status.Primary == nil {
			return fmt.Errorf("the move of %s needs a primary (%s); for a replica that is dead, see \"harrowgate replace\"", m.Name, status.Problem)
		}
		if m.begun && !op.cluster.HasMovedFolder(m.place) {
			return fmt.Errorf("nothing was changed, since %s has yet to move to %s, and its new folder is not here; let that move finish, or call it off", m.Name, m.Host)
		}
		leaving[m.From]++
	}
	pending := op.pendingMoves(statuses)
	for _, m := range moves {
		group, _ := op.cluster.Seat(m.place)
		share := max(config.MiB, rate/leaving[m.From])
		if err := op.remakeFolder(ctx, statuses[group.Index], m, share, slices.Contains(pending, m.place)); err != nil {
			return fmt.Errorf("%s: %w; the folders before it are made, and it is safe to run this again", m.Name, err)
		}
	}
	return op.cluster.Save()
}

func (op *operator) remakeFolder(ctx context.Context, status clusterStatus, m move, rate config.Size, pending bool) error {
	group, index := op.cluster.Seat(m.place)
	client := op.groups[group.Index]
	if pending && !m.begun && !op.wasCalledOff(m.place, status) {
		if err := client.CallOffMove(ctx, m.Name, op.cluster.MovedAt[m.Name]); err != nil {
			return err
		}
	}
	running, _ := op.in(client).runningSettings(status, index)
	// Only the edges' settings: a replica that has yet to move reports those of its old machine.
	err := op.cluster.Adopt(config.Running{Edges: running.Edges})
	switch {
	case err != nil, m.begun:
	case m.CalledOff:
		err = op.cluster.CallOffMove(m.place, status.Arrived(index))
	default:
		err = op.cluster.MoveReplica(m.place, m.Host, rate, pending)
	}
	if err == nil {
		_, err = op.cluster.FitReplacement(m.place, running.Budget(), running)
	}
	if err != nil || m.CalledOff {
		return err
	}
	if err := client.PlanMove(ctx, op.cluster.History(group.Index), index, m.From, op.cluster.Destination(m.place)); err != nil {
		return fmt.Errorf("its group has not logged the move, so do not start its new folder: %w", err)
	}
	return nil
}

// checkNoneMoving refuses to renew a replica that has yet to move. A take-over shuts out
// the certificates from before the move, so it would miss an old machine with a new one.
// It returns the replicas of which nobody can say that, and whose renewal can wait until somebody can.
func (op *operator) checkNoneMoving(ctx context.Context, names []string) (unknown []string, _ error) {
	filed := slices.ContainsFunc(names, func(name string) bool { return op.cluster.Former[name].Peer != "" })
	if err := op.connect(askTimeout); err != nil && filed {
		return nil, err
	} else if err != nil {
		return nil, nil //nolint:nilerr // renewing is how the folder gets a usable admin.pem
	}
	defer op.groups.Close()
	if !filed && !slices.ContainsFunc(names, op.groups.PeekDirectory(ctx).HasMove) {
		return nil, nil
	}
	for group, status := range op.surveyGroups(ctx) {
		for _, place := range op.unconfirmedIn(group, status) {
			switch name := op.cluster.ReplicaName(place); {
			case !slices.Contains(names, name):
			case slices.ContainsFunc(status.Replicas, remembersMoves):
				return nil, fmt.Errorf("nothing was renewed, because %s has yet to move; let that finish, call it off, or name only other nodes", name)
			case op.hasLastingCertificate(name): // without one, its group might never answer
				unknown = append(unknown, name)
			}
		}
	}
	return unknown, nil
}

// remembersMoves is false of a replica that has started on an empty disk, and has yet to join.
func remembersMoves(r admin.Replica) bool {
	return !r.Absent() && !r.Opening && (!r.KnownToLack() || len(r.Moves) > 0)
}

func (op *operator) hasLastingCertificate(name string) bool {
	credential, err := pki.Load(op.cluster.CredentialPath(name))
	return err == nil && time.Until(credential.Expires) > expiryWarning
}

// notRenewed explains why renew has left some replicas out, if it has.
func (op *operator) notRenewed(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, fmt.Errorf("%s was NOT renewed: no replica of its group that has its data answers, so it is not known whether it has left %s. "+
			"Its new machine can go on with %s. Once the group runs and the move is done, run: harrowgate renew %[1]s",
			name, config.Host(op.cluster.Former[name].Peer), shellWords(op.cluster.CredentialPath(name))))
	}
	return err
}
