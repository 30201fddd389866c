package audit

import (
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// BenchmarkTenMillion audits 40,000,000 writes of 10,000,000 gateways that each have a topic, as a drill on one
// machine does: it keeps the ledger, loads the shards' records and checks them. It takes about a minute and 3 GiB.
func BenchmarkTenMillion(b *testing.B) {
	const gateways, each, shards = 10_000_000, 4, 16
	s, err := scenario.Parse([]byte("duration = 4\n[[group]]\nname = 'g'\ncount = 10000000\narrival = 'periodic'\ninterval = 1\n" +
		"topic_choice = 'own'\npayload = [[1, 160, 220]]"))
	if err != nil {
		b.Fatal(err)
	}
	reply := func(i int, n uint64) Reply {
		commit := n*gateways + uint64(i) + 1
		return Reply{Commit: commit, Offset: n, Session: commit, Request: 1}
	}
	for b.Loop() {
		began, ledger := time.Now(), NewLedger(s)
		var r Record
		for n := range uint64(each) {
			for i := range gateways {
				id, told := scenario.ID(i), reply(i, n)
				r.Commit, r.Offset, r.Session, r.Request = told.Commit, told.Offset, told.Session, told.Request
				r.Topic, r.Credential, r.Payload = s.Groups[0].TopicName(i), string(AppendCredential(nil, s, id)), s.Payload(r.Payload, id, n)
				ledger.Add(&r)
			}
		}
		b.ReportMetric(float64(time.Since(began).Nanoseconds())/gateways/each, "ledger-ns/write")
		set := &record.Set{Scenario: s, Observer: new(record.Observer)}
		ledger.Close(set.Observer)
		size := 0
		for index := range shards {
			shard := &record.Shard{Index: index, Of: shards}
			for i := index; i < gateways; i += shards {
				tally := Tally{record.Device{ID: scenario.ID(i)}}
				for n := range uint64(each) {
					tally.Replied(n, reply(i, n))
				}
				shard.Devices = append(shard.Devices, tally.Device)
			}
			file, _ := (&record.Record{Shard: shard}).Encode()
			loaded, err := record.Decode(file)
			if err != nil {
				b.Fatal(err)
			}
			set.Shards, size = append(set.Shards, loaded.Shard), size+len(file)
		}
		began = time.Now()
		if found := Check(set); len(found) > 0 || len(set.Observer.Stored) != gateways {
			b.Fatalf("%d gateways have records: %+v", len(set.Observer.Stored), found)
		}
		b.ReportMetric(time.Since(began).Seconds(), "check-s")
		b.ReportMetric(float64(size)/gateways, "file-B/gateway")
		runtime.KeepAlive(ledger)
	}
	if self, err := procfs.Self(); err == nil {
		status, _ := self.NewStatus()
		b.ReportMetric(float64(status.VmHWM>>20), "peak-MiB")
	}
}
