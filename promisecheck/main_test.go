package main

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/promisecheck/rig"
	"corvale.example/harrowgate/internal/lab/promisecheck/verify"
	"corvale.example/harrowgate/internal/lab/slow"
)

func TestRealClusters(t *testing.T) {
	slow.Skip(t)
	binary, err := rig.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	// run runs the command, and returns its error and the report on its record.
	run := func(t *testing.T, args ...string) (*verify.Report, error) {
		t.Setenv("TMPDIR", t.TempDir())
		out := filepath.Join(t.TempDir(), "record")
		var printed bytes.Buffer
		cmd := command()
		cmd.SetOut(&printed)
		cmd.SetErr(&printed)
		cmd.SetArgs(append(args, "--harrowgate", binary, "--out", out, "--gateways", "30"))
		failure := cmd.ExecuteContext(t.Context())
		t.Log(printed.String())
		h, err := readFile(out)
		if err != nil {
			t.Fatal(err)
		}
		return verify.Check(h), failure
	}

	t.Run("the promises hold", func(t *testing.T) {
		report, err := run(t, "--sessions", "8", "--duration", "15s", "--faults", "kill-two,pause-primary,kill-edge,handover,cut-wipe,cut-roll-back,cut-flip,hog,strand")
		if err != nil {
			t.Error(err)
		}
		for _, rule := range verify.Rules {
			if report.Checked[rule] == 0 {
				t.Errorf("the run did not try %q", rule)
			}
		}
	})

	t.Run("they hold in one group of two, read by cursors", func(t *testing.T) {
		report, err := run(t, "--groups", "2", "--sessions", "8", "--duration", "8s", "--faults", "kill-two,kill-edge,handover,strand")
		if err != nil || report.Checked[verify.Kept] == 0 {
			t.Error(err, report.Checked)
		}
	})

	t.Run("five old disks lose writes, and that is noticed", func(t *testing.T) {
		report, err := run(t, "--duration", "1ms", "--settle", "10s", "--faults", rig.TooMuch)
		if err == nil || len(report.Violations[verify.Kept]) == 0 {
			t.Errorf("no lost write was found, and the command's error is %v", err)
		}
	})

	t.Run("a running cluster is recorded twice", func(t *testing.T) {
		cluster, err := rig.Up(t.Context(), local.Options{Binary: binary, Lease: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if report, err := run(t, "record", "--dir", cluster.Dir, "--duration", "2s"); err != nil || len(report.Violations) > 0 {
				t.Error(err, report.Violations)
			}
		}
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
	})
}
