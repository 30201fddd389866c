package sim

import (
	"errors"
	"maps"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/wire"
)

const billingCredential = "billing"

// billing is a crew for a cluster that is being split. Its clerks find out about the groups from the edges, as real
// clients do. It is judged by each gateway's sequence of records, whichever groups serve them: see billingoracle.go.
type billing struct {
	w        *World // the first group
	shares   int    // 0 if the name is not divided
	accounts []*account
	clerks   []*clerk

	overLimit map[*write]bool
}

// An account is what the application of one share keeps from run to run.
type account struct {
	share      wire.Share
	ownsCursor bool // so it must get each record exactly once; otherwise it goes by its name
	cursor     []wire.Place
	taken      tally // by any of its clerks
	confirmed  tally // had been taken at the last commit that every group acknowledged
	told       bool  // that records are gone
	newest     *clerk
}

// A tally has the last of each gateway's records.
type tally map[*credential]wire.Commit

// A clerk is one run of an account's program.
type clerk struct {
	mergeHost
	billing *billing
	account *account
	started time.Duration
	slow    bool
	// holdsCommits leaves it to a story when the clerk commits.
	holdsCommits bool

	taken      tally
	confirmed  tally // as its account had it at the start
	committing tally // nil unless a commit is under way
	caughtUp   bool
	rivalled   bool // its account has had other clerks
}

func (w *World) addBilling(shares int) *billing {
	b := &billing{w: w, shares: shares, overLimit: map[*write]bool{}}
	for index := range max(shares, 1) {
		b.accounts = append(b.accounts, &account{share: wire.Share{Index: uint16(index), Count: uint16(shares)}, ownsCursor: w.chance(0.5), taken: tally{}, confirmed: tally{}})
	}
	w.cluster.billing = b
	return b
}

// work starts the clerks, some of them late. It then freezes, replaces and stops them, at times for several splits.
func (b *billing) work() {
	w := b.w
	for _, d := range b.accounts {
		w.self.after(pick(w.rand, 0, 0, w.upTo(w.plan.Length)), func() { b.hire(d) })
	}
	w.self.every(700*ms, func() {
		d := pick(w.rand, b.accounts...)
		switch k := d.newest; {
		case w.healed || k == nil || k.proc.dead || w.chance(0.4):
		case w.chance(0.2):
			w.pause(k.proc)
		case b.shares == 0 || d.ownsCursor || w.chance(0.5):
			k.quit(pick(w.rand, 0, w.upTo(w.plan.Length/2)))
		default:
			b.hire(d) // and the old one runs on
		}
	})
}

func (b *billing) hire(d *account) *clerk { return b.hireWith(d, func(*consumer.Config) {}) }

// hireWith lets a story change the configuration that has been drawn.
func (b *billing) hireWith(d *account, adjust func(*consumer.Config)) *clerk {
	w := b.w
	k := &clerk{mergeHost: mergeHost{proc: w.spawn()}, billing: b, account: d, started: w.now, slow: w.chance(0.5), taken: tally{}, confirmed: maps.Clone(d.confirmed)}
	config := consumer.Config{
		Prefix: crewPrefix, Name: crewName, Own: d.ownsCursor, SkipReleased: true, Edges: len(w.edges),
		KeepAlive: pick(w.rand, 100*ms, 500*ms, 3*time.Second), MaxBytes: pick[uint32](w.rand, 0, 0, 600), StretchBytes: pick(w.rand, 0, 1500),
		Rejected: errors.New("rejected"), Random: w.rand.Uint64,
	}
	if b.shares > 0 {
		config.Claim = wire.Claim{Share: d.share, Holder: uint64(len(b.clerks) + 1)}
	}
	if d.ownsCursor {
		k.taken = maps.Clone(d.taken)
	}
	if d.cursor != nil { // as text, it has the cluster's id too
		config.Cluster = new(clusterID)
	}
	if d.newest != nil {
		k.rivalled, d.newest.rivalled = true, true
	}
	adjust(&config)
	k.start(k, config, d.cursor)
	b.clerks, d.newest = append(b.clerks, k), k
	k.proc.every(pick(w.rand, 20*ms, 150*ms, 500*ms), func() {
		if !k.holdsCommits {
			k.commit()
		}
	})
	k.proc.after(0, k.drive)
	return k
}

// quit stops the clerk, and has another take its account after a while.
func (k *clerk) quit(pause time.Duration) {
	k.stop()
	k.billing.w.self.after(pause, func() {
		if k.account.newest == k {
			k.billing.hire(k.account)
		}
	})
}

// commit begins a commit of what has been taken, once the last has ended.
func (k *clerk) commit() {
	done, err := k.merge.Committed(k.proc.Now(), true)
	if err != nil {
		k.end(err)
	}
	if !done || err != nil {
		return
	}
	if k.committing != nil {
		k.account.confirmed.raise(k.committing)
		k.billing.checkConfirmed(k.account)
	}
	k.committing = maps.Clone(k.taken)
	if err := k.merge.Commit(new(clusterID), k.merge.Place()); err != nil { // every batch's cursor has the id
		k.billing.w.failf("a clerk's own cursor was refused: %v", err)
	}
	k.merge.Flush()
	k.drive()
}

// take hands over a batch. A program that keeps its cursor may stop after any record.
func (k *clerk) take(group int, batch *consumer.Batch) {
	w, d, place := k.billing.w, k.account, k.merge.Place()
	if d.told = d.told || batch.Released; len(place) < k.merge.Groups() {
		w.count("billing: took a batch from before a split after it", 1)
	}
	var r wire.Record
	for data := batch.Data; len(data) > 0; {
		data, _ = r.NextStamped(data)
		k.checkRecord(w.cluster.groups[group], k.merge.Writer(group, batch), &r)
		if d.ownsCursor && !w.healed && w.chance(0.005) {
			place[group] = batch.PlaceAt(r.Commit)
			d.cursor = place
			k.quit(w.while())
			return
		}
	}
	if d.ownsCursor {
		d.cursor = place
	}
	if k.slow && !w.healed && batch.Count > 0 {
		k.busyUntil = k.proc.Now() + w.upTo(300*ms)
	}
	if batch.CaughtUp {
		k.caughtUp = true
		k.checkCaughtUp()
	}
}

func (k *clerk) end(err error) {
	if (!errors.Is(err, consumer.ErrFenced) || !k.rivalled) && !k.billing.w.excusesDamage(err) {
		k.billing.w.failf("the clerk of share %v was told: %v", k.account.share, err)
	}
	k.quit(k.billing.w.upTo(300 * ms))
}

// dial leads the connection to the first group's core, if the edge has yet to hear of the group.
func (k *clerk) dial(group int, receive func(wire.Frame), closed func()) *connection {
	w := k.billing.w
	e := pick(w.rand, w.edges...)
	if group <= e.core.Map().Version() {
		e = e.coreIn(w.cluster.groups[group])
	} else {
		w.count("billing: met an edge that lacked a group", 1)
	}
	return e.w.connectTo(e, k.proc, edge.Identity{Name: billingCredential, Role: edge.Consumer, Speaks: wire.LatestFormat}, receive, closed)
}

// send keeps the frames in order once the network has healed, as a stream does. An edge ends
// a connection whose first request comes before its choice of a group, so progress depends on that.
func (*clerk) send(_ int, conn *connection, frame wire.Frame) {
	if w := conn.w; w.healed {
		conn.toEdge.put(conn.server, w.upTo(w.plan.Clients.Delay), func() { conn.arrive(frame) })
	} else {
		conn.send(frame)
	}
}

func (b *billing) finish() {
	var limit time.Duration
	for _, g := range b.w.cluster.groups {
		limit = max(limit, g.readLimit())
	}
	b.w.await(limit+b.w.plan.Length, b.lacking)
	for _, k := range b.clerks {
		k.stop()
	}
}
