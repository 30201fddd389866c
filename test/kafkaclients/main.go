// Command kafkaclients reads a topic in a consumer group with a stock Go client, for the tests in the folder above. It is a module
// of its own so that the product does not depend on those clients. Every setting is the client's default, but for TLS.
//
//	kafkaclients franz-go|franz-go-latest|sarama|kafka-go|kafka-go-named SERVERS CREDENTIAL.pem GROUP TOPIC [OFFSET]
//
// prints a line for each record until it is interrupted: partition, offset, key, value and headers.
// franz-go-latest resets to the end, as the other clients do by default. kafka-go-named has a client id of its own.
// With an offset it seeks there in partition 0. kafka-go can do that only outside a group.
//
//	kafkaclients sum SERVERS CREDENTIAL.pem GROUP TOPIC MEMBERS RECORDS
//
// reads so many records with franz-go, and prints the seconds from the first assignment to the last record, and the sum of the records' checksums.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"hash/crc32"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/IBM/sarama"
	"github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
)

type target struct {
	servers      []string
	tls          *tls.Config
	group, topic string
	seek         int64 // or 0
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	if len(os.Args) < 6 || len(os.Args) > 8 {
		log.Fatal("the package's comment gives the arguments")
	}
	pem := must(os.ReadFile(os.Args[3]))
	t := target{strings.Split(os.Args[2], ","), &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(pem, pem))}, RootCAs: x509.NewCertPool()}, os.Args[4], os.Args[5], 0}
	if len(os.Args) == 7 {
		t.seek = must(strconv.ParseInt(os.Args[6], 10, 64))
	}
	t.tls.RootCAs.AppendCertsFromPEM(pem)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	var options []kgo.Opt
	switch os.Args[1] {
	case "sarama":
		t.sarama(ctx)
	case "kafka-go-named":
		kafka.DefaultDialer.ClientID = "job"
		fallthrough
	case "kafka-go":
		t.kafkaGo(ctx)
	case "franz-go-latest":
		options = append(options, kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd()))
		fallthrough
	case "franz-go":
		t.franz(ctx, func(r *kgo.Record) {
			var headers []string
			for _, h := range r.Headers {
				headers = append(headers, h.Key+"="+string(h.Value))
			}
			show(r.Partition, r.Offset, r.Key, r.Value, headers)
		}, options...)
	default:
		t.sum(ctx, must(strconv.Atoi(os.Args[6])), must(strconv.ParseUint(os.Args[7], 10, 64)))
	}
}

func show(partition int32, offset int64, key, value []byte, headers []string) {
	fmt.Printf("%d %d %s %s %s\n", partition, offset, key, value, strings.Join(headers, ","))
}

func (t target) franz(ctx context.Context, take func(*kgo.Record), options ...kgo.Opt) {
	if t.seek != 0 {
		options = append(options, kgo.AdjustFetchOffsetsFn(func(context.Context, map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
			return map[string]map[int32]kgo.Offset{t.topic: {0: kgo.NewOffset().At(t.seek)}}, nil
		}))
	}
	client := must(kgo.NewClient(append(options, kgo.SeedBrokers(t.servers...), kgo.DialTLSConfig(t.tls), kgo.ConsumerGroup(t.group), kgo.ConsumeTopics(t.topic))...))
	defer client.Close()
	for ctx.Err() == nil {
		fetches := client.PollFetches(ctx)
		fetches.EachError(func(_ string, partition int32, err error) { log.Print("partition ", partition, ": ", err) })
		fetches.EachRecord(take)
	}
}

func (t target) sum(ctx context.Context, members int, records uint64) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var count, sum atomic.Uint64
	var running sync.WaitGroup
	began, table := sync.OnceValue(time.Now), crc32.MakeTable(crc32.Castagnoli)
	var took time.Duration
	for range members {
		running.Go(func() {
			t.franz(ctx, func(r *kgo.Record) {
				sum.Add(uint64(crc32.Update(crc32.Update(crc32.Checksum(r.Key, table), table, r.Headers[0].Value), table, r.Value)))
				if count.Add(1) == records {
					took = time.Since(began())
					stop()
				}
			}, kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) { began() }))
		})
	}
	running.Wait()
	fmt.Println(took.Seconds(), sum.Load())
}

func (t target) sarama(ctx context.Context) {
	config := sarama.NewConfig()
	config.Net.TLS.Enable, config.Net.TLS.Config, sarama.Logger = true, t.tls, log.Default()
	group := must(sarama.NewConsumerGroup(t.servers, t.group, config))
	for ctx.Err() == nil { // Consume returns at each rebalance
		if err := group.Consume(ctx, []string{t.topic}, printer{t}); err != nil && !errors.Is(err, context.Canceled) {
			log.Print(err)
			time.Sleep(100 * time.Millisecond)
		}
	}
	must(0, group.Close())
}

func (t target) kafkaGo(ctx context.Context) {
	dialer := *kafka.DefaultDialer
	dialer.TLS = t.tls
	if t.seek != 0 {
		t.group = ""
	}
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: t.servers, GroupID: t.group, Topic: t.topic, Dialer: &dialer, ErrorLogger: kafka.LoggerFunc(log.Printf)})
	if t.seek != 0 {
		must(0, reader.SetOffset(t.seek))
	}
	defer func() { _ = reader.Close() }()
	for ctx.Err() == nil {
		m, err := reader.FetchMessage(ctx)
		if err == nil {
			var headers []string
			for _, h := range m.Headers {
				headers = append(headers, h.Key+"="+string(h.Value))
			}
			show(int32(m.Partition), m.Offset, m.Key, m.Value, headers)
			if t.group != "" {
				err = reader.CommitMessages(ctx, m)
			}
		}
		if err != nil {
			log.Print(err)
		}
	}
}

type printer struct{ target }

func (p printer) Setup(session sarama.ConsumerGroupSession) error {
	if p.seek != 0 { // the first goes only back, and the second only ahead
		session.ResetOffset(p.topic, 0, p.seek, "")
		session.MarkOffset(p.topic, 0, p.seek, "")
	}
	return nil
}

func (printer) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (printer) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for m := range claim.Messages() {
		var headers []string
		for _, h := range m.Headers {
			headers = append(headers, string(h.Key)+"="+string(h.Value))
		}
		show(m.Partition, m.Offset, m.Key, m.Value, headers)
		session.MarkMessage(m, "")
	}
	return nil
}
