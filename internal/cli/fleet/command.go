package fleet

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/stdio"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/namelist"
	"corvale.example/harrowgate/internal/proto/commanding"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func newFleetCommand() *cobra.Command {
	return cli.CommandGroup("command", "Send a command to many gateways, see who has it, and call it off",
		newCommandSendCommand(), newCommandStatusCommand(), newCommandCancelCommand())
}

const (
	// followEvery is how often "command status --follow" asks.
	followEvery = 500 * time.Millisecond
	// progressCells is the width of its bar.
	progressCells = 20
	// recipientsPerTimeout is how many recipients must be sent or listed in each --timeout.
	recipientsPerTimeout = 50_000
)

// A controlRoom has the flags that the three commands share.
type controlRoom struct {
	cli.Access
	credentialFile string
	json           bool
	sender         string // of --sender
	own            string // the name of the credential, once it has connected
}

// sentCommands is what a client.Commander and a client.SentCommands share.
type sentCommands interface {
	Status(ctx context.Context, id string) (client.CommandStatus, error)
	Recipients(ctx context.Context, id string, fates ...client.Fate) (map[client.Fate][]string, error)
	Cancel(ctx context.Context, id string) (client.CommandStatus, map[client.Fate][]string, error)
}

func (r *controlRoom) addSenderFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.sender, "sender", "", "mean only the command that the credential with this `name` has sent (default: your own, or else another's)")
}

// meant returns the commands among which an id is looked up.
func (r *controlRoom) meant(cmd *cobra.Command, commander *client.Commander) sentCommands {
	if cmd.Flags().Changed("sender") {
		return commander.SentBy(r.sender)
	}
	return commander
}

func (r *controlRoom) addFlags(cmd *cobra.Command) {
	r.AddFlags(cmd)
	cmd.Flags().StringVar(&r.credentialFile, "credential", "", "a PEM file with the right to the command's topics (default: one issued for this run from --dir)")
	cmd.Flags().BoolVar(&r.json, "json", false, "print JSON")
}

func (r *controlRoom) connect() (*client.Commander, error) {
	edges, err := r.Addresses()
	if err != nil {
		return nil, err
	}
	credential, err := r.CredentialFrom(r.credentialFile, "command"+wire.GroupSuffix+"0", pki.RoleGateway)
	if err != nil {
		return nil, err
	}
	r.own = credential.Name()
	return client.NewCommander(client.CommanderConfig{Edges: edges, Credential: credential})
}

// within bounds one step, which concerns so many recipients.
func (r *controlRoom) within(ctx context.Context, recipients int) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, r.limit(recipients), lateError(r.limit(recipients)))
}

func (r *controlRoom) limit(recipients int) time.Duration {
	return r.ReachWithin * time.Duration(1+recipients/recipientsPerTimeout)
}

func lateError(limit time.Duration) error {
	return fmt.Errorf("the cluster has not done this within %v", limit)
}

// whileStoring is within for a send. Edges put a sender off while its gateways are slow, so the context lasts as long as parts are being stored.
func (r *controlRoom) whileStoring(parent context.Context, recipients int, status func(context.Context) (client.CommandStatus, error)) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	limit := r.limit(recipients)
	end, giveUp := time.Now().Add(limit), time.AfterFunc(limit, func() { cancel(lateError(limit)) })
	go func() {
		defer giveUp.Stop()
		for unsent := recipients; ; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(r.ReachWithin / 2):
			}
			if s, err := status(ctx); err == nil && s.Unsent < unsent {
				unsent = s.Unsent
				giveUp.Reset(max(time.Until(end), r.ReachWithin))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// A commandReport is what the commands print.
type commandReport struct {
	client.CommandStatus
	Gateways map[client.Fate][]string `json:"gateways,omitempty"`
}

func (r *controlRoom) print(out io.Writer, report commandReport) error {
	w := bufio.NewWriter(out)
	if r.json {
		return cmp.Or(json.NewEncoder(w).Encode(report), w.Flush())
	}
	s := report.CommandStatus
	fmt.Fprintf(w, "Command %s is %s, and has %s.", s.ID, s.State, cli.NumberOf(s.Recipients, "recipient"))
	if s.Sender != "" {
		fmt.Fprintf(w, " It was sent by %s.", namelist.Quote(s.Sender))
	}
	if s.ExpiresInMillis != 0 {
		fmt.Fprintf(w, " It expires in %v.", wire.Milliseconds(s.ExpiresInMillis).Round(time.Second))
	}
	if s.Unsent > 0 {
		fmt.Fprintf(w, " Its sender has not stored %d of them, so those are in no list.", s.Unsent)
	}
	fmt.Fprintln(w)
	for fate, count := range []int{s.Pending, s.Delivered, s.Expired, s.Cancelled, s.MayHaveHad, s.Missed} {
		name := wire.Fate(fate).String()
		fmt.Fprintf(w, "%-12s %d\n", name, count)
		for _, gateway := range report.Gateways[name] {
			fmt.Fprintf(w, "  %s\n", namelist.Quote(gateway))
		}
	}
	return w.Flush()
}

func newCommandSendCommand() *cobra.Command {
	var r controlRoom
	var command client.Command
	cmd := &cobra.Command{
		Use:   "send TOPIC --list FILE",
		Short: "Send standard input to each gateway in a list",
		Long: `Send standard input, less one final line end, to each gateway in a list.

TOPIC has {name} once, which stands for each gateway's name. The command's id is printed
before anything is sent, and each record has it in the header harrowgate-command.

If this fails or is interrupted, run it again with --id and the same topic, list and
input. That sends nothing twice, and keeps the first expiry.`,
		Example: `  echo 'shed 20%' | harrowgate command send 'commands/{name}/shed' --list feeder.csv --expires 10m --dir grid`,
		Args:    cli.Arguments(1, 1, "a topic"),
	}
	r.addFlags(cmd)
	flags := cmd.Flags()
	list := cli.NewNameSource(cmd)
	var life config.Duration
	flags.Var(&life, "expires", "no gateway is given the command this long after the start (default: never)")
	flags.Lookup("expires").DefValue = ""
	flags.StringVar(&command.ID, "id", "", "the command's id (default: a random one)")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		switch {
		case list.File == "":
			return errors.New("say which gateways the command is for, with --list")
		case flags.Changed("expires") && life.Duration == 0:
			return fmt.Errorf("--expires %v leaves no time; for none, leave it out", life)
		case flags.Changed("expires"):
			command.Expires = time.Now().Add(life.Duration)
		}
		if command.Topic = args[0]; !flags.Changed("id") {
			command.ID = client.NewCommandID()
		}
		_, err = wire.ParseTemplate(command.Topic)
		if err = cmp.Or(err, wire.CheckCommandID([]byte(command.ID))); err != nil {
			return err
		}
		names, err := list.Read(nil)
		if err != nil {
			return err
		}
		command.Recipients = names.Names
		if command.Payload, err = readPayload(cmd.InOrStdin()); err != nil {
			return err
		}
		return r.send(cmd, command)
	}
	return cmd
}

func readPayload(input io.Reader) ([]byte, error) {
	payload, err := io.ReadAll(io.LimitReader(input, wire.MaxPayload+1))
	if err != nil {
		return nil, fmt.Errorf("read the payload from standard input: %w", err)
	}
	if len(payload) > wire.MaxPayload {
		return nil, fmt.Errorf("standard input has over %d bytes, which is too much for a payload", wire.MaxPayload)
	}
	if line, ended := bytes.CutSuffix(payload, []byte("\n")); ended {
		payload = bytes.TrimSuffix(line, []byte("\r"))
	}
	return payload, nil
}

func (r *controlRoom) send(cmd *cobra.Command, command client.Command) error {
	commander, err := r.connect()
	if err != nil {
		return err
	}
	defer commander.Close()
	format := "%s\n"
	if r.json {
		format = `{"id":%q}` + "\n"
	}
	if _, err := fmt.Fprintf(cmd.OutOrStdout(), format, command.ID); err != nil {
		return fmt.Errorf("nothing was sent, since the id could not be printed: %w", err)
	}
	ctx, cancel := r.whileStoring(cmd.Context(), len(command.Recipients), func(ctx context.Context) (client.CommandStatus, error) {
		return commander.Status(ctx, command.ID)
	})
	defer cancel()
	status, err := commander.Send(ctx, command)
	switch {
	case errors.Is(err, client.ErrInvalid):
		return fmt.Errorf("nothing was sent: %w", err)
	case errors.Is(err, client.ErrRefused):
		return fmt.Errorf(`%w; "harrowgate command status %s" shows whether any of it was sent`, err, command.ID)
	case err != nil:
		return fmt.Errorf("some gateways may have the command, so run this again with --id %s, or cancel it with --sender %s: %w", command.ID, namelist.Quote(r.own), err)
	case status.State == "cancelled":
		return fmt.Errorf("command %s had been stored for all its recipients, and has been cancelled", command.ID)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "The command is stored for %s, and is %s.\n", cli.NumberOf(status.Recipients, "gateway"), status.State)
	if u := status.Unknown; u != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "harrowgate: for %d of the names, such as %q, the cluster knows no gateway that may read the command's topic. "+
			"Check their spelling and letter case, and what they were issued to --follow\n", u.Count, u.Names)
	}
	return nil
}

func newCommandStatusCommand() *cobra.Command {
	var r controlRoom
	cmd := &cobra.Command{
		Use:   "status ID",
		Short: "Count or list a command's recipients by what has become of it",
		Long: `Count or list a command's recipients by what has become of it.

  pending       It has yet to confirm the command, which has not ended.
  delivered     It was given the payload, and its named position has passed it.
  expired       It was never given the payload, and never will be.
  cancelled     The same.
  may_have_had  It may have been given the payload, and has not confirmed that.
  missed        It has not been given the payload, and is revoked or has skipped
                the record, or the record is gone.`,
		Example: "  harrowgate command status 7k2mq4xw5hc3tzra --follow --dir grid\n  harrowgate command status 7k2mq4xw5hc3tzra --list pending,may_have_had --dir grid",
		Args:    cli.Arguments(1, 1, "a command's id"),
	}
	r.addFlags(cmd)
	r.addSenderFlag(cmd)
	fates := cmd.Flags().StringSlice("list", nil, "also name the gateways that have these `fates`, or all")
	follow := cmd.Flags().Bool("follow", false, "show progress on standard error, and print the result once none is pending")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if _, err := commanding.ParseFates(*fates); err != nil {
			return fmt.Errorf("--list: %w", err)
		}
		commander, err := r.connect()
		if err != nil {
			return err
		}
		defer commander.Close()
		var report commandReport
		if report.CommandStatus, err = r.watch(cmd, r.meant(cmd, commander), args[0], *follow); err == nil && len(*fates) > 0 {
			ctx, cancel := r.within(cmd.Context(), report.Recipients)
			defer cancel()
			report.Gateways, err = r.meant(cmd, commander).Recipients(ctx, args[0], *fates...)
		}
		if err != nil {
			return err
		}
		return r.print(cmd.OutOrStdout(), report)
	}
	return cmd
}

// watch returns a command's status. To follow, it first shows a bar until no recipient is pending.
func (r *controlRoom) watch(cmd *cobra.Command, commands sentCommands, id string, follow bool) (client.CommandStatus, error) {
	format, shown := "%s\n", ""
	if follow && stdio.IsTerminal(cmd.ErrOrStderr()) {
		format = "\r%s\x1b[K"
		defer fmt.Fprintln(cmd.ErrOrStderr())
	}
	for {
		ctx, cancel := r.within(cmd.Context(), 0)
		s, err := commands.Status(ctx, id)
		cancel()
		if shown != "" && err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			fmt.Fprintf(cmd.ErrOrStderr(), format, "harrowgate: still trying: "+err.Error())
			shown = err.Error()
			continue
		}
		if err != nil || !follow {
			return s, err
		}
		bar := fmt.Sprintf("[%-*s] %d of %d delivered, %d pending", progressCells,
			strings.Repeat("#", progressCells*(s.Recipients-s.Pending)/s.Recipients), s.Delivered, s.Recipients, s.Pending)
		if bar != shown {
			fmt.Fprintf(cmd.ErrOrStderr(), format, bar)
		}
		if shown = bar; s.Pending == 0 {
			return s, nil
		}
		select {
		case <-cmd.Context().Done():
			return s, errors.New("interrupted")
		case <-time.After(followEvery):
		}
	}
}

func newCommandCancelCommand() *cobra.Command {
	var r controlRoom
	cmd := &cobra.Command{
		Use:   "cancel ID",
		Short: "Call a command off, and name the gateways that had it or may have",
		Long: `Call a command off, and name the gateways that had it or may have.

Once this has succeeded no other gateway gets the command, and its id sends nothing more.
It is safe to repeat.

ID means your own command, or else another sender's that you have the right to. The
result says whose it was. After a send that failed, give your own name as --sender.`,
		Example: "  harrowgate command cancel 7k2mq4xw5hc3tzra --dir grid",
		Args:    cli.Arguments(1, 1, "a command's id"),
	}
	r.addFlags(cmd)
	r.addSenderFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		commander, err := r.connect()
		if err = cmp.Or(err, wire.CheckCommandID([]byte(args[0]))); err != nil {
			return err
		}
		defer commander.Close()
		ctx, cancel := r.within(cmd.Context(), 0)
		defer cancel()
		status, reached, err := r.meant(cmd, commander).Cancel(ctx, args[0])
		if err != nil && ctx.Err() != nil && status.Recipients >= recipientsPerTimeout { // it is cancelled, and its list takes longer
			ctx, cancel := r.within(cmd.Context(), status.Recipients)
			defer cancel()
			reached, err = r.meant(cmd, commander).Recipients(ctx, args[0], client.FateDelivered, client.FateMayHaveHad)
		}
		switch {
		case errors.Is(err, client.ErrNoCommand):
			return err
		case err != nil && status.ID != "":
			return fmt.Errorf("the command is %s, but the gateways that had it are not listed: %w", status.State, err)
		case err != nil:
			return fmt.Errorf("the command may NOT be cancelled: %w", err)
		}
		return r.print(cmd.OutOrStdout(), commandReport{status, reached})
	}
	return cmd
}
