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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	filed, heard := op.Cluster, make(chan bool, 2)
	go func() {
		answered, _ := rotating.CheckCurrent(ctx, filed) // its verdict counts only under the lock
		heard <- answered
	}()
	go func() { // the folder's replicas may all have retired
		admin.AwaitNames(ctx, filed)
		now := admin.ServingWithin(ctx, filed, admin.DefaultTimeout)
		heard <- !slices.Equal(now.Replicas, filed.Replicas) || !slices.Equal(now.Histories(), filed.Histories())
	}()
	for range cap(heard) {
		if <-heard {
			return false
		}
	}
	return true
}

// OnAuthority completes a command that issues certificates, which needs no cluster. If the
// cluster does answer, the command first learns of its groups, and checks the folder's authority and this machine's clock against it.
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
