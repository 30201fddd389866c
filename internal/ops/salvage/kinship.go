package salvage

import (
	"slices"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/views"
)

// A Past is what a running group says of where its log comes from. It is zero if the group has never gone back in time.
type Past struct {
	Latest *admin.History
	Views  []admin.ViewEnd // as from Client.ViewsThrough
}

// historiesFrom returns each group's history, and reports whether any goes on from an old log with this id, end and views.
// A group that has gone back in time more than once since that log gets a history that comes from it in one step.
// So does every group if the log isLeftOut.
func historiesFrom(pasts []Past, id [16]byte, end wire.Commit, old func() views.Table) (histories []*admin.History, related bool) {
	leftOut := isLeftOut(pasts, id, end, old)
	for _, p := range pasts {
		h := p.Latest
		if h != nil && (leftOut || h.ID != id && h.Parent != id && uint64(end) <= h.Began) {
			if shared := uint64(min(end, lastInCommon(p.Views, old()))); shared > 0 {
				h = &admin.History{Parent: id, Shared: shared, End: shared, Began: h.Began}
			}
		}
		histories = append(histories, h)
	}
	return histories, slices.ContainsFunc(histories, func(h *admin.History) bool { return h != nil && h.Parent == id })
}

// isLeftOut reports whether a log is a standby's copy that the promotion went on without. It has the id of a history whose seam it lacks.
func isLeftOut(pasts []Past, id [16]byte, end wire.Commit, old func() views.Table) bool {
	return slices.ContainsFunc(pasts, func(p Past) bool {
		if p.Latest == nil || p.Latest.ID != id {
			return false
		}
		shared := uint64(min(end, lastInCommon(p.Views, old())))
		return 0 < shared && shared <= p.Latest.End
	})
}

// lastInCommon returns the highest number that two logs have from the same view, or 0. They are equal up to there.
func lastInCommon(one []admin.ViewEnd, other views.Table) wire.Commit {
	for i := len(one) - 1; i > 0; i-- {
		if span := other.At(wire.Commit(one[i-1].Through) + 1); uint64(span.ID) == one[i].View {
			return min(span.Last, wire.Commit(one[i].Through))
		}
	}
	return 0
}
