package clusterstatus

import (
	"fmt"
	"io"
	"strings"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
)

func (s Report) checkVersion() error {
	if s.Primary == nil {
		return nil
	}
	return s.Replicas[*s.Primary].CheckVersion()
}

// describeFormat gives the cluster format, and who keeps the cluster from the latest.
func (s Report) describeFormat(r admin.Replica) string {
	if r.Format >= int(wire.LatestFormat) {
		return fmt.Sprint(r.Format)
	}
	var awaited []string
	if r.LatestFormat < int(wire.LatestFormat) {
		awaited = append(awaited, s.ReplicaName(r.Index)) // an older replica awaits nobody
	}
	for _, index := range r.FormatAwaits {
		awaited = append(awaited, s.ReplicaName(index))
	}
	if r.OldEdgeLinks > 0 {
		awaited = append(awaited, "every connected edge")
	}
	var conditions []string
	if len(awaited) > 0 {
		conditions = append(conditions, "this version runs on "+strings.Join(awaited, ", "))
	}
	if s.Resizing+s.Splitting != "" {
		conditions = append(conditions, "its resize or split has ended")
	}
	if r.AwaitsGroups {
		conditions = append(conditions, "an edge finds the other groups ready")
	}
	when := "in a few seconds"
	if len(conditions) > 0 {
		when = "once " + strings.Join(conditions, " and ")
	}
	return fmt.Sprintf("%d; format %d begins %s", r.Format, wire.LatestFormat, when)
}

// describeRollback follows describeFormat, in the status of a single group.
func (s Report) describeRollback(r admin.Replica) string {
	switch {
	case r.Format >= int(wire.LatestFormat):
		return ""
	case s.OfGroup.Several():
		return `; "status" without --group says whether you can roll back`
	}
	return ", and then there is no rolling back"
}

// writeFormats gives each group's format, unless all have the latest.
func (all groupsStatus) writeFormats(w io.Writer) {
	switched, unknown := 0, 0
	lines := make([]string, len(all.Groups))
	for index, s := range all.Groups {
		r := s.mostAdvanced()
		lines[index] = s.describeFormat(r)
		if r.Format == 0 {
			lines[index] = "unknown"
			unknown++
		} else if r.Format >= int(wire.LatestFormat) {
			switched++
		}
	}
	if switched+unknown == len(all.Groups) {
		if unknown == 0 {
			fmt.Fprintf(w, "\nFormat %d.\n", wire.LatestFormat)
		}
		return
	}
	fmt.Fprintln(w)
	for index, line := range lines {
		fmt.Fprintf(w, "Format of group %d: %s.\n", index, line)
	}
	switch {
	case switched > 0:
		fmt.Fprintf(w, "A group is in format %d, so there is no rolling back.\n", wire.LatestFormat)
	case unknown == 0:
		fmt.Fprintln(w, "You can roll back until one of them switches.")
	}
}
