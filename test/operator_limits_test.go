package test

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestAReplacementThatNoNodeAnswersNamesNoHostThatTheReplicaHasLeft(t *testing.T) {
	day := startRemoval(t, smallCluster)
	night := day.byAnotherOperator()
	day.moveTo(day.Replicas[1], "--host 127.0.0.2 --timeout 50s")
	moved := day.arrivals[day.Replicas[1]]
	_, _ = moved.Process.Kill(), moved.Wait()
	day.must(day.Edges[0].Kill(), day.EachReplica((*local.Replica).Kill))
	night.operator.commandFails(argv("replace 1 --timeout 50s"), "may have moved it", "--host")
	day.must(day.Edges[0].Start())
	day.eventually("the edge tells where it is", func() error {
		out, err := night.operator.tryCommand("replace", "1", "--timeout", "50s")
		if err == nil {
			day.must(mentions(out, listOf("to 127.0.0.2")))
		}
		return err
	})
}

// The edge's binary port is at an address that the replicas do not know, as if a firewall were in their way.
func TestAnEdgeThatWasDownThroughoutFindsNewReplicasThatCannotReachIt(t *testing.T) {
	c := startRemoval(t, smallCluster)
	edge, old := c.Edges[0], c.Replicas
	settings, err := config.LoadEdge(edge.Dir)
	c.must(err, edge.Kill())
	c.resize("resize 5 --timeout 50s", "--except", edge.Name)
	c.must(local.Each(old, (*local.Replica).Kill))
	linked := func() error {
		c.eventually("the edge runs", func() error { return accepts(settings.Listen.Metrics) })
		_, metrics := c.scrape(settings.Listen.Metrics, "/metrics")
		if !regexp.MustCompile(`(?m)^harrowgate_edge_links [1-9]`).MatchString(metrics) {
			return errors.New("the edge hears from no replica")
		}
		return nil
	}
	known := settings.Listen.Binary
	settings.Listen.Binary = "127.0.0.2" + known[strings.LastIndex(known, ":"):]
	c.must(settings.Save(), edge.Start())
	shown := linked()
	for end := time.Now().Add(3 * time.Second); shown != nil && time.Now().Before(end); shown = linked() {
		time.Sleep(100 * time.Millisecond)
	}
	settings.Listen.Binary = known
	c.must(edge.Kill(), settings.Save(), edge.Start())
	c.eventually("an edge that they can reach finds them", linked)
	knownbug.Expect(t, shown)
}

func TestExportPrintsTheUnreadRecordsOfADeletedLogAndSaysThatThisIsNotAll(t *testing.T) {
	east, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget}), t.TempDir()
	load := east.billedLoad()
	east.command(argv("backup --timeout 50s --to " + to))
	east.publish(load.gateway, "busy/marked", "read-and-deleted")
	load.write(config.MinDiskBudget)
	east.publish(load.gateway, "busy/marked", "unread")
	east.agree()
	east.must(east.EachReplica((*local.Replica).Kill))
	printed, err := east.restoreFrom(to).tryCommand("export", "busy/marked", "--data", east.Replicas[0].Data, "--timeout", "50s")
	east.must(mentions(printed, listOf("unread")), mentions(fmt.Sprint(err), listOf("NOT all")))
}
