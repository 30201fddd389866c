// Package kafkadoor is the edge's door for Kafka clients, which may only read.
//
// Each share of each group is a partition, and a record's offset is its commit number. Records come from package
// reads, consumer groups from package kafkagroups, and their offsets from the log. Any edge can serve any
// partition, so the door keeps nothing that a promise depends on.
package kafkadoor

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/kafkagroups"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	tickInterval = 100 * time.Millisecond
	// After a split, clients are made to look for new partitions at once, and again after secondNudge.
	// The first time, they may ask an edge that has yet to hear of the split.
	secondNudge = 10 * time.Second
)

// A Door serves Kafka clients.
type Door struct {
	catalogs
	groups  *groups.Live
	cluster string
	age     steady.Stopwatch
	workers sync.WaitGroup

	room             *semaphore.Weighted // for responses: see maxResponses
	batches, frames  spare.Buffers
	streams, errands atomic.Int32
	starts           starts
	notices          notices
	nudges           atomic.Uint64                 // how often clients have been made to look for new partitions
	ends             [wire.MaxGroups]atomic.Uint64 // the last commit number that a client was told is the latest

	connections                     atomic.Int32
	records, refusedCommits, losses atomic.Uint64

	mu          sync.Mutex
	coordinator *kafkagroups.Coordinator
	visitors    map[kafkagroups.Key]*visitors
}

// Stats describe a Door. The last three are totals since it opened.
type Stats struct {
	Connections    int    `json:"connections"`
	Records        uint64 `json:"records"`
	RefusedCommits uint64 `json:"refused_commits"`
	Losses         uint64 `json:"losses"`
}

// New returns a door to an edge's groups. Their links must be given it before they run.
func New(live *groups.Live, cluster string) *Door {
	d := &Door{groups: live, cluster: cluster, age: steady.NewStopwatch(), room: semaphore.NewWeighted(maxResponses), coordinator: kafkagroups.New(rand.Uint64)}
	d.visitors = map[kafkagroups.Key]*visitors{}
	d.latest.Store(&catalog{replaced: make(chan struct{})})
	return d
}

// Stats describes the door.
func (d *Door) Stats() Stats {
	return Stats{int(d.connections.Load()), d.records.Load(), d.refusedCommits.Load(), d.losses.Load()}
}

// lock gives the caller the coordinator, and the time to pass to it.
func (d *Door) lock() time.Duration {
	d.mu.Lock()
	return d.age.Elapsed()
}

// Serve takes clients from a listener until ctx ends, which must also close that. Clients are told to find the door at self.
func (d *Door) Serve(ctx context.Context, acceptor *accept.Acceptor, l *net.TCPListener, config *tls.Config, self wire.KafkaDoor) {
	d.self.Store(&self)
	d.workers.Go(func() { d.tick(ctx) })
	d.workers.Go(func() { d.relayProgress(ctx) })
	// kafka-python closes a connection on which anything arrives before its first request, as a session ticket does.
	config.NextProtos, config.SessionTicketsDisabled = nil, true
	acceptor.Serve(ctx, l, config, func(secure *tls.Conn, socket *accept.Socket) {
		d.workers.Go(func() { d.serve(ctx, secure, socket) })
	})
	d.workers.Wait()
}

func (d *Door) tick(ctx context.Context) {
	var nudgeAt []time.Duration
	for layout := d.groups.Now(); pause(ctx, tickInterval); {
		outage := d.outage()
		now := d.lock()
		d.coordinator.SetOutage(now, outage)
		if latest := d.groups.Now(); latest != layout {
			layout, nudgeAt = latest, []time.Duration{now, now + secondNudge}
		}
		nudge := len(nudgeAt) > 0 && now >= nudgeAt[0]
		if nudge {
			nudgeAt = nudgeAt[1:]
			d.nudges.Add(1)
		}
		for _, key := range d.coordinator.Keys() {
			if d.coordinates(key) != 0 {
				d.coordinator.Resign(key)
			} else if nudge {
				d.coordinator.Rebalance(now, key)
			}
		}
		d.coordinator.Tick(now)
		d.mu.Unlock()
	}
}

// pause waits, and reports false if ctx ends first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
