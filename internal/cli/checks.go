package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/admin"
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

// silenceLasts is how long a command that has found the cluster silent may wait for the folder, without asking again.
const silenceLasts = 30 * time.Second

// isClusterSilent is asked before the folder's lock is taken, so that commands wait for a silent cluster side by side.
func (op *Operator) isClusterSilent(ctx context.Context) bool {
	c := op.Cluster
	if c.HasForks() {
		admin.AwaitNames(ctx, c)
		c = admin.ServingWithin(ctx, c, admin.DefaultTimeout)
	}
	answered, _ := rotating.CheckCurrent(ctx, c) // its verdict counts only under the lock
	return !answered
}

// OnAuthority completes a command that issues certificates, which needs no cluster. If the
// cluster does answer, the command first checks the folder's authority and this machine's clock against it.
func OnAuthority(cmd *cobra.Command, run Operation) *cobra.Command {
	Alone(cmd).Annotations[needsNoCluster] = ""
	return OnFolder(cmd, func(ctx context.Context, op *Operator, args []string) error {
		if op.Contact.Offline {
			return run(ctx, op, args)
		}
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
