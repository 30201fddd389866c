package test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// outlastEntries writes and reads in a group until its replicas have deleted the entries of all earlier records.
func (c *cluster) outlastEntries(group int) {
	name := "bulk"
	for wire.Owner(c.Config.Map(), name) != group {
		name += "y"
	}
	bulk := c.client(name, 1)
	first := c.publish(bulk, "bulk", "")
	c.eventually("the group has deleted those entries", func() error {
		for range 10 {
			c.publish(bulk, "bulk", strings.Repeat("x", 200_000))
		}
		c.command(argv("consume bulk --name bulk --timeout 50s"))
		for index, r := range c.Group(group) {
			if s, err := c.Groups[group].ReplicaStatus(c.ctx(), index); s.Log.Floor <= first.Commit+100 {
				return errors.Join(err, fmt.Errorf("%s has not", r.Name))
			}
		}
		return nil
	})
}

// expectReplayed runs a backup, and replays the whole of it.
func (c *cluster) expectReplayed(to string, want []string) {
	c.t.Helper()
	c.command([]string{"backup", "--to", to, "--timeout", "50s"})
	if got := slices.Sorted(strings.FieldsSeq(c.command(argv("consume t --from " + to)))); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		c.t.Errorf("it replays %q, want %q", got, want)
	}
}

func TestAWholeReplayHasRecordsThatAreOlderThanTheBackupsLog(t *testing.T) {
	c, early := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 * config.MiB}), t.TempDir()
	var stored []string
	expectAll := func(stores ...string) {
		t.Helper()
		for _, to := range stores {
			c.expectReplayed(to, stored)
		}
	}
	stored = c.storeWidely("kept")
	c.outlastEntries(0)
	expectAll(early)

	stored = append(stored, c.storeWidely("inherited")...)
	c.resize("split 0")
	stored = append(stored, c.storeWidely("own")...)
	for group := range 2 {
		expectAll(early, t.TempDir())
		early = t.TempDir()
		c.outlastEntries(group)
	}
	expectAll(early)
}

func TestAWholeReplayHasWhatOnlyASplitsChildStillHolds(t *testing.T) {
	c, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 * config.MiB}), t.TempDir()
	stored := c.storeWidely("inherited")
	c.resize("split 0")
	c.outlastEntries(0)
	c.expectReplayed(to, stored)
	if printed := c.command([]string{"consume", "t", "--from", to, "--json"}); strings.Count(printed, `"group":0`) != len(stored) {
		t.Errorf("group 0 stored all of these:\n%s", printed)
	}
}

// The new group has deleted its first entries. Its parent has all of its own, and a checkpoint.
func TestAWholeReplayOfABackupThatBeganAfterASplitIsInOrder(t *testing.T) {
	c, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 * config.MiB}), t.TempDir()
	var writes []func(string)
	want, got := map[string]string{}, map[string]string{}
	for g := range 8 {
		name := fmt.Sprint("meter", g)
		meter := c.client(name, 1)
		writes = append(writes, func(step string) { c.publish(meter, "t", name+":"+step); want[name] += step })
	}
	write := func(step string) {
		for _, w := range writes {
			w(step)
		}
	}
	write("1")
	c.resize("split 0")
	write("2")
	c.outlastEntries(1)
	other := c.client("other@group-0", 1)
	for range 15 {
		c.publish(other, "other", strings.Repeat("x", 200_000))
	}
	write("3")
	c.command([]string{"backup", "--to", to, "--timeout", "50s"})
	printed, err := c.withoutFolder("consume", "t", "--from", to)
	for record := range strings.FieldsSeq(printed) {
		name, step, _ := strings.Cut(record, ":")
		got[name] += step
	}
	if err != nil || !maps.Equal(got, want) {
		t.Errorf("it replays %v, %v; want %v", got, err, want)
	}
}

// Here they have all been read, so the new group has kept none.
func TestAWholeReplayHasNoHoleInTheRecordsOfAGatewayThatMoved(t *testing.T) {
	c, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 * config.MiB}), t.TempDir()
	var writes []func(string)
	for g := range 8 {
		name := fmt.Sprint("meter", g)
		meter := c.client(name, 1)
		writes = append(writes, func(step string) { c.publish(meter, "t", name+":"+step) })
	}
	write := func(step string) {
		for _, w := range writes {
			w(step)
		}
	}
	write("1")
	c.resize("split 0")
	write("2")
	c.command(argv("consume t --name billing --timeout 50s"))
	c.outlastEntries(1)
	write("3")
	c.command([]string{"backup", "--to", to, "--timeout", "50s"})
	got := map[string]string{}
	for record := range strings.FieldsSeq(c.command(argv("consume t --from " + to))) {
		name, step, _ := strings.Cut(record, ":")
		got[name] += step
	}
	for g := range writes {
		name := fmt.Sprint("meter", g)
		if stayed := wire.Owner(c.Config.Map(), name) == 0; got[name] != "123" && (stayed || got[name] != "23" && got[name] != "3") {
			t.Errorf("of %s it replays %q", name, got[name])
		}
	}
}

func TestTheFirstBackupOfARestoredClusterHasNoGap(t *testing.T) {
	c, from, to := start(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir(), t.TempDir()
	stored := c.store("kept", 1)
	c.command([]string{"backup", "--to", from, "--timeout", "50s"})
	since := instant()
	c.store("lost", 1)
	next := c.restoreFrom(from)
	next.background("backup", "--follow", "--to", to)
	until := next.awaitBackup(to)
	next.eventually("the backup reports that it has caught up", func() error {
		primary, err := next.Admin.Primary(c.ctx())
		if err != nil || len(primary.Backups) == 0 || primary.Backups[0].CaughtUp.IsZero() {
			return errors.Join(err, errors.New("it has not"))
		} else if primary.Backups[0].RecentGap {
			t.Errorf("it reports %+v", primary.Backups[0])
		}
		return nil
	})
	next.commandFails([]string{"consume", "t", "--from", to, "--since", since, "--until", until}, "lacks some of that time")
	next.commandFails([]string{"consume", "t", "--from", to, "--since", since}, "lacks some of that time")
	next.expectConsumed("t --from "+to, stored...)
}
