package credentials

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/proto/pki"
)

func newIssueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue {NAME | --list FILE} --role ROLE --out PATH",
		Short: "Issue a credential, or one for each name in a list",
		Long: `Issue a credential, or one for each name in a list.

A credential is one PEM file: certificate, key and the cluster's authority.
A new gateway may write only what --topics or --all-topics gives it.
To rotate one, issue the same name again: the holder keeps its session, and the
old certificate works until it expires or is revoked. Topics, priority and
lifetime stay as they were, unless given.

The cluster holds the records of a --follow prefix until that gateway has read
them under a named position, is revoked, or is issued again without the prefix.
So a gateway that follows a prefix is issued only while the cluster is running.
Any other credential needs no cluster.

If --list is interrupted, run the same command again, and it goes on.

For a device whose key never leaves it, give its certificate signing request with
--csr. Only its key is used, and the file that is written has no private key.`,
		Example: `  harrowgate credential issue gw-17 --dir grid --role gateway --topics 'meters/{name}/' --out gw-17.pem
  harrowgate credential issue billing --dir grid --role consumer --topics meters/ --out billing.pem
  harrowgate credential issue --list fleet.csv --dir grid --role gateway --topics 'meters/{name}/' --follow 'commands/{name}/' --out fleet`,
		Args: cli.Arguments(0, 1, "one name, or --list for many"),
	}
	var is issuing.Issuer
	readRights := addRightsFlags(cmd, &is.Rights, "", "gateway (writes), consumer (reads) or admin")
	source := cli.NewNameSource(cmd)
	cmd.Flags().StringVar(&is.Out, "out", "", "the file to write or, with --list, a new folder")
	cmd.Flags().StringVar(&is.Requests, "csr", "", "certify the key in this signing request `file` or, with --list, in NAME.csr in this folder")
	cmd.Flags().BoolVar(&is.Readmit, "readmit", false, "with --list, also issue names that have been revoked")
	cmd.Flags().Bool("offline", false, "")
	_ = cmd.Flags().MarkDeprecated("offline", "and does nothing: --follow needs the cluster, and nothing else does")
	return cli.OnAuthority(cmd, func(ctx context.Context, op *cli.Operator, args []string) error {
		is.Cluster, is.Warn, is.Contact = op.Cluster, op.Warn, op.Contact
		if err := readRights(); err != nil {
			return err
		}
		if is.Out == "" {
			return errors.New("say where to write with --out")
		}
		list, err := source.Read(args)
		if err != nil {
			return err
		}
		if source.File == "" {
			return issueOne(ctx, op.Output, &is, list.Names[0])
		}
		op.Record.SetNames(list.Names)
		return issueAll(ctx, op.Output, &is, list)
	})
}

// addRightsFlags returns a function that completes and checks the rights, once the flags are parsed.
func addRightsFlags(cmd *cobra.Command, r *issuing.Rights, role pki.Role, roleUsage string) func() error {
	flags := cmd.Flags()
	flags.StringVar((*string)(&r.Role), "role", string(role), roleUsage)
	flags.StringSliceVar(&r.Topics, "topics", nil, "topic `prefixes` allowed, in which {name} stands for the name (default as before; a new gateway needs this or --all-topics, and so does a new consumer once any has fewer topics)")
	flags.BoolVar(&r.AllTopics, "all-topics", false, "allow every topic, whatever the name had before")
	flags.StringSliceVar(&r.Follow, "follow", nil, "topic `prefixes` that a gateway may also read, with {name} as in --topics (default as before, or none)")
	flags.BoolVar(&r.NoFollow, "no-follow", false, "let a gateway read nothing, whatever the name had before")
	priority := flags.Bool("priority", false, "admit it first when the session table is full")
	lifetime := config.Duration{Duration: pki.DefaultLifetime}
	flags.Var(&lifetime, "lifetime", "how long the certificate is valid")
	return func() error {
		r.Priority, r.Lifetime = cli.IfGiven(cmd, "priority", *priority), cli.IfGiven(cmd, "lifetime", lifetime)
		return r.Check()
	}
}

func issueOne(ctx context.Context, out *cli.Output, is *issuing.Issuer, name string) error {
	c, err := is.One(ctx, name)
	if err != nil {
		return err
	}
	var priority string
	if c.Priority {
		priority = " with priority"
	}
	return out.Printf(describeIssued(c, is.Out), "Wrote %s: %s %s%s, for %s, valid until %s.",
		is.Out, c.Role, cli.Quote(c.Name), priority, describeTopics(c.Topics)+describeFollow(c.Follow), c.Expires.Format(time.DateOnly))
}

func issueAll(ctx context.Context, out *cli.Output, is *issuing.Issuer, list namelist.List) error {
	is.Progress = out.Progress("issued")
	rotated, err := is.All(ctx, list)
	if err != nil {
		return err
	}
	topics := describeTopics(is.Rights.Topics)
	if !is.Rights.TopicsGiven() && rotated == len(list.Names) {
		topics = "the topics that each had before"
	} else if !is.Rights.TopicsGiven() && rotated > 0 {
		topics = fmt.Sprintf("the topics that %d of them had before, and every topic for the rest", rotated)
	}
	first, last := list.Names[0], list.Names[len(list.Names)-1]
	result := map[string]any{"issued": len(list.Names), "rotated": rotated, "first": first, "last": last, "dir": is.Out, "ignored_columns": cli.OrEmpty(list.Ignored)}
	return out.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %d %s credentials to %s, from %s to %s, for %s.\n", len(list.Names), is.Rights.Role, is.Out, cli.Quote(first), cli.Quote(last), topics+describeFollow(is.Rights.Follow))
		if len(list.Ignored) > 0 {
			fmt.Fprintf(w, "The list's other columns were not used: %q\n", list.Ignored)
		}
	})
}

type issuedCredential struct {
	Name     string    `json:"name"`
	Role     pki.Role  `json:"role"`
	Topics   []string  `json:"topics"`
	Follow   []string  `json:"follow,omitempty"`
	Priority bool      `json:"priority"`
	Expires  time.Time `json:"expires"`
	File     string    `json:"file"`
}

func describeIssued(c *pki.Credential, file string) issuedCredential {
	return issuedCredential{c.Name, c.Role, cli.OrEmpty(c.Topics), c.Follow, c.Priority, c.Expires, file}
}

func describeTopics(prefixes []string) string {
	if len(prefixes) == 0 {
		return "every topic"
	}
	return fmt.Sprintf("topics that begin with %q", prefixes)
}

func describeFollow(prefixes []string) string {
	if len(prefixes) == 0 {
		return ""
	}
	return fmt.Sprintf(", and to read those that begin with %q", prefixes)
}
