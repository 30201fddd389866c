package main

import (
	"fmt"
	"strings"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
)

// describeFormat gives the cluster format, and who keeps the cluster from the latest.
func (s clusterStatus) describeFormat(r admin.Replica) string {
	if r.Format >= int(wire.LatestFormat) {
		return fmt.Sprint(r.Format)
	}
	var awaited []string
	if r.LatestFormat < int(wire.LatestFormat) {
		awaited = append(awaited, s.name(r.Index)) // an older replica awaits nobody
	}
	for _, index := range r.FormatAwaits {
		awaited = append(awaited, s.name(index))
	}
	if r.OldEdgeLinks > 0 {
		awaited = append(awaited, "every connected edge")
	}
	when := "in a few seconds"
	if len(awaited) > 0 {
		when = "once this version runs on " + strings.Join(awaited, ", ")
	}
	return fmt.Sprintf("%d; format %d begins %s, and then there is no rolling back", r.Format, wire.LatestFormat, when)
}
