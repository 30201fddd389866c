package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/ops/rotating"
)

// rotationCommands can bring a folder that has the new authority to the end of its rotation.
var rotationCommands = []string{"authority rotate", "authority retire"}

// KeyLostFlag lets a folder that has missed the start of a rotation begin another.
const KeyLostFlag = "key-lost"

// CheckAuthority refuses a folder that has missed a step of a rotation, as far as any replica answers.
func (op *Operator) CheckAuthority(ctx context.Context) error {
	answered, err := rotating.CheckCurrent(ctx, op.Cluster)
	op.Contact.Offline = !answered
	if answered && op.Locked {
		folders.MarkStarted(op.Cluster)
	}
	if keyLost, _ := op.cmd.Flags().GetBool(KeyLostFlag); keyLost && errors.Is(err, rotating.ErrOutdated) {
		return nil
	}
	if errors.Is(err, rotating.ErrRetired) && slices.Contains(rotationCommands, nameOf(op.cmd)) {
		op.Warn(errors.New("the cluster had retired this folder's old authority, so that is now dropped here too"))
		return rotating.CatchUp(op.Cluster)
	}
	return err
}

// OnAuthority completes a command that issues certificates, which needs no cluster. If the
// cluster does answer, the command first checks the folder's authority and this machine's clock against it.
func OnAuthority(cmd *cobra.Command, run Operation) *cobra.Command {
	return OnFolder(Alone(cmd), func(ctx context.Context, op *Operator, args []string) error {
		if err := op.CheckAuthority(ctx); err != nil {
			return err
		} else if op.Contact.Offline {
			return run(ctx, op, args)
		}
		lead, checked, err := issuing.ClockLead(ctx, op.Cluster, time.Now)
		if err == nil {
			op.Contact.ClockChecked = checked
			err = run(ctx, op, args)
		}
		if err == nil {
			time.Sleep(lead) // so that any later revocation is dated after these certificates
		}
		return err
	})
}
