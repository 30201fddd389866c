package main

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

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/resizing"
	"corvale.example/harrowgate/internal/ops/splitting"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func init() { register(newStatusCommand) }

const (
	edgeStatusPath = "/v1/admin/status"
	expiryWarning  = 30 * 24 * time.Hour
)

// A clusterStatus describes one group, which is all that most clusters have.
type clusterStatus struct {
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
	inGroup

	group  wire.Group
	lineup config.Lineup
	unseen bool // it may have a primary all the same: see mayServeUnseen
}

type edgeStatus struct {
	Index int `json:"index"`
	*edgeserver.Status
	Error string `json:"error,omitempty"`
}

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the view, each node's state, the session table and the log",
		Long: `Show the view, each node's state, the session table and the log.

It changes nothing, and works while nodes are down or frozen. It says how many more
replicas can fail without a stall, and what a stalled cluster waits for. It exits
non-zero if there is no primary, after giving an election that is under way 2 s to end.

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
	chooseGroup := addGroupFlag(cmd, "show this `group` in full, and no other")
	return onClusterInSteps(cmd, func(ctx context.Context, op *operator, _ []string) error {
		op.learnEdges(ctx)
		except, err := op.nodeNames(*given)
		if err != nil {
			return err
		}
		end, plans := time.Now().Add(op.timeout), op.plansOfFolder()
		if *wait {
			op.awaitSplits(ctx, plans, end)
		}
		look := func(op *operator) (status clusterStatus, err error) {
			awaited := &plans[op.client.Group.Index]
			if *wait {
				status, err = op.awaitSound(ctx, awaited, except, end)
			} else if status = op.survey(ctx); status.Primary == nil {
				err = status.noPrimary()
			} else if err = status.checkVersion(); err == nil {
				status.Warnings = append(status.Warnings, op.calledOff(awaited, status, nil)...)
			}
			if overtaken := op.checkNotOvertaken(ctx, status, except); *wait {
				err = errors.Join(err, overtaken)
			} else if overtaken != nil {
				status.Warnings = append(status.Warnings, strings.Split(overtaken.Error(), "\n")...)
			}
			if *wait && err == nil {
				err = op.awaitHolds(ctx, status)
			} else if unheld := op.checkHolds(status); unheld != nil {
				status.Warnings = append(status.Warnings, unheld.Error())
			}
			status.Warnings = append(status.Warnings, op.revocationWarnings(ctx, status)...)
			return status, err
		}
		chosen, err := chooseGroup(op)
		if err != nil {
			return err
		}
		if chosen || !op.severalGroups() {
			status, err := look(op)
			return errors.Join(op.print(status, status.write), err)
		}
		groups, err := eachGroup(op, look)
		for group, s := range groups {
			op.cluster = op.cluster.WithLineup(group, s.lineup)
		}
		status := op.joinStatuses(groups)
		return errors.Join(op.print(status, status.write), err)
	})
}

func (op *operator) survey(ctx context.Context) clusterStatus {
	s := clusterStatus{Cluster: op.cluster.ID, inGroup: op.inGroup(), group: op.client.Group, lineup: op.cluster.Lineup(op.client.Group.Index)}
	var edges []admin.Answer[edgeserver.Status]
	var wg sync.WaitGroup
	wg.Go(func() { edges = admin.AskEdges[edgeserver.Status](ctx, op.client, edgeStatusPath) })
	s.Overview = op.client.Settled(ctx)
	s.Resizing = resizing.Progress(ctx, op.cluster, s.group.Index, s.Overview)
	s.Splitting = splitting.Progress(ctx, op.cluster, s.group.Index, s.Overview)
	s.IdleHolders = op.idleHolders(ctx, s.Overview)
	wg.Wait()
	s.Format = max(1, s.mostAdvanced().Format)
	if s.Primary == nil {
		s.Problem = s.Overview.Problem()
	}
	for i, answer := range edges {
		if errors.Is(answer.Err, admin.ErrNotServing) {
			answer.Value = edgeserver.Status{NotReady: answer.Err.Error(), Stats: edge.Stats{Primary: -1}}
		} else if answer.Err != nil {
			s.Edges = append(s.Edges, edgeStatus{Index: op.cluster.EdgeID(i), Error: answer.Err.Error()})
			continue
		}
		answer.Value = answer.Value.Of(s.group.Index)
		s.Edges = append(s.Edges, edgeStatus{Index: op.cluster.EdgeID(i), Status: &answer.Value})
		s.Waiting += answer.Value.Waiting
	}
	if s.unseen = op.mayServeUnseen(s); s.unseen {
		s.Problem = "too few replicas answer at their present hosts, but the old machines of " + admin.ListReplicas(op.unjoined(s.Overview)) + " may be serving"
	}
	s.Warnings = orEmpty(slices.Concat(restoreWarnings(s), op.warnings(s), op.replacedWarnings(s), s.unansweredWrites(nil), startWarnings(s), moveWarnings(s), resizeWarnings(s), copyWarnings(s)))
	return s
}

func (op *operator) warnings(o clusterStatus) (warnings []string) {
	expiring := func(name string, at time.Time) {
		if !at.IsZero() && time.Until(at) < expiryWarning {
			warnings = append(warnings, fmt.Sprintf("the certificate of %s expires on %s; run \"harrowgate renew\"", name, at.Format(time.DateOnly)))
		}
	}
	if own, err := op.cluster.Admin(); err == nil {
		expiring(own.Name, own.Expires)
	}
	for _, e := range o.Edges {
		if e.Status != nil && o.group.Index == 0 { // all groups have the same edges
			expiring(pki.EdgeName(e.Index), e.CertificateExpires)
		}
	}
	normal, largest, stepped := 0, int64(0), false
	for _, r := range o.Replicas {
		largest = max(largest, r.Log.Budget)
	}
	for _, r := range o.Replicas {
		expiring(o.name(r.Index), r.CertificateExpires)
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
			warnings = append(warnings, fmt.Sprintf("writes would stall if they needed %s: %s", o.name(r.Index), r.Describe()))
		}
		if r.NoRoom || r.DiskFull {
			warnings = append(warnings, fmt.Sprintf("writes would be refused if they needed %s, whose disk has no room; give it room before you restart a replica that has some", o.name(r.Index)))
		}
		if r.Clock.Wrong() {
			warnings = append(warnings, fmt.Sprintf("the clock of %s is %s", o.name(r.Index), r.Clock.Describe()))
		}
		if step := r.Clock.DescribeStep(); step != "" && !stepped {
			warnings, stepped = append(warnings, step), true
		}
		if r.Error == "" && r.Log.Budget < largest {
			warnings = append(warnings, fmt.Sprintf("the disk_budget of %s is %v, and another's is %v; writes stop at the primary's",
				o.name(r.Index), config.Size(r.Log.Budget), config.Size(largest)))
		}
		warnings = slices.Concat(warnings, o.wholenessWarnings(r), r.DiskWarnings(o.name(r.Index)))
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
	return warnings
}

func (s clusterStatus) write(w io.Writer) {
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
	fmt.Fprintln(w)
	s.writeReplicas(w)
	fmt.Fprintln(w)
	s.writeEdges(w)
	if r := s.mostAdvanced(); r.Commit > 0 {
		fmt.Fprintln(w)
		fmt.Fprintf(w, "Sessions\t%d of %d slots (%s), lease %v; %d registrations waiting\n",
			r.Sessions, r.Limits.Sessions, config.Size(r.SessionBytes).Rounded(), fromMillis(r.Limits.LeaseMS), s.Waiting)
		fmt.Fprintf(w, "Holders\t%s\n", describeHolders(r.Status, s.IdleHolders))
		fmt.Fprintf(w, "Receipts\t%d of %d credentials (%s)\n", r.Receipts, r.Limits.Receipts, config.Size(r.ReceiptBytes).Rounded())
		fmt.Fprintf(w, "Topics\t%d, with %d named consumers\n", r.Topics, r.Consumers)
		fmt.Fprintf(w, "Log\t%s\n", describeLog(r.Log))
		if r.Log.KeptRecords > 0 || r.Log.KeptFull {
			fmt.Fprintf(w, "Kept\t%s\n", describeKept(r.Log))
		}
		fmt.Fprintf(w, "Format\t%s%s\n", s.describeFormat(r), s.describeRollback(r))
		fmt.Fprintf(w, "Retention\t%s; floor at commit %d\n", describeRetention(r.Retention), r.Log.Floor)
	}
	for _, r := range s.Replicas {
		for _, backup := range r.Backups {
			fmt.Fprintf(w, "Backup\t%q %s\n", backup.To, backup.Describe())
		}
	}
	for _, warning := range s.Warnings {
		fmt.Fprintf(w, "\nWarning: %s.\n", warning)
	}
}

func (s clusterStatus) wholenessWarnings(r admin.Replica) []string {
	switch {
	case r.UncheckedBytes > 0:
		return []string{s.describeUnchecked(r) + "; count it as a bad disk until then"}
	case r.Error == "" && !r.Opening && !r.Whole:
		return []string{fmt.Sprintf("the disk of %s is not whole; count it as a bad disk until its peers have mended it", s.name(r.Index))}
	}
	return nil
}

func (s clusterStatus) describeUnchecked(r admin.Replica) string {
	return fmt.Sprintf("%s has yet to check %s of its older log", s.name(r.Index), config.Size(r.UncheckedBytes).Rounded())
}

func (s clusterStatus) noPrimary() error {
	if s.unseen {
		return errors.New("the primary is not known")
	}
	if doubt := s.DoubtsDisks(); doubt != "" {
		return fmt.Errorf("the cluster has no primary, because %s. %s", doubt, bothRemedies)
	}
	return errors.New("the cluster has no primary")
}

func (s clusterStatus) title() string {
	if s.Group != nil {
		return fmt.Sprintf("Group %d of cluster %v", s.group.Index, s.Cluster)
	}
	return fmt.Sprintf("Cluster %v", s.Cluster)
}

func (s clusterStatus) name(replica int) string { return pki.ReplicaNameIn(s.group, replica) }

func (s clusterStatus) describeMargin() string {
	text := fmt.Sprintf("%d more of the replicas can fail without a stall", max(0, *s.Margin))
	for _, r := range s.Replicas {
		if r.Trouble != "" {
			text += fmt.Sprintf("; replica %d does not count, since %s", r.Index, r.Describe())
		}
	}
	return text
}

// mostAdvanced is the replica whose state is shown as the cluster's.
func (s clusterStatus) mostAdvanced() admin.Replica {
	if s.Primary != nil {
		return s.Replicas[*s.Primary]
	}
	return slices.MaxFunc(s.Replicas, func(a, b admin.Replica) int { return cmp.Compare(a.Commit, b.Commit) })
}

func (s clusterStatus) writeReplicas(w io.Writer) {
	tableRow(w, "REPLICA", "STATUS", "VIEW", "COMMIT", "LAG", "SESSIONS", "DISK", "")
	for _, r := range s.Replicas {
		if r.Error != "" {
			tableRow(w, r.Index, r.Status.Status, "-", "-", "-", "-", "-", r.Error)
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
		tableRow(w, r.Index, r.Status.Status, r.View, r.Commit, r.Lag, r.Sessions, config.Size(r.Log.Bytes).Rounded(), note)
	}
}

func (s clusterStatus) writeEdges(w io.Writer) {
	tableRow(w, "EDGE", "STATUS", "REPLICAS", "CONNECTIONS", "WAITING", "LONGEST WAIT", "")
	for _, e := range s.Edges {
		if e.Status == nil {
			tableRow(w, e.Index, admin.Unreachable, "-", "-", "-", "-", e.Error)
			continue
		}
		status := "ready"
		if !e.Ready {
			status = "not_ready"
		}
		tableRow(w, e.Index, status, e.Links, e.Connections, e.Waiting, fromMillis(e.LongestWaitMillis), e.NotReady)
	}
}
