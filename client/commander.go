package client

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/proto/commanding"
	"corvale.example/harrowgate/internal/proto/wire"
)

// CommandHeader is the name of the header that has a [Command]'s ID, in each recipient's record.
const CommandHeader = wire.CommandHeader

// partWindow is how many parts of a command are under way at once.
const partWindow = 32

// A Command is one payload for many gateways. The cluster tracks what becomes of it at each.
type Command struct {
	// ID names it: 1 to 64 letters, digits, dots, hyphens and underscores. Save it before you send. See [NewCommandID].
	ID string
	// Topic has "{name}" once, which stands for each recipient, as in "commands/{name}/shed".
	Topic string
	// Recipients are the names of the gateways' credentials, each once. No other gateway is given the payload.
	Recipients []string
	Payload    []byte
	// Expires is as in a [Write].
	Expires time.Time
}

// NewCommandID returns a random id.
func NewCommandID() string { return strings.ToLower(rand.Text()[:16]) }

// A CommandStatus counts a command's Recipients by their fates: Pending, Delivered, Expired, Cancelled, MayHaveHad and Missed.
// Unsent says how many of them its sender has yet to store, and State is "live", "cancelled" or "expired".
type CommandStatus = commanding.Status

// A Fate is what has become of a command at one recipient.
type Fate = string

// The fates.
const (
	FatePending    Fate = "pending"      // it has yet to confirm the command, which has not ended
	FateDelivered  Fate = "delivered"    // it was given the payload, and its named position has passed it
	FateExpired    Fate = "expired"      // it was never given the payload, and never will be
	FateCancelled  Fate = "cancelled"    // the same
	FateMayHaveHad Fate = "may_have_had" // it may have been given the payload, and the cluster has no proof of that
	FateMissed     Fate = "missed"       // it has not been given the payload, and is revoked or has skipped the record, or the record is gone
)

// ErrNoCommand means that no command has been sent with an id, or that it ended so long ago that the cluster has forgotten it.
var ErrNoCommand = errors.New("unknown command")

// A CommanderConfig says how a [Commander] reaches a cluster.
type CommanderConfig struct {
	Edges []string // host:port of their binary listeners
	// Credential needs the right to the command's topics. Only a gateway's may send, and a consumer's may not cancel.
	Credential *Credential
}

// A Commander sends, watches and cancels commands. It is safe for concurrent use.
// Its methods go on trying, at one edge after another, until their context ends. Each is safe to repeat.
type Commander struct {
	caller *commandCaller
	ask    commanding.Asker
	rights []string
	failed failedSends

	stopRenewing func(patience time.Duration)
}

// NewCommander returns a commander, which connects when it is first used.
func NewCommander(cfg CommanderConfig) (*Commander, error) {
	if cfg.Credential == nil {
		return nil, errors.New("no credential was given")
	}
	id := cfg.Credential.inner
	edges, err := newEdges(cfg.Edges, cfg.Credential, id.Role, nil)
	if err != nil {
		return nil, err
	}
	edges.transport = &TLSTransport{Config: cfg.Credential.TLSConfig()}
	caller := &commandCaller{edges: edges}
	return &Commander{caller: caller, ask: caller.ask, rights: id.Topics, stopRenewing: edges.keepRenewing(cfg.Credential)}, nil
}

// Close ends the connection, and makes every call fail.
func (c *Commander) Close() {
	c.caller.close()
	c.stopRenewing(renewalGrace)
}

// Send returns once the command is stored for every recipient. With [ErrInvalid] it has sent nothing. After any other
// error some recipients may have it: cancel it, or call Send again with the same command, which sends nothing twice
// and keeps the first expiry. If none of it was stored, its id can mean another sender's command, so cancel it through [Commander.SentBy].
func (c *Commander) Send(ctx context.Context, command Command) (CommandStatus, error) {
	plan, err := commanding.NewPlan(command.ID, command.Topic, command.Recipients, command.Payload, c.rights)
	if err != nil {
		return CommandStatus{}, &commandError{err, ErrInvalid}
	}
	status, err := c.ask.Send(ctx, plan, partWindow, func(clock uint64) uint64 {
		if command.Expires.IsZero() {
			return 0
		}
		// The clock was read before now, so this errs early. Only the wall clock counts a suspend.
		left := min(time.Until(command.Expires), time.Until(command.Expires.Round(0)))
		return clock + uint64(max(0, left.Milliseconds()))
	})
	// A conflict tells the caller that the id is another command's, so a cancellation then means that one.
	refusal, refused := errors.AsType[*commanding.RefusalError](err)
	c.failed.note(command.ID, plan.Parts[0].Digest, err != nil && (!refused || refusal.Result != wire.Conflict))
	return status, withCause(err)
}

// Status counts a command's fates, in a time that does not depend on the number of recipients.
// The id means the caller's own command, or else another sender's that the caller has the right to. The result names the sender.
func (c *Commander) Status(ctx context.Context, id string) (CommandStatus, error) {
	return SentCommands{c.ask}.Status(ctx, id)
}

// Recipients returns the names of the recipients that have each of some fates.
func (c *Commander) Recipients(ctx context.Context, id string, fates ...Fate) (map[Fate][]string, error) {
	return SentCommands{c.ask}.Recipients(ctx, id, fates...)
}

// Cancel calls a command off, and names the recipients for which that came too late, under [FateDelivered] and
// [FateMayHaveHad]. No other ever gets the payload, and the id sends nothing more. That holds for an id that gives [ErrNoCommand] too.
// If this Commander's last Send of the id failed, other than because the id was taken, it means that command,
// and gives [ErrRefused] if the id is another sender's for another.
func (c *Commander) Cancel(ctx context.Context, id string) (status CommandStatus, reached map[Fate][]string, err error) {
	if digest, failed := c.failed.find(id); failed {
		status, err = c.ask.CancelFailed(ctx, id, digest)
		return SentCommands{c.ask}.withReached(ctx, status, err)
	}
	return SentCommands{c.ask}.Cancel(ctx, id)
}

// SentBy returns the commands of the credential with a name, which may be the caller's own.
func (c *Commander) SentBy(sender string) SentCommands { return SentCommands{c.ask.SentBy(sender)} }

// SentCommands are one sender's commands. An id that only other senders have used gives [ErrNoCommand].
type SentCommands struct{ ask commanding.Asker }

// Status is as [Commander.Status].
func (s SentCommands) Status(ctx context.Context, id string) (CommandStatus, error) {
	status, err := s.ask.Status(ctx, id)
	return status, withCause(err)
}

// Recipients is as [Commander.Recipients].
func (s SentCommands) Recipients(ctx context.Context, id string, fates ...Fate) (map[Fate][]string, error) {
	set, err := commanding.ParseFates(fates)
	if err != nil {
		return nil, err
	}
	names, err := s.ask.List(ctx, id, set)
	return names, withCause(err)
}

// Cancel is as [Commander.Cancel], and stops no other sender's command.
func (s SentCommands) Cancel(ctx context.Context, id string) (status CommandStatus, reached map[Fate][]string, err error) {
	status, err = s.ask.Cancel(ctx, id)
	return s.withReached(ctx, status, err)
}

// withReached completes the outcome of a cancellation.
func (s SentCommands) withReached(ctx context.Context, status CommandStatus, err error) (_ CommandStatus, reached map[Fate][]string, _ error) {
	if err == nil {
		reached, err = s.ask.List(ctx, status.ID, commanding.Reached)
	}
	return status, reached, withCause(err)
}

// A commandError has the text of one error, and another as a further cause.
type commandError struct{ err, cause error }

func (e *commandError) Error() string   { return e.err.Error() }
func (e *commandError) Unwrap() []error { return []error{e.err, e.cause} }

func withCause(err error) error {
	switch refusal, refused := errors.AsType[*commanding.RefusalError](err); {
	case !refused:
		return err
	case refusal.Result == wire.NotFound:
		return &commandError{err, ErrNoCommand}
	}
	return &commandError{err, ErrRefused}
}
