package sim

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// slowAfter is how long a server takes to see that its disk is slow.
	slowAfter = time.Second
	// slowStartLimit is how long all other replicas may be sound and running, with no primary, while one disk crawls.
	slowStartLimit = 3 * time.Second
	// longestCrawl bounds a crawl after the faults have ended, since other damage may need that disk.
	longestCrawl = 10 * time.Second
)

// A crawl is a disk whose reads all but never end. It counts as a bad disk.
type crawl struct {
	opens   bool     // the folder opens, and only the replay of the log crawls
	opening *process // a start that has yet to see that the disk is slow
	held    []func() // the running node's reads
}

// crawlAfterPowerCut makes one disk crawl, and requires that the others elect a primary meanwhile. It may last until they have, after the faults.
func (w *World) crawlAfterPowerCut() {
	m := w.victim()
	if m.following != nil || !w.condemn(m) {
		return
	}
	w.count("crawling disk", 1)
	m.crash(true)
	end := m.beginCrawl(w.chance(0.5))
	w.crashAll()
	if w.chance(0.5) {
		w.self.after(slowAfter+w.while(), end)
	}
	c, faulty, disturbed := m.crawl, w.now, w.now
	var watch func()
	watch = func() {
		if !w.healed {
			faulty = w.now
		}
		if !w.healed || slices.ContainsFunc(w.machines, func(other *machine) bool { return other != m && !other.isSound() }) {
			disturbed = w.now
		}
		switch {
		case m.crawl != c:
		case w.healed && w.primary() != nil, w.now-faulty > longestCrawl:
			end()
		case w.now-disturbed > slowStartLimit:
			w.failf("the slow disk of replica %d has kept the others from a cold start for %v", m.index, w.now-disturbed)
		default:
			w.self.after(100*ms, watch)
		}
	}
	watch()
}

// isSound reports whether nothing keeps the machine from its part in a cold start.
func (m *machine) isSound() bool {
	return !m.dead && !m.paused && !m.bad && !m.onCopy && !m.miscounts && max(m.stalledTil, m.slowTil) < m.w.now
}

// beginCrawl slows the disk of a machine that is down, and returns what ends that.
func (m *machine) beginCrawl(opens bool) (end func()) {
	m.w.logf("the disk of replica %d crawls; its folder opens: %v", m.index, opens)
	c := &crawl{opens: opens}
	m.crawl, m.bad, m.failing = c, true, true
	return func() {
		if m.crawl != c {
			return
		}
		m.w.logf("the disk of replica %d is quick again", m.index)
		m.crawl, m.failing = nil, false
		for _, read := range c.held {
			read()
		}
		if m.standsIn() || c.opening != nil {
			m.crash(false)
			m.start()
		}
	}
}

// startStandIn is start for a machine that cannot open its folder.
func (m *machine) startStandIn() {
	c := m.crawl
	if c.opening != nil {
		return
	}
	c.opening = m.w.spawn()
	c.opening.after(slowAfter, func() {
		if m.crawl != c {
			return
		}
		c.opening = nil
		m.begin()
		disk, found, err := store.OpenBlank()
		if err != nil {
			m.w.failf("a blank disk: %v", err)
		}
		m.w.logf("a stand-in starts for replica %d", m.index)
		m.w.count("stand-in", 1)
		config := replica.Config{Config: m.w.plan.VSR, Limits: m.w.plan.Limits, DiskBudget: m.w.plan.DiskBudget, Format: m.format, Wall: m.wall}
		config.Index, config.Replicas, config.Lineup, config.StandIn = m.index, m.size(), m.lineupNumber(), true
		m.disk, m.savedView, m.node = nil, 0, replica.New(config, m, disk, found)
		m.serveMovers(disk)
		m.every(20*ms, m.node.Tick)
	})
}

func (m *machine) standsIn() bool { return !m.dead && m.disk == nil }

// interrupt ends the process that is waiting for the disk.
func (c *crawl) interrupt() {
	if c != nil && c.opening != nil {
		c.opening.dead, c.opening = true, nil
	}
}

// holdsBack reports whether a job waits for the end of the crawl, or never runs since it is a stand-in's.
func (m *machine) holdsBack(lane vsr.Lane, work, done func()) bool {
	if m.crawl == nil || m.standsIn() || lane != vsr.LaneRead {
		return m.standsIn()
	}
	run := m.process
	m.crawl.held = append(m.crawl.held, func() { run.after(0, func() { m.Run(lane, work, done) }) })
	return true
}

// readSlowly returns a job of the read lane that takes the disk for as long as its bytes need. The log's writes wait meanwhile.
func (m *machine) readSlowly(work, done func()) (slowWork, slowDone func()) {
	var took time.Duration
	return func() {
		before := m.reads.bytes
		work()
		took = time.Duration(m.reads.bytes-before) * time.Second / time.Duration(m.readRate)
		m.stalledTil = max(m.stalledTil, m.w.now) + took
	}, func() { m.after(took, done) }
}
