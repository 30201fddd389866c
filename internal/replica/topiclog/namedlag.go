package topiclog

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Lag says how far a consumer's name is behind, by its slowest share. Time and Bytes are 0 if it has no unread record.
type Lag struct {
	Name      string
	Time      time.Duration // of the log after its position, at least
	Bytes     int64         // as Consumer.LagBytes
	Truncated bool
}

// Join returns the worse of each figure.
func (l Lag) Join(other Lag) Lag {
	return Lag{l.Name, max(l.Time, other.Time), max(l.Bytes, other.Bytes), l.Truncated || other.Truncated}
}

// Lags captures the positions that are no gateway's, so long after the last entry. The capture is cheap, and any goroutine must then call
// its result, once. That goes over the positions and perhaps all topics, and lists the names, worst first.
func (st *State) Lags(sinceEntry time.Duration) func() []Lag {
	if len(st.consumers.others) == 0 {
		return func() []Lag { return nil }
	}
	view, count, h, r, past, truncated := st.consumers.freeze(), len(st.consumers.others), *st.entry, st.retention, st.release.past, st.truncation()
	names, topics, end, own := st.topics.names, st.topics.pool.Freeze(), mark{commit: none, time: st.entry.Time}, st.host.Ownership()
	groups := st.kafka.Clone()
	h.Time += sinceEntry // log time moves only with entries
	return func() []Lag {
		positions := view.drainShared(count)
		behind, byName := withUnread(positions, &names, &topics), map[string]Lag{}
		marks := slices.Concat(past, []mark{r.floor}, r.marks, []mark{end})
		for _, c := range positions {
			lag := Lag{Name: c.name, Truncated: truncated(c)}
			if behind[c] {
				next, _ := slices.BinarySearchFunc(marks, c.position+1, func(m mark, commit wire.Commit) int { return cmp.Compare(m.commit, commit) })
				lag.Time, lag.Bytes = h.Time-marks[next].time, r.unreadBytes(own, groups, c, h.Bytes)
			}
			byName[c.name] = lag.Join(byName[c.name])
		}
		return slices.SortedFunc(maps.Values(byName), func(x, y Lag) int {
			return cmp.Or(cmp.Compare(wire.Flag(y.Truncated, 1), wire.Flag(x.Truncated, 1)), cmp.Compare(y.Time, x.Time), strings.Compare(x.Name, y.Name))
		})
	}
}

// drainShared returns the positions that are no gateway's, given their count, and releases the view.
func (v *consumersView) drainShared(count int) (list []*consumer) {
	defer v.Release()
	for _, p := range v.pool.Drain() {
		if p.text == 0 || p.bits&ofGatewayFlag != 0 {
			continue
		}
		c, extra := new(consumer), new(positionExtra)
		if p.extra() != 0 {
			v.extras.Read(p.extra(), extra)
		}
		p.unpack(c, &v.texts, extra)
		if list = append(list, c); len(list) == count {
			break
		}
	}
	return list
}

// withUnread finds the positions that have a record ahead of them, and releases the view.
func withUnread(positions []*consumer, names *names, topics *flat.View[topic]) map[*consumer]bool {
	defer topics.Release()
	slices.SortFunc(positions, func(a, b *consumer) int { return cmp.Compare(a.position, b.position) })
	open := map[string]*[]*consumer{} // those not yet found, slowest first
	var byPrefix prefixes.Map[*[]*consumer]
	for _, c := range positions {
		if open[c.prefix] == nil {
			open[c.prefix] = new([]*consumer)
			byPrefix.Put(c.prefix, open[c.prefix])
		}
		*open[c.prefix] = append(*open[c.prefix], c)
	}
	behind := map[*consumer]bool{}
	for _, t := range topics.Drain() {
		if len(behind) == len(positions) {
			break
		} else if t.name == 0 || t.empty() || t.last <= positions[0].position {
			continue
		}
		name := names.of(t.name)
		byPrefix.Each(name, func(list *[]*consumer) {
			if len(*list) == 0 || (*list)[0].position >= t.last {
				return
			}
			*list = slices.DeleteFunc(*list, func(c *consumer) bool {
				if c.position < t.last && c.scope().Covers(name) {
					behind[c] = true
					return true
				}
				return false
			})
		})
	}
	return behind
}
