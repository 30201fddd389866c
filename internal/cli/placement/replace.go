package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/layout"
	"corvale.example/harrowgate/internal/ops/spares"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A replacement is what "replace" did.
type replacement struct {
	NodeFolder
	Revoked    bool     `json:"predecessor_revoked"`
	DiskBudget int64    `json:"disk_budget"`
	Unasked    []string `json:"settings_unknown"` // nodes that did not report theirs

	moved, blind bool // blind: no replica reported a budget, and none was given
}

func newReplaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace INDEX",
		Short: "Replace a dead replica's machine, and shut out its predecessor",
		Long: `Replace a dead replica's machine, and shut out its predecessor.

The replica's folder gets a new certificate, an empty data folder and the disk
budget that the running replicas have, and the old certificate is revoked.
Started on the new machine, the replica copies everything from its peers before
it votes or answers.`,
		Example: `  harrowgate replace 3 --dir grid              # the new machine has the old one's name
  harrowgate replace 3 --dir grid --host r5    # it has another`,
		Args: cli.OneArgument("a replica's index"),
	}
	host := cmd.Flags().String("host", "", "the new machine, if it does not take over the old one's name")
	budget := AddBudgetFlag(cmd, "the new replica's disk budget (default the running replicas')")
	return cli.OnCluster(cli.Alone(cmd), func(ctx context.Context, op *cli.Operator, args []string) error {
		index, err := op.ReplicaIndex(args[0])
		if err != nil {
			return err
		}
		if _, err := op.Cluster.Authority(); err != nil {
			return err
		}
		if *budget != 0 && *budget < config.MinDiskBudget {
			return fmt.Errorf("--disk-budget is %v; it must be at least %v", *budget, config.MinDiskBudget)
		}
		status := clusterstatus.SurveyAfterElection(ctx, op)
		if err := status.Refusal(); err != nil {
			return err // replicas that refuse the operator are not dead
		}
		if status.Splitting != "" {
			return errors.New("the group is being split; let that finish, or call it off")
		}
		if status.Resizing != "" { // its revocation would shut out the new replica of that name too
			return errors.New("the group is being resized, which replaces every replica; let that finish, or call it off")
		}
		if r := status.Replicas[index]; r.Error == "" {
			return fmt.Errorf("replica %d is running (its status is %s); stop it first, or see \"harrowgate move\"", index, r.Status.Status)
		}
		if err := checkPlaceIsKnown(op, status, index, *host); err != nil {
			return fmt.Errorf("nothing was replaced: %w", err)
		}
		shutOut, moves := status.Places()
		op.Cluster = op.Cluster.WithMoves(op.Client.Group.Index, moves) // a spare may have taken over since the command began
		clusterstatus.LearnMovePlans(op, op.Client.Group.Index, status)
		forgetCalledOffMove(op, index, status)
		directory := op.Groups.PeekDirectory(ctx)
		op.Cluster = spares.Known(op.Cluster, directory)
		recorded := directory.Sites()
		delete(recorded, strings.ToLower(*host)) // an operator who has lost a site may have taken it out of [sites]
		sited, err := layout.WithRecordedSites(op.Cluster, recorded)
		if err != nil && *host != "" {
			return err
		}
		if err := layout.CheckReplacement(sited, op.Place(index), *host, clusterstatus.UnconfirmedIn(op, op.Client.Group.Index, status)...); err != nil {
			if !clusterstatus.KnowsOfMoves(status) && layout.CheckReplacement(sited, op.Place(index), *host) == nil {
				return fmt.Errorf("no replica answers, so it is not known whether an earlier move has happened. If not, %w. Start a replica first, or give another host", err)
			}
			return err
		}
		running, unasked := RunningSettings(op, status, index)
		if err := folders.Adopt(&op.Cluster, running); err != nil {
			return err
		}
		before := op.Cluster
		credential, err := folders.ReplaceReplica(&op.Cluster, op.Place(index), *host)
		if err != nil {
			return err
		}
		if err := folders.BriefReplacement(op.Cluster, op.Place(index), shutOut, moves); err != nil {
			return err
		}
		folder, err := folders.FitReplacement(op.Cluster, op.Place(index), cmp.Or(*budget, running.Budget()), running)
		if err != nil {
			return err
		}
		done := replacement{
			NodeFolder: replicaFolder(op.Cluster, op.Place(index)), DiskBudget: int64(folder.DiskBudget), Unasked: cli.OrEmpty(unasked),
			moved: *host != "", blind: *budget == 0 && running.Budget() == 0,
		}
		revocation := admin.Revocation{Name: credential.Name, IssuedBefore: credential.Issued}
		op.Revoker().Record(revocation)
		if status.Primary != nil { // otherwise the cluster may be waiting for this very replacement
			err = op.Client.SupersedeSince(ctx, credential, status.Replicas[*status.Primary].Commit)
			if errors.Is(err, admin.ErrInvalid) {
				op.Revoker().Strike(revocation)
				return errors.Join(fmt.Errorf("nothing was replaced: %w", err), folders.AbandonReplacement(before, op.Place(index)))
			}
			done.Revoked = err == nil
			recordSiteOf(ctx, op, *host)
		}
		return errors.Join(err, op.Print(done, func(w io.Writer) { done.write(w, op.Cluster) }))
	})
}

// checkPlaceIsKnown fails if no replica of the group answers, and another operator may have put the replica elsewhere.
func checkPlaceIsKnown(op *cli.Operator, status clusterstatus.Report, index int, host string) error {
	if clusterstatus.KnowsOfMoves(status) || folders.IsUnstarted(op.Cluster) || folders.CheckNotStandby(op.Cluster) != nil {
		return nil
	}
	group := op.Client.Group.Index
	filed, heard, disputed := op.Cluster.Lineup(group), false, false
	for _, e := range status.Edges {
		if e.Status == nil {
			continue
		}
		told, news := e.LineupAfter(filed, group)
		if told.Number > filed.Number {
			return fmt.Errorf("%s tells of a resize that this folder lacks, and no replica confirms that; start a replica or the other edges, or use the newest copy of the folder", pki.EdgeName(e.Index))
		}
		heard, disputed = true, disputed || news && told.Replicas[index].Peer != filed.Replicas[index].Peer
	}
	if host == "" && (!heard || disputed) {
		return fmt.Errorf("too few nodes answer to show that the replica is still on %s, and another operator may have moved it; start another replica, or name the new machine with --host", config.Host(filed.Replicas[index].Peer))
	}
	return nil
}

// AddBudgetFlag adds the flag that gives a replica's disk budget.
func AddBudgetFlag(cmd *cobra.Command, usage string) *config.Size {
	budget := new(config.Size)
	cmd.Flags().Var(budget, "disk-budget", usage)
	cmd.Flags().Lookup("disk-budget").DefValue = "0"
	return budget
}

// RunningSettings collects the nodes' settings, and names those that did not
// report them all, but for one replica.
func RunningSettings(op *cli.Operator, s clusterstatus.Report, but int) (running folders.Running, unasked []string) {
	running = folders.Running{Budgets: map[int]config.Size{}, Replicas: map[int]config.ReplicaAddresses{}, Edges: map[int]config.EdgeAddresses{}}
	for _, r := range s.Replicas {
		if r.Status.Status != admin.Unreachable {
			running.Budgets[op.Place(r.Index)] = config.Size(r.Log.Budget)
		}
		if r.Listen != (config.ReplicaAddresses{}) {
			running.Replicas[op.Place(r.Index)] = r.Listen
		} else if r.Index != but {
			unasked = append(unasked, s.ReplicaName(r.Index))
		}
	}
	for _, e := range s.Edges {
		if e.Status != nil && e.Listen != (config.EdgeAddresses{}) {
			running.Edges[e.Index] = e.Listen
		} else {
			unasked = append(unasked, pki.EdgeName(e.Index))
		}
	}
	return running, unasked
}

func (r replacement) write(w io.Writer, c config.Cluster) {
	fmt.Fprintf(w, "Copy %s to %s and run there: harrowgate replica --dir %s\n", r.Dir, r.Host, filepath.Base(r.Dir))
	fmt.Fprintf(w, "Its disk budget is %v.\n", config.Size(r.DiskBudget))
	if r.blind {
		fmt.Fprintln(w, "No replica answered, so that is this folder's figure. If the hosts have another, put it in its node.toml.")
	}
	if r.moved {
		fmt.Fprintf(w, "It answers at %s.\n", describeAddresses(r.Addresses.(config.ReplicaAddresses)))
		fmt.Fprintln(w, "It tells the other nodes its address, so none needs a restart.")
	}
	if r.Revoked {
		fmt.Fprintln(w, "The old machine's certificate is revoked.")
		return
	}
	fmt.Fprintf(w, "The old machine's certificate is NOT yet revoked. Keep that machine off, and once there is a primary run:\n"+
		"  harrowgate credential revoke %s --keep %s --dir %s\n", r.Name, cli.ShellWords(c.CredentialPath(r.Name)), cli.ShellWords(c.Dir))
}
