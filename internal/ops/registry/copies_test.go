package registry

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/renewal"
)

func TestACopyCountsUntilItHasMovedHoweverLongItIsSilent(t *testing.T) {
	began := time.Now().Add(-30 * 24 * time.Hour)
	end := time.Now().Add(time.Hour).Unix()
	// Certificate 0 is the old authority's.
	shake := func(certificate int64, mark renewal.Mark, after time.Duration) Handshake {
		at := began.Add(after).UnixMilli()
		return Handshake{Client: renewal.Client{Name: "gw", Expires: end + certificate, Mark: mark << 24}, First: at, Last: at, IsOld: certificate == 0}
	}
	const h = time.Hour
	for name, c := range map[string]struct {
		handshakes []Handshake
		behind     bool
	}{
		"one of two copies has moved":       {[]Handshake{shake(0, 1, 0), shake(0, 2, 0), shake(1, 2, 50*h)}, true},
		"both have, days later":             {[]Handshake{shake(0, 1, 0), shake(0, 2, 0), shake(1, 2, 50*h), shake(2, 1, 99*h)}, false},
		"a stock client has":                {[]Handshake{shake(0, 0, 0), shake(1, 0, 50*h)}, false},
		"its copy has not":                  {[]Handshake{shake(1, 0, 0), shake(0, 0, h), shake(1, 0, 50*h)}, true},
		"its copy has too":                  {[]Handshake{shake(1, 0, 0), shake(0, 0, h), shake(2, 0, 2*h)}, false},
		"a slow handshake crossed its move": {[]Handshake{shake(1, 1, 0), shake(0, 1, 20*time.Second)}, false},
	} {
		cluster, behind := Folder{dir: t.TempDir()}, false
		err := errors.Join(os.Mkdir(filepath.Dir(cluster.file(signedFile)), config.FolderMode), cluster.RecordHandshakes("new", c.handshakes, renewal.Receipt{}),
			cluster.RecordedBehind("new", func(part []renewal.Client) error { behind = len(part) > 0; return nil }))
		if err != nil || behind != c.behind {
			t.Errorf("%s: a copy counts as in use: %v (%v)", name, behind, err)
		}
	}
}

func TestRunsOnOneHostCountForADayAndCrowdNothingOut(t *testing.T) {
	var copies Copies
	now := time.Now()
	run := func(mark renewal.Mark, isOld bool) Handshake {
		return Handshake{Client: renewal.Client{Expires: now.AddDate(1, 0, 0).Unix(), Mark: mark}, First: now.UnixMilli(), Last: now.UnixMilli(), IsOld: isOld}
	}
	for mark := range renewal.Mark(4 * maxCopies) {
		copies.add(run(1+mark, mark < 2*maxCopies))
	}
	earlier, connected, elsewhere, later := run(1, true), run(1, true), run(1<<24, true), now.Add(2*renewal.UseCounts)
	connected.Open = true
	if !copies.stayedBehind(earlier, now) || copies.stayedBehind(earlier, later) {
		t.Error("an earlier run does not count for just a day")
	}
	if !copies.stayedBehind(connected, later) || !copies.stayedBehind(elsewhere, later) {
		t.Error("a run that is connected, or on another host, is forgotten")
	}
}
