package test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
)

// atEdges returns the sum of a metric over the edges.
func (c *cluster) atEdges(metric string) (sum int) {
	for _, e := range c.Config.Edges {
		response, err := http.Get("http://" + e.Metrics + "/metrics")
		c.must(err)
		text, err := io.ReadAll(response.Body)
		c.must(err, response.Body.Close())
		for line := range strings.Lines(string(text)) {
			if rest, found := strings.CutPrefix(line, "harrowgate_edge_"+metric); found && strings.ContainsAny(rest[:1], " {") {
				var value int
				_, err := fmt.Sscan(rest[strings.LastIndexByte(rest, ' '):], &value)
				c.must(err)
				sum += value
			}
		}
	}
	return sum
}

func (c *cluster) awaitAtEdges(metric string, want func(int) bool) {
	c.t.Helper()
	c.eventually("the edges' "+metric+" is as it should be", func() error {
		if got := c.atEdges(metric); !want(got) {
			return fmt.Errorf("it is %d", got)
		}
		return nil
	})
}

func TestACommandComesAsItsWakeUpAndNoneGoesToAListenerThatHasClosed(t *testing.T) {
	t.Parallel()
	some, none := func(n int) bool { return n > 0 }, func(n int) bool { return n == 0 }
	for way, wake := range map[string]client.Wake{"lines": client.WakeByTCP, "leads": client.WakeByUDP} {
		t.Run(way, func(t *testing.T) {
			c := startControlRoom(t, local.Options{Replicas: 3, Edges: 1})
			gone := c.newActuator("gone")
			gone.follow(client.ConsumerConfig{Wake: wake})
			c.awaitAtEdges("leads", some)
			c.must(gone.commands.Close())
			c.awaitAtEdges(way, none)

			v := c.newActuator("valve")
			v.follow(client.ConsumerConfig{Wake: wake})
			sent := 0
			c.eventually("a command is brought", func() error { // on a slow machine, one may come before the lead or have to be collected
				sent++
				c.order(shed(fmt.Sprint("shed-", sent), "gone", "valve"))
				if v.expect(fmt.Sprint("shed-", sent)); c.atEdges("commands_brought_total") == 0 {
					v.awaitSleep()
					return fmt.Errorf("none of %d has been", sent)
				}
				return nil
			})
			_, reached, err := c.control.Cancel(c.ctx(), "shed-1")
			if c.must(err); fmt.Sprint(reached) != "map[delivered:[valve] may_have_had:[]]" {
				t.Errorf("the cancellation names %v", reached)
			}
		})
	}
}
