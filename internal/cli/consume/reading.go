package consume

import (
	"fmt"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// reading holds the flags with which consume and sink choose their records.
type reading struct {
	cli.Access
	cfg            client.ConsumerConfig
	credentialFile string
	share          string
	follow         bool
}

func (r *reading) addFlags(cmd *cobra.Command) {
	r.AddFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&r.credentialFile, "credential", "", `the PEM file of a consumer, or of a gateway that may follow PREFIX (default: one named "consume", issued from --dir)`)
	flags.StringVar(&r.cfg.Name, "name", "", "keep the position in the cluster under this name")
	flags.StringVar(&r.share, "share", "", "read only share `I/N` of the gateways, with I from 0, so that N workers can divide the prefix")
	flags.BoolVar(&r.cfg.SkipReleased, "skip-released", false, "if unread records have expired or were discarded, say so and go on with those that remain")
	flags.BoolVarP(&r.follow, "follow", "f", false, "keep waiting for new records")
}

// configure completes cfg from the flags and the prefix.
func (r *reading) configure(cmd *cobra.Command, args []string) (err error) {
	if len(args) > 0 {
		r.cfg.Prefix = args[0]
	}
	if err := r.parseShare(); err != nil {
		return err
	}
	r.cfg.OnTrouble = func(err error) {
		if err == nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate: reading again")
		} else {
			fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate: still trying:", err)
		}
	}
	if r.cfg.Edges, err = r.Addresses(); err != nil {
		return err
	}
	var topics []string
	if wire.IsAudit(r.cfg.Prefix) {
		topics = []string{wire.AuditPrefix} // whoever has the authority could issue that right
	}
	r.cfg.Credential, err = r.CredentialFrom(r.credentialFile, "consume", pki.RoleConsumer, topics...)
	return err
}

func (r *reading) parseShare() (err error) {
	if r.share != "" {
		if r.cfg.Share, err = client.ParseShare(r.share); err != nil {
			return fmt.Errorf("--share: %w", err)
		}
	}
	return nil
}

func adviseSkipping(truncated error) error {
	return fmt.Errorf("%w; to go on with those that remain, run this again with --skip-released", truncated)
}
