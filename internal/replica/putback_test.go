package replica

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/store"
)

// restartAll replaces every node by a new run on the same disk. The given replicas are told that theirs is a copy.
func (c *cluster) restartAll(copies ...int) {
	for i, d := range c.disks {
		config, id := c.nodes[i].config, store.Identity{Replica: i}
		config.OnCopy, d.fs = slices.Contains(copies, i), d.fs.Clone(1)
		s, found, err := store.Open(d.fs, id, store.Options{SegmentSize: store.SegmentSizeFor(config.DiskBudget)})
		if err != nil {
			c.t.Fatal(err)
		}
		d.Store = s
		c.nodes[i] = New(config, testHost{c, i}, d, found)
	}
}

// servers lets some seconds pass, and counts the replicas that edges may then use.
func (c *cluster) servers() (count int) {
	c.pass(3 * time.Second)
	for _, n := range c.nodes {
		if s := n.Status(); s.Serving || s.IsPrimary {
			count++
		}
	}
	return count
}

func (c *cluster) confirmDisks() {
	for _, n := range c.nodes {
		n.ConfirmDisks(func(err error) {
			if err != nil {
				c.t.Error(err)
			}
		})
	}
}

func TestAMajorityOfCopiesWaitsForTheOperator(t *testing.T) {
	c := newCluster(t, nil)
	expect(t, "a write", c.connect(c.primary()).write("a", 1, 10), wire.Applied)
	all := len(c.nodes)
	var majority []int
	for i := range all/2 + 1 {
		majority = append(majority, i)
	}
	c.restartAll(majority[1:]...)
	expect(t, "the servers, with a minority of copies", c.servers(), all)
	expect(t, "a copy that has rejoined is still one", c.nodes[1].History().OnCopy(), false)

	head := c.nodes[0].Status().Head
	c.restartAll(majority...)
	expect(t, "the servers, with a majority of copies", c.servers(), 0)
	expect(t, "the last entry", c.nodes[0].Status().Head, head)
	c.confirmDisks()
	expect(t, "the servers, once the disks are confirmed", c.servers(), all)
}

func TestAnEdgeStopsAGroupOnlyUntilItsDisksAreConfirmed(t *testing.T) {
	c := newCluster(t, nil)
	expect(t, "a write", c.connect(c.primary()).write("a", 1, 10), wire.Applied)
	all, last := len(c.nodes), c.primary().Status().Number
	ping := func(heard wire.Commit) {
		e, err := c.primary().Connect(wire.LatestFormat, func([]byte) {})
		expect(t, "the edge's error", err, nil)
		c.primary().Ping(e, heard)
	}
	c.now += time.Minute
	c.restartAll()
	expect(t, "the servers after a power cut", c.servers(), all)
	ping(last)
	reader := c.connect(c.primary())
	reader.frame((&wire.Fetch{ID: 1, After: last + 1000}).Append(nil))
	expect(t, "the servers, once an edge has brought a true number and a reader a lost one", c.servers(), all)
	expect(t, "the reader's position is foreign", reader.records[0].Foreign, true)

	ping(last + 1000)
	expect(t, "the servers, once an edge has brought a lost number", c.servers(), 0)
	c.restartAll()
	expect(t, "the servers after a restart without that edge", c.servers(), 0)
	c.confirmDisks()
	expect(t, "the servers, once the disks are confirmed", c.servers(), all)
	c.restartAll()
	c.servers()
	ping(last + 2000)
	expect(t, "the servers, when the edge insists", c.servers(), all)
}

func TestAColdStartWaitsBrieflyForAFollowingBackup(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.BackupKeys = BackupFacts.Key("own/") })
	takesWrites := func() bool { return c.connect(c.primary()).state.Primary }
	restart := func() {
		for c.restartAll(); !slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.Status().IsPrimary }); {
			c.pass(TickInterval)
		}
	}
	restart()
	expect(t, "it takes writes without a backup", takesWrites(), true)
	backup := directory.Fact{Key: BackupFacts.Key("own/1"), Value: "/mnt/backups", Stamp: 1}
	c.primary().Commit(broker.AppendAdopt(nil, []directory.Fact{backup}, nil), 1, func(_ wire.Commit, err error) { expect(t, "the commit's error", err, nil) })
	c.pass(time.Second)
	copied := c.primary().Status().Number

	restart()
	expect(t, "it takes writes before the backup has spoken", takesWrites(), false)
	c.primary().HearFromBackup(copied)
	expect(t, "it takes writes once the backup agrees", takesWrites(), true)

	restart()
	edge := c.connect(c.primary())
	c.pass(backupPatience)
	expect(t, "it takes writes if the backup is dead", edge.state.Primary, true)

	restart()
	c.pass(100 * time.Millisecond)
	first := c.primary()
	c.dead = first
	for !slices.ContainsFunc(c.nodes, func(n *Node) bool { return n != first && n.Status().IsPrimary }) {
		c.pass(TickInterval)
	}
	c.dead = nil
	c.pass(300 * time.Millisecond)
	expect(t, "the first primary still leads", c.primary() == first, false)
	expect(t, "its successor takes writes before the backup has spoken", takesWrites(), false)
	c.pass(backupPatience)
	expect(t, "its successor takes writes if the backup is dead", takesWrites(), true)
}
