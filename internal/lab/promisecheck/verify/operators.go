package verify

import (
	"slices"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

func (c *checker) checkCommands() {
	for _, command := range c.Commands {
		if command.Name != history.Publish {
			rule := map[string]Rule{history.Revoke: KnownName, history.Wait: Sound}[command.Name]
			c.require(rule, !command.OK, "%s succeeded at %v, despite %s", command.Name, command.At, command.Obstacle)
			continue
		}
		if !command.OK {
			c.Seen["publish killed or failed"]++
			continue
		}
		for _, w := range command.Writes {
			r := c.byID[w.ID]
			c.require(Published, r.Topic == w.Topic, "publish succeeded at %v with %s for %s, and the log has %+v", command.At, w.ID, w.Topic, r)
		}
	}
}

func (c *checker) checkLateCommands() {
	var highest uint64
	for _, s := range c.Settings {
		c.require(NotLate, s.Shown >= highest, "at %v a limit was %d, after %d", s.At, s.Shown, highest)
		highest = max(highest, s.Shown)
	}
	for _, p := range c.Reopenings {
		c.Seen["position reopened"]++
		c.require(NotLate, p.Result == "ok", "%+v", p)
	}
}

func (c *checker) checkDiscards() {
	for _, d := range c.Discards {
		for replica, read := range d.Read {
			c.require(Discarded, slices.Equal(read, d.After), "replica %d has %q of %s; %q came before the discard, and %q after", replica, read, d.Prefix, d.Before, d.After)
		}
		for _, g := range d.Glimpses {
			c.require(Hidden, len(g.IDs) == 0, "%s was given %q at %v, after %s was discarded", g.Reader, g.IDs, g.Asked, d.Prefix)
		}
	}
}
