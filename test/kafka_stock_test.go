package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
)

var buildKafkaClients = sync.OnceValues(func() (string, error) {
	binary, _ := filepath.Abs("../bin/test/kafkaclients")
	if out, err := exec.Command("go", "build", "-C", "kafkaclients", "-buildvcs=false", "-o", binary).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the Kafka clients: %w\n%s", err, out)
	}
	return binary, nil
})

// A stockConsumer is a consumer group of one stock client, with its default settings. Each has a credential of its own name.
type stockConsumer struct {
	*cluster
	name    string
	missing error // why it cannot be run
	command func(servers, credential string) []string
	outputs []string    // one file for each member so far
	members []*exec.Cmd // that are running
}

func kcat(servers, pem string, args ...string) []string {
	return append([]string{
		"kcat", "-b", servers, "-X", "security.protocol=ssl", "-X", "ssl.ca.location=" + pem, "-X", "ssl.certificate.location=" + pem, "-X", "ssl.key.location=" + pem,
	}, args...)
}

// goConsumer returns one of the clients in the folder kafkaclients.
func (c *cluster) goConsumer(name string) *stockConsumer {
	binary, err := buildKafkaClients()
	c.must(err)
	return &stockConsumer{cluster: c, name: name, command: func(servers, pem string) []string { return []string{binary, name, servers, pem, name, "meters"} }}
}

// stockConsumers returns those that are installed.
func stockConsumers(c *cluster) []*stockConsumer {
	all := []*stockConsumer{c.goConsumer("franz-go"), c.goConsumer("sarama"), c.goConsumer("kafka-go"), {
		cluster: c, name: "kcat", missing: exec.Command("kcat", "-V").Run(),
		command: func(servers, pem string) []string {
			return kcat(servers, pem, "-u", "-E", "-f", `%p %o %k %s %h\n`, "-G", "kcat", "meters")
		},
	}, {
		cluster: c, name: "kafkajs", missing: exec.Command("node", "-e", "require('kafkajs')").Run(),
		command: func(servers, pem string) []string {
			return []string{"node", "kafkaclients/kafkajs.js", servers, pem, "kafkajs", "meters"}
		},
	}}
	return slices.DeleteFunc(all, func(s *stockConsumer) bool {
		if s.missing != nil {
			c.t.(*testing.T).Run(s.name, func(t *testing.T) { t.Skipf("%s is not installed: %v", s.name, s.missing) })
		}
		return s.missing != nil
	})
}

// stop has the members leave their group, and waits until they have ended.
func (s *stockConsumer) stop() error {
	for _, member := range s.members {
		if err := errors.Join(member.Process.Signal(os.Interrupt), member.Wait()); err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
	}
	s.members = nil
	return nil
}

// addMember starts one, which runs until the test ends.
func (s *stockConsumer) addMember() {
	args := s.command(strings.Join(s.Config.KafkaAddresses(), ","), s.readerFile(s.name))
	cmd, path := exec.CommandContext(s.t.Context(), args[0], args[1:]...), filepath.Join(s.t.TempDir(), "records")
	records, err := os.Create(path)
	s.must(err)
	log, err := os.Create(path + ".log")
	s.must(err)
	cmd.Stdout, cmd.Stderr, s.outputs = records, log, append(s.outputs, path)
	s.must(cmd.Start(), records.Close(), log.Close())
	s.members = append(s.members, cmd)
	s.t.Cleanup(func() {
		if _ = cmd.Wait(); s.t.Failed() {
			text := fileText(log.Name())
			s.t.Logf("a member of %s ended its log with:\n%s", s.name, text[max(0, len(text)-3000):])
		}
	})
}

// audit fails the test if the group has had a record that was not acknowledged. It returns an error if it lacks one that was.
func (s *stockConsumer) audit(acknowledged map[string]bool) error {
	had := map[string]bool{}
	for _, output := range s.outputs {
		for line := range strings.Lines(fileText(output)) {
			if line, whole := strings.CutSuffix(line, "\n"); whole && !acknowledged[line] {
				s.t.Fatalf("%s got a record that no gateway wrote: %s", s.name, line)
			} else if whole {
				had[line] = true
			}
		}
	}
	if len(had) < len(acknowledged) {
		return fmt.Errorf("%s has %d of %d records", s.name, len(had), len(acknowledged))
	}
	return nil
}

// checkCommitted returns an error unless the group's positions have passed each partition's last record.
func (s *stockConsumer) checkCommitted(last [][]uint64) error {
	for group, commits := range last {
		positions, err := s.Groups[group].ConsumersOf(s.ctx(), s.name+"@meters", "")
		if err != nil || len(positions) != len(commits) {
			return errors.Join(err, fmt.Errorf("%s has %d positions in group %d", s.name, len(positions), group))
		}
		for share, p := range positions {
			if p.Position < commits[share] {
				return fmt.Errorf("%s has yet to commit share %d of group %d", s.name, share, group)
			}
		}
	}
	return nil
}

func TestStockKafkaClientsGetEveryRecordThroughKills(t *testing.T) {
	slow.Skip(t)
	const groups, shares = 2, 3
	c := start(t, local.Options{Groups: groups, Replicas: 3})
	c.addKafkaTopic(shares)
	consumers := stockConsumers(c)

	var mu sync.Mutex
	var unacknowledged sync.WaitGroup
	acknowledged, last, tag := map[string]bool{}, [][]uint64{make([]uint64, shares), make([]uint64, shares)}, uint64(0)
	meters := map[string]*client.Client{}
	write := func() {
		for partition := range groups*shares - 1 { // the last gets no records
			group, share := partition/shares, partition%shares
			name := nameInShare(wire.Share{Index: uint16(share), Count: shares}, fmt.Sprint(wire.GroupSuffix, group))
			if meters[name] == nil {
				meters[name] = c.client(name, 16)
			}
			for range 50 {
				tag++
				unacknowledged.Add(1)
				w := client.Write{Topic: "meters/" + name, Payload: fmt.Append(nil, "kWh", tag), Tag: tag, Headers: []client.Header{{Name: "topic", Value: []byte("own")}}}
				c.must(meters[name].PublishAsync(c.ctx(), w, func(result client.Result, err error) {
					defer unacknowledged.Done()
					mu.Lock()
					defer mu.Unlock()
					if last[group][share] = result.Commit; err != nil {
						t.Error(err)
					}
					acknowledged[fmt.Sprintf("%d %d %s %s topic=%s,tag=%d,header.topic=own", partition, result.Commit, name, w.Payload, w.Topic, w.Tag)] = true
				}))
			}
		}
	}
	await := func(what string, check func(*stockConsumer) error) {
		t.Helper()
		for _, meter := range meters {
			c.must(meter.Flush(c.ctx()))
		}
		unacknowledged.Wait()
		for _, s := range consumers {
			began := time.Now()
			c.eventually(what, func() error { return check(s) })
			t.Logf("%s: waited %v for %s", what, time.Since(began).Round(time.Millisecond), s.name)
		}
	}
	audit := func(s *stockConsumer) error { return s.audit(acknowledged) }

	write() // most clients begin at the end by default, unless their group has an offset
	await("each group has a member", func(s *stockConsumer) error { s.addMember(); return nil })
	await("the records from before the groups are read", audit)
	write()
	primary, _ := c.roles()
	c.must(primary.Kill())
	await("the records are read from a new primary", audit)
	c.must(primary.Start())
	await("each group has another member", func(s *stockConsumer) error { s.addMember(); return nil })
	for _, edge := range c.Edges { // one of them is each group's coordinator
		write()
		c.must(edge.Kill())
		write()
		await("the records are read without "+edge.Name, audit)
		c.must(edge.Start())
		c.kafkaPeer("witness").awaitTopic(0, groups*shares)
	}
	// A member of kafka-go that rejoins sends a commit from before, which may go back. Only a new member resumes there.
	kafkaGo := consumers[slices.IndexFunc(consumers, func(s *stockConsumer) bool { return s.name == "kafka-go" })]
	c.must(kafkaGo.stop())
	kafkaGo.addMember()
	await("the records are committed", func(s *stockConsumer) error { return errors.Join(audit(s), s.checkCommitted(last)) })
}

// librdkafka doubles its fetch size whenever it takes a response for part of a large record, and fails once that passes 1 GiB.
func TestKcatTakesNoResponseOfAnIdlePartitionForALargeRecord(t *testing.T) {
	if err := exec.Command("kcat", "-V").Run(); err != nil {
		t.Skipf("kcat is not installed: %v", err)
	}
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	args := kcat(c.Config.KafkaAddresses()[0], c.readerFile("kcat"), argv("-C -t meters -o 0 -e -E -d fetch")...)
	out, err := exec.CommandContext(c.ctx(), args[0], args[1:]...).CombinedOutput()
	if log := string(out); err != nil || !strings.Contains(log, "Enqueue 0 message(s)") || strings.Contains(log, "Increasing max fetch bytes") {
		t.Fatalf("%v\n%s", err, log)
	}
}
