package clusterstatus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// moveWarnings names the replicas that were told to move, and have not yet.
func moveWarnings(s Report) (warnings []string) {
	for _, r := range s.Replicas {
		if r.Moving != "" {
			warnings = append(warnings, fmt.Sprintf("%s has yet to move: %s", s.ReplicaName(r.Index), r.Moving))
		}
	}
	return warnings
}

// SurveyGroups surveys every group, and has the operator learn of moved replicas.
func SurveyGroups(ctx context.Context, op *cli.Operator) []Report {
	statuses, _ := cli.EachGroup(op, func(op *cli.Operator) (Report, error) { return SurveyAfterElection(ctx, op), nil })
	for group, status := range statuses {
		if status.Primary != nil { // a replica may have taken over since the command began
			op.Cluster = op.Cluster.WithMoves(group, status.mostAdvanced().Moves)
		}
		LearnMovePlans(op, group, status)
	}
	return statuses
}

// LearnMovePlans takes in the moves of a group that other operators have asked for. One of this folder's that
// they have called off stays pending, and so fails every wait, until this operator calls it off too or asks for another.
func LearnMovePlans(op *cli.Operator, group int, status Report) {
	for _, p := range status.MovePlans() {
		if !p.CalledOff {
			op.Cluster = op.Cluster.WithMovePlan(op.Cluster.Place(group, p.Index), p.Residence, status.Arrived(p.Index), false)
		}
	}
}

// WasCalledOff reports whether a group's log has called off the last move that the folder has for one of its replicas.
func WasCalledOff(op *cli.Operator, place int, status Report) bool {
	_, index := op.Cluster.Seat(place)
	return status.MoveCalledOff(index, op.Cluster.Destination(place).Since)
}

// PendingIn is pendingMoves for one group.
func PendingIn(op *cli.Operator, group int, status Report) (places []int) {
	if !KnowsOfMoves(status) {
		return nil
	}
	return UnconfirmedIn(op, group, status)
}

// KnowsOfMoves reports whether any replica in a survey has answered and opened its log.
func KnowsOfMoves(status Report) bool {
	return slices.ContainsFunc(status.Replicas, func(r admin.Replica) bool { return !r.Absent() && !r.Opening })
}

// UnconfirmedIn returns the places of a group's replicas that were told to move, and are not known to have arrived.
func UnconfirmedIn(op *cli.Operator, group int, status Report) (places []int) {
	for index, r := range status.Replicas {
		place, atNewAddress := op.Cluster.Place(group, index), KnowsOfMoves(status) && !r.Absent() && r.Moving == ""
		if (!atNewAddress || WasCalledOff(op, place, status)) && op.Cluster.IsMoving(place, status.Arrived(index)) {
			places = append(places, place)
		}
	}
	return places
}

// CheckNoneMoving refuses to renew a replica that has yet to move. A take-over shuts out
// the certificates from before the move, so it would miss an old machine with a new one.
// It returns the replicas of which nobody can say that, and whose renewal can wait until somebody can.
func CheckNoneMoving(ctx context.Context, op *cli.Operator, names []string) (unknown []string, _ error) {
	filed := slices.ContainsFunc(names, func(name string) bool { return op.Cluster.Former[name].Peer != "" })
	if err := op.Connect(cli.AskTimeout); err != nil && filed {
		return nil, err
	} else if err != nil {
		return nil, nil //nolint:nilerr // renewing is how the folder gets a usable admin.pem
	}
	defer op.Groups.Close()
	directory := op.Groups.PeekDirectory(ctx)
	if err := checkNoneRebuilding(ctx, op, directory, names); err != nil {
		return nil, err
	}
	if !filed && !slices.ContainsFunc(names, directory.HasMove) {
		return nil, nil
	}
	for group, status := range SurveyGroups(ctx, op) {
		for _, place := range UnconfirmedIn(op, group, status) {
			switch name := op.Cluster.ReplicaName(place); {
			case !slices.Contains(names, name):
			case slices.ContainsFunc(status.Replicas, remembersMoves):
				return nil, fmt.Errorf("nothing was renewed, because %s has yet to move; let that finish, call it off, or name only other nodes", name)
			case hasLastingCertificate(op, name): // without one, its group might never answer
				unknown = append(unknown, name)
			}
		}
	}
	return unknown, nil
}

// checkNoneRebuilding refuses a replica for which a spare is copying. The take-over would not revoke a certificate that is newer than the seat.
func checkNoneRebuilding(ctx context.Context, op *cli.Operator, directory admin.Directory, names []string) error {
	if len(directory.Healing(op.Cluster.ID).Spares) == 0 {
		return nil
	}
	for _, status := range SurveyGroups(ctx, op) {
		for _, r := range status.Replicas {
			if h := r.Healing; h != nil && h.Rebuild != nil && slices.Contains(names, h.Rebuild.Replica) {
				return fmt.Errorf("nothing was renewed, because %s is being rebuilt on %s; let that finish, or name only other nodes", h.Rebuild.Replica, h.Rebuild.Spare)
			}
		}
	}
	return nil
}

// remembersMoves is false of a replica that has started on an empty disk, and has yet to join.
func remembersMoves(r admin.Replica) bool {
	return !r.Absent() && !r.Opening && (!r.KnownToLack() || len(r.Moves) > 0)
}

func hasLastingCertificate(op *cli.Operator, name string) bool {
	credential, err := pki.Load(op.Cluster.CredentialPath(name))
	return err == nil && time.Until(credential.Expires) > expiryWarning
}

// NotRenewed explains why renew has left some replicas out, if it has.
func NotRenewed(op *cli.Operator, names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, fmt.Errorf("%s was NOT renewed: no replica of its group that has its data answers, so it is not known whether it has left %s. "+
			"Its new machine can go on with %s. Once the group runs and the move is done, run: harrowgate renew %[1]s",
			name, config.Host(op.Cluster.Former[name].Peer), cli.ShellWords(op.Cluster.CredentialPath(name))))
	}
	return err
}

// electionWait is how long replace and move wait for a primary, before they take it that there is none.
const electionWait = 5 * time.Second

// SurveyAfterElection does not take an election, or the start of a replica, for an outage.
func SurveyAfterElection(ctx context.Context, op *cli.Operator) Report {
	status := Survey(ctx, op)
	if status.Primary != nil {
		return status
	}
	election, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	_, _ = op.Client.Primary(election)
	return Survey(ctx, op)
}
