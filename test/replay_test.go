package test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestAReplayGivesExactlyItsSpanOrFails(t *testing.T) {
	c, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2}), t.TempDir()
	c.storeWidely("first")
	c.send(c.client("control", 1), client.Write{Topic: "t", Tag: 7, Expires: time.Now().Add(time.Hour), Headers: []client.Header{{Name: "unit"}}})
	meter := c.gateway("twice").register(1)
	meter.retry(1, "once")
	meter.retry(1, "once")
	c.storeWidely("last")
	c.command([]string{"backup", "--to", to, "--timeout", "50s"})

	// An edge reckons the date of an expiry anew for each answer.
	varying, times := regexp.MustCompile(`,"cursor":"[^"]*"|("expires"):"[^"]*"`), regexp.MustCompile(`"time":"([^"]*)"`)
	timeOf := func(line string) string { return times.FindStringSubmatch(line)[1] }
	lines := func(flags string) []string {
		all := strings.Fields(varying.ReplaceAllString(c.command(argv("consume t --json "+flags)), "$1"))
		slices.SortFunc(all, func(a, b string) int { return strings.Compare(timeOf(a)+a, timeOf(b)+b) })
		return all
	}
	all := lines("--timeout 50s")
	since, until := timeOf(all[5]), timeOf(all[len(all)-5])
	span := fmt.Sprint(" --since ", since, " --until ", until)
	want := slices.DeleteFunc(slices.Clone(all), func(line string) bool { return timeOf(line) < since || timeOf(line) >= until })
	expect := func(flags string, want []string) {
		t.Helper()
		if got := lines(flags); !slices.Equal(got, want) {
			t.Errorf("consume %s printed\n%s\nwant\n%s", flags, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
	}
	expect("--timeout 50s"+span, want)
	expect("--from "+to, all)

	c.command(argv("topics --delete --discard t"))
	c.commandFails(argv("consume t --timeout 50s"+span), "has deleted records")
	c.command([]string{"backup", "--to", to, "--timeout", "50s"})
	expect("--from "+to+span, want)
	c.commandFails(argv(fmt.Sprint("consume t --from ", to, " --since ", since, " --until ", time.Now().Add(time.Second).Format(time.RFC3339Nano))), "lacks some of that time")
}

func TestRecordsThatHaveBeenReadAreKeptForTheLeastAgeAndNoLonger(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.command(argv("retention --keep-at-least 72h"), "for at least 3d and until read")
	reader, bulk := c.consumer(client.ConsumerConfig{Name: "billing"}), c.client("bulk", 1)
	first, written := c.store("first", 3), make(chan error, 1)
	go func() {
		var err error
		for size := config.Size(0); size < 2*config.MinDiskBudget && err == nil; size += 256 << 10 {
			var result client.Result
			if result, err = bulk.Publish(t.Context(), "bulk", make([]byte, 256<<10)); err == nil {
				err = reader.Commit(t.Context(), result.Commit)
			}
		}
		written <- err
	}()
	c.awaitStatus("FULL")
	c.expectConsumed("t --since 1h --until 1ms --timeout 50s", first...)
	c.command(argv("retention --keep-at-least 2s --timeout 50s"))
	select {
	case err := <-written:
		c.must(err)
	case <-c.ctx().Done():
		t.Fatalf("the disk stays full:\n%s", c.describe())
	}
	c.commandFails(argv("consume t --since 1h --until 1ms --timeout 50s"), "has deleted records")
}
