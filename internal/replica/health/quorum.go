package health

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A commit waits for the replicas that sync an entry first, whether or not they keep up with applying it.
// Only the primary sees which those are.

const (
	// Ticks are at most longestPeriod apart, except at rest. The grants have slack for a usualPause anyway.
	longestPeriod, usualPause = 10 * time.Millisecond, 10 * time.Millisecond
	// A replica hesitates more than another from noticeablePause on, if its pauses are hesitantFactor times as long.
	noticeablePause, hesitantFactor = 6 * time.Millisecond, 3
	// A member of the quorum straggles when it takes straggleFactor times as long over an entry as any other, and its round trip and noticeableQueue more.
	straggleFactor = 2
)

// hesitate returns the length of the pause into which a random moment falls, on average. A longer queue does not
// lengthen it, as it does every figure that the primary can take from its entries' trips.
func (m *Monitor) hesitate(before *vsr.Outlook) time.Duration {
	late := m.elapsed - max(before.Rest, longestPeriod)
	if late <= usualPause {
		late = 0
	}
	m.pauses.add(float64(late), m.elapsed, slowly)
	m.addSquares(&m.hitches, m.outlook.Hitches-before.Hitches)
	return time.Duration(max(m.pauses, m.hitches))
}

// diskQueue likewise returns what the write to the log into which a random moment falls takes for its bytes.
// It is next to nothing while the disk has time to spare, and grows with the queue once it has none.
func (m *Monitor) diskQueue(before *vsr.Outlook) time.Duration {
	m.addSquares(&m.diskLoad, m.outlook.DiskLoad-before.DiskLoad)
	return time.Duration(m.diskLoad)
}

// addSquares takes the summed squares of the seconds of the spans that have ended in this tick.
func (m *Monitor) addSquares(length *average, squares float64) {
	squares = min(squares, longestTick.Seconds()*longestTick.Seconds())
	length.add(squares/m.elapsed.Seconds()*float64(time.Second), m.elapsed, slowly)
}

func (r *report) hesitatesMore(other *report) bool {
	return r.hesitation >= max(noticeablePause, hesitantFactor*other.hesitation)
}

// watchQuorum finds how much the replicas hesitate that commits wait for, the longest queue at their disks, and which of them straggles, or -1.
func (m *Monitor) watchQuorum() (hesitation, diskQueue time.Duration, straggler int) {
	order := make([]int, 0, vsr.MaxReplicas)
	for i := range m.replicas {
		p := &m.replicas[i]
		p.delay.add(float64(p.Awaited), m.elapsed, quickly)
		order = append(order, i)
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(m.replicas[a].delay, m.replicas[b].delay) })
	order = order[:m.quorum()]
	own := time.Duration(m.pauses) // its disk matters only if that is in the quorum
	for _, i := range order {
		if i == m.self {
			own, diskQueue = m.own.hesitation, max(diskQueue, m.own.diskQueue)
		} else {
			hesitation, diskQueue = max(hesitation, m.replicas[i].hesitation), max(diskQueue, m.replicas[i].diskQueue)
		}
	}
	straggler = order[len(order)-1]
	// A backup's delay includes the primary's link, so only another backup's is a measure for it.
	alone := straggler != m.self && len(order) == 2 && order[0] == m.self
	last, next := &m.replicas[straggler], &m.replicas[order[len(order)-2]]
	if alone || last.delay < straggleFactor*next.delay+average(last.path.least+noticeableQueue) {
		straggler = -1
	}
	return own + hesitation, diskQueue, straggler
}

// steadier reports whether a backup hesitates much less than this replica.
func (m *Monitor) steadier(i int) bool { return m.own.hesitatesMore(&m.replicas[i].report) }

// steadierBackup returns the backup to which a primary should now give way because its pauses delay writes, or -1. They need not queue for that.
func (m *Monitor) steadierBackup() int {
	heir := m.firstCandidate(m.steadier)
	m.term.hesitant.add(heir >= 0 && m.own.wait > backgroundWait/2, m.elapsed)
	if !m.term.hesitant.lasted(starvedFor+m.forbearance) || !m.trialIsDue() {
		return -1
	}
	return heir
}

// Hesitation returns, at a primary, the length of the pauses in which it and the backups that it waits for are kept from running.
func (m *Monitor) Hesitation() time.Duration { return m.quorumHesitation }

// DiskQueue returns, at a primary, how long a write takes for its bytes at the fullest disk that commits wait for.
func (m *Monitor) DiskQueue() time.Duration { return m.quorumDiskQueue }
