package scenario

import (
	"fmt"
	"math"
	"strconv"
)

// TopicChoice is how a group's writes choose among its topics.
type TopicChoice string

// The ways to choose.
const (
	AnyTopic  TopicChoice = "any"  // each write draws one of all the group's topics
	OwnTopic  TopicChoice = "own"  // each gateway has topics of its own, and draws one of those
	EachTopic TopicChoice = "each" // the gateways share the topics out, and write once to each
)

// owners is how many gateways or listeners have topics of their own in the group, or 0.
func (g *Group) owners() int {
	if g.TopicChoice == OwnTopic {
		return g.Count
	}
	return g.Listeners
}

// TopicCount is how many topics the group has.
func (g *Group) TopicCount() int { return g.topicsEach * max(1, g.owners()) }

// AppendTopic appends the name of the group's topic t. Names are made when they are
// needed, since a group may have tens of millions.
func (g *Group) AppendTopic(b []byte, t int) []byte {
	b = append(append(append(b, Root...), g.Name...), '/')
	if n := g.owners(); n > 0 {
		b, t = append(strconv.AppendInt(b, int64(t%n), 10), '/'), t/n
	}
	return strconv.AppendInt(b, int64(t), 10)
}

// TopicName is the name of the group's topic t.
func (g *Group) TopicName(t int) string { return string(g.AppendTopic(make([]byte, 0, 64), t)) }

// choices is how many topics one write draws from.
func (g *Group) choices() int {
	if g.TopicChoice == OwnTopic {
		return g.topicsEach
	}
	return g.TopicCount()
}

// weighTopics checks the number of topics, and prepares the draws. The counts must be final.
func (g *Group) weighTopics() error {
	switch {
	case g.TopicChoice == OwnTopic && g.Listeners > 0:
		return fmt.Errorf("group %q has listeners, who share out its topics, so its topic_choice cannot be %q", g.Name, OwnTopic)
	case g.TopicCount() > maxGroupTopics:
		return fmt.Errorf("group %q has %d topics in all, and the limit is %d", g.Name, g.TopicCount(), maxGroupTopics)
	case g.topicSkew != 0 && g.choices() > maxTopics:
		return fmt.Errorf("group %q draws from %d topics, and with a topic_skew the limit is %d", g.Name, g.choices(), maxTopics)
	}
	g.topicTotals = nil
	for total := 0.0; g.topicSkew != 0 && len(g.topicTotals) < g.choices(); {
		total += 1 / math.Pow(float64(len(g.topicTotals)+1), g.topicSkew)
		g.topicTotals = append(g.topicTotals, total)
	}
	return nil
}

// Topic is the number, within its group, of the topic of a device's write n.
func (s *Scenario) Topic(id ID, n uint64) int {
	g := &s.Groups[id.Group()]
	if all := uint64(g.TopicCount()); g.TopicChoice == EachTopic {
		return int((n%all*uint64(g.Count) + uint64(id.Index())) % all)
	}
	u := s.draws(tagWrite, id, n).unit(0)
	t := min(int(u*float64(g.choices())), g.choices()-1)
	if g.topicSkew != 0 {
		t = pick(g.topicTotals, u)
	}
	if g.TopicChoice == OwnTopic {
		return t*g.Count + id.Index()
	}
	return t
}

// mostWrites is how many writes gateway i makes at most.
func (g *Group) mostWrites(i int) uint64 {
	if g.TopicChoice != EachTopic {
		return math.MaxUint64
	}
	return uint64((g.TopicCount() - i + g.Count - 1) / g.Count)
}

// FixedTopics counts the topics whose number does not follow the size of the fleet.
func (s *Scenario) FixedTopics() (n int) {
	for i := range s.Groups {
		if g := &s.Groups[i]; g.owners() == 0 {
			n += g.TopicCount()
		}
	}
	for _, l := range s.Listeners {
		if l.Gateways < 0 {
			n += s.Groups[l.Source].TopicCount()
		}
	}
	return n
}
