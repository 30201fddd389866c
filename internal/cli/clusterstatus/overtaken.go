package clusterstatus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/layout"
)

// A folder's move or resize is overtaken if another operator's later change has left the replicas elsewhere than it
// asked. The log keeps only the latest plan, so a wait that begins then compares the folder with where the replicas are.

// checkNotOvertaken has a line for each such plan of the operator's group.
func checkNotOvertaken(ctx context.Context, op *cli.Operator, s Report, except []string) (err error) {
	add := func(overtaken, command string) {
		if overtaken != "" {
			err = errors.Join(err, errors.New(overtaken+adviseCallOff(op, command)))
		}
	}
	for index := range s.Replicas {
		if name := s.ReplicaName(index); !slices.Contains(except, name) {
			overtaken, unknown := OvertakenMove(ctx, op, op.Place(index), s)
			err = errors.Join(err, unknown)
			add(overtaken, "move "+name)
		}
	}
	add(OvertakenResize(op, s.OfGroup.Index, s.Overview), fmt.Sprintf("resize %d --group %d", len(s.Replicas), s.OfGroup.Index))
	return err
}

// OvertakenMove says how the folder's move of a replica was overtaken, or returns "".
func OvertakenMove(ctx context.Context, op *cli.Operator, place int, s Report) (string, error) {
	group := s.OfGroup.Index
	if s.Primary == nil || s.lineup.Number != op.Cluster.Lineup(group).Number {
		return "", nil
	}
	_, index := op.Cluster.Seat(place)
	now, name, filed := op.Cluster.WithMoves(group, s.mostAdvanced().Moves), s.ReplicaName(index), op.Filed
	host := config.Host(now.Replicas[place].Peer)
	if now.IsBack(place) {
		return fmt.Sprintf("%s was to leave %s, but another operator has put it there since, so KEEP it running there", name, host), nil
	}
	if _, moved := filed.Former[name]; !moved || filed.MovedAt[name] == now.MovedAt[name] {
		return "", nil
	}
	wanted := config.Host(filed.Replicas[filed.Place(group, index)].Peer)
	if strings.EqualFold(wanted, host) {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if calledOff, err := op.Groups[group].HasCalledOffSince(ctx, name, filed.MovedAt[name]); !calledOff {
		return "", err
	}
	return fmt.Sprintf("the move of %s to %s, or a later one, was called off, and another operator has put it on %s", name, wanted, host), nil
}

// OvertakenResize says how the folder's resize of a group was overtaken, or returns "".
func OvertakenResize(op *cli.Operator, group int, o admin.Overview) string {
	filed := op.Filed.Resized.Of(group)
	if o.Primary == nil || filed.Other == nil || filed.Other.Number > filed.Lineup {
		return ""
	}
	wanted, now := op.Filed.Lineup(group), op.Cluster.Lineup(group)
	at := slices.IndexFunc(o.Replicas, func(r admin.Replica) bool { return r.Lineups.From != nil && *r.Lineups.From != wanted.Number })
	if now.Number <= wanted.Number || at < 0 || layout.SameHosts(wanted.Hosts(), now.Hosts()) {
		return ""
	}
	was := "was"
	if *o.Replicas[at].Lineups.From > wanted.Number { // replicas know only the lineup just before their own
		was = "may have been"
	}
	return fmt.Sprintf("the resize onto %s %s called off, and another operator has put the group on %s", strings.Join(wanted.Hosts(), ","), was, strings.Join(now.Hosts(), ","))
}

// AcceptOvertaken saves the cluster as it is now, so that waits from this folder succeed again.
func AcceptOvertaken(op *cli.Operator, now config.Cluster, overtaken string) error {
	if err := folders.SaveGroups(now); err != nil {
		return err
	}
	return op.Printf(map[string]string{"accepted": overtaken}, "This folder no longer waits for that: %s.", overtaken)
}
