package test

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A kafkaPeer makes single requests about the topic "meters", and repeats them when a Kafka client would.
type kafkaPeer struct {
	*cluster
	credential *pki.Credential
	id         string // its client id
	edge       int
	conn       net.Conn
}

func (c *cluster) kafkaPeer(name string, topics ...string) *kafkaPeer {
	p := &kafkaPeer{cluster: c, credential: c.issue(name, pki.RoleConsumer, topics...)}
	c.t.Cleanup(p.nextEdge)
	return p
}

// sibling returns a peer with the same credential, and another client id.
func (p *kafkaPeer) sibling(id string) *kafkaPeer {
	other := &kafkaPeer{cluster: p.cluster, credential: p.credential, id: id}
	p.t.Cleanup(other.nextEdge)
	return other
}

func (c *cluster) addKafkaTopic(shares int) {
	c.output(argv(fmt.Sprint("kafka add meters --timeout 50s --prefix meters/ --shares ", shares)), c.Config.KafkaAddresses()[0])
}

func (p *kafkaPeer) nextEdge() {
	if p.conn != nil {
		_ = p.conn.Close()
	}
	p.conn, p.edge = nil, (p.edge+1)%len(p.Config.Edges)
}

// exchange sends a request in the newest version that edges have.
func (p *kafkaPeer) exchange(m kmsg.Request) (kmsg.Response, error) {
	if p.conn == nil {
		conn, err := tls.Dial("tcp", p.Config.KafkaAddresses()[p.edge], p.credential.ClientTLS(pki.RoleEdge))
		if err != nil {
			return nil, err
		}
		p.conn = conn
	}
	m.SetVersion(kafka.Versions[slices.IndexFunc(kafka.Versions, func(v kmsg.ApiVersionsResponseApiKey) bool { return v.ApiKey == m.Key() })].MaxVersion)
	_ = p.conn.SetDeadline(time.Now().Add(localtest.Patience))
	var size uint32
	_, err := p.conn.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(p.id)).AppendRequest(nil, m, 1))
	if err = errors.Join(err, binary.Read(p.conn, binary.BigEndian, &size)); err != nil {
		return nil, err
	}
	frame, r := make([]byte, size), m.ResponseKind()
	_, err = io.ReadFull(p.conn, frame)
	return r, errors.Join(err, r.ReadFrom(frame[4+wire.Flag(r.IsFlexible() && m.Key() != kmsg.ApiVersions.Int16(), 1):]))
}

var kafkaRetries = []kafka.Code{kafka.NotCoordinator, kafka.CoordinatorLoadInProgress, kafka.LeaderNotAvailable, kafka.NotLeaderOrFollower}

func askKafka[R kmsg.Response](p *kafkaPeer, m kmsg.Request, codeOf func(R) kafka.Code) (r R, code kafka.Code) {
	p.t.Helper()
	p.eventually(kmsg.NameForKey(m.Key())+" is answered", func() error {
		response, err := p.exchange(m)
		if err == nil {
			r = response.(R)
			if code = codeOf(r); slices.Contains(kafkaRetries, code) {
				err = fmt.Errorf("error code %d", code)
			}
		}
		if err != nil {
			p.nextEdge()
		}
		return err
	})
	return r, code
}

func (p *kafkaPeer) expect(what string, got, want any) {
	p.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		p.t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

// awaitTopic waits until every edge gives the topic this code and so many partitions.
func (p *kafkaPeer) awaitTopic(want kafka.Code, partitions int) *kafkaPeer {
	p.t.Helper()
	for range p.Edges {
		p.eventually("the topic is as expected", func() error {
			m := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("meters")}}}
			r, code := askKafka(p, m, func(r *kmsg.MetadataResponse) kafka.Code { return r.Topics[0].ErrorCode })
			if code != want || len(r.Topics[0].Partitions) != partitions || len(r.Brokers) != len(p.Edges) {
				return fmt.Errorf("the metadata is %+v", r)
			}
			return nil
		})
		p.nextEdge()
	}
	return p
}

const kafkaLatest, kafkaEarliest = -1, -2

func (p *kafkaPeer) offsetAt(partition int32, when int64) int64 {
	p.t.Helper()
	m := &kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{{Topic: "meters", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: partition, Timestamp: when}}}}}
	r, code := askKafka(p, m, func(r *kmsg.ListOffsetsResponse) kafka.Code { return r.Topics[0].Partitions[0].ErrorCode })
	p.expect("the code of ListOffsets", code, 0)
	return r.Topics[0].Partitions[0].Offset
}

func (p *kafkaPeer) tryCommitted(group string, partition int32) (int64, kafka.Code) {
	p.t.Helper()
	m := &kmsg.OffsetFetchRequest{Group: group, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "meters", Partitions: []int32{partition}}}}
	r, code := askKafka(p, m, func(r *kmsg.OffsetFetchResponse) kafka.Code { return r.Topics[0].Partitions[0].ErrorCode })
	return r.Topics[0].Partitions[0].Offset, code
}

func (p *kafkaPeer) committed(group string, partition int32) int64 {
	p.t.Helper()
	offset, code := p.tryCommitted(group, partition)
	p.expect("the code of OffsetFetch", code, 0)
	return offset
}

func (p *kafkaPeer) commit(group string, partition int32, offset int64) kafka.Code {
	p.t.Helper()
	m := &kmsg.OffsetCommitRequest{Group: group, Generation: -1}
	m.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: "meters", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: partition, Offset: offset}}}}
	_, code := askKafka(p, m, func(r *kmsg.OffsetCommitResponse) kafka.Code { return r.Topics[0].Partitions[0].ErrorCode })
	return code
}

// A kafkaRead is what some fetches of one partition have given.
type kafkaRead struct {
	values    []string
	times     []int64
	offsets   []int64
	next, end int64
	code      kafka.Code
}

func (p *kafkaPeer) fetch(partition int32, read *kafkaRead, maxBytes int32) {
	p.t.Helper()
	m := &kmsg.FetchRequest{ReplicaID: -1, SessionEpoch: -1, MaxBytes: maxBytes, MinBytes: 1, MaxWaitMillis: 10}
	m.Topics = []kmsg.FetchRequestTopic{{Topic: "meters", Partitions: []kmsg.FetchRequestTopicPartition{{Partition: partition, FetchOffset: read.next, PartitionMaxBytes: maxBytes}}}}
	r, code := askKafka(p, m, func(r *kmsg.FetchResponse) kafka.Code { return r.Topics[0].Partitions[0].ErrorCode })
	read.code, read.end = code, r.Topics[0].Partitions[0].HighWatermark
	for data := r.Topics[0].Partitions[0].RecordBatches; len(data) > 0; {
		var batch kmsg.RecordBatch
		p.must(batch.ReadFrom(data))
		data, read.next = data[12+batch.Length:], batch.FirstOffset+int64(batch.LastOffsetDelta)+1
		for records := batch.Records; len(records) > 0; {
			var record kmsg.Record
			length, size := binary.Varint(records)
			p.must(record.ReadFrom(records))
			records = records[size+int(length):]
			read.values, read.times = append(read.values, string(record.Value)), append(read.times, batch.FirstTimestamp+record.TimestampDelta64)
			read.offsets = append(read.offsets, batch.FirstOffset+int64(record.OffsetDelta))
		}
	}
}

// read fetches until the end of a partition, or an error.
func (p *kafkaPeer) read(partition int32, offset int64) kafkaRead {
	p.t.Helper()
	read, ctx := kafkaRead{next: offset, end: -1}, p.ctx()
	for read.code == 0 && read.next != read.end {
		p.must(ctx.Err())
		p.fetch(partition, &read, 1<<20)
	}
	return read
}

// readSome fetches until it has a record.
func (p *kafkaPeer) readSome(partition int32, offset int64, maxBytes int32) kafkaRead {
	p.t.Helper()
	read, ctx := kafkaRead{next: offset}, p.ctx()
	for read.code == 0 && len(read.values) == 0 {
		p.must(ctx.Err())
		p.fetch(partition, &read, maxBytes)
	}
	return read
}

// nameInShare returns the name of a gateway whose records are in a share.
func nameInShare(share wire.Share, suffix string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("meter-", i, suffix); share.Has([]byte(name)) {
			return name
		}
	}
}

func TestAKafkaGroupCommitsOnlyWhatHasBeenFetched(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	c.addKafkaTopic(2)
	meter, p := c.client(nameInShare(wire.Share{Count: 2}, ""), 16), c.kafkaPeer("billing").awaitTopic(0, 2)
	var offsets []int64
	for _, value := range []string{"a", "b", "c"} {
		offsets = append(offsets, int64(c.publish(meter, "meters/1", value).Commit))
	}
	oldest, end := p.committed("billing", 0), p.offsetAt(0, kafkaLatest)
	p.expect("a commit at the end", p.commit("billing", 0, end), kafka.PolicyViolation)
	p.expect("a commit at the end of an empty partition", p.commit("billing", 1, end), 0)
	p.expect("a commit beyond the end", p.commit("billing", 1, 2*end), kafka.OffsetOutOfRange)
	p.expect("a fetch beyond the end", p.read(0, 2*end).code, kafka.OffsetOutOfRange)
	c.publish(meter, "meters/1", "d")
	jumped := p.read(0, end)
	p.expect("the records after the end", jumped.values, "[d]")
	p.expect("a commit after those", p.commit("billing", 0, jumped.next), kafka.PolicyViolation)

	first := p.readSome(0, oldest, 1)
	p.expect("a fetch of one byte", first.values, "[a]")
	primary, _ := c.roles()
	c.must(local.Each(c.Edges, (*local.Node).Kill), primary.Kill(), local.Each(c.Edges, (*local.Node).Start))
	p.expect("a commit past the record that was not fetched", p.commit("billing", 0, offsets[1]+1), kafka.PolicyViolation)
	p.expect("the offset after the refusals", p.committed("billing", 0), oldest)
	p.expect("a commit of what a dead edge served", p.commit("billing", 0, first.next), 0)
	p.expect("the rest", p.read(0, p.committed("billing", 0)).values, "[b c d]")
	p.expect("the commit that was refused", p.commit("billing", 0, jumped.next), 0)

	p.expect("a commit that goes back", p.commit("billing", 0, offsets[2]), 0)
	p.expect("the records from there", p.read(0, p.committed("billing", 0)).values, "[c d]")
	p.expect("a commit of the earliest offset, by its name", p.commit("billing", 0, kafkaEarliest), 0)
	p.expect("the records from there", p.read(0, p.committed("billing", 0)).values, "[a b c d]")
	p.expect("the first commit of a client that had named no group", p.commit("stream", 0, jumped.next), 0)
	p.expect("the first offset of a later group", p.committed("later", 0), oldest)
	p.expect("its commit at the end", p.commit("later", 0, jumped.next), kafka.PolicyViolation)
}

// The first member never joins again, so the second one's join is never answered.
func TestAKafkaClientThatGoesAwayWhileItJoinsIsNoMember(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	p := c.kafkaPeer("billing").awaitTopic(0, 1)
	join := &kmsg.JoinGroupRequest{Group: "billing", SessionTimeoutMillis: 600_000, ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}}
	askKafka(p, join, func(r *kmsg.JoinGroupResponse) kafka.Code { return r.ErrorCode })
	awaitMembers := func(want int) {
		t.Helper()
		c.eventually(fmt.Sprint("the group's members number ", want), func() error {
			r, _ := askKafka(p, &kmsg.DescribeGroupsRequest{Groups: []string{"billing"}}, func(r *kmsg.DescribeGroupsResponse) kafka.Code { return r.Groups[0].ErrorCode })
			if got := len(r.Groups[0].Members); got != want {
				return fmt.Errorf("it has %d", got)
			}
			return nil
		})
	}
	second := p.sibling("second")
	second.offsetAt(0, kafkaLatest) // which connects
	_, err := second.conn.Write(new(kmsg.RequestFormatter).AppendRequest(nil, join, 1))
	c.must(err)
	awaitMembers(2)
	second.nextEdge()
	awaitMembers(1)
}

func TestKafkaTopicsAndRights(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	p := c.kafkaPeer("billing", "meters/").awaitTopic(kafka.UnknownTopicOrPartition, 0)
	c.addKafkaTopic(1)
	c.addKafkaTopic(1)
	for line, word := range map[string]string{
		"add meters --prefix meters/": "exists", "add a/b --prefix m": "letters", "add m": "--prefix", "add m --prefix m/#": "wildcards",
		"add m --prefix m --shares 257": "256", "add m --prefix $audit/": "consume", "remove m": "no Kafka topic",
	} {
		c.commandFails(argv("kafka "+line), word)
	}
	c.command(argv("kafka list --json"), `"topics":[{"name":"meters","prefix":"meters/","shares":1,"partitions":1}]`)
	c.command([]string{"consume", wire.AuditPrefix}, `"kafka_topic":{"name":"meters"`)

	meter := c.client("meter", 1)
	var all kafkaRead
	for i := 0; len(slices.Compact(slices.Clone(all.times))) < 2; i++ {
		c.publish(meter, "meters/1", fmt.Sprint(i))
		all = p.awaitTopic(0, 1).read(0, p.offsetAt(0, kafkaEarliest))
	}
	last := len(all.times) - 1
	p.expect("the records from a time", p.read(0, p.offsetAt(0, all.times[last])).values, all.values[last:])
	p.expect("the offset of a time after every record", p.offsetAt(0, all.times[last]+1), -1)

	produce := &kmsg.ProduceRequest{Acks: -1, Topics: []kmsg.ProduceRequestTopic{{Topic: "meters", Partitions: make([]kmsg.ProduceRequestTopicPartition, 1)}}}
	refusal, code := askKafka(p, produce, func(r *kmsg.ProduceResponse) kafka.Code { return r.Topics[0].Partitions[0].ErrorCode })
	p.expect("the code of Produce", code, kafka.TopicAuthorizationFailed)
	c.must(mentions(*refusal.Topics[0].Partitions[0].ErrorMessage, []string{"only read"}))

	p.committed("billing", 0)
	_, code = c.kafkaPeer("another").tryCommitted("billing", 0)
	p.expect("the offset of another credential's group", code, kafka.GroupAuthorizationFailed)
	for _, credential := range []*pki.Credential{c.issue("narrow", pki.RoleConsumer, "meters/1"), c.issue("meter", pki.RoleGateway)} {
		other := c.kafkaPeer("other")
		other.credential = credential
		other.awaitTopic(kafka.TopicAuthorizationFailed, 0)
		p.expect("a fetch without the right", other.read(0, 0).code, kafka.TopicAuthorizationFailed)
		p.expect("a commit without the right", other.commit("billing", 0, all.next), kafka.TopicAuthorizationFailed)
	}

	c.command(argv("kafka remove meters"))
	p.awaitTopic(kafka.UnknownTopicOrPartition, 0).read(0, 0)
	c.command(argv("credential revoke billing --allow-unknown"))
	c.eventually("the open connection ends", func() error {
		if _, err := p.exchange(new(kmsg.ListGroupsRequest)); err == nil {
			return errors.New("it is still served")
		}
		return nil
	})
}

func TestAKafkaClientThatKeepsItsOwnOffsetsIsToldOfRecordsThatAreGone(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	meter, p := c.client("meter", 1), c.kafkaPeer("billing").awaitTopic(0, 1)
	oldest := p.sibling("admin").committed("billing", 0) // as in Flink, whose readers only commit
	for _, value := range []string{"a", "b", "c"} {
		c.publish(meter, "meters/"+value, value)
	}
	c.command(argv("topics meters/b --delete --discard"))
	p.offsetAt(0, kafkaEarliest) // as Sarama does whenever it starts
	stopped := p.read(0, oldest)
	p.expect("a group that has lost a record", stopped.code, kafka.LossNotice)
	p.expect("its commit at the end", p.commit("billing", 0, kafkaLatest), kafka.PolicyViolation)
	p.expect("the records for a client that then asks again", p.read(0, stopped.next).values, "[c]")
	p.expect("a group that has yet to commit past the loss", p.read(0, oldest).code, kafka.LossNotice)
	rest := p.read(0, p.offsetAt(0, kafkaEarliest))
	p.expect("the records from the earliest offset", rest.values, "[a c]")
	p.expect("the commit of those", p.commit("billing", 0, rest.next), 0)

	later := c.kafkaPeer("later")
	p.expect("the records of a group that began after the loss", later.read(0, later.committed("later", 0)).values, "[a c]")

	lost := c.publish(meter, "meters/d", "d")
	c.command(argv("topics meters/d --delete --discard"))
	p.nextEdge() // an open connection may have read ahead
	p.expect("a group that has lost its last record", p.read(0, rest.next).code, kafka.LossNotice)
	c.eventually("a group that has been told holds nothing, though it has no record to commit", func() error {
		p.read(0, rest.next)
		if p.read(0, p.offsetAt(0, kafkaLatest)); c.positionsIn(0, "billing@meters")[0].Position < lost.Commit {
			return errors.New("its position is before the loss")
		}
		return nil
	})
}

func TestAKafkaClientResumesAtTheLastSharedNumberAfterARestore(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	meter, p := c.client("meter", 1), c.kafkaPeer("billing").awaitTopic(0, 1)
	c.publish(meter, "meters/1", "committed")
	p.expect("a commit", p.commit("billing", 0, p.read(0, p.committed("billing", 0)).next), 0)
	c.publish(meter, "meters/1", "shared")
	// A read that is already open may say for a moment that it is at the end.
	p.expect("the next record", p.readSome(0, p.committed("billing", 0), 1<<20).values, "[shared]")
	c.agree()
	restore := c.backUp()
	c.publish(meter, "meters/1", "lost")
	lost := p.read(0, p.committed("billing", 0))
	p.expect("a commit that the restore loses", p.commit("billing", 0, lost.next), 0)
	restore()

	c.publish(c.client("other-meter", 1), "meters/1", "new")
	p = c.kafkaPeer("billing").awaitTopic(0, 1)
	p.expect("a commit of the lost offset", p.commit("billing", 0, lost.next), 0)
	// A copy may not know that its last entries were committed. Then those are not known to be shared.
	if got := fmt.Sprint(p.read(0, p.committed("billing", 0)).values); got == "[shared new]" {
		p.expect("a fetch that would pass such a record", p.read(0, lost.next).code, kafka.LossNotice)
	} else {
		p.expect("the group's records", got, "[new]")
		p.expect("the records after the lost offset", p.read(0, lost.next).values, "[new]")
	}
}

func TestAKafkaGroupFreesAFullDiskThoughAPartitionHasNoRecords(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.addKafkaTopic(2)
	meter, p := c.client(nameInShare(wire.Share{Count: 2}, ""), 16), c.kafkaPeer("billing").awaitTopic(0, 2)
	busy, idle := kafkaRead{next: p.committed("billing", 0)}, kafkaRead{next: p.committed("billing", 1)}
	const size = 128 << 10
	count := int(config.MinDiskBudget) * 5 / 4 / size
	go func() {
		for i := range count {
			payload := make([]byte, size)
			_, _ = rand.Read(payload[copy(payload, fmt.Sprintf("%5d", i)):])
			_ = meter.PublishAsync(t.Context(), client.Write{Topic: "meters/1", Payload: payload}, nil)
		}
	}()
	c.awaitStatus("FULL", "pinned by consumer billing@meters")
	for read, ctx := 0, c.ctx(); read < count; busy.values = nil {
		p.fetch(0, &busy, 1<<20)
		p.fetch(1, &idle, 1<<20)
		c.must(ctx.Err())
		p.expect("the codes", []kafka.Code{busy.code, idle.code, p.commit("billing", 0, busy.next)}, "[0 0 0]")
		for _, value := range busy.values {
			p.expect("a record", value[:5], fmt.Sprintf("%5d", read))
			read++
		}
	}
	p.nextEdge()
	first := p.committed("billing", 1)
	p.expect("the idle partition's read from before the released log", p.read(1, first).code, 0)
	p.expect("its earliest offset", p.offsetAt(1, kafkaEarliest), first)
	p.expect("the same read in the other partition", p.read(0, first).code, kafka.LossNotice)
}

// One answer to a read has the records of only one view, so the response with the partition's last record stops short of the log's end.
func TestAKafkaGroupThatStopsAtTheEndIsPastOtherPartitionsRecords(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(2)
	p := c.kafkaPeer("billing").awaitTopic(0, 2)
	oldest := p.committed("billing", 0)
	own := c.publish(c.client(nameInShare(wire.Share{Count: 2}, ""), 1), "meters/1", "own")
	primary, _ := c.roles()
	c.must(primary.Kill())
	other := c.publish(c.client(nameInShare(wire.Share{Index: 1, Count: 2}, ""), 1), "meters/1", "other")
	c.eventually("a new connection's read ends past both records", func() error { // an edge gives up moving it on if the primary is slow
		p.nextEdge()
		read := p.read(0, oldest)
		if p.expect("the records", read.values, "[own]"); read.next <= int64(other.Commit) {
			return fmt.Errorf("it ends at %d, and the other partition has the record %d", read.next, other.Commit)
		}
		return nil
	})
	p.expect("the commit of its record", p.commit("billing", 0, int64(own.Commit)+1), 0)
	p.expect("whether its position holds the other one", c.positionsIn(0, "billing@meters")[0].Position < other.Commit, false)
}

func TestKafkaRecordsStayInTheirPartitionThroughASplit(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.addKafkaTopic(1)
	p, split := c.kafkaPeer("billing").awaitTopic(0, 1), &wire.Map{Roots: 1, Splits: make([]wire.GroupSplit, 1)}
	var meters []*client.Client // by their group after the split
	for i := 0; len(meters) < 2; i++ {
		if name := fmt.Sprint("meter-", i); wire.Owner(split, name) == len(meters) {
			meters = append(meters, c.client(name, 1))
		}
	}
	write := func(value string) {
		for group, meter := range meters {
			c.publish(meter, "meters/1", fmt.Sprint(value, group))
		}
	}
	write("before")
	uncommitted := p.read(0, p.committed("billing", 0))
	c.resize("split 0")
	p.awaitTopic(0, 2)
	empty := p.read(1, p.committed("billing", 1))
	p.expect("the new partition's records", empty.values, "[]")
	p.expect("whether its position holds the earlier ones", int64(c.positionsIn(1, "billing@meters")[0].Position) < uncommitted.offsets[0], true)
	write("after")
	for partition, want := range []string{"[before0 before1 after0]", "[after1]"} {
		read := p.read(int32(partition), p.committed("billing", int32(partition)))
		p.expect("the group's records", read.values, want)
		p.expect("their commit", p.commit("billing", int32(partition), read.next), 0)
		p.eventually("the new group's position has passed the split, which needs no commit there", func() error {
			if at := c.positionsIn(1, "billing@meters")[0].Position; int64(at) < empty.next-1 {
				return fmt.Errorf("it is at %d, and its empty fetches went through %d", at, empty.next-1)
			}
			return nil
		})
		p.expect("the records from the earliest offset", p.read(int32(partition), p.offsetAt(int32(partition), kafkaEarliest)).values, want)
	}
	c.awaitKafkaLag(false)
}
