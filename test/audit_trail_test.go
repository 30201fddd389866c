package test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// auditTrail returns each record's operator and kind of change, as the command reads them.
func (c *cluster) auditTrail() (trail []string) {
	c.t.Helper()
	for line := range strings.Lines(c.command([]string{"consume", wire.AuditPrefix})) {
		var record struct {
			Operator string
			Change   map[string]any
		}
		c.must(json.Unmarshal([]byte(line), &record))
		trail = append(trail, fmt.Sprint(record.Operator, slices.Sorted(maps.Keys(record.Change))))
	}
	return slices.Compact(trail) // a request that is repeated is recorded again
}

func TestEveryOperatorsChangeIsInTheAuditTrailAndStaysThere(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	_, auditor := c.issueByCommand("auditor --role consumer --topics " + wire.AuditPrefix)
	night := c.anotherOperator("night")
	night.command(argv("limits --sessions 77"))
	c.service([]string{"consume", wire.AuditPrefix, "--credential", auditor, "--name", "idle", "--exec", "cat"}, `"sessions":77`)
	c.command(argv("credential revoke thief --allow-unknown"))
	night.command(argv("handover"))
	c.publish(c.client("other", 1), "$other", "x")
	night.command([]string{"topics", "$", "--delete", "--discard"})
	c.command(argv("status --wait --timeout 50s"))

	c.billedLoad().releaseMuch() // which an idle reader of the trail must not prevent
	c.must(c.EachReplica((*local.Replica).Kill), local.Each(c.Replicas[:2], (*local.Replica).Start))
	c.eventually("the cluster starts without the third", func() error {
		_, err := c.tryCommand(argv("start --without 2")...)
		return err
	})
	want := "[admin[command] night[configure] admin[revoke] night[handover] night[delete_topics] admin[start_without]]"
	c.eventually("the trail is whole", func() error {
		if got := fmt.Sprint(c.auditTrail()); got != want {
			return fmt.Errorf("it is %s", got)
		}
		return nil
	})
	if rest := c.service([]string{"consume", wire.AuditPrefix, "--credential", auditor, "--name", "idle", "--exec", "cat"}, "thief"); strings.Contains(rest, "sessions") {
		t.Errorf("the named reader began again:\n%s", rest)
	}
}

func TestOnlyTheClusterWritesTheAuditTrailAndOnlyARightToItReads(t *testing.T) {
	c := startCalm(t, smallCluster)
	c.command(argv("limits --sessions 77"))
	if _, err := c.client("forger", 1).Publish(c.ctx(), wire.AuditTopic, []byte("{}")); err == nil {
		t.Error("a gateway with the right to every topic wrote to the audit trail")
	}
	for _, rights := range []string{"--all-topics", "--topics $"} {
		_, file := c.issueByCommand("reader --role consumer " + rights)
		c.commandFails([]string{"consume", wire.AuditPrefix, "--credential", file}, "forbidden")
		if wider := c.command([]string{"consume", "$", "--credential", file}); wider != "" {
			t.Errorf("with %s, a wider prefix gives %q", rights, wider)
		}
	}
}

func TestAWaitingReaderGetsEachGroupsAuditRecord(t *testing.T) {
	c := startCalm(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	credential, err := client.ParseCredential(c.issue("auditor", pki.RoleConsumer, wire.AuditPrefix).PEM())
	c.must(err)
	reader, err := client.NewConsumer(client.ConsumerConfig{Edges: c.Gateways(), Credential: credential, Prefix: wire.AuditPrefix, AllGroups: true})
	c.must(err)
	defer func() { c.must(reader.Close()) }()
	for _, name := range []string{"first", "second"} {
		c.command(argv("credential revoke --allow-unknown " + name))
		for seen := 0; seen < 2; {
			batch, err := reader.Next(c.ctx())
			c.must(err)
			for _, r := range batch.Records {
				if r.Credential == pki.AdminName && strings.Contains(string(r.Payload), name) {
					seen++
				}
			}
		}
	}
}

func TestCommandsThatWorkInTheFolderAreAudited(t *testing.T) {
	w := start(t, oneSmallGroup).workbench()
	w.run("root factory; printf 'm1\\nm2\\n' >fleet")
	w.issueByCommand("reader --role consumer --all-topics")
	w.command(append(w.enrolArgs("", "factory.crt", "--all-topics"), "--list", w.path("fleet")))
	w.anotherOperator("night")
	w.command(argv("authority rotate"))
	w.commandFails(argv("authority retire"), "nothing was retired")

	w.must(w.EachReplica((*local.Replica).Kill))
	w.issueByCommand("in-outage --role consumer --all-topics")
	w.must(w.EachReplica((*local.Replica).Start))
	w.ready()
	w.eventually("the next command has delivered every record", func() error {
		w.command(argv("renew admin"))
		return mentions(w.command(listOf("consume", wire.AuditPrefix)), listOf(
			`["credential","issue","reader","--all-topics=true"`, `"names":["m1","m2"]`, `["add-operator","night"`, `["authority","rotate"`,
			`["authority","retire"`, `"outcome":"failed"`, `["credential","issue","in-outage"`, `["renew","admin"`))
	})
}
