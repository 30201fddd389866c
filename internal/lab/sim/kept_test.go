package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
)

// Every copy of the kept records that any disk first had is gone by the end.
func TestKeptRecordsOutliveEveryDisk(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*World, *machine){
		"wiped":   func(_ *World, m *machine) { m.fs = vfs.NewMem(1) },
		"old":     (*World).rollBack,
		"corrupt": (*World).flipBits,
	} {
		t.Run(name, func(t *testing.T) {
			p := calmPlan()
			p.Strays, p.Consumers, p.DiskBudget, p.SegmentSize = 1, 1, 48<<10, 1024
			script(t, p, func(w *World, cast []*machine) {
				for round, m := range cast {
					w.keepCopies(m)
					stray := w.devices[1].write("b/1")
					w.until("a stray record was written", func() bool { return stray.told })
					for w.oracle.reference.Floor() < stray.commit {
						w.put()
					}
					w.expect(w.oracle.reference.Stats().KeptRecords > int64(round), "the stray records are kept")
					m.restartOn(func(m *machine) { harm(w, m) })
					w.settle()
					w.auditReplica(m)
				}
				w.expect(w.Paths["kept: parcel renewed"] > 0, "copies were copied again")
			})
		})
	}
}

// The oldest records that hold the log have no reader, and can be kept only once the gateway has read its own.
func TestAnMQTTGatewayWhoseHeldRecordsAreKeptFreesAFullDisk(t *testing.T) {
	t.Parallel()
	for _, qos := range []int{1, 2} {
		t.Run(fmt.Sprint("QoS ", qos), func(t *testing.T) {
			p := calmPlan()
			p.Strays, p.Consumers, p.DiskBudget, p.SegmentSize = 1, 2, 192<<10, 1024
			script(t, p, func(w *World, _ []*machine) {
				w.addMQTTClient()
				c := w.addMQTTClient()
				if c.becomeSubscriber(); qos == 2 {
					c.subscribeAtQoS2()
				}
				c.tellOfHold()
				w.plan.Pieced = 1
				writeUnread := func(topic string, bytes int64) {
					for bytes > 0 {
						bytes -= int64(len(w.stored(topic).Payload))
					}
				}
				room := replica.KeptLimit(p.DiskBudget)
				writeUnread("a/0", room*2/3)
				for w.oracle.reference.Stats().KeptBytes < room*2/3 {
					w.stored("b/0")
				}
				writeUnread("b/1", room/2)
				// Only what follows those is sure to stay. It keeps the lowered budget large enough for them to be kept.
				for last := w.stored("b/0"); new(w.oracle.reference.Keeping()).Behind(last.commit) < p.DiskBudget/2; {
					w.stored("b/0")
				}
				// The budget is lowered until the reserve is used further than gateways with unread records may go.
				for w.runFor(time.Second); w.primary().node.Status().Room.Space.Overdraft < 0.7; w.runFor(5 * time.Second) {
					used := w.primary().node.Status().DiskUsed
					for _, m := range w.machines {
						m.budget = used
					}
					w.crashAll()
				}
				w.devices[1].write("b/0")
				w.heal()
				w.self.every(100*ms, c.tick)
			})
		})
	}
}

// The gateway first connects once the limit has passed its record several times, under three primaries.
func TestASizeLimitSparesTheRecordOfAGatewayThatIsAway(t *testing.T) {
	t.Parallel()
	const limit = 16 << 10
	p := calmPlan()
	p.Strays, p.Consumers, p.SegmentSize = 1, 2, 1024
	script(t, p, func(w *World, _ []*machine) {
		w.addMQTTClient()
		c := w.addMQTTClient()
		c.becomeSubscriber()
		c.tellOfHold()
		w.commit(broker.AppendConfigure(nil, broker.Limits{MaxBytes: limit}, broker.FieldMaxBytes))
		command := w.stored("a/0")
		for range 3 {
			for last := w.stored("b/1"); w.oracle.reference.Floor() < last.commit; {
				w.stored("b/1")
			}
			w.primary().restartOn(func(*machine) {})
			w.settle()
		}
		parcels := w.oracle.reference.Keeping().Parcels
		w.expect(len(parcels) > 0 && parcels[0].First <= command.commit, "the gateway's record is kept")
		w.commit(broker.AppendConfigure(nil, broker.Limits{}, broker.FieldMaxBytes))
		w.heal()
		w.self.every(100*ms, c.tick)
	})
}

// The keeper has found the unread records too many to keep, and would not look again for a minute.
func TestASizeLimitSparesAGatewaysRecordInAnArchiveThatHangs(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Strays, p.Consumers, p.DiskBudget, p.SegmentSize, p.Limits.KeepBytes, p.Archived = 1, 1, archiveBudget, 1024, archiveBudget/4, true
	script(t, p, func(w *World, _ []*machine) {
		a := w.cluster.archive
		a.bytes = archiveBudget / 16
		a.work()
		w.commit(broker.AppendFollow(nil, math.MaxUint64, broker.RegisterMark{}, []broker.Follower{{Name: "away", Issued: 1, Prefixes: []string{"b/1"}}}))
		w.consumers[0].proc.paused = true
		w.fillArchive(archiveBudget)
		w.plan.Pieced = 0
		command := w.stored("b/1")
		w.fillArchive(3 * archiveBudget)
		w.expect(w.oracle.reference.Keeping().Through < command.commit && command.commit < w.oracle.reference.LocalFloor(), "the record is only in the archive")
		a.store.hungUntil = w.now + 10*time.Second
		w.commit(broker.AppendConfigure(nil, broker.Limits{MaxBytes: archiveBudget}, broker.FieldMaxBytes))
		w.runFor(25 * time.Second)
		parcels := w.oracle.reference.Keeping().Parcels
		w.expect(w.oracle.reference.Floor() > command.commit && len(parcels) > 0 && parcels[0].First == command.commit, "the gateway's record is kept")
		w.commit(broker.AppendConfigure(nil, broker.Limits{}, broker.FieldMaxBytes))
		w.consumers[0].proc.resume()
	})
}

// All that the limit would take is in the archive, so giving the record up would free no disk.
func TestASizeLimitSparesAnArchivedRecordWhileTheStoreIsDownAndTheDisksAreFull(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Strays, p.Consumers, p.DiskBudget, p.SegmentSize, p.Limits.KeepBytes, p.Archived = 1, 1, archiveBudget, 1024, archiveBudget/4, true
	script(t, p, func(w *World, _ []*machine) {
		a := w.cluster.archive
		a.bytes = archiveBudget / 16
		a.work()
		w.commit(broker.AppendFollow(nil, math.MaxUint64, broker.RegisterMark{}, []broker.Follower{{Name: "away", Issued: 1, Prefixes: []string{"b/1"}}}))
		w.consumers[0].proc.paused = true
		w.fillArchive(archiveBudget)
		w.plan.Pieced = 0
		command := w.stored("b/1")
		w.fillArchive(2 * archiveBudget)
		a.store.downUntil = w.now + time.Hour
		w.await(5*time.Minute, func() string {
			if w.primary().node.Status().Refusing {
				return ""
			} else if d := w.devices[0]; d.core.Pending() == 0 {
				d.write(topics[0])
			}
			return "the disks have room"
		})
		w.commit(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 3 * archiveBudget / 2}, broker.FieldMaxBytes))
		refusing := 0
		for range 250 {
			if w.runFor(100 * ms); w.primary().node.Status().Refusing {
				refusing++
			} else {
				w.devices[0].write(topics[0])
			}
		}
		w.expect(refusing > 200 && w.oracle.reference.Floor() < command.commit, "the gateway's record stays, though writes wait")
		a.store.downUntil = 0
		w.until("the gateway's record is kept", func() bool {
			parcels := w.oracle.reference.Keeping().Parcels
			return w.oracle.reference.Floor() > command.commit && len(parcels) > 0 && parcels[0].First == command.commit
		})
		w.commit(broker.AppendConfigure(nil, broker.Limits{}, broker.FieldMaxBytes))
		w.consumers[0].proc.resume()
	})
}
