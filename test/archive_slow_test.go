package test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/s3test"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestKafkaClientsGetTheEarliestOffsetWhileTheStoreIsAway(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	a.addKafkaTopic(1)
	a.command(argv("consume meters/ --name billing --timeout 50s"))
	read := len(a.readings)
	a.outgrowDisks()
	a.must(a.endBackup(syscall.SIGTERM), os.Rename(a.to, a.to+".away"))
	a.emptyCaches()

	a.commandFails(argv("consume meters/ --name billing --timeout 15s"), "in the archive, whose store is slow or away")

	p := a.kafkaPeer("tools").awaitTopic(0, 1)
	earliest := p.offsetAt(0, kafkaEarliest)
	a.must(os.Rename(a.to+".away", a.to))
	all := p.read(0, earliest)
	p.expect("the code of a read from the earliest offset", all.code, 0)
	if unread := len(a.readings) - read; len(all.values) < unread || len(all.values) == len(a.readings) {
		t.Fatalf("it gets %d readings of %d, of which %d are unread and others released", len(all.values), len(a.readings), unread)
	}
	expectReadings(t, "the client", strings.Join(all.values, "\n")+"\n", a.readings[len(a.readings)-len(all.values):])
}

func TestScatteredNewestRecordsAreFetchedFromASlowStoreTogether(t *testing.T) {
	var server *s3test.Server
	a := startArchiving(t, func() string { server = s3test.New(t); return server.URL("grid") })
	var values, objects []string
	var commits []wire.Commit
	filler := a.client("filler", 16)
	for i := range 16 {
		values = append(values, fmt.Sprint("value-", i))
		commits = append(commits, wire.Commit(a.publish(a.gateways[0], fmt.Sprint("silent/", i), values[i]).Commit))
		a.write(8)
		for range 600 { // so that no fetch reads through to the next
			a.must(filler.PublishAsync(a.ctx(), client.Write{Topic: "meters/filler"}, nil))
		}
		a.must(filler.Flush(a.ctx()))
	}
	a.write(100) // with the next ones, more than a disk has
	a.outgrowDisks()
	for _, commit := range commits {
		objects = append(objects, a.blockOf(commit).Name)
	}
	a.must(a.endBackup(syscall.SIGTERM))
	a.emptyCaches()

	var open [16]atomic.Int32 // the requests for each record's object
	var together atomic.Bool
	server.Intercept(func(r *http.Request) bool {
		if at := slices.IndexFunc(objects, func(name string) bool { return strings.HasSuffix(r.URL.Path, name) }); at >= 0 {
			open[at].Add(1)
			time.Sleep(300 * time.Millisecond)
			for later := at + 4; later < len(open); later++ { // a replica itself reads a little ahead
				together.CompareAndSwap(false, open[later].Load() > 0)
			}
			open[at].Add(-1)
		}
		return false
	}, nil)
	expectReadings(t, "the newest records", a.command(argv("consume silent/ --last --timeout 50s")), values)
	if !together.Load() {
		t.Error("their objects were asked for one after another")
	}
}
