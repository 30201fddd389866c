package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/ops/rotating"
)

// rotationCommands can bring a folder that has the new authority to the end of its rotation.
var rotationCommands = []string{"authority rotate", "authority retire"}

// keyLostFlag lets a folder that has missed the start of a rotation begin another.
const keyLostFlag = "key-lost"

// checkAuthority refuses a folder that has missed a step of a rotation, as far as any replica answers.
func (op *operator) checkAuthority(ctx context.Context) error {
	answered, err := rotating.CheckCurrent(ctx, op.cluster)
	op.contact.Offline = !answered
	if answered && op.locked {
		op.cluster.MarkStarted()
	}
	if keyLost, _ := op.cmd.Flags().GetBool(keyLostFlag); keyLost && errors.Is(err, rotating.ErrOutdated) {
		return nil
	}
	if errors.Is(err, rotating.ErrRetired) && slices.Contains(rotationCommands, nameOf(op.cmd)) {
		op.warn(errors.New("the cluster had retired this folder's old authority, so that is now dropped here too"))
		return rotating.CatchUp(op.cluster)
	}
	return err
}

// onAuthority completes a command that issues certificates, which needs no cluster. If the
// cluster does answer, the command first checks the folder's authority and this machine's clock against it.
func onAuthority(cmd *cobra.Command, run operation) *cobra.Command {
	return onFolder(alone(cmd), func(ctx context.Context, op *operator, args []string) error {
		if err := op.checkAuthority(ctx); err != nil {
			return err
		} else if op.contact.Offline {
			return run(ctx, op, args)
		}
		lead, checked, err := issuing.ClockLead(ctx, op.cluster, time.Now)
		if err == nil {
			op.contact.ClockChecked = checked
			err = run(ctx, op, args)
		}
		if err == nil {
			time.Sleep(lead) // so that any later revocation is dated after these certificates
		}
		return err
	})
}
