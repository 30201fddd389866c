package topiclog

import "corvale.example/harrowgate/internal/replica/capacity"

// FurtherTopicsEach is how many topics beyond their makers' FirstTopics there may be for each gateway, whoever makes them.
// A control room, for example, makes one for each gateway that it sends a command.
const FurtherTopicsEach = 8

// excessTopics returns how far the topics exceed what the size of the fleet explains. It is negative while they do not.
func (st *State) excessTopics() int {
	return st.topics.further - st.host.TopicsExplainedAtSplit() - FurtherTopicsEach*max(st.host.Credentials(), st.follows.len())
}

// fleetExplainsTopic reports whether a credential may make a topic beyond its share.
func (st *State) fleetExplainsTopic() bool {
	return !st.limits.IsFixed(capacity.Topics) && st.excessTopics() < 0 && st.topics.len() < lessReserve(st.limits.Current().Topics)
}

// fewMakeManyTopics reports whether one credential may have three quarters of its share, beyond what the fleet explains.
func (st *State) fewMakeManyTopics() bool {
	return !st.limits.IsFixed(capacity.Topics) && st.excessTopics() >= 0 && st.topics.further > st.limits.Current().Topics*3/16
}

// lessReserve returns a limit without the eighth that is kept for credentials' first topics or positions.
func lessReserve(limit int) int { return limit - limit/8 }

// ExplainedTopics returns how many of the topics beyond their makers' FirstTopics the size of the fleet explains.
func (st *State) ExplainedTopics() int { return st.topics.further - max(0, st.excessTopics()) }
