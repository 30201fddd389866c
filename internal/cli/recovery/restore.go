package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/past"
)

// A groupRestore is what "restore finish" found and did in one group.
type groupRestore struct {
	Group    int            `json:"group"`
	History  *admin.History `json:"history,omitempty"`
	Finished bool           `json:"finished"`
	// Names and Holds are those that the restored log lacked.
	Names     []restoredName `json:"names"`
	Holds     []string       `json:"holds"`
	HoldCount int            `json:"hold_count"`
	// Topics have commands that were waiting. Commands is "delivered", "cancelled" or "undecided", if there are any.
	Topics     []string `json:"waiting_topics"`
	TopicCount int      `json:"waiting_topic_count"`
	Commands   string   `json:"commands,omitempty"`
	// Uncertain are those of Topics that have a command which no gateway is given, whatever the decision.
	Uncertain      []string `json:"uncertain_topics"`
	UncertainCount int      `json:"uncertain_topic_count"`

	found  admin.RestoreReview
	client *admin.Client
	status admin.Status
}

type restoredName struct {
	Name   string `json:"name"`
	Prefix string `json:"prefix"`
	Owner  string `json:"owner"`
	Shares int    `json:"shares,omitempty"`
	Filter string `json:"filter,omitempty"`
}

// The values of groupRestore.Commands.
const (
	commandsDelivered = "delivered"
	commandsCancelled = "cancelled"
	commandsUndecided = "undecided"
)

var errUndecided = errors.New("the restore is NOT finished, because commands are waiting. " +
	"Run this again with --cancel-commands, or with --deliver-commands if it is safe for them to run now")

func newRestoreFinishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish [--deliver-commands | --cancel-commands]",
		Short: "Bring back newer names and holds, and let a salvaged cluster release records",
		Long: `Bring back newer names and holds, and let a salvaged cluster release records.

After a salvage, a restore or a promotion a cluster takes writes and serves consumers, but deletes
no record, and gives no gateway a record from before the salvage.

This command gives it the named consumers and the gateways' holds that its log lacks,
and lists them. It takes names from the other groups, from each replica's names.bin
and from --names, and holds from this folder's register. If none of those shows which
names the lost time made, it fails until you give --names or --without-names.

Commands that were waiting may have been carried out or cancelled in the history that
was lost. If there are any, it lists their topics, and finishes only when you say what
to do with them. Cancelled commands stay readable by consumers, and each gateway is told
that it has missed some. Until then, gateways with such commands get no newer ones.

Commands among the restored log's last entries are never delivered, since a gateway may
have run them under other numbers. Their topics are listed, for you to send them again.

Topics under the cluster's prefixes for commands, by default commands/, are commands. If
it would withhold any other, it asks you to name that with --reports or --commands.

It is safe to repeat. In any other cluster it only brings the holds up to date, which one
that was upgraded from 0.3.0 or earlier waits for before it deletes read records.`,
		Example: "  harrowgate restore finish --dir grid2\n  harrowgate restore finish --dir grid2 --cancel-commands",
		Args:    cobra.NoArgs,
	}
	deliver := cmd.Flags().Bool("deliver-commands", false, "give gateways the commands that were waiting")
	cancel := cmd.Flags().Bool("cancel-commands", false, "never give gateways the commands that were waiting")
	files := cmd.Flags().StringArray("names", nil, "a names.bin `file` from an old replica's folder; may be repeated")
	withoutNames := cmd.Flags().Bool("without-names", false, "finish although no names.bin is newer than the data, so newer consumers and limits are not brought back")
	var kinds admin.TopicKinds
	cmd.Flags().StringArrayVar(&kinds.Reports, "reports", nil, "a `prefix` that gateways read, and whose records are not commands; may be repeated")
	cmd.Flags().StringArrayVar(&kinds.Commands, "commands", nil, "a further `prefix` whose records are commands; may be repeated")
	return cli.OnClusterInSteps(cli.Alone(cmd), func(ctx context.Context, op *cli.Operator, _ []string) error {
		if *deliver && *cancel {
			return errors.New("give --deliver-commands or --cancel-commands, not both")
		}
		kinds.Commands = append(kinds.Commands, op.Cluster.CommandPrefixes()...)
		if err := kinds.Validate(); err != nil {
			return err
		}
		given := givenNames{waived: *withoutNames}
		for _, file := range *files {
			names, err := past.ReadNamesFile(file)
			if err != nil {
				return err
			}
			given.files = append(given.files, names.Lists()...)
		}
		earlier, err := folders.EarlierSuccessors(op.Cluster, 0)
		if err != nil {
			return err
		}
		if op.SeveralGroups() && slices.ContainsFunc(given.files, func(file past.Names) bool { return !isOf(file, earlier...) }) {
			return errors.New("the replicas of several groups keep their folders through a salvage, and their names.bin is read there; leave --names out")
		}
		given.earlier = earlier
		admin.VisitParent(ctx, op.Cluster)
		groups, err := reviewAcrossElections(ctx, op, given, kinds)
		if err != nil {
			return fmt.Errorf("the restore is NOT finished: %w", err)
		}
		decision := commandsUndecided
		if *deliver {
			decision = commandsDelivered
		} else if *cancel {
			decision = commandsCancelled
		}
		if err = finishRestores(ctx, groups, decision, kinds.Reports); len(groups) == 0 && decision != commandsUndecided {
			if err := checkDecided(ctx, op, decision, kinds.Reports); err != nil {
				return err
			}
		}
		insistOnHolds(ctx, op) // last, since no gateway is to wait for a store
		return errors.Join(op.Print(struct {
			Groups []*groupRestore `json:"groups"`
		}{cli.OrEmpty(groups)}, func(w io.Writer) { writeRestores(op, w, groups) }), err)
	})
}

// reviewAcrossElections begins reviewRestores again if a group loses its primary meanwhile, since some of the steps wait for none.
func reviewAcrossElections(ctx context.Context, op *cli.Operator, given givenNames, kinds admin.TopicKinds) ([]*groupRestore, error) {
	for end := time.Now().Add(op.Timeout); ; time.Sleep(clusterstatus.PollInterval) {
		groups, err := reviewRestores(ctx, op, given, kinds)
		if !errors.Is(err, admin.ErrNoPrimary) && !errors.Is(err, admin.ErrNotServing) || time.Now().After(end) || ctx.Err() != nil {
			return groups, err
		}
	}
}

// reviewRestores gives the groups whose restores are unfinished what they lack, and returns what they then have.
func reviewRestores(ctx context.Context, op *cli.Operator, given givenNames, kinds admin.TopicKinds) (groups []*groupRestore, _ error) {
	primaries, err := cli.EachGroup(op, func(op *cli.Operator) (admin.Status, error) {
		ctx, cancel := context.WithTimeout(ctx, op.Timeout)
		defer cancel()
		return op.Client.Primary(ctx)
	})
	if err != nil {
		return nil, err
	}
	if err := tellOfLostSplits(ctx, op, primaries); err != nil {
		return nil, err
	}
	for index, status := range primaries {
		if !status.RestoreUnfinished {
			continue
		}
		groups = append(groups, &groupRestore{Group: index, History: status.History, client: op.Groups[index], status: status})
	}
	// The holds come first: a revocation would end one if the log had yet to learn of its gateway's newer certificate.
	tell := clusterstatus.FollowerTeller(op)
	if primaries[0].Register == admin.AwaitedRegister {
		tell = func(ctx context.Context) error { return clusterstatus.TellRegister(ctx, op) }
	}
	if err := tell(ctx); err != nil {
		return nil, err
	}
	if _, err := op.Revoker().Again(ctx, clusterstatus.FollowerTeller(op)); err != nil || len(groups) == 0 {
		return nil, err
	}
	if groups[0].Group != 0 { // the first is finished first, so those successors have been dealt with
		given.earlier = nil
	}
	if err := op.Groups.PoolFacts(ctx, given.factsOf(groups[0].History)); err != nil {
		return nil, err
	}
	names, current, err := op.Groups.Names(ctx)
	if err != nil {
		return nil, err
	}
	// A doubted file has high numbers, but shows nothing of the lost time.
	saved := past.Merge(slices.DeleteFunc(slices.Clone(given.files), func(n past.Names) bool { return n.Doubted })...)
	for _, g := range groups {
		if history := cmp.Or(g.History, &admin.History{}); !current && !given.waived && (uint64(saved.Commit) <= history.End || uint64(saved.LeftOut) > history.Shared) {
			return nil, noNewerNames(op)
		}
		if err := g.review(ctx, names, given.files, kinds); err != nil {
			return nil, err
		}
	}
	return groups, given.checkEarlier()
}

// givenNames is what the operator has said of the names of the lost time.
type givenNames struct {
	files   []past.Names
	waived  bool
	earlier []folders.EarlierSuccessor
}

func isOf(file past.Names, clusters ...folders.EarlierSuccessor) bool {
	return slices.ContainsFunc(clusters, func(c folders.EarlierSuccessor) bool { return slices.Contains(c.Histories, config.ID(file.History)) })
}

// checkEarlier fails if the names of an earlier successor are still unknown. A file of 0.5.0 does not say whose it is.
func (n givenNames) checkEarlier() error {
	for _, e := range n.earlier {
		shows := func(file past.Names) bool {
			return (isOf(file, e) || file.History == [16]byte{}) && file.IsReplicas() && !file.Doubted
		}
		if e.NamesUnknown && !n.waived && !slices.ContainsFunc(n.files, shows) {
			return fmt.Errorf("the cluster of %s replaced the old one earlier, and nothing shows its consumers and limits, so this one could delete records that they need. "+
				`Give a names.bin from one of its replicas with --names. If it never ran, or none is left, start every named consumer, check "harrowgate retention", and run this again with --without-names`, e.Folder)
		}
	}
	return nil
}

// factsOf returns the facts of the files that may be of a history's parent, or of an earlier successor. Another cluster's limits could delete records.
func (n givenNames) factsOf(history *admin.History) (facts []directory.Fact) {
	for _, file := range n.files {
		if history != nil && (file.History == history.Parent || file.History == [16]byte{} || isOf(file, n.earlier...)) {
			facts = append(facts, file.Facts...)
		}
	}
	return facts
}

func noNewerNames(op *cli.Operator) error {
	supply := "give it with --names"
	if op.SeveralGroups() {
		supply = "copy the old cluster's into the folder of one of that group's replicas, or give a successor's with --names"
	}
	return fmt.Errorf("no names.bin shows all the consumers and limits that are newer than the restored data, so the cluster could delete records that they need. "+
		"If a replica of the old cluster, or of an earlier successor, has a newer one, %s. Otherwise start every named consumer, check \"harrowgate retention\", and run this again with --without-names", supply)
}

func (g *groupRestore) review(ctx context.Context, names []broker.Name, files []past.Names, kinds admin.TopicKinds) error {
	var shared wire.Commit
	if g.History != nil {
		shared = wire.Commit(g.History.Shared)
	}
	// A file with lower numbers may still be of a lost time, if the disks had been put back. It only adds names.
	// If the log has been through the file's number, then the names that it lacks were deleted.
	saved := past.Merge(slices.DeleteFunc(slices.Clone(files), func(n past.Names) bool {
		return n.Reach() <= shared && g.client.HasNotSkipped(ctx, n.Reach())
	})...)
	names = admin.WithNewerNames(saved.MadeAfter(0), names)
	if err := g.client.GiveNames(ctx, admin.WithNewerNames(names, saved.MadeAfter(shared))); err != nil {
		return err
	}
	found, err := g.client.ReviewRestore(ctx, kinds)
	g.found, g.Uncertain, g.UncertainCount = found, cli.OrEmpty(found.Uncertain.First), found.Uncertain.Count
	g.Names, g.Holds, g.HoldCount, g.Topics, g.TopicCount = []restoredName{}, cli.OrEmpty(found.Followers), found.FollowerCount, cli.OrEmpty(found.Waiting.First), found.Waiting.Count
	for _, n := range found.Names {
		g.Names = append(g.Names, restoredName{string(n.Name), string(n.Prefix), n.Owner, int(n.Shares), n.Filter})
	}
	if g.TopicCount > 0 {
		g.Commands = commandsUndecided
	}
	return err
}

// finishRestores finishes none unless it can finish all, so that the groups' names can still be pooled.
func finishRestores(ctx context.Context, groups []*groupRestore, decision string, reports []string) error {
	if decision == commandsUndecided && slices.ContainsFunc(groups, func(g *groupRestore) bool { return g.TopicCount > 0 }) {
		return errUndecided
	}
	for _, g := range groups {
		if topic := g.found.Unclear(decision == commandsCancelled); topic != "" {
			return fmt.Errorf("the restore is NOT finished, because it would withhold records of %q from a gateway, and they may not be commands. "+
				"Run this again with --reports PREFIX if they are to be delivered in any case, or --commands PREFIX if they are commands", topic)
		}
	}
	for _, g := range groups {
		if err := g.client.FinishRestore(ctx, &g.status, decision == commandsCancelled, reports); err != nil {
			return fmt.Errorf("the restore may NOT be finished, so run this again: %w", err)
		}
		if g.Finished = true; g.TopicCount > 0 {
			g.Commands = decision
		}
	}
	return nil
}

// checkDecided fails if the latest restore has been finished with the other decision.
func checkDecided(ctx context.Context, op *cli.Operator, decision string, reports []string) error {
	ctx, cancel := context.WithTimeout(ctx, op.Timeout)
	defer cancel()
	primaries, err := cli.EachGroup(op, func(op *cli.Operator) (admin.Status, error) { return op.Client.Primary(ctx) })
	latest := -1
	for index, s := range primaries {
		if s.History != nil && (latest < 0 || s.History.Began > primaries[latest].History.Began) {
			latest = index
		}
	}
	if err != nil || latest < 0 {
		return err
	}
	return op.Groups[latest].FinishRestore(ctx, &primaries[latest], decision == commandsCancelled, reports) // which changes nothing
}

func writeRestores(op *cli.Operator, w io.Writer, groups []*groupRestore) {
	if len(groups) == 0 {
		fmt.Fprintln(w, "No restore is unfinished. The cluster holds commands for every gateway in this folder's register.")
	}
	for _, g := range groups {
		subject := "The cluster"
		if op.SeveralGroups() {
			subject = fmt.Sprintf("Group %d", g.Group)
		}
		if g.History != nil {
			fmt.Fprintf(w, "%s went back in time to commit %d.\n", subject, g.History.End)
		}
		fmt.Fprintf(w, "Named consumers that the restored log lacked: %d. They begin at the oldest record.\n", len(g.Names))
		for _, n := range g.Names {
			fmt.Fprintf(w, "  %q on %q, of %s\n", n.Name, cmp.Or(n.Filter, n.Prefix), n.Owner)
		}
		writeSome(w, "Gateways whose holds it lacked", g.Holds, g.HoldCount)
		writeSome(w, "Topics with commands that were waiting for gateways", g.Topics, g.TopicCount)
		switch g.Commands {
		case commandsDelivered:
			fmt.Fprintln(w, "Those commands are now delivered.")
		case commandsCancelled:
			fmt.Fprintln(w, "Those commands are cancelled. Send again any that should still run.")
		}
		if g.UncertainCount > 0 && g.Commands != commandsCancelled {
			fmt.Fprintf(w, "No gateway is given the commands after commit %d and through %d, since it may have run them under other numbers. "+
				"Consumers can read them. Send again any that should still run.\n", g.History.Shared, g.History.End)
			writeSome(w, "Topics with such commands", g.Uncertain, g.UncertainCount)
		}
		if g.Finished {
			fmt.Fprintf(w, "The restore is finished. %s releases records again.\n", subject)
		}
	}
}

// writeSome writes the first elements of a list of count.
func writeSome(w io.Writer, title string, first []string, count int) {
	fmt.Fprintf(w, "%s: %d.\n", title, count)
	for _, item := range first {
		fmt.Fprintf(w, "  %q\n", item)
	}
	if count > len(first) {
		fmt.Fprintf(w, "  and %d more\n", count-len(first))
	}
}
