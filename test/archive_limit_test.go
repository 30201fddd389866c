package test

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestASizeLimitThatWouldDropArchivedRecordsIsRefusedWithTheirCount(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	a.outgrowDisks()
	a.command(argv("retention --max-size 1GiB"))
	_, refusal := a.tryCommand(argv("retention --max-age 7d --max-size 12MiB")...)
	count := regexp.MustCompile(`nothing was changed: .* up to (\d+) records .* --discard`).FindStringSubmatch(fmt.Sprint(refusal))
	if count == nil {
		t.Fatalf("the limit got %v", refusal)
	}
	a.command(argv("retention"), "at most 1 GiB")
	a.expectReadingsOf("meters/", a.readings)

	a.command(argv("retention --max-size 12MiB --discard"))
	a.eventually("the limit is applied", func() error {
		if s := a.primaryOf(0).Archive; s.RetainedBytes > 12<<20 {
			return fmt.Errorf("%d bytes are retained", s.RetainedBytes)
		}
		return nil
	})
	dropped := len(a.readings) - strings.Count(a.command(argv("consume meters/ --skip-released --timeout 50s")), "\n")
	if most, _ := strconv.Atoi(count[1]); dropped == 0 || dropped > most {
		t.Errorf("%d records were dropped, and the refusal said up to %d", dropped, most)
	}
}

func TestAnArchiveThatTheSizeLimitLeavesNoRoomIsRefusedOrWarnedOf(t *testing.T) {
	c, to := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: archiveBudget}), t.TempDir()
	expectAlert := func(value string) {
		c.eventually("the metric is "+value, func() error {
			_, body := c.scrape(c.Config.Replicas[0].Metrics, "/metrics")
			if !regexp.MustCompile(`(?m)^harrowgate_archive_without_room\S* ` + value + `$`).MatchString(body) {
				return errors.New("it is not")
			}
			return nil
		})
	}
	c.background("backup", "--follow", "--to", to)
	c.awaitBackup(to)
	c.command(argv("retention --max-size 12MiB"))
	c.commandFails(listOf("retention", "--archive", to), "nothing was changed", "no room")
	c.command(listOf("retention", "--archive", to, "--max-size", "1GiB"))
	c.commandFails(argv("retention --max-size 12MiB"), "nothing was changed", "no room")
	expectAlert("0")

	c.command(argv("retention --max-size 12MiB --discard"))
	c.awaitStatus("leaves the archive no room")
	expectAlert("1")
	c.command(argv("retention --max-size 14MiB")) // which is no worse
}

func TestASizeLimitGivesUpAnArchivedBacklogAndSparesACommand(t *testing.T) {
	const limit = 32 << 20
	a := startArchiving(t, t.TempDir)
	a.issueByCommand("room --role gateway --topics none/ --follow meters/")
	_, valve := a.issueByCommand("valve --role gateway --topics none/ --follow commands/valve/")
	a.command(argv("retention --max-size 32MiB"))
	a.publish(a.client("control", 1), "commands/valve/main", "reconnect")
	a.write(900)
	a.eventually("the limit is applied", func() error {
		if s := a.primaryOf(0).Archive; s.RetainedBytes > limit {
			return fmt.Errorf("%d bytes are retained", s.RetainedBytes)
		}
		return nil
	})
	a.command(listOf("consume", "commands/valve/", "--credential", valve, "--timeout", "50s"), "reconnect")
}
