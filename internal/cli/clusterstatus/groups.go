package clusterstatus

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// A groupsStatus describes a cluster of several groups.
type groupsStatus struct {
	Cluster  config.ID `json:"cluster"`
	Groups   []Report  `json:"groups"`
	Warnings []string  `json:"warnings"`

	hosts []string // of each group's primary
}

func joinStatuses(op *cli.Operator, groups []Report) groupsStatus {
	all := groupsStatus{Cluster: op.Cluster.ID, Groups: groups, Warnings: []string{}, hosts: make([]string, len(groups))}
	var primaries []admin.Status
	for index, s := range groups {
		switch {
		case s.unseen:
			all.Warnings = append(all.Warnings, fmt.Sprintf("the primary of group %d is NOT KNOWN: %s", index, s.Problem))
		case s.Primary == nil:
			all.Warnings = append(all.Warnings, fmt.Sprintf("group %d has NO PRIMARY, so its gateways wait: %s", index, s.Problem))
		default:
			primaries = append(primaries, s.mostAdvanced().Status)
			LearnMovePlans(op, index, s)
			place := op.Cluster.Place(index, *s.Primary)
			addresses := op.Cluster.Replicas[place]
			if slices.Contains(PendingIn(op, index, s), place) {
				addresses = op.Cluster.Former[op.Cluster.ReplicaName(place)]
			}
			all.hosts[index] = config.Host(addresses.Peer)
		}
		for _, warning := range s.ownWarnings() {
			all.Warnings = append(all.Warnings, fmt.Sprintf("group %d: %s", index, warning))
		}
	}
	all.Warnings = slices.Concat(all.Warnings, holdWarnings(groups), startAdvice(groups...), spareWarnings(groups...))
	if err := CheckAlike(primaries); err != nil {
		all.Warnings = append(all.Warnings, err.Error())
	}
	return all
}

// holdWarnings says why edges do not use a group that was salvaged while another was down. An edge that no group serves cannot say so itself.
func holdWarnings(groups []Report) (warnings []string) {
	first := groups[0].mostAdvanced().Splits
	for index, s := range groups {
		if s.Primary == nil || !s.mostAdvanced().Unasked || len(s.edgesDown()) == 0 {
			continue
		}
		var reasons []string
		for other, o := range groups {
			if o.Primary == nil {
				reasons = append(reasons, config.UnheardError(other).Error())
			}
		}
		if first.Turn != nil && first.Turn.Parent == index && first.Count() == len(groups) {
			reasons = append(reasons, config.LostPlanError(index).Error())
		}
		for _, reason := range reasons {
			warnings = append(warnings, fmt.Sprintf("edges do not use group %d yet, because %s", index, reason))
		}
	}
	return warnings
}

func (all groupsStatus) write(w io.Writer) {
	fmt.Fprintf(w, "Cluster %v: %d groups. For one in full, add --group.\n\n", all.Cluster, len(all.Groups))
	cli.TableRow(w, "GROUP", "PRIMARY", "ON", "MARGIN", "COMMIT", "SESSIONS", "LOG", "")
	for index, s := range all.Groups {
		r, primary, host, margin := s.mostAdvanced(), "NONE", "-", "-"
		if s.Primary != nil {
			primary, host = s.ReplicaName(*s.Primary), all.hosts[index]
		} else if s.unseen {
			primary = "unknown"
		}
		if s.Margin != nil {
			margin = fmt.Sprint(max(0, *s.Margin))
		}
		log := config.Size(r.Log.Bytes).Rounded() + " of " + config.Size(r.Log.Budget).Rounded()
		cli.TableRow(w, index, primary, host, margin, r.Commit, r.Sessions, log, s.troubles())
	}
	fmt.Fprintln(w)
	all.writeEdges(w)
	all.writeFormats(w)
	all.writeArchives(w)
	if slices.ContainsFunc(all.Groups, func(s Report) bool { return s.Healing() != nil }) {
		fmt.Fprintln(w)
		writeHealing(w, all.Groups...)
	}
	for _, warning := range all.Warnings {
		fmt.Fprintf(w, "\nWarning: %s.\n", warning)
	}
}

// writeArchives names each group's stores. An operator may delete one that it does not name, so it says which groups cannot tell.
func (all groupsStatus) writeArchives(w io.Writer) {
	if !slices.ContainsFunc(all.Groups, func(s Report) bool { return s.mostAdvanced().Archive != nil }) {
		return
	}
	fmt.Fprintln(w)
	for index, s := range all.Groups {
		if archive := s.mostAdvanced().Archive; archive != nil {
			fmt.Fprintf(w, "Archive of group %d %s\n", index, archive.Describe())
		} else if s.Primary == nil {
			fmt.Fprintf(w, "Archive of group %d is NOT KNOWN, so delete no store or hold\n", index)
		}
	}
}

// troubles names a full log, and the replicas that do not count towards the margin.
func (s Report) troubles() string {
	var troubles []string
	if s.mostAdvanced().Log.Full {
		troubles = append(troubles, "its log is FULL")
	}
	for _, r := range s.Replicas {
		switch {
		case r.Excused:
			troubles = append(troubles, s.ReplicaName(r.Index)+" is "+r.Status.Status+" and fenced")
		case r.Status.Status != admin.Normal:
			troubles = append(troubles, s.ReplicaName(r.Index)+" is "+r.Status.Status)
		case r.Trouble != "":
			troubles = append(troubles, s.ReplicaName(r.Index)+" is not in step")
		}
	}
	return strings.Join(troubles, "; ")
}

func (all groupsStatus) writeEdges(w io.Writer) {
	cli.TableRow(w, "EDGE", "READY FOR", "CONNECTIONS", "WAITING", "")
	for index, first := range all.Groups[0].Edges {
		if !slices.ContainsFunc(all.Groups, func(s Report) bool { return s.Edges[index].Status != nil }) {
			cli.TableRow(w, first.Index, admin.Unreachable, "-", "-", first.Error)
			continue
		}
		var ready, connections, waiting int
		var note string
		for group, s := range all.Groups {
			e := s.Edges[index]
			if e.Status != nil {
				connections, waiting = connections+e.Connections, waiting+e.Waiting
			}
			if e.Status != nil && e.Ready {
				ready++
			} else {
				note += fmt.Sprintf("not for group %d. ", group)
			}
		}
		cli.TableRow(w, first.Index, fmt.Sprintf("%d of %d groups", ready, len(all.Groups)), connections, waiting, strings.TrimSpace(note))
	}
}
