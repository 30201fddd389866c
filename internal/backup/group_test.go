package backup_test

import (
	"context"
	"errors"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/dates"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A history is a group's log from one salvage to the next.
type history struct {
	id    [16]byte
	began time.Time
	log   []vsr.Entry // by op, from 0
	needs []vsr.Op    // the oldest entry that the state after each op retains
}

func (h *history) head() vsr.Op { return vsr.Op(len(h.log) - 1) }

// lastAt returns the last entry of a time or before.
func (h *history) lastAt(at time.Time) vsr.Header {
	op := h.head()
	for int64(h.log[op].Clock) > at.UnixMilli() {
		op--
	}
	return h.log[op].Header
}

// A group stands for the replicas of one.
type group struct {
	w *world
	*history
	earlier      []*history
	checkpoint   vsr.Op
	lineup       int
	down         bool
	firstRelease bool // its entries have no times
	report       admin.Backup
	leads        dates.Leads
	unmarked     bool // it logs no entry for a backup
	secret       string
	lost         archived.Claims // the entries that its archive has
	outrunAt     vsr.Op          // a round ends before this entry, and the group then deletes all of its log

	revoked, revokedCopied int // how many revocations it has, and had when the backup last said that it had caught up
}

// historyAt returns the one that the group had at a time.
func (g *group) historyAt(at time.Time) *history {
	h := g.history
	for i := len(g.earlier) - 1; i >= 0 && at.Before(h.began); i-- {
		h = g.earlier[i]
	}
	return h
}

// branch returns a new history that has the group's log through an op.
func (g *group) branch(op vsr.Op) *history {
	h := &history{[16]byte{1, byte(len(g.w.histories))}, g.w.now, slices.Clone(g.log[:op+1]), slices.Clone(g.needs[:op+1])}
	g.w.histories[h.id] = h
	return h
}

func (g *group) add(skip wire.Commit, entry []byte, needs vsr.Op) {
	last := g.log[g.head()]
	h := vsr.Header{Parent: last.Sum, Op: last.Op + 1, Last: last.Last + skip + 1, Numbers: 1, Kind: vsr.KindBatch, Format: uint8(wire.Format5), Clock: uint64(g.w.now.UnixMilli() + g.lead())}
	if g.firstRelease {
		h.Format, h.Clock = uint8(wire.Format1), 0
	}
	g.log, g.needs = append(g.log, vsr.Seal(h, entry)), append(g.needs, max(needs, g.needs[last.Op]))
}

// lead returns how many milliseconds the clock is ahead of the date.
func (g *group) lead() int64 {
	if len(g.leads) == 0 {
		return 0
	}
	return g.leads[len(g.leads)-1].Millis
}

// stepClocks sets the date of every group.
func (w *world) stepClocks(by time.Duration) {
	w.now = w.now.Add(by)
	for _, g := range w.groups {
		if len(g.leads) == 0 {
			g.leads = dates.Leads{{}}
		}
		g.leads = append(slices.Clip(g.leads), dates.LeadAfter{After: g.log[g.head()].Last, Millis: g.lead() - by.Milliseconds()})
	}
}

func (g *group) write(needs vsr.Op) {
	g.w.now = g.w.now.Add(time.Duration(g.w.rng.IntN(3)) * time.Second)
	g.add(0, broker.AppendConfigure(make([]byte, vsr.HeaderSize), broker.Limits{}, 0), needs)
}

// salvage takes the group back to the end of the millisecond of an op.
func (g *group) salvage(op vsr.Op) {
	op, parent := g.lastAt(time.UnixMilli(int64(g.log[op].Clock))).Op, g.history
	g.w.now = g.w.now.Add(time.Second)
	g.earlier, g.history, g.checkpoint = append(g.earlier, parent), g.branch(op), op
	skip := parent.log[parent.head()].Last - g.log[op].Last + 1000
	g.add(skip, broker.AppendBeginHistory(make([]byte, vsr.HeaderSize), g.id, parent.id, g.log[op].Last), 0)
}

func (g *group) Pulse(_ context.Context, q admin.PulseQuery) (admin.Pulse, [16]byte, error) {
	if g.report = *q.Report; q.Mark && !g.unmarked {
		g.write(0)
	}
	p := admin.Pulse{Date: g.w.now.Add(-time.Millisecond), Op: uint64(g.head()), Commit: g.log[g.head()].Last, Lineup: g.lineup, Given: g.lineup, Map: g.w.splits, Secret: g.secret, Format: g.w.format, Leads: g.leads}
	for i := range g.revoked {
		key := wire.Key{byte(i)}
		p.Revoked = wire.AppendU64(append(p.Revoked, key[:]...), uint64(1))
	}
	return p, g.id, nil
}

func (g *group) Tap() backup.Tap { return g }
func (g *group) Close()          {}

func (g *group) State(context.Context) (moving.State, error) {
	return moving.State{Applied: g.head(), Keep: g.needs[g.head()], Checkpoint: g.checkpoint}, nil
}

func (g *group) Entries(_ context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error {
	switch {
	case from > through:
		return nil
	case from < min(g.needs[g.head()], g.checkpoint+1):
		return moving.ErrLeftBehind
	case from <= g.outrunAt && g.outrunAt <= through:
		g.write(g.head())
		g.checkpoint = g.head()
		return take(g.log[from:g.outrunAt])
	}
	return take(g.log[from : through+1])
}

func (g *group) Checkpoint(ctx context.Context, take func(vsr.Chunk) error) (moving.State, error) {
	state := broker.New()
	for _, e := range g.log[1 : g.checkpoint+1] {
		state.Apply(e, nil)
	}
	disk, _, err := store.Open(vfs.NewMem(1), store.Identity{Cluster: g.id}, store.Options{SegmentSize: 8 << 10})
	if err == nil {
		err = disk.StartAt(g.log[g.checkpoint].Header, replica.Snapshot(state))
	}
	for chunk := (vsr.Chunk{Size: 1}); err == nil && chunk.Offset+int64(len(chunk.Data)) < chunk.Size; {
		if chunk, err = disk.CheckpointChunk(0, chunk.Offset+int64(len(chunk.Data)), 1000); err == nil {
			err = take(chunk)
		}
	}
	now, _ := g.State(ctx)
	return now, err
}

func (g *group) WithArchived(_ context.Context, from, through vsr.Op, take func([]vsr.Entry) error) error {
	if lost := g.lost.Within(archived.Claim{First: from, Last: through}); len(lost) > 0 {
		return errors.Join(take(g.log[from:lost[0].First]), errFault)
	}
	return take(g.log[from : through+1])
}
