package placement

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
)

// forgetCalledOffMove puts a replica of the operator's group back where it is, if its move was called off.
func forgetCalledOffMove(op *cli.Operator, index int, status clusterstatus.Report) {
	if place := op.Place(index); clusterstatus.WasCalledOff(op, place, status) {
		op.Cluster = op.Cluster.WithMovePlan(place, op.Cluster.Destination(place), status.Arrived(index), true)
	}
}

// pendingMoves returns the places of the replicas that were told to move, and that are still on their old machines by
// what their group says. A group of which no replica answers has none.
func pendingMoves(op *cli.Operator, statuses []clusterstatus.Report) (places []int) {
	for group, status := range statuses {
		places = append(places, clusterstatus.PendingIn(op, group, status)...)
	}
	return places
}

// callsOff reports whether a host is the one that a replica has yet to leave.
func callsOff(op *cli.Operator, place int, host string, pending []int) bool {
	return slices.Contains(pending, place) && strings.EqualFold(host, config.Host(op.Cluster.Former[op.Cluster.ReplicaName(place)].Peer))
}

// hasLeft reports whether the folder or the log shows that a replica, which is not moving, has moved away from a host.
func hasLeft(ctx context.Context, op *cli.Operator, place int, host string, status clusterstatus.Report) (bool, error) {
	name := op.Cluster.ReplicaName(place)
	isThere := func(at config.ReplicaAddresses) bool { return strings.EqualFold(host, config.Host(at.Peer)) }
	for filedPlace, at := range op.Filed.Replicas {
		if op.Filed.ReplicaName(filedPlace) == name && op.Filed.MovedAt[name] < op.Cluster.MovedAt[name] && isThere(at) {
			return true, nil
		}
	}
	if isThere(op.Filed.Former[name]) {
		return true, nil
	}
	if op.Cluster.MovedAt[name] == 0 || status.Primary == nil { // without one, no move is planned either
		return false, nil
	}
	d, err := op.Groups[status.OfGroup.Index].Directory(ctx)
	return strings.EqualFold(host, d.HostLeft(name, op.Cluster.MovedAt[name])), err
}

func remakeFolders(ctx context.Context, op *cli.Operator, statuses []clusterstatus.Report, moves []move, rate config.Size) error {
	leaving := map[string]config.Size{} // the replicas that leave each machine, which share its rate
	for _, m := range moves {
		group, _ := op.Cluster.Seat(m.place)
		if status := statuses[group.Index]; status.Primary == nil {
			return fmt.Errorf("the move of %s needs a primary (%s); for a replica that is dead, see \"harrowgate replace\"", m.Name, status.Problem)
		}
		if m.begun && !folders.HasMovedFolder(op.Cluster, m.place) {
			return fmt.Errorf("nothing was changed, since %s has yet to move to %s, and its new folder is not here; let that move finish, or call it off", m.Name, m.Host)
		}
		leaving[m.From]++
	}
	pending := pendingMoves(op, statuses)
	for _, m := range moves {
		group, _ := op.Cluster.Seat(m.place)
		share := max(config.MiB, rate/leaving[m.From])
		if err := remakeFolder(ctx, op, statuses[group.Index], m, share, slices.Contains(pending, m.place)); err != nil {
			return fmt.Errorf("%s: %w; the folders before it are made, and it is safe to run this again", m.Name, err)
		}
	}
	return op.Cluster.Save()
}

func remakeFolder(ctx context.Context, op *cli.Operator, status clusterstatus.Report, m move, rate config.Size, pending bool) error {
	group, index := op.Cluster.Seat(m.place)
	client := op.Groups[group.Index]
	if pending && !m.begun && !clusterstatus.WasCalledOff(op, m.place, status) {
		if err := client.CallOffMove(ctx, m.Name, op.Cluster.MovedAt[m.Name]); err != nil {
			return err
		}
	}
	running, _ := RunningSettings(op.In(client), status, index)
	// Only the edges' settings: a replica that has yet to move reports those of its old machine.
	err := folders.Adopt(&op.Cluster, folders.Running{Edges: running.Edges})
	switch {
	case err != nil, m.begun:
	case m.CalledOff:
		err = folders.CallOffMove(&op.Cluster, m.place, status.Arrived(index))
	default:
		err = folders.MoveReplica(&op.Cluster, m.place, m.Host, rate, pending)
	}
	if err == nil {
		_, err = folders.FitReplacement(op.Cluster, m.place, running.Budget(), running)
	}
	if err != nil || m.CalledOff {
		return err
	}
	if err := client.PlanMove(ctx, op.Cluster.History(group.Index), index, m.From, op.Cluster.Destination(m.place)); err != nil {
		return fmt.Errorf("its group has not logged the move, so do not start its new folder: %w", err)
	}
	return nil
}
