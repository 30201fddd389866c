package credentials

import (
	"context"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/rotating"
	"corvale.example/harrowgate/internal/proto/pki"
)

func newAuthorityCommand() *cobra.Command {
	return cli.CommandGroup("authority", "Use your own certificate authority, or replace the cluster's",
		newAuthorityStatusCommand(), newAuthorityRequestCommand(), newAuthorityInstallCommand(), newAuthorityRotateCommand(), newAuthorityRetireCommand())
}

func newAuthorityRequestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "request",
		Short: "Write a signing request for your own certificate authority",
		Long: `Write a signing request for your own certificate authority.

Have it signed as an intermediate authority, and give the result to "harrowgate
authority install". The key stays in the cluster's folder.`,
		Example: "  harrowgate authority request --dir grid --out grid.csr",
		Args:    cobra.NoArgs,
	}
	var subject pkix.Name
	out := cmd.Flags().String("out", "", "the `file` to write (default standard output)")
	cmd.Flags().StringVar(&subject.CommonName, "common-name", "", "the subject's CN (default Harrowgate, the cluster's id and the date)")
	cmd.Flags().StringArrayVar(&subject.Organization, "organization", nil, "the subject's O")
	cmd.Flags().StringArrayVar(&subject.Country, "country", nil, "the subject's C")
	return cli.OnFolder(cli.Alone(cmd), func(_ context.Context, op *cli.Operator, _ []string) error {
		if subject.CommonName == "" {
			subject.CommonName = fmt.Sprintf("Harrowgate %v %s", op.Cluster.AuthorityID(), time.Now().UTC().Format(time.DateOnly))
		}
		request, err := rotating.Request(op.Cluster, subject)
		if err != nil {
			return err
		} else if *out == "" {
			return op.Print(map[string]string{"request": string(request)}, func(w io.Writer) { _, _ = w.Write(request) })
		} else if err := config.WritePrivate(*out, request); err != nil {
			return err
		}
		return op.Printf(map[string]string{"request": string(request), "file": *out},
			"Wrote %s. Have it signed as an intermediate authority, and then run:\n  harrowgate authority install CHAIN --dir %s", *out, cli.ShellWords(op.Cluster.Dir))
	})
}

func newAuthorityInstallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "install CHAIN...",
		Short: "Begin to use the intermediate that your own authority has signed",
		Long: `Begin to use the intermediate that your own authority has signed.

CHAIN has that certificate and those above it, in PEM, DER or PKCS #7. This begins
a rotation, as "authority rotate" does. If no credential has been issued yet, it
also finishes it. Nodes trust the intermediate alone, and nothing else under your root.`,
		Example: "  harrowgate authority install grid.crt root.crt --dir grid",
		Args:    cli.Arguments(1, 8, "the files of the certificate and its chain"),
	}
	return onRotation(cmd, true, func(ctx context.Context, _ *cli.Operator, r *rotating.Rotator, files []string) error {
		certs, err := rotating.ReadCertificates(files...)
		if err != nil {
			return err
		}
		return r.Install(ctx, certs)
	})
}

func newAuthorityRotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate",
		Short: "Make a new authority, which is trusted beside the old one",
		Long: `Make a new authority, which is trusted beside the old one. No node restarts.

New and renewed credentials come from the new authority, and trust both. Edges keep
certificates of the old one until "authority retire". While a rotation is under way,
this command goes on with it, and makes no third authority.`,
		Example: "  harrowgate authority rotate --dir grid",
		Args:    cobra.NoArgs,
	}
	return onRotation(cmd, true, func(ctx context.Context, _ *cli.Operator, r *rotating.Rotator, _ []string) error {
		return r.Rotate(ctx)
	})
}

func newAuthorityRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire",
		Short: "End the old authority, once no credential of it is in use",
		Long: `End the old authority, once no credential of it is in use. No node restarts.

A credential is in use until it ends or is revoked, or until each of its holders has
connected with one of the new authority while the signer was running. If any is, this
lists them and changes nothing. Otherwise the old key is deleted.`,
		Example: "  harrowgate authority retire --dir grid",
		Args:    cobra.NoArgs,
	}
	force := cmd.Flags().Bool("force", false, "shut out the clients that still have credentials of the old authority")
	limit := addStragglerLimit(cmd)
	return onRotation(cmd, false, func(ctx context.Context, op *cli.Operator, r *rotating.Rotator, _ []string) error {
		state, err := describeAuthorities(ctx, op.Cluster, *limit)
		switch {
		case err != nil:
			return err
		case *force || state.Stage != pki.Renewing:
		case state.InUse > 0:
			return errors.Join(op.Print(state, state.write),
				errors.New("nothing was retired, since credentials of the old authority are in use. Let them renew, issue them again, or revoke them. One that has its new certificate must also connect anew. --force shuts them out"))
		case len(state.Lacking)+len(state.Doubts) > 0:
			return errors.Join(op.Print(state, state.write),
				errors.New("nothing was retired, since credentials that this folder does not list may be using the old authority. If none is, give --force"))
		case state.Unasked != "":
			return fmt.Errorf("nothing was retired: %s\nRun this again once every edge answers and is upgraded. --offline --force goes on without them, and may shut out their clients", state.Unasked)
		case !state.Complete:
			return errors.New("nothing was retired: this folder's register is newer than the old authority, so clients that it does not list may be using that. If none is, give --force")
		}
		return r.Retire(ctx)
	})
}

// onRotation completes a command that gives the nodes new certificates, and then describes the authorities.
func onRotation(cmd *cobra.Command, begins bool, run func(context.Context, *cli.Operator, *rotating.Rotator, []string) error) *cobra.Command {
	var r rotating.Rotator
	within := config.Duration{Duration: rotating.DefaultWithin}
	cmd.Flags().BoolVar(&r.Offline, "offline", false, "go on without the nodes that do not answer; each then needs its node.pem from this folder")
	if begins {
		cmd.Flags().BoolVar(&r.KeyLost, cli.KeyLostFlag, false, "replace a rotation that is under way, and whose new key no copy of authority/ has; its clients renew once more")
		cmd.Flags().Var(&within, "within", "the time over which Go and Python clients spread their renewals")
	}
	return cli.OnClusterInSteps(cli.Alone(cmd), func(ctx context.Context, op *cli.Operator, args []string) error {
		if within.Duration < 0 {
			return fmt.Errorf("--within is %v, and cannot be negative", within)
		}
		if err := checkNodesStay(ctx, op); err != nil {
			return err
		}
		op.LearnEdges(ctx)
		r.Cluster, r.Within = op.Cluster, cli.IfGiven(cmd, "within", within.Duration)
		r.Spares = op.Groups.PeekDirectory(ctx).Healing(op.Cluster.ID).Spares
		if err := run(ctx, op, &r, args); err != nil {
			return err
		}
		state, err := describeAuthorities(ctx, op.Cluster, 0)
		if state.Missed = r.Missed; err != nil {
			return err
		}
		return op.Print(state, state.write)
	})
}

// checkNodesStay refuses while some replica runs that the cluster's file does not list, and that a rotation would miss.
func checkNodesStay(ctx context.Context, op *cli.Operator) error {
	for group, status := range clusterstatus.SurveyGroups(ctx, op) {
		if status.Resizing+status.Splitting != "" || len(clusterstatus.UnconfirmedIn(op, group, status)) > 0 || status.Healing() != nil && status.Healing().Rebuild != nil {
			return fmt.Errorf("the replicas of group %d are changing; let that finish, or call it off", group)
		}
	}
	return nil
}
