package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"corvale.example/harrowgate/internal/ops/admin"
)

// tellFollowers has the cluster hold records for the gateways that this folder has
// issued with --follow. Credentials can be issued while the cluster is stopped, or were
// issued by an earlier version, so every command that reaches the cluster ends with this.
func (op *operator) tellFollowers(ctx context.Context) error {
	if found, err := op.cluster.HasFollowers(); err != nil || !found {
		return err
	}
	client, err := admin.Open(op.cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.TellFollowers(ctx, op.cluster); err != nil {
		return err
	}
	op.noteStarted()
	return nil
}

func (op *operator) noteStarted() {
	_ = op.cluster.NoteStarted() // a folder that cannot be written cannot issue credentials either
}

// mustTell reports whether these credentials are unsafe to use until the cluster has been told of them.
func (is *issuer) mustTell() bool {
	return is.rights.addsFollowing && !is.offline && is.cluster.MustBeTold()
}

// checkTellable refuses, before anything is written, to issue followers that the cluster would not know.
func (is *issuer) checkTellable(ctx context.Context) error {
	if !is.mustTell() {
		return nil
	}
	client, err := admin.Open(is.cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if _, err := client.Primary(ctx); err != nil {
		return fmt.Errorf("nothing was issued, because the cluster must be told to hold records for --follow, and cannot be reached (%w). "+
			"Try again when it can. Or add --offline, and run \"harrowgate status\" from this folder before you send any command", err)
	}
	return nil
}

// tell follows the issuing.
func (is *issuer) tell(ctx context.Context, stderr io.Writer) error {
	if !is.rights.affectsFollowing {
		return nil
	}
	err := is.tellFollowers(ctx)
	if err != nil && is.mustTell() {
		return fmt.Errorf("the credentials were written, but the cluster could not be told to hold records for them (%w). "+
			"Run \"harrowgate status --wait\" from this folder before you send any command", err)
	}
	warnOfFollowers(stderr, err)
	return nil
}

// catchUpFollowers is tellFollowers for a command with other work, which has said
// so itself if the cluster is down.
func (op *operator) catchUpFollowers(ctx context.Context, stderr io.Writer) {
	if err := op.tellFollowers(ctx); !errors.Is(err, admin.ErrNoPrimary) && ctx.Err() == nil {
		warnOfFollowers(stderr, err)
	}
}

func warnOfFollowers(stderr io.Writer, err error) {
	if err != nil {
		fmt.Fprintf(stderr, "harrowgate: the cluster could not be told which prefixes gateways follow (%v). "+
			"Until it is, a command for a gateway that has no position yet can be deleted once another consumer has read it. "+
			"Before you send any, run a command from this folder that reaches the cluster, such as \"harrowgate status\".\n", err)
	}
}
