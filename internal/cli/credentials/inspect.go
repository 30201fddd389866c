package credentials

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/revoking"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

type inspection struct {
	cli.InGroup
	Name     string          `json:"name"`
	Replicas []replicaMemory `json:"replicas"`
	Outcome  *admin.Outcome  `json:"outcome,omitempty"` // by the most advanced replica
	Current  bool            `json:"current"`           // that replica has all that was acknowledged before the command
	LastTag  *uint64         `json:"last_tag"`          // 0 if no record has one; null unless it is known and current
	TagAt    uint64          `json:"last_tag_commit,omitempty"`
	// LostAfter, unless 0, is the commit number to which its group last went back in time.
	LostAfter     uint64              `json:"lost_after_commit,omitempty"`
	TagBeforeLoss bool                `json:"last_tag_before_loss,omitempty"` // later ones may have been acknowledged, and lost
	Findings      []string            `json:"findings"`                       // reasons for which it may be refused
	Edges         []throttledOnAnEdge `json:"throttled"`
	edgesRefusals
}

type replicaMemory struct {
	Index int `json:"index"`
	*admin.Credential
	Outcome *admin.Outcome `json:"outcome,omitempty"`
	Error   string         `json:"error,omitempty"`
}

func newInspectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "inspect NAME",
		Short: "Show a credential as each replica sees it: did a request land, and why is it refused?",
		Long: `Show a credential as each replica sees it: did a request land, and why is it refused?

To learn whether batch 4411 landed, give --tag 4411. The answer is only yes, no, or
no longer known. The last tag, which is shown otherwise, says nothing of earlier ones.

Request numbers start again in each session. Without --session, --request means
the live session, or else the last one that wrote anything, and the answer is
"unknown" if that session did not reach the number and another may have.

It also lists what each edge has lately refused that credential, by any protocol,
and why its connections have ended.

Without a quorum, only what no later entry can change is given as an answer.`,
		Example: `  harrowgate credential inspect gw-17 --dir grid
  harrowgate credential inspect gw-17 --tag 4411 --dir grid
  harrowgate credential inspect gw-17 --session 90210 --request 3 --dir grid
  harrowgate credential inspect gw-17 --file gw-17.pem --dir grid    # check this certificate too`,
		Args: cli.OneArgument("a credential's name"),
	}
	request := cmd.Flags().Uint64("request", 0, "say what became of this request `number`")
	session := cmd.Flags().Uint64("session", 0, "the `number` of that request's session")
	file := cmd.Flags().String("file", "", "the credential's PEM `file`, to check for expiry and revocation")
	tag := cmd.Flags().Uint64("tag", 0, "say only whether it has stored a record with this `number` as its tag")
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, args []string) (err error) {
		if err := pki.CheckName(args[0]); err != nil {
			return err
		}
		if given := cmd.Flags().Changed; given("tag") && (*tag == 0 || given("request") || given("session") || given("file")) {
			return errors.New("--tag takes a number from 1, and does not go with --request, --session or --file")
		} else if *tag != 0 {
			return inspectTag(ctx, op, args[0], *tag)
		}
		if *request == 0 && (*session != 0 || cmd.Flags().Changed("request")) {
			return errors.New("give --request a request's number, which is 1 or more")
		}
		var held *pki.Credential
		if *file != "" {
			if held, err = pki.LoadCertificate(*file); err != nil {
				return err
			}
		}
		op.Client = op.Groups.Of(args[0])
		in, newest, err := inspect(ctx, op, args[0])
		if err != nil {
			return err
		}
		if *request > 0 {
			in.follow(newest, *session, *request)
		}
		register, err := registry.Of(op.Cluster).Register(args)
		if err != nil {
			return err
		}
		certificates := expiryFindings(register.Grants[in.Name], newest)
		switch {
		case held != nil:
			certificates = certificateFindings(ctx, op, in.Name, held, newest)
		case revoking.IsRecorded(op.Cluster, in.Name, register):
		case !register.Complete:
			certificates = []string{"this folder has no record of its certificate, so it cannot tell whether that exists or has expired. " +
				"Give it with --file, or use the folder that issued it"}
		case in.Current && !newest.HasRegistered() && in.TagAt == 0:
			certificates = []string{"no credential is known to have this name, which is matched exactly, case included"}
		}
		in.Findings = cli.OrEmpty(slices.Concat(certificates, in.stateFindings(newest, held)))
		return op.Print(in, in.write)
	})
}

// inspect also returns the memory of the most advanced replica.
func inspect(ctx context.Context, op *cli.Operator, name string) (*inspection, *admin.Credential, error) {
	in := &inspection{Name: name, InGroup: op.InGroup()}
	op.LearnEdges(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		all, _ := throttled(ctx, op) // an edge that is down throttles nobody
		in.Edges = cli.OrEmpty(slices.DeleteFunc(all, func(t throttledOnAnEdge) bool { return t.Name != name }))
	})
	wg.Go(func() { in.edgesRefusals = refusalsOf(ctx, op, name) })
	answers := op.Client.InspectCurrent(ctx, name)
	wg.Wait()
	var newest *admin.Credential
	for i, answer := range answers {
		if answer.Err != nil {
			in.Replicas = append(in.Replicas, replicaMemory{Index: i, Error: answer.Err.Error()})
			continue
		}
		seen := &answer.Value
		seen.Receipts = cli.OrEmpty(seen.Receipts)
		in.Replicas = append(in.Replicas, replicaMemory{Index: i, Credential: seen})
		if newest == nil || seen.Commit > newest.Commit {
			newest = seen
		}
	}
	if newest == nil {
		return nil, nil, fmt.Errorf("no replica answered (replica 0: %w)", answers[0].Err)
	}
	in.Current = newest.Current
	if in.Current {
		in.LastTag, in.TagAt = newest.LastTag, newest.LastTagCommit
		in.LostAfter, in.TagBeforeLoss = newest.LostAfter, in.TagAt != 0 && in.TagAt <= newest.LostAfter
	}
	return in, newest, nil
}

func (in *inspection) follow(newest *admin.Credential, session, request uint64) {
	in.Outcome = new(newest.Outcome(session, request))
	for i, r := range in.Replicas {
		if r.Credential != nil {
			in.Replicas[i].Outcome = new(r.Credential.Outcome(session, request))
		}
	}
}

// expiryFindings names the latest end among the recorded certificates that have expired and are not revoked.
// A newer certificate does not clear a name, since its device may still hold the old one.
func expiryFindings(grants []registry.Grant, seen *admin.Credential) []string {
	var expired []time.Time
	var valid int
	for _, g := range grants {
		switch {
		case g.IsRevoked(seen.RevokedBefore):
		case g.Expired():
			expired = append(expired, g.End())
		default:
			valid++
		}
	}
	if len(expired) == 0 {
		return nil
	}
	date := slices.MaxFunc(expired, time.Time.Compare).UTC().Format(time.DateOnly)
	if valid > 0 {
		return []string{"one of its certificates expired on " + date + "; give --file to check the one that the device holds"}
	}
	return []string{"its certificate expired on " + date}
}

func certificateFindings(ctx context.Context, op *cli.Operator, name string, held *pki.Credential, seen *admin.Credential) []string {
	switch {
	case held.Authority() != op.Cluster.AuthorityID():
		return []string{"that certificate belongs to another cluster"}
	case held.Name != name:
		return []string{fmt.Sprintf("that certificate is for %q", held.Name)}
	case time.Now().After(held.Expires):
		return []string{"that certificate expired on " + held.Expires.Format(time.DateOnly)}
	case held.Issued < seen.RevokedBefore:
		return []string{"that certificate is revoked"}
	case held.IsRevoked(seen.RevokedBefore):
		return []string{"that certificate is revoked, since its issuer reached no cluster and did not know of the name's revocation. To admit it, give it to \"credential revoke --keep\""}
	case wire.IsRevokedAsOld(name, held.Issued, held.Precedents, seen.RevokedBefore, func(name string) uint64 { return revokedBefore(ctx, op, name) }):
		return []string{"that certificate is revoked, whatever its date, since an earlier version issued it. Issue the name again, or give the certificate to \"credential revoke --keep\""}
	case len(held.Topics) > 0:
		return []string{fmt.Sprintf("that certificate is a %s's, only for %s", held.Role, describeTopics(held.Topics))}
	default:
		return nil
	}
}

// revokedBefore returns the latest time of a name's revocation that a replica reports, or 0.
func revokedBefore(ctx context.Context, op *cli.Operator, name string) (before uint64) {
	for _, answer := range op.Client.InspectCurrent(ctx, name) {
		before = max(before, answer.Value.RevokedBefore)
	}
	return before
}

func (in *inspection) stateFindings(seen *admin.Credential, held *pki.Credential) (findings []string) {
	if seen.RevokedBefore > 0 && held == nil {
		findings = append(findings, "its certificates issued before "+revoking.FormatTime(seen.RevokedBefore)+" are revoked")
	}
	if seen.DiskFull {
		findings = append(findings, "the disk budget is used up, so every new write is told to retry later")
	}
	if seen.TableFull && seen.Session == nil {
		findings = append(findings, "every slot is taken, so it waits its turn for a lease; a client that yields is served all the same")
	}
	if s := seen.Session; s != nil && slices.ContainsFunc(s.Replies, func(r admin.Reply) bool { return r.Refused }) {
		findings = append(findings, "a recent write was refused: its deadline had passed, its topic is outside the certificate's, or the topic limit is reached")
	}
	for _, t := range in.Edges {
		findings = append(findings, fmt.Sprintf("edge %d throttles it: %v", t.Edge, t.Cause))
	}
	for _, r := range in.Refusals {
		findings = append(findings, r.describe("refused it"))
	}
	return findings
}

func (in *inspection) write(w io.Writer) {
	if in.Group != nil {
		fmt.Fprintf(w, "A gateway of this name is in group %d.\n\n", *in.Group)
	}
	cli.TableRow(w, "REPLICA", "COMMIT", "SESSION", "APPLIED THROUGH", "IDLE", "RECEIPTS (SESSION:THROUGH)", "")
	for _, r := range in.Replicas {
		if r.Credential == nil {
			cli.TableRow(w, r.Index, "-", "-", "-", "-", "-", r.Error)
			continue
		}
		var receipts []string
		for _, receipt := range r.Receipts {
			receipts = append(receipts, fmt.Sprintf("%d:%d", receipt.Session, receipt.AppliedThrough))
		}
		kept, result := cmp.Or(strings.Join(receipts, " "), "none"), ""
		if r.Outcome != nil {
			result = r.Outcome.Result
		}
		if s := r.Session; s != nil {
			cli.TableRow(w, r.Index, r.Commit, s.Number, s.AppliedThrough, cli.FromMillis(s.IdleMS), kept, result)
		} else {
			cli.TableRow(w, r.Index, r.Commit, "none", "-", "-", kept, result)
		}
	}
	fmt.Fprintln(w)
	fmt.Fprintln(w, in.describeLastTag())
	if in.Outcome != nil {
		fmt.Fprintln(w, describeOutcome(*in.Outcome))
	}
	for _, finding := range in.Findings {
		fmt.Fprintf(w, "Note: %s.\n", finding)
	}
	in.writeHistory(w)
	if !in.Current {
		fmt.Fprintln(w, "No replica in reach is known to be current, so all of this may be out of date.")
	} else if len(in.Findings) == 0 {
		fmt.Fprintf(w, "The replicas show nothing against %s, and no edge that answered remembers refusing it. "+
			"An edge cannot tell whose handshake has failed.\n", cli.Quote(in.Name))
	}
}

func (in *inspection) describeLastTag() string {
	switch {
	case in.LastTag == nil:
		return "Its last tag is not known."
	case *in.LastTag == 0 && in.LostAfter != 0:
		return fmt.Sprintf("None of its records has a tag, but the cluster went back in time to commit %d, and any that it had after that are LOST.", in.LostAfter)
	case *in.LastTag == 0:
		return "None of its records has a tag."
	}
	text := fmt.Sprintf("Its last tag is %d, in the record at commit %d.", *in.LastTag, in.TagAt)
	if in.TagBeforeLoss {
		text += fmt.Sprintf(" That is from before the cluster went back in time to commit %d, so later tags may have been acknowledged, and are LOST.", in.LostAfter)
	} else if in.LostAfter != 0 {
		text += fmt.Sprintf(" The cluster went back in time to commit %d before that, so earlier tags may have been acknowledged, and be LOST.", in.LostAfter)
	}
	return text
}

func describeOutcome(o admin.Outcome) string {
	unknown := fmt.Sprintf("The outcome of request %d is unknown: ", o.Request)
	switch {
	case o.Why == admin.Behind:
		return unknown + "it may have run in entries that these replicas lack. Ask again when the cluster has a primary."
	case o.Why == admin.NameSession:
		return unknown + fmt.Sprintf("numbers start again in each session, and the latest, %d, did not reach this one. "+
			"Name the request's session with --session.", o.Session)
	case o.Session == 0:
		return unknown + "the cluster remembers no session of this name."
	}
	subject := fmt.Sprintf("Request %d of session %d ", o.Request, o.Session)
	if o.Reply != nil {
		return subject + fmt.Sprintf("took effect, at commit %d and offset %d.", o.Reply.Commit, o.Reply.Offset)
	}
	return subject + map[string]string{
		admin.Applied:    "took effect.",
		admin.Refused:    "was refused, and stored nothing.",
		admin.Ran:        "ran. Its reply is no longer held; it took effect unless it was refused.",
		admin.NotYet:     "has not run so far, and still may.",
		admin.NotApplied: "did not run, and never will.",
		admin.Unknown:    "has an unknown outcome: the cluster does not remember that session.",
	}[o.Result]
}
