package topiclog

import "corvale.example/harrowgate/internal/proto/wire"

// MayBeGone reports whether a gateway that comes to a record now may not be given it.
func (st *State) MayBeGone(topic []byte, commit wire.Commit) bool {
	l := st.lineage.Summary()
	return commit <= st.topics.lostThrough && !st.Retains(topic, commit) || commit <= max(st.cutOf(topic, commit), st.discards.Of(topic), l.Cancelled) || l.Uncertain.Have(commit) || st.discards.Holes.Have(commit)
}

// isRevoked reports whether a gateway's newest certificate is. If the oldest that there can be is not, that needs no search.
func (st *State) isRevoked(gateway string) bool {
	if !st.host.EndsHold(gateway, 0) {
		return false
	}
	ref := st.follows.find(gateway)
	return ref == 0 || st.host.EndsHold(gateway, st.follows.pool.At(ref).issued)
}

// ExpectsConfirmation is fates.Prospect.Comes.
func (st *State) ExpectsConfirmation(gateway, topic []byte, commit wire.Commit) bool {
	name := asString(gateway)
	if st.isRevoked(name) || st.MayBeGone(topic, commit) {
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
