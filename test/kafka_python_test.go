package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// pinned is a request that keeps its version.
type pinned struct{ kmsg.Request }

func (pinned) SetVersion(int16) {}

// pythonAtALoss returns what a new client would get that seeks over a loss, in a topic with so many partitions.
// The client fetches as kafka-python does, until it has the record beyond the loss.
func pythonAtALoss(t *testing.T, shares uint16) (reader *kafkaPeer, isTold func(job *kafkaPeer, version int16) bool) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(int(shares))
	meter, reader := c.client(nameInShare(wire.Share{Count: shares}, ""), 1), c.kafkaPeer("billing").awaitTopic(0, int(shares))
	offset := reader.committed("billing", 0)
	c.publish(meter, "meters/lost", "a")
	c.publish(meter, "meters/kept", "b")
	c.command(argv("topics meters/lost --delete --discard"))
	return reader, func(job *kafkaPeer, version int16) (told bool) {
		m, counted := &kmsg.FetchRequest{Version: version, ReplicaID: -1, MaxBytes: 1 << 20, MinBytes: 1, MaxWaitMillis: 10}, c.countedLosses()
		m.Topics = []kmsg.FetchRequestTopic{{Topic: "meters", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: offset, LogStartOffset: -1, PartitionMaxBytes: 1 << 20}}}}
		c.eventually("it has a record", func() error {
			r, code := askKafka(job, pinned{m}, func(r *kmsg.FetchResponse) kafka.Code { return r.Topics[0].Partitions[0].ErrorCode })
			if told = told || code != 0; len(r.Topics[0].Partitions[0].RecordBatches) == 0 {
				return errors.New("it has none")
			}
			return nil
		})
		job.expect("the losses that the edge has counted", c.countedLosses(), counted+1)
		return told
	}
}

// pythonsFetchVersion asks for the versions on a connection of its own, as kafka-python does. Before 2.1.3 that gives no release.
func (p *kafkaPeer) pythonsFetchVersion(release string) int16 {
	defer p.nextEdge()
	m := &kmsg.ApiVersionsRequest{Version: 2 + int16(wire.Flag(release != "", 1)), ClientSoftwareName: "kafka-python", ClientSoftwareVersion: release}
	r, _ := askKafka(p, pinned{m}, func(r *kmsg.ApiVersionsResponse) kafka.Code { return r.ErrorCode })
	return min(10, r.ApiKeys[slices.IndexFunc(r.ApiKeys, func(v kmsg.ApiVersionsResponseApiKey) bool { return v.ApiKey == kmsg.Fetch.Int16() })].MaxVersion)
}

func TestKafkaPythonGetsTheErrorAtALossOnlyIfItDropsNoRecordsThere(t *testing.T) {
	reader, isTold := pythonAtALoss(t, 2)
	for release, want := range map[string]bool{"": false, "2.1.5": false, "2.2.0": true, "2.10.1": true} {
		job := reader.sibling("job" + release)
		job.expect("whether it is told with its own id, in release "+release, isTold(job, job.pythonsFetchVersion(release)), want)
	}
	for id, want := range map[string]bool{"kafka-python-2.1.5": false, "kafka-python-2.3.0": true} {
		reader.expect("whether it is told with api_version set, as "+id, isTold(reader.sibling(id), 10), want)
	}
	reader.expect("whether 2.0 is told", isTold(reader.sibling("old"), 4), false)
	other := reader.sibling("aiokafka")
	askKafka(other, pinned{new(kmsg.ApiVersionsRequest)}, func(r *kmsg.ApiVersionsResponse) kafka.Code { return r.ErrorCode })
	reader.expect("whether another client with that version of Fetch is told", isTold(other, 4), true)
}

func TestAnOldKafkaPythonThatCanReadOnlyOnePartitionIsToldOfALoss(t *testing.T) {
	reader, isTold := pythonAtALoss(t, 1)
	reader.expect("whether it is told", isTold(reader.sibling("job"), 4), true)
}

func TestANewKafkaPythonIsMovedOnInAPartitionWithoutRecords(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(2)
	reader := c.kafkaPeer("billing").awaitTopic(0, 2)
	offset := reader.committed("billing", 0)
	c.publish(c.client(nameInShare(wire.Share{Index: 1, Count: 2}, ""), 1), "meters/other", "a")
	for id, version := range map[string]int16{"job": reader.pythonsFetchVersion("2.3.0"), "kafka-python-2.3.0": 10} {
		job, m := reader.sibling(id), &kmsg.FetchRequest{Version: version, ReplicaID: -1, MaxBytes: 1 << 20, MinBytes: 1, MaxWaitMillis: 10}
		m.Topics = []kmsg.FetchRequestTopic{{Topic: "meters", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: offset, LogStartOffset: -1, PartitionMaxBytes: 1 << 20}}}}
		c.eventually(id+" has an empty batch", func() error {
			r, _ := askKafka(job, pinned{m}, func(r *kmsg.FetchResponse) kafka.Code { return r.Topics[0].Partitions[0].ErrorCode })
			if len(r.Topics[0].Partitions[0].RecordBatches) == 0 {
				return errors.New("it has none")
			}
			return nil
		})
	}
}

// kafka-python closes a connection on which anything arrives unasked, and at its coordinator it may then never get to ask.
func TestAKafkaConnectionGetsNoSessionTicket(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	config := p.credential.ClientTLS(pki.RoleEdge)
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	conn, err := tls.Dial("tcp", c.Config.KafkaAddresses()[0], config)
	c.must(err)
	p.conn = conn
	_, err = p.exchange(new(kmsg.ListGroupsRequest))
	c.must(err)
	_, sent := config.ClientSessionCache.Get(config.ServerName)
	p.expect("whether the edge has sent one", sent, false)
}

func TestAKafkaMemberCanJoinInTheVersionsThatAiokafkaSends(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	join := &kmsg.JoinGroupRequest{Version: 5, Group: "billing", SessionTimeoutMillis: 600_000, ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}}
	joined, code := askKafka(p, pinned{join}, func(r *kmsg.JoinGroupResponse) kafka.Code { return r.ErrorCode })
	p.expect("the code of the join", code, 0)
	_, err := p.exchange(pinned{&kmsg.SyncGroupRequest{Version: 3, Group: "billing", Generation: joined.Generation, MemberID: joined.MemberID}})
	p.must(err)
	join.InstanceID = new("static")
	_, err = p.exchange(pinned{join})
	p.expect("whether a static member is answered", err == nil, false)
}

// Each interpreter in the list has one release of kafka-python or of aiokafka.
func TestPythonsKafkaClientsThatSeekOverALossSkipNothing(t *testing.T) {
	pythons := filepath.SplitList(os.Getenv("HARROWGATE_KAFKA_PYTHONS"))
	if len(pythons) == 0 {
		t.Skip("HARROWGATE_KAFKA_PYTHONS lists no interpreter; .ci/run installs some")
	}
	const shares, backlog = 4, 2100 // so that the error comes while several polls hand out an earlier response
	c := startCalm(t, local.Options{Replicas: 3, Edges: 2})
	c.addKafkaTopic(shares)
	offset := c.kafkaPeer("holder").awaitTopic(0, shares).committed("holder", 0)
	var mu sync.Mutex
	var writes sync.WaitGroup
	remaining := map[string]bool{}
	for share := range uint16(shares) {
		name := nameInShare(wire.Share{Index: share, Count: shares}, "")
		meter := c.client(name, 16)
		for i := range backlog + 1 {
			if i == backlog {
				c.publish(meter, "meters/faulty", "lost")
			}
			writes.Add(1)
			c.must(meter.PublishAsync(c.ctx(), client.Write{Topic: "meters/1", Payload: []byte("kWh")}, func(result client.Result, err error) {
				defer writes.Done()
				mu.Lock()
				defer mu.Unlock()
				if remaining[fmt.Sprintf("%d %d %s kWh topic=meters/1", share, result.Commit, name)] = true; err != nil {
					t.Error(err)
				}
			}))
		}
	}
	writes.Wait()
	c.command(argv("topics meters/faulty --delete --discard"))
	for _, python := range pythons {
		ran := false
		for _, library := range []string{"kafka", "aiokafka"} {
			release, err := exec.Command(python, "-c", fmt.Sprintf("print(__import__(%q).__version__, end='')", library)).Output()
			if err != nil {
				continue
			}
			s := &stockConsumer{cluster: c, name: library + "-" + string(release)}
			s.command = func(servers, pem string) []string {
				return []string{python, "kafkaclients/python.py", library, servers, pem, s.name, "meters", fmt.Sprint(offset)}
			}
			s.addMember()
			c.eventually("it has all that remain", func() error { return s.audit(remaining) })
			if told := strings.Contains(fileText(s.outputs[0]+".log"), "CorruptRecord"); !told && (library == "aiokafka" || string(release) >= "2.2") {
				t.Errorf("%s was not told of the loss", s.name)
			}
			t.Log(s.name, "has all that remain")
			ran = true
		}
		if !ran {
			t.Errorf("%s can import neither library", python)
		}
	}
}

// Under an id of its own, an old release asks just as kafka-go does, which is given 0.
func TestKafkaPythonGetsTheTrueEarliestOffset(t *testing.T) {
	const program = `import ssl, sys, kafka
servers, pem = sys.argv[1:]
tls = ssl.create_default_context(cafile=pem)
tls.load_cert_chain(pem)
consumer = kafka.KafkaConsumer(bootstrap_servers=servers, security_protocol="SSL", ssl_context=tls, client_id="job", api_version=(0, 11))
print(*consumer.beginning_offsets([kafka.TopicPartition("meters", 0)]).values())`
	pythons := slices.DeleteFunc(filepath.SplitList(os.Getenv("HARROWGATE_KAFKA_PYTHONS")), func(path string) bool { return !strings.Contains(path, "kafka-python") })
	if len(pythons) == 0 {
		t.Skip("HARROWGATE_KAFKA_PYTHONS lists no kafka-python; .ci/run installs some")
	}
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	c.publish(c.client("meter", 1), "meters/1", "first")
	earliest := c.kafkaPeer("job").awaitTopic(0, 1).offsetAt(0, kafkaEarliest)
	for _, python := range pythons {
		c.startStock(python, "-c", program, c.Config.KafkaAddresses()[0], c.readerFile("job")).expect(fmt.Sprint(earliest))
	}
}
