package credentials

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/ops/rotating"
	"corvale.example/harrowgate/internal/ops/signer"
	"corvale.example/harrowgate/internal/proto/pki"
)

func newEnrolCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "enrol {NAME | --list FILE} --trust FILE",
		Aliases: []string{"enroll"},
		Short:   "Let devices trade their factory certificates for credentials",
		Long: `Let devices trade their factory certificates for credentials.

A device's name is the common name of its factory certificate, unless --by-serial.
It asks an edge by EST, while "harrowgate signer" runs.
The rights are those of "credential issue". It is safe to repeat a list that has grown.`,
		Example: "  harrowgate enrol --trust factory.pem --list fleet.csv --topics 'meters/{name}/' --dir grid",
		Args:    cli.Arguments(0, 1, "one name, or --list for many"),
	}
	var is issuing.Issuer
	readRights := addRightsFlags(cmd, &is.Rights, pki.RoleGateway, "gateway (writes) or consumer (reads)")
	source := cli.NewNameSource(cmd)
	trust := cmd.Flags().String("trust", "", "a `file` with the certificates of the factory's authorities")
	bySerial := cmd.Flags().Bool("by-serial", false, "the names are the serialNumber in each certificate's subject, and not its common name")
	cmd.Flags().BoolVar(&is.Readmit, "readmit", false, "also enrol names that have been revoked; whoever has such a device's factory key gets back in")
	return cli.OnAuthority(cmd, func(ctx context.Context, op *cli.Operator, args []string) error {
		is.Cluster, is.Warn, is.Progress, is.Contact = op.Cluster, op.Warn, op.Progress("enrolled"), op.Contact
		if err := readRights(); err != nil {
			return err
		} else if is.Rights.Role == pki.RoleAdmin {
			return errors.New("an admin cannot enrol; give --role gateway or consumer")
		} else if *trust == "" {
			return errors.New("give the certificate of the factory's authority with --trust")
		}
		factories, err := rotating.ReadCertificates(*trust)
		if err != nil {
			return err
		}
		list, err := source.Read(args)
		if err != nil {
			return err
		}
		op.Record.SetNames(list.Names)
		added, err := is.Enrol(ctx, list, factories, *bySerial)
		if err != nil {
			return err
		}
		for _, err := range signer.Announce(ctx, op.Cluster) {
			op.Warn(fmt.Errorf("%w; it takes these devices once the signer reaches it", err))
		}
		return op.Printf(map[string]int{"enrolled": len(list.Names), "added": added},
			"Devices that may enrol: %d, of which %d are new. Each asks an edge at /.well-known/est/simpleenroll while the signer runs.", len(list.Names), added)
	})
}
