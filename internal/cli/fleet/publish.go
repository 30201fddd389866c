package fleet

import (
	"errors"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/publishing"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

type publisher struct {
	cli.Access
	publishing.Order
}

// A firstTag is the value of --tag. It is decimal even with leading zeros, as a padded batch number has.
type firstTag uint64

func (t *firstTag) Set(text string) error {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || n == 0 {
		return errors.New("a tag is a decimal number of at least 1, since 0 means none")
	}
	*t = firstTag(n)
	return nil
}

func (t *firstTag) String() string { return strconv.FormatUint(uint64(*t), 10) }

func (*firstTag) Type() string { return "uint" }

// headerFlags is the values of --header.
type headerFlags []client.Header

func (h *headerFlags) Set(text string) error {
	name, value, found := strings.Cut(text, "=")
	if !found {
		return errors.New("a header is NAME=VALUE")
	}
	*h = append(*h, client.Header{Name: name, Value: []byte(value)})
	return h.check()
}

func (h *headerFlags) check() error {
	var encoded wire.Headers
	for _, header := range *h {
		encoded = encoded.Add([]byte(header.Name), header.Value)
	}
	return encoded.Check()
}

func (h *headerFlags) String() string {
	var names []string
	for _, header := range *h {
		names = append(names, header.Name+"="+string(header.Value))
	}
	return strings.Join(names, " ")
}

func (*headerFlags) Type() string { return "NAME=VALUE" }

func newPublishCommand() *cobra.Command {
	var p publisher
	cmd := &cobra.Command{
		Use:   "publish TOPIC [FILE]",
		Short: "Append each line of a file or of standard input to a topic",
		Long: `Append each line of FILE, or of standard input, to TOPIC as one record, exactly
once and in order. Blank lines are skipped; a byte order mark and line ends are
not part of a record. The command fails unless every line is acknowledged.

One credential has at most 16 lines in flight. Several, from --parallel or from
repeating --credential, share the lines out and go that much faster, but keep
order only within each share.`,
		Example: `  echo 'open valve 7' | harrowgate publish valves/7 --expires 10m --header operator=ann --dir demo
  harrowgate publish meters/1 readings.txt --edges edge1:7500 --credential gw1.pem
  harrowgate publish meters/1 readings.txt --dir demo --credential gw1.pem --outbox gw1.outbox --resume
  harrowgate publish import/2026 huge.txt --dir demo --parallel 64`,
		Args: cli.Arguments(1, 2, "a topic and at most one file"),
		RunE: p.run,
	}
	p.AddFlags(cmd)
	flags := cmd.Flags()
	flags.Lookup("timeout").Usage = "give up once lines have waited this long with none acknowledged (default 10s to connect, then no limit)"
	flags.Lookup("timeout").DefValue = "0s"
	flags.StringArrayVar(&p.Credentials, "credential", nil, "a gateway's PEM file (default: one issued for this run from --dir)")
	flags.IntVar(&p.Parallel, "parallel", 1, "how many credentials to issue for this run, without --credential")
	flags.IntVar(&p.Window, "window", wire.MaxWindow, "lines in flight for each credential, 1 to 16")
	flags.StringVar(&p.Outbox, "outbox", "", "a file that keeps lines until they are acknowledged; the next run finishes what it holds")
	flags.BoolVar(&p.Resume, "resume", false, "skip the lines of this same input and topic that --outbox has already taken")
	flags.BoolVar(&p.Complete, "complete", false, "the input is whole, so publish its last line even if that has no line end")
	flags.Var((*firstTag)(&p.Tag), "tag", "tag the first line's record with this `number`, the second line's with the next, and so on")
	flags.Var(cli.DurationFlag{Duration: &p.Deadline}, "deadline", "the cluster refuses a line that reaches it this long after it was read; at most 7d")
	flags.Var(cli.DurationFlag{Duration: &p.Expires}, "expires", "no listening gateway is given a line this long after it arrived (in a file: after the start), though it is still stored")
	flags.Var((*headerFlags)(&p.Headers), "header", "store this header with every line; may be repeated")
	flags.BoolVar(&p.JSON, "json", false, "print each line's outcome as a line of JSON")
	return cmd
}

func (p *publisher) run(cmd *cobra.Command, args []string) (err error) {
	topic, input := args[0], cmd.InOrStdin()
	p.WritesTo, p.KeepsOrder, p.Timeout = topic, p.Parallel == 1, p.ReachWithin
	if err := p.Check(topic); err != nil {
		return err
	}
	if cmd.Flags().Changed("deadline") && p.Deadline == 0 {
		return errors.New("--deadline 0 leaves no time; for none, leave it out")
	}
	if cmd.Flags().Changed("expires") && p.Expires == 0 {
		return errors.New("--expires 0 leaves no time; for none, leave it out")
	}
	if len(args) == 2 && args[1] != "-" {
		file, err := os.Open(args[1])
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		input = file
	}
	if cmd.Flags().Changed("timeout") {
		p.Patience = p.ReachWithin
	}
	if p.Edges, err = p.Addresses(); err != nil {
		return err
	}
	p.Credential = func(file, name string) (*client.Credential, error) {
		return p.CredentialFrom(file, name, pki.RoleGateway)
	}
	cmd.Root().SetErr(p.Notices(cmd.Context(), cmd.ErrOrStderr()))
	return p.Run(cmd.Context(), topic, input, cmd.OutOrStdout(), cmd.ErrOrStderr())
}
