package topiclog

import "corvale.example/harrowgate/internal/proto/wire"

// MayBeGone reports whether a gateway that comes to a record now may not be given it.
func (st *State) MayBeGone(topic []byte, commit wire.Commit) bool {
	l := st.lineage.Summary()
	return !st.Retains(topic, commit) || commit <= max(st.cutOf(topic, commit), st.discards.Of(topic), l.Cancelled) || l.Uncertain.Have(commit) || st.discards.Holes.Have(commit)
}

// ExpectsConfirmation is a fates.Prospect.
func (st *State) ExpectsConfirmation(gateway, topic []byte, commit wire.Commit) bool {
	name := string(gateway)
	newest := Follower{Name: name}
	if ref := st.follows.find(name); ref != 0 {
		newest.Issued = st.follows.pool.At(ref).issued
	}
	if st.host.EndsHold(newest.Name, newest.Issued) || st.MayBeGone(topic, commit) {
		return false
	}
	passed := false
	for ref := range st.consumers.ofGateway(name) {
		if c := st.consumers.at(ref); c.scope().Covers(topic) {
			if c.position < commit {
				return true
			}
			passed = true
		}
	}
	return !passed
}
