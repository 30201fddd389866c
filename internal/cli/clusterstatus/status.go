package clusterstatus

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
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/resizing"
	"corvale.example/harrowgate/internal/ops/splitting"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	EdgeStatusPath = "/v1/admin/status"
	expiryWarning  = 30 * 24 * time.Hour
)

// A Report describes one group, which is all that most clusters have.
type Report struct {
	Cluster config.ID `json:"cluster"`
	admin.Overview
	Format      int            `json:"format"`              // the cluster format
	Problem     string         `json:"problem,omitempty"`   // why there is no primary
	Resizing    string         `json:"resizing,omitempty"`  // what a resize is waiting for
	Splitting   string         `json:"splitting,omitempty"` // or a split
	Waiting     int            `json:"waiting_registrations"`
	IdleHolders *admin.Holders `json:"idle_holders,omitempty"` // a few of those that have leases and write nothing
	Edges       []edgeStatus   `json:"edges"`
	Warnings    []string       `json:"warnings"`
	cli.InGroup

	OfGroup wire.Group `json:"-"`
	lineup  config.Lineup
	unseen  bool // it may have a primary all the same: see mayServeUnseen
}

type edgeStatus struct {
	Index int `json:"index"`
	*edgeserver.Status
	Error string `json:"error,omitempty"`

	stray string // see describeStray
}

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the view, each node's state, the session table and the log",
		Long: `Show the view, each node's state, the session table and the log.

It changes nothing, and works while nodes are down or frozen. It says how many more
replicas can fail without a stall, and what a stalled cluster waits for. It exits
non-zero if there is no primary, after giving an election that is under way 2 s to end,
or if an edge still runs for a cluster or a group that has been replaced.

With --wait it succeeds only once every replica is normal, has a whole disk and
stores a new entry within a second, every edge is ready, and no writes are refused
for lack of disk. It waits for moves, resizes and splits, and fails if one is called off.

Of several groups it shows a line for each, and needs all of them to be well.`,
		Example: `  harrowgate status --dir grid
  harrowgate status --dir grid --json
  harrowgate status --dir grid --wait --timeout 10m    # between the steps of a rolling restart`,
		Args: cobra.NoArgs,
	}
	wait := cmd.Flags().Bool("wait", false, "wait until every node is sound, and fail if one is not by the timeout")
	given := cmd.Flags().StringSlice("except", nil, "the `nodes` not to wait for, such as 2, replica-2 or edge-0; \"disk\" overlooks a full disk")
	chooseGroup := cli.AddGroupFlag(cmd, "show this `group` in full, and no other")
	return cli.OnClusterInSteps(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		op.LearnEdges(ctx)
		except, err := nodeNames(op, *given)
		if err != nil {
			return err
		}
		end, plans := time.Now().Add(op.Timeout), plansOfFolder(op)
		if *wait {
			awaitSplits(ctx, op, plans, end)
		}
		look := func(op *cli.Operator) (status Report, err error) {
			awaited := &plans[op.Client.Group.Index]
			if *wait {
				status, err = awaitSound(ctx, op, awaited, except, end)
			} else if status = Survey(ctx, op); status.Primary == nil {
				err = status.noPrimary()
			} else if err = status.checkVersion(); err == nil {
				status.Warnings = append(status.Warnings, calledOff(op, awaited, status, nil)...)
				err = status.checkStrays(except)
			}
			if overtaken := checkNotOvertaken(ctx, op, status, except); *wait {
				err = errors.Join(err, overtaken)
			} else if overtaken != nil {
				status.Warnings = append(status.Warnings, strings.Split(overtaken.Error(), "\n")...)
			}
			if *wait && err == nil {
				err = awaitHolds(ctx, op, status)
			} else if unheld := checkHolds(op, status); unheld != nil {
				status.Warnings = append(status.Warnings, unheld.Error())
			}
			status.Warnings = append(status.Warnings, revocationWarnings(ctx, op, status)...)
			return status, err
		}
		chosen, err := chooseGroup(op)
		if err != nil {
			return err
		}
		if chosen || !op.SeveralGroups() {
			status, err := look(op)
			return errors.Join(op.Print(status, status.write), err)
		}
		groups, err := cli.EachGroup(op, look)
		for group, s := range groups {
			op.Cluster = op.Cluster.WithLineup(group, s.lineup)
		}
		status := joinStatuses(op, groups)
		return errors.Join(op.Print(status, status.write), err)
	})
}

// Survey asks every node of the operator's group how it is.
func Survey(ctx context.Context, op *cli.Operator) Report {
	s := Report{Cluster: op.Cluster.ID, InGroup: op.InGroup(), OfGroup: op.Client.Group, lineup: op.Cluster.Lineup(op.Client.Group.Index)}
	var edges []admin.Answer[edgeserver.Status]
	var wg sync.WaitGroup
	wg.Go(func() { edges = askEdges(ctx, op) })
	s.Overview = op.Client.Settled(ctx)
	s.Resizing = resizing.Progress(ctx, op.Cluster, s.OfGroup.Index, s.Overview)
	s.Splitting = splitting.Progress(ctx, op.Cluster, s.OfGroup.Index, s.Overview)
	s.IdleHolders = idleHolders(ctx, op, s.Overview)
	wg.Wait()
	s.Format = max(1, s.mostAdvanced().Format)
	if s.Primary == nil {
		s.Problem = s.Overview.Problem()
	}
	for i, answer := range edges {
		stray := describeStray(op, op.Cluster.EdgeID(i), answer)
		if errors.Is(answer.Err, admin.ErrNotServing) {
			answer.Value = edgeserver.Status{NotReady: answer.Err.Error(), Stats: edge.Stats{Primary: -1}, Whereabouts: answer.Value.Whereabouts}
		} else if answer.Err != nil {
			s.Edges = append(s.Edges, edgeStatus{Index: op.Cluster.EdgeID(i), Error: answer.Err.Error(), stray: stray})
			continue
		}
		answer.Value = answer.Value.Of(s.OfGroup.Index)
		if stray != "" {
			answer.Value.Ready, answer.Value.NotReady = false, "it is set up for the group as it was before a salvage"
		}
		s.Edges = append(s.Edges, edgeStatus{Index: op.Cluster.EdgeID(i), Status: &answer.Value, stray: stray})
		s.Waiting += answer.Value.Waiting
	}
	if s.unseen = mayServeUnseen(op, s); s.unseen {
		s.Problem = "too few replicas answer at their present hosts, but the old machines of " + admin.ListReplicas(unjoined(op, s.Overview)) + " may be serving"
	}
	s.Warnings = cli.OrEmpty(slices.Concat(restoreWarnings(s), s.strayWarnings(nil), Warnings(op, s), owedHoldWarnings(op, s), replacedWarnings(op, s), s.unansweredWrites(nil), returnWarnings(s), startAdvice(s), moveWarnings(s), healingWarnings(s), spareWarnings(s), resizeWarnings(s), copyWarnings(s)))
	return s
}

// askEdges gives at least the whereabouts of an edge that has yet to hear from a serving replica.
func askEdges(ctx context.Context, op *cli.Operator) []admin.Answer[edgeserver.Status] {
	edges := admin.AskEdges[edgeserver.Status](ctx, op.Client, EdgeStatusPath)
	for i := range edges {
		if errors.Is(edges[i].Err, admin.ErrNotServing) {
			edges[i].Value.Whereabouts, _ = op.Client.EdgeWhereabouts(ctx, i) // they only add to the error
		}
	}
	return edges
}

// Warnings lists what an operator should know of a survey.
func Warnings(op *cli.Operator, o Report) (warnings []string) {
	expiring := func(name string, at time.Time) {
		if !at.IsZero() && time.Until(at) < expiryWarning {
			warnings = append(warnings, fmt.Sprintf("the certificate of %s expires on %s; run \"harrowgate renew\"", name, at.Format(time.DateOnly)))
		}
	}
	if own, err := op.Cluster.Admin(); err == nil {
		expiring(own.Name, own.Expires)
	}
	for _, e := range o.Edges {
		if e.Status != nil && o.OfGroup.Index == 0 { // all groups have the same edges
			expiring(pki.EdgeName(e.Index), e.CertificateExpires)
		}
	}
	normal, largest, stepped := 0, int64(0), false
	for _, r := range o.Replicas {
		largest = max(largest, r.Log.Budget)
	}
	for _, r := range o.Replicas {
		expiring(o.ReplicaName(r.Index), r.CertificateExpires)
		if r.Stalled() {
			warnings = append(warnings, o.describeStall(r))
		} else if r.Status.Status == admin.Normal {
			normal++
		}
		if r.Shortage != nil {
			warnings = append(warnings, "the cluster is short of capacity: "+r.Shortage.Describe())
		}
		if r.Starved {
			warnings = append(warnings, fmt.Sprintf("%s is kept from running for much of the time; look at its machine's load and limits", pki.ReplicaName(r.Index)))
		}
		if r.Degraded {
			warnings = append(warnings, fmt.Sprintf("writes would stall if they needed %s: %s", o.ReplicaName(r.Index), r.Describe()))
		}
		if r.NoRoom || r.DiskFull {
			warnings = append(warnings, fmt.Sprintf("writes would be refused if they needed %s, whose disk has no room; give it room before you restart a replica that has some", o.ReplicaName(r.Index)))
		}
		warnings = append(warnings, clockWarnings(o.ReplicaName(r.Index), r.Clock)...)
		if step := r.Clock.DescribeStep(); step != "" && !stepped {
			warnings, stepped = append(warnings, step), true
		}
		if r.Error == "" && r.Log.Budget < largest {
			warnings = append(warnings, fmt.Sprintf("the disk_budget of %s is %v, and another's is %v; writes stop at the primary's",
				o.ReplicaName(r.Index), config.Size(r.Log.Budget), config.Size(largest)))
		}
		warnings = slices.Concat(warnings, o.wholenessWarnings(r), r.DiskWarnings(o.ReplicaName(r.Index)))
	}
	if o.Primary != nil && (normal <= len(o.Replicas)/2+1 || o.Margin != nil && *o.Margin <= 0) {
		warnings = append(warnings, "one more replica down would stop the cluster; restart none until the others are back")
	}
	if o.Primary != nil && len(o.edgesDown()) == len(o.Edges) {
		warnings = append(warnings, "no edge is ready, so no gateway or consumer is served")
	}
	if i := slices.IndexFunc(o.Replicas, func(r admin.Replica) bool { return r.IsPrimary }); i >= 0 {
		warnings = append(warnings, o.Replicas[i].ForgetfulMQTT.Warnings()...)
		warnings = append(warnings, o.Replicas[i].CapacityWarnings()...)
		for _, backup := range o.Replicas[i].Backups {
			warnings = append(warnings, backup.Warnings()...)
		}
	}
	for _, r := range o.Replicas {
		warnings = append(warnings, r.ArchiveWarnings()...)
	}
	return warnings
}

func (s Report) write(w io.Writer) {
	switch {
	case s.unseen:
		fmt.Fprintf(w, "%s: the primary is NOT KNOWN (view %d): %s.\n", s.title(), s.View, s.Problem)
	case s.Primary == nil:
		fmt.Fprintf(w, "%s has NO PRIMARY (view %d): %s.\n", s.title(), s.View, s.Problem)
	default:
		fmt.Fprintf(w, "%s: view %d, primary replica %d.\n", s.title(), s.View, *s.Primary)
	}
	if s.Margin != nil {
		fmt.Fprintf(w, "Margin: %s.\n", s.describeMargin())
	}
	if fences := s.describeFences(); fences != "" {
		fmt.Fprintf(w, "Fenced: %s.\n", fences)
	}
	fmt.Fprintln(w)
	s.writeReplicas(w)
	fmt.Fprintln(w)
	s.writeEdges(w)
	if r := s.mostAdvanced(); r.Commit > 0 {
		fmt.Fprintln(w)
		fmt.Fprintf(w, "Sessions\t%d of %d slots (%s), lease %v; %d registrations waiting\n",
			r.Sessions, r.Limits.Sessions, config.Size(r.SessionBytes).Rounded(), cli.FromMillis(r.Limits.LeaseMS), s.Waiting)
		fmt.Fprintf(w, "Holders\t%s\n", describeHolders(r.Status, s.IdleHolders))
		fmt.Fprintf(w, "Receipts\t%d of %d credentials (%s)\n", r.Receipts, r.Limits.Receipts, config.Size(r.ReceiptBytes).Rounded())
		fmt.Fprintf(w, "Topics\t%d, with %d named consumers\n", r.Topics, r.Consumers)
		fmt.Fprintf(w, "Log\t%s\n", DescribeLog(r.Log))
		if r.Log.KeptRecords > 0 || r.Log.KeptFull {
			fmt.Fprintf(w, "Kept\t%s\n", describeKept(r.Log))
		}
		fmt.Fprintf(w, "Format\t%s%s\n", s.describeFormat(r), s.describeRollback(r))
		fmt.Fprintf(w, "Retention\t%s; floor at commit %d\n", DescribeRetention(r.Retention), r.Log.Floor)
		if r.Archive != nil {
			fmt.Fprintf(w, "Archive\t%s\n", r.Archive.Describe())
		}
	}
	writeHealing(w, s)
	for _, r := range s.Replicas {
		for _, backup := range r.Backups {
			fmt.Fprintf(w, "Backup\t%q %s\n", backup.To, backup.Describe())
		}
	}
	for _, warning := range s.Warnings {
		fmt.Fprintf(w, "\nWarning: %s.\n", warning)
	}
}

func (s Report) wholenessWarnings(r admin.Replica) []string {
	switch {
	case r.UncheckedBytes > 0:
		return []string{s.describeUnchecked(r) + "; count it as a bad disk until then"}
	case r.Error == "" && !r.Opening && !r.Whole:
		return []string{fmt.Sprintf("the disk of %s is not whole; count it as a bad disk until its peers have mended it", s.ReplicaName(r.Index))}
	}
	return nil
}

func (s Report) describeUnchecked(r admin.Replica) string {
	return fmt.Sprintf("%s has yet to check %s of its older log", s.ReplicaName(r.Index), config.Size(r.UncheckedBytes).Rounded())
}

func (s Report) noPrimary() error {
	if s.unseen {
		return errors.New("the primary is not known")
	}
	if doubt := s.DoubtsDisks(); doubt != "" {
		return fmt.Errorf("the cluster has no primary, because %s. %s", doubt, bothRemedies)
	}
	return errors.New("the cluster has no primary")
}

func (s Report) title() string {
	if s.Group != nil {
		return fmt.Sprintf("Group %d of cluster %v", s.OfGroup.Index, s.Cluster)
	}
	return fmt.Sprintf("Cluster %v", s.Cluster)
}

// ReplicaName returns the name of one of the group's replicas.
func (s Report) ReplicaName(replica int) string { return pki.ReplicaNameIn(s.OfGroup, replica) }

func (s Report) describeMargin() string {
	text := fmt.Sprintf("%d more of the replicas can fail without a stall", max(0, *s.Margin))
	for _, r := range s.Replicas {
		if r.Trouble != "" {
			text += fmt.Sprintf("; replica %d does not count, since %s", r.Index, r.Describe())
		}
	}
	return text
}

// mostAdvanced is the replica whose state is shown as the cluster's.
func (s Report) mostAdvanced() admin.Replica {
	if s.Primary != nil {
		return s.Replicas[*s.Primary]
	}
	return slices.MaxFunc(s.Replicas, func(a, b admin.Replica) int { return cmp.Compare(a.Commit, b.Commit) })
}

func (s Report) writeReplicas(w io.Writer) {
	cli.TableRow(w, "REPLICA", "STATUS", "VIEW", "COMMIT", "LAG", "SESSIONS", "DISK", "")
	for _, r := range s.Replicas {
		if r.Error != "" {
			cli.TableRow(w, r.Index, r.Status.Status, "-", "-", "-", "-", "-", r.Error)
			continue
		}
		var note string // without a primary, the first line has said it all
		switch {
		case s.Primary != nil && *s.Primary == r.Index:
			note = "primary"
		case r.Degraded:
			note = cmp.Or(r.Waiting, "degraded")
		case s.Primary != nil:
			note = r.Waiting
		}
		cli.TableRow(w, r.Index, r.Status.Status, r.View, r.Commit, r.Lag, r.Sessions, config.Size(r.Log.Bytes).Rounded(), note)
	}
}

func (s Report) writeEdges(w io.Writer) {
	cli.TableRow(w, "EDGE", "STATUS", "REPLICAS", "CONNECTIONS", "WAITING", "LONGEST WAIT", "")
	for _, e := range s.Edges {
		if e.Status == nil {
			cli.TableRow(w, e.Index, admin.Unreachable, "-", "-", "-", "-", e.Error)
			continue
		}
		status := "ready"
		if !e.Ready {
			status = "not_ready"
		}
		cli.TableRow(w, e.Index, status, e.Links, e.Connections, e.Waiting, cli.FromMillis(e.LongestWaitMillis), e.NotReady)
	}
}

func clockWarnings(replica string, c admin.Clock) (warnings []string) {
	if c.Wrong() {
		warnings = append(warnings, fmt.Sprintf("the clock of %s is %s", replica, c.Describe()))
	}
	if seam := c.DescribeSeam(); seam != "" {
		warnings = append(warnings, fmt.Sprintf("%s does not start the group: %s", replica, seam))
	}
	return warnings
}
