package replicaserver

import (
	"context"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/capacity"
)

// memoryGauge knows how much memory this replica's tables may take.
type memoryGauge struct {
	set   config.Size // by table_memory, or 0
	bytes atomic.Int64
}

func newMemoryGauge(set config.Size) *memoryGauge {
	g := &memoryGauge{set: set}
	g.measure()
	return g
}

func (g *memoryGauge) measure() {
	if g.set != 0 {
		g.bytes.Store(int64(g.set))
	} else {
		g.bytes.Store(capacity.ForTables(telemetry.UsableMemory()))
	}
}

// watch follows what other programs, and other groups' replicas, leave of the machine's memory.
func (g *memoryGauge) watch(ctx context.Context) { every(ctx, 5*time.Second, g.measure) }

func archiveCacheBytes() int { return int(capacity.ForArchive(telemetry.UsableMemory())) }

func (b backend) describeCapacity(stats *broker.Stats) *admin.Capacity {
	c := &admin.Capacity{Bytes: stats.Tables.Bytes(), FewMakeManyTopics: stats.FewMakeManyTopics}
	b.enter(func() {
		c.Smallest, c.Memory = b.node.SmallestMemory()
		c.LimitInForce, c.LargestLimit = b.node.SizeLimits()
	})
	for t, g := range stats.Tables {
		c.Tables = append(c.Tables, admin.Table{Name: capacity.Table(t).String(), Used: g.Used, Limit: g.Limit, Automatic: !g.Fixed, NearlyFull: g.NearlyFull()})
	}
	return c
}
