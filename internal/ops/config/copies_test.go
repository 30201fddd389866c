package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/renewal"
)

func TestACopyCountsUntilItHasMovedHoweverLongItIsSilent(t *testing.T) {
	began := time.Now().Add(-30 * 24 * time.Hour)
	end := time.Now().Add(time.Hour).Unix()
	// Certificate 0 is the old authority's.
	shake := func(certificate int64, mark renewal.Mark, after time.Duration) Handshake {
		at := began.Add(after).UnixMilli()
		return Handshake{Client: renewal.Client{Name: "gw", Expires: end + certificate, Mark: mark}, First: at, Last: at, IsOld: certificate == 0}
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
		cluster, behind := Cluster{Dir: t.TempDir()}, false
		err := errors.Join(os.Mkdir(filepath.Dir(cluster.authorityFile(signedFile)), folderMode), cluster.RecordHandshakes("new", c.handshakes),
			cluster.RecordedBehind("new", func(part []renewal.Client) error { behind = len(part) > 0; return nil }))
		if err != nil || behind != c.behind {
			t.Errorf("%s: a copy counts as in use: %v (%v)", name, behind, err)
		}
	}
}
