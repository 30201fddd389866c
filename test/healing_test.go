package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/healing"
)

var threeSites = config.Sites{"a": {"127.0.0.11", "127.0.0.12"}, "b": {"127.0.0.21", "127.0.0.22"}, "c": {"127.0.0.31"}}

// enrol runs "heal add", and starts the spare.
func (c *cluster) enrol(args string) *local.Node {
	c.t.Helper()
	c.command(argv("heal add "+args), "harrowgate replica --dir spare-")
	spare := c.NewSpares()[0]
	c.must(spare.Start())
	return spare
}

// awaitHealing waits until a group's primary says something of healing, and returns that.
func (c *cluster) awaitHealing(group int, what string, holds func(*healing.Status) bool) (s *healing.Status) {
	c.t.Helper()
	c.eventually(what, func() error {
		if s = c.primaryOf(group).Healing; s == nil || !holds(s) {
			return fmt.Errorf("it says %+v", s)
		}
		return nil
	})
	return s
}

func (c *cluster) awaitHold(group int, r *local.Replica, hold healing.Hold) *healing.Status {
	c.t.Helper()
	name := c.Config.ReplicaName(r.Index)
	return c.awaitHealing(group, fmt.Sprint(name, " is held for ", hold), func(s *healing.Status) bool {
		return slices.ContainsFunc(s.Waits, func(w healing.Wait) bool { return w.Replica == name && w.Hold == hold })
	})
}

// awaitSeats waits until so many more spares have taken over and are in step. It returns the machines that they have replaced.
func (c *cluster) awaitSeats(count int) (replaced []*local.Replica) {
	c.t.Helper()
	c.eventually("spares have taken over", func() error {
		if replaced = append(replaced, c.FollowSeats()...); len(replaced) < count {
			return fmt.Errorf("%d of %d have:\n%s", len(replaced), count, c.command(argv("heal")))
		}
		return nil
	})
	for _, old := range replaced {
		group, index := c.Config.Seat(old.Index)
		c.eventually("the spare is in step", func() error {
			if s := c.primaryOf(group.Index).Standings[index]; s.Trouble != "" || s.Excused {
				return fmt.Errorf("it stands at %+v", s)
			}
			return nil
		})
	}
	return replaced
}

func (c *cluster) siteOf(r *local.Replica) string {
	return string(rune('a' + config.Host(r.Peer)[len("127.0.0.")] - '1'))
}

func (c *cluster) replicasAt(site string) []*local.Replica {
	return slices.DeleteFunc(slices.Clone(c.Replicas), func(r *local.Replica) bool { return c.siteOf(r) != site })
}

// runAside runs a replica's folder beside the cluster's own processes, and returns its log's file.
func (c *cluster) runAside(dir string) string {
	log, err := os.CreateTemp(c.t.TempDir(), "")
	c.must(err)
	cmd := exec.Command(localtest.Binary(c.t), "replica", "--dir", dir)
	cmd.Stderr = log
	c.must(cmd.Start(), log.Close())
	c.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return log.Name()
}

func (c *cluster) awaitInLog(file string, words ...string) {
	c.t.Helper()
	c.eventually("a log says what is expected", func() error { return mentions(fileText(file), words) })
}

func TestALostSiteAndThenAMachineAreHealedWithoutAnybody(t *testing.T) {
	c := start(t, local.Options{Sites: threeSites, Edges: 1})
	c.commandFails(argv("heal add 127.0.0.13"), "--site", "a, b, c")
	c.commandFails(argv("heal add 127.0.0.11 --site b"), "is in site a")
	c.commandFails(argv("heal add 127.0.0.13 --site A"), "no site", "--new-site")
	c.commandFails(argv("heal add 127.0.0.23 --site c --disk-budget 1KiB"), "disk_budget")      // which records no site
	for _, args := range []string{"127.0.0.23 --site b", "127.0.0.31", "127.0.0.32 --site c"} { // the second shares a replica's host
		c.enrol(args)
	}
	c.command(argv("heal --after 1s"), "away for 1s")
	l := c.startLoad(trickleOfWrites)
	l.progress()
	authority, away := filepath.Join(c.Dir, "authority"), filepath.Join(c.Dir, "away")
	c.must(os.Rename(authority, away))

	lost := c.replicasAt("a")
	c.must(local.Each(lost, (*local.Replica).Pause))
	old := c.awaitSeats(1)[0]
	if at := config.Host(c.Replicas[old.Index].Peer); at != "127.0.0.32" {
		t.Fatalf("%s was rebuilt at %s", old.Name, at)
	}
	fifth := c.replicasAt("a")[0]
	c.awaitHold(0, fifth, healing.HoldSites)
	c.awaitStatus("Margin: 1", "waits for its own")

	c.must(c.replicasAt("b")[0].Kill())
	if second := c.awaitSeats(1)[0]; config.Host(c.Replicas[second.Index].Peer) != "127.0.0.23" {
		t.Fatalf("%s was rebuilt at %s", second.Name, c.Replicas[second.Index].Peer)
	}
	l.progress()

	// The edge, and the site that returns, believe in the seats by what the others tell them.
	c.must(c.Edges[0].Kill(), c.Edges[0].Start(), local.Each(lost, (*local.Replica).Resume))
	c.ready()
	c.must(os.Rename(away, authority))
	c.command(argv("renew " + old.Name)) // which dates the old machine's folder after the seat
	c.must(old.Kill(), old.Start())
	c.awaitInLog(old.Log, "another process answers at this replica's address")

	seated, clone := c.Replicas[old.Index], filepath.Join(t.TempDir(), "clone")
	c.must(seated.Stop(), os.CopyFS(clone, os.DirFS(filepath.Dir(seated.Data))), seated.Start())
	c.ready()
	copied, err := config.LoadReplica(clone)
	elsewhere, failure := local.FreeAddresses(1)
	c.must(err, failure)
	copied.Listen = elsewhere[0]
	c.must(copied.Save())
	c.awaitInLog(c.runAside(clone), "another process answers at this replica's address")
	l.finish()

	if trail := strings.Join(c.auditTrail(), " "); !strings.Contains(trail, "[heal]") {
		t.Errorf("the audit trail is %s", trail)
	}
}

func TestNothingIsRebuiltThatIsBackPausedOrOnlyCutOffFromItsPeers(t *testing.T) {
	c := start(t, local.Options{Sites: threeSites, Faults: true, Edges: 1})
	spare := c.enrol("127.0.0.41 --site d --new-site")
	l := c.startLoad(trickleOfWrites)
	first, backups := c.roles()
	victim := backups[0]
	untouched := func() error {
		if _, err := os.Stat(filepath.Join(spare.Dir, "seat")); !errors.Is(err, os.ErrNotExist) {
			return errors.Join(errors.New("the spare has a seat"), err)
		}
		return nil
	}

	heal := c.cut(c.Partition, victim)
	c.awaitHold(0, victim, healing.HoldNetwork)
	c.command(argv("heal --after 3s"))
	c.awaitStatus("Warning: " + victim.Name + " is not being rebuilt: edges reach it")
	c.throughout(4*time.Second, untouched)
	host := config.Host(victim.Peer)
	c.commandFails(argv("heal pause --host "+host), "--for")
	c.commandFails(argv("heal pause --for 1h --host nowhere"), "no replica or spare")
	c.command(argv("heal pause --for 1h --host " + host))
	c.must(victim.Kill())
	heal()
	c.awaitHold(0, victim, healing.HoldPause)

	// No spare takes over while a replica that is not away is out of step. These two go on storing entries, so neither is fenced.
	a, b := backups[1].Index, backups[2].Index
	join, err := c.Sever(a, b)
	c.must(err)
	c.eventually("the cut shows", func() error {
		standings := c.primaryOf(0).Standings
		return mentions(fmt.Sprint(standings[a].Trouble+standings[b].Trouble != ""), argv("true"))
	})
	c.must(untouched())
	c.command(argv("heal pause --for 1s --host " + host)) // and then it expires
	copied := func(s *healing.Status) bool {
		return s.Rebuild != nil && strings.Contains(s.Rebuild.Doing, "in step first")
	}
	seat := c.awaitHealing(0, "the spare has copied the log", copied).Rebuild.Seat
	c.command(argv("heal --after 1h"))
	c.must(spare.Kill(), spare.Start())
	heir := backups[3].Index
	if c.primaryOf(0).Index == heir {
		heir = first.Index
	}
	c.command(argv(fmt.Sprint("handover --to ", heir)))
	if again := c.awaitHealing(0, "the next primary goes on", copied).Rebuild.Seat; again != seat {
		t.Errorf("the seat was %+v, and is %+v", seat, again)
	}

	c.must(victim.Start())
	s := c.awaitHealing(0, "the spare is free again", func(s *healing.Status) bool { return s.Rebuild == nil && s.Spares[0].State == healing.Free })
	if len(s.Ended) != 1 || s.Ended[0].Stage != healing.CalledOff || s.Ended[0].Why != "the old machine is back" {
		t.Errorf("the rebuild ended as %+v", s.Ended)
	}
	c.must(untouched(), join())
	c.command(argv("heal remove "+spare.Name), "Removed")
	c.command(argv("heal"), "There is no spare")
	l.finish()
}

func TestAReplicaWhoseDiskHangsIsRebuiltOnASpareWithRoom(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Faults: true, Edges: 1})
	small := c.enrol("127.0.0.1 --disk-budget 16MiB")
	c.command(argv("heal --after 1s"))
	writer := c.client("bulk", 1)
	for range 300 {
		c.publish(writer, "bulk", strings.Repeat("x", 60<<10))
	}
	_, backups := c.roles()
	c.must(backups[0].StallDisk(true))
	c.store("meanwhile", 1)
	c.awaitHold(0, backups[0], healing.HoldNoSpare)
	c.command(argv("heal"), small.Name, "its disk budget is below")
	c.enrol("127.0.0.1")
	if old := c.awaitSeats(1)[0]; old != backups[0] {
		t.Fatalf("%s was rebuilt", old.Name)
	}
	c.store("after", 1)
}

func TestGroupsShareOneSpareWithoutTheFirst(t *testing.T) {
	c := start(t, local.Options{Groups: 3, Replicas: 3, Edges: 1})
	c.must(c.EnrolSpares(c.ctx(), 1, 0), local.Each(c.Group(0), (*local.Replica).Kill))
	c.command(argv("heal --after 1s"))
	lost := []*local.Replica{c.Group(1)[2], c.Group(2)[2]}
	c.must(local.Each(lost, (*local.Replica).Kill))
	loser := lost[1-slices.Index(lost, c.awaitSeats(1)[0])]
	group, _ := c.Config.Seat(loser.Index)
	c.awaitHealing(group.Index, "the other group has no spare", func(s *healing.Status) bool { return s.Rebuild == nil && len(s.Spares) == 0 })
	c.awaitHold(group.Index, loser, healing.HoldNoSpare)
	primary := c.Config.Replicas[c.Config.Place(group.Index, c.primaryOf(group.Index).Index)]
	c.eventually("the metrics say so", func() error {
		_, body := c.scrape(primary.Metrics, "/metrics")
		return mentions(body, []string{`hold="no_spare"} 1`})
	})
	c.enrol("127.0.0.1")
	c.awaitSeats(1)

	// Group 0 hears of it from primaries that run on spares' certificates, or not at all.
	for _, group := range c.Groups[1:] {
		_, _, err := group.Handover(c.ctx(), 2)
		c.must(err)
	}
	c.command(argv("heal --after 1h"))
	c.must(local.Each(c.Group(0), (*local.Replica).Start))
	c.awaitHealing(0, "group 0 has the news", func(s *healing.Status) bool { return s.AfterMS == time.Hour.Milliseconds() && len(s.Spares) == 0 })
	c.ready()
}

func TestAClusterOfSeatsAloneRestartsAndRotatesItsAuthority(t *testing.T) {
	c := start(t, local.Options{Dir: t.TempDir(), Replicas: 3, Edges: 1})
	c.must(c.EnrolSpares(c.ctx(), 4, 0))
	seats := c.Config
	seats.Replicas, seats.Edges = nil, nil
	for _, n := range c.Spares() {
		spare, err := config.LoadSpare(n.Dir)
		c.must(err)
		seats.Replicas = append(seats.Replicas, spare.Listen)
	}
	localtest.SetAside(t, seats)
	restart := func() {
		c.must(c.Close())
		c.Cluster = c.launchSuccessor(c.Dir).Cluster
		c.ready()
	}
	c.command(argv("heal --after 1s"))
	c.store("before", 1)
	old, first := slices.Clone(c.Replicas), c.Config.Replicas[0].Admin
	for _, r := range old {
		c.must(r.Kill())
		c.awaitSeats(1)
		c.command(argv("status --wait --timeout 1m"))
	}
	c.command(argv("heal --after 1h"))
	c.must(c.Edges[0].Kill(), old[0].Start())
	c.eventually("the old machine answers", func() error {
		_, err := admin.Post[admin.Status](c.ctx(), admin.NewNode(c.issue("admin", pki.RoleAdmin), pki.RoleReplica, first), localtest.Patience, "/v1/status", nil)
		return err
	})
	c.awaitStatus("Margin: 1") // though cluster.toml lists no replica that serves
	c.must(old[0].Kill())
	restart()
	c.store("after", 1)

	c.command(argv("authority rotate --within 0s"))
	c.command(argv("authority retire --force"))
	restart()
	c.command(argv("heal --after 1s"))
	c.must(c.Replicas[0].Kill())
	c.awaitSeats(1)
	c.command(argv("consume"), "before", "after")
}

func TestASalvageOrRestoreIsForTheHostsThatReplicasWereRebuiltOn(t *testing.T) {
	c := start(t, local.Options{Sites: threeSites, Dir: t.TempDir(), Edges: 1})
	c.enrol("127.0.0.13 --site a")
	c.command(argv("heal --after 1s"))
	c.must(c.replicasAt("a")[0].Kill())
	seated, store := c.Replicas[c.awaitSeats(1)[0].Index], t.TempDir()
	c.store("kept", 1)
	c.command(argv("backup --to " + store))
	// In this copy, a move writes the spare's address into every node's folder.
	busy, other := c.copyFolder("*.*", "authority/*", "*/node.toml", "*/node.pem"), c.replicasAt("b")[0].Name
	file, err := config.LoadCluster(busy.Dir)
	file.Sites["b"] = append(file.Sites["b"], "127.0.0.23")
	c.must(err, file.Save())
	busy.command(argv("move " + other + " --host 127.0.0.23"))
	busy.command(argv("move " + other + " --call-off"))
	c.must(c.EachReplica((*local.Replica).Kill), c.Edges[0].Kill())
	salvage := fmt.Sprint("salvage ", seated.Index, " --data ", seated.Data)
	for i, args := range []string{salvage, "restore --from " + store, salvage} {
		out := filepath.Join(t.TempDir(), "next")
		[]*cluster{c, c, busy}[i].command(argv(args + " --out " + out))
		next, err := config.LoadCluster(out)
		folder, failure := config.LoadReplica(next.ReplicaDir(seated.Index))
		c.must(err, failure)
		if at := next.Replicas[seated.Index].Peer; at != seated.Peer || folder.Listen.Peer != at || next.Sites.Of(config.Host(at)) != "a" || next.Spares != nil {
			t.Errorf("%s has it at %s, listening at %s, and made %+v", args, at, folder.Listen.Peer, next)
		}
	}
}

func TestASpareThatClaimsASeatByItselfGetsNothing(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.store("secret", 1)
	c.command(argv("heal add 127.0.0.1"))
	node := c.NewSpares()[0]
	spare, err := config.LoadSpare(node.Dir)
	peer, failure := config.LoadReplica(c.Replicas[0].Dir)
	c.must(err, failure)
	book, err := peer.OpenBook()
	c.must(err, spare.Take(peer.OfferSeat(2, 0, uint64(time.Now().UnixNano()), book)), node.Start())
	c.awaitInLog(node.Log, "no backup serves")

	// It now takes itself to have taken over.
	claimant, err := spare.Replica()
	c.must(err, node.Kill())
	book, err = claimant.OpenBook()
	c.must(err, book.Settle(2, claimant.Residence()), node.Start())
	c.awaitInLog(c.Replicas[0].Log, node.Name+" is not known to have the seat of replica 2")
	c.awaitInLog(c.Replicas[1].Log, node.Name+" is not known to have the seat of replica 2")
	c.ready()
	own, err := admin.Post[admin.Status](c.ctx(), admin.NewNode(c.issue("admin", pki.RoleAdmin), pki.RoleReplica, spare.Admin), localtest.Patience, "/v1/status", nil)
	if moves := c.primaryOf(0).Moves; err != nil || own.Op != 0 || moves != nil {
		t.Errorf("the spare has %d entries (%v), and the primary knows of the moves %v", own.Op, err, moves)
	}
	c.gateway("meter").register(1).write(1, "after", wire.Applied)

	// It answers operators at the replica's address, and then is all that answers.
	c.must(node.Kill(), c.Replicas[2].Kill())
	claimant.Listen.Admin = c.Config.Replicas[2].Admin
	c.must(claimant.Save(), node.Start())
	c.eventually("an operator refuses it", func() error {
		_, err := c.Admin.ReplicaStatus(c.ctx(), 2)
		return mentions(fmt.Sprint(err), []string{node.Name + " is not known to have the seat"})
	})
	if _, err := c.Admin.DialTap(c.ctx(), 2); err == nil {
		t.Error("a backup would copy from it")
	}
	claimant.Listen.Admin = spare.Admin
	c.must(node.Kill(), claimant.Save(), c.Replicas[0].Kill(), c.Replicas[1].Kill(), c.Edges[0].Kill(), node.Start())
	c.eventually("it answers", func() error {
		_, err := admin.Post[admin.Status](c.ctx(), admin.NewNode(c.issue("admin", pki.RoleAdmin), pki.RoleReplica, spare.Admin), localtest.Patience, "/v1/status", nil)
		return err
	})
	filed, err := config.LoadCluster(c.Dir)
	if c.must(err); len(filed.Spares) != 1 || admin.ServingWithin(c.ctx(), filed, localtest.Patience).Replicas[2].Admin == spare.Admin {
		t.Errorf("commands take one of the spares %v for replica 2, on its own word", filed.Spares)
	}
}
