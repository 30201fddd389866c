package placement

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/capacity"
)

// FleetFlags are the flags of init that describe the fleet.
type FleetFlags struct {
	given      func(flag string) bool
	gateways   int
	writeEvery config.Duration
	unread     config.Duration
}

func addFleetFlags(cmd *cobra.Command) *FleetFlags {
	f := &FleetFlags{given: cmd.Flags().Changed, writeEvery: config.Duration{Duration: time.Minute}}
	cmd.Flags().IntVar(&f.gateways, "gateways", 0, "size the limits and the disk budget for so many, and say what hardware they need")
	cmd.Flags().Var(&f.writeEvery, "write-every", "with --gateways, the average time between one gateway's writes")
	cmd.Flags().Var(&f.unread, "unread", "with --gateways, how long a reader may be away, such as 30d; beyond some hours that takes an archive (default 1h)")
	cmd.Flags().Lookup("unread").DefValue = ""
	return f
}

// size gives spec the limits and the disk budget that the operator has left open. It returns what the fleet needs, or nil without --gateways.
func (f *FleetFlags) size(spec *config.Spec, onlyAsking bool) (*capacity.Needs, error) {
	limits := &spec.Limits
	if f.given("receipts") {
		limits.ReceiptsMode = config.Fixed
	}
	if f.given("topics") {
		limits.TopicsMode = config.Fixed
	}
	switch {
	case !f.given("gateways") && f.given("write-every"):
		return nil, errors.New("--write-every needs --gateways")
	case !f.given("gateways") && f.given("unread"):
		return nil, errors.New("--unread needs --gateways")
	case f.given("unread") && (f.unread.Duration < time.Hour || f.unread.Duration > 3660*24*time.Hour):
		return nil, fmt.Errorf("--unread is %v; it must be from an hour to ten years", f.unread)
	case !f.given("gateways"):
		return nil, nil
	case f.gateways < 1 || f.gateways > capacity.MaxGateways:
		return nil, fmt.Errorf("--gateways is %d; it must be from 1 to %d", f.gateways, capacity.MaxGateways)
	case f.writeEvery.Duration < time.Millisecond || f.writeEvery.Duration > 366*24*time.Hour:
		return nil, fmt.Errorf("--write-every is %v; it must be from 1ms to a year", f.writeEvery)
	}
	if err := CheckGroupCount(spec.Groups); err != nil {
		return nil, err
	}
	fleet := capacity.Fleet{Gateways: f.gateways, Groups: spec.Groups, WriteEvery: f.writeEvery.Duration, Unread: f.unread.Duration}
	limits.SizeFor(fleet)
	if onlyAsking && !f.given("groups") {
		fleet.Groups = 0
	}
	needs := fleet.Needs()
	needs.ReplicaDisk = max(needs.ReplicaDisk, int64(config.DefaultDiskBudget))
	if !f.given("disk-budget") {
		spec.DiskBudget = config.Size(needs.ReplicaDisk)
	}
	return &needs, nil
}

// writeNeeds shows an estimate, beside what a cluster has if one was made.
func (f *FleetFlags) writeNeeds(w io.Writer, n *capacity.Needs, made *config.Cluster) {
	fmt.Fprintf(w, "%d gateways that each write %d bytes every %v make %d writes/s. For peaks of %d times that, plan on:\n\n",
		f.gateways, capacity.PayloadBytes, f.writeEvery, n.WritesPerSecond, capacity.PeakFactor)
	cli.TableRow(w, "Replicas", fmt.Sprintf("%d machines of %d cores (--groups %d)", 5*n.Groups, capacity.MachineCores, n.Groups))
	cli.TableRow(w, "Edges", fmt.Sprintf("%d machines of %d cores, of which %d may be the replicas' machines",
		n.EdgeMachines, capacity.MachineCores, min(n.EdgeMachines, 5*n.Groups)))
	cli.TableRow(w, "Memory", config.Size(n.ReplicaMemory).Rounded()+" for each replica")
	holds := "an hour"
	if n.DiskHours > 1 {
		holds = fmt.Sprint(n.DiskHours, " hours")
	}
	cli.TableRow(w, "Disk", fmt.Sprintf("%s for each replica, which holds %s of unread records; %s for each further hour",
		config.Size(n.ReplicaDisk).Rounded(), holds, config.Size(n.DiskPerHour).Rounded()))
	if n.Store > 0 {
		cli.TableRow(w, "Store", fmt.Sprintf(`%s for %v of records, with "harrowgate retention --archive"; the disks outlast about %d hours without it`,
			config.Size(n.Store).Rounded(), f.unread, n.DiskHours*2/5))
	}
	if n.Groups > 1 {
		fmt.Fprintln(w, "\nIf these gateways get commands, add 5 machines, and run \"harrowgate split 0 --all\" once the cluster is up. Commands then never queue behind a peak's readings.")
	}
	if made == nil {
		return
	}
	edgeHosts := map[string]bool{}
	for _, e := range made.Edges {
		edgeHosts[config.Host(e.Binary)] = true
	}
	if made.GroupCount() < n.Groups {
		fmt.Fprintf(w, "\nWarning: such peaks need --groups %d. This cluster has %d, so it will need \"harrowgate split\".\n", n.Groups, made.GroupCount())
	}
	if len(edgeHosts) < n.EdgeMachines {
		fmt.Fprintf(w, "\nWarning: such peaks need edges on %d machines. This cluster has them on %d; more can be added at any time.\n", n.EdgeMachines, len(edgeHosts))
	}
	if int64(made.DiskBudget) < n.ReplicaDisk {
		fmt.Fprintf(w, "\nWarning: the disk budget is only %v, so writes may soon be refused while a consumer is down.\n", made.DiskBudget)
	}
}

// A GrowableLimit is the value of a flag that takes a number, or "auto".
type GrowableLimit int

func (l *GrowableLimit) String() string { return strconv.Itoa(int(*l)) }

func (*GrowableLimit) Type() string { return "N|auto" }

func (l *GrowableLimit) Set(text string) error {
	n, err := strconv.ParseInt(text, 0, 0)
	switch {
	case text == "auto":
		n = broker.Automatic
	case err != nil || n < 0:
		return errors.New(`it must be a count, or "auto"`)
	}
	*l = GrowableLimit(n)
	return nil
}
