package local

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestPortStaysReservedWhileNobodyListens(t *testing.T) {
	var owner, rival, aside ports
	defer rival.release()
	defer aside.release()
	addr, err := owner.next()
	must(t, err, aside.setAside(addr))
	if rival.claim(addr) == nil {
		t.Fatal("a reserved port was given out twice")
	}
	listener, err := net.Listen("tcp", addr)
	must(t, err)
	owner.release()
	if rival.claim(addr) == nil {
		t.Fatal("a port with a listener was given out")
	}
	must(t, listener.Close(), rival.claim(addr))
}

func TestPortThatIsSetAsideGoesOnlyToItsOwner(t *testing.T) {
	var owner, rival, aside ports
	defer owner.release()
	defer rival.release()
	defer aside.release()
	addr, err := owner.next()
	must(t, err, aside.setAside(addr))
	owner.release()
	if rival.claimNew(addr) == nil {
		t.Fatal("a closed cluster's port was given to a new one")
	}
	must(t, owner.claim(addr))
}

func TestPortThatACommandHasChosenGoesOnlyToItsReplica(t *testing.T) {
	var owner, rival ports
	defer owner.release()
	defer rival.release()
	chosen, err := FreeAddresses(1)
	must(t, err)
	for _, addr := range addresses(chosen, nil) {
		if rival.claimNew(*addr) == nil {
			t.Fatal("it was given to a new cluster before its replica had started")
		}
		must(t, owner.reclaim(*addr))
	}
}

func TestNewPortIsFreeWhileProcessesStart(t *testing.T) {
	var starters sync.WaitGroup
	defer starters.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 4 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	var owner ports
	defer owner.release()
	for range 200 {
		addr, err := owner.next()
		must(t, err)
		listener, err := net.Listen("tcp", addr)
		must(t, err)
		defer listener.Close()
	}
}

func TestMirrorFollowsEveryKindOfChange(t *testing.T) {
	m := mirror{from: t.TempDir(), to: t.TempDir()}
	write := func(name, text string) error { return os.WriteFile(filepath.Join(m.from, name), []byte(text), 0o600) }
	must(t, write("edited", "old"), write("removed", "x"), write("renamed", "y"), m.update())
	must(t, write("edited", "new"), os.Remove(filepath.Join(m.from, "removed")),
		os.Rename(filepath.Join(m.from, "renamed"), filepath.Join(m.from, "target")))
	for m.changed {
		must(t, m.update())
	}
	names, err := listFiles(m.to)
	must(t, err)
	text, err := os.ReadFile(filepath.Join(m.to, "edited"))
	if !slices.Equal(names, []string{"edited", "target"}) || string(text) != "new" {
		t.Fatalf("the copy has %q, and %q, %v in the edited file", names, text, err)
	}
}

func TestFailedStartNamesTheCauseAndLeavesNothing(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "broken")
	must(t, os.WriteFile(binary, []byte("#!/bin/sh\necho no such luck >&2\nexit 3\n"), 0o700))
	temporary := t.TempDir()
	t.Setenv("TMPDIR", temporary)
	_, err := Start(t.Context(), Options{Binary: binary})
	if err == nil || !strings.Contains(err.Error(), "exit status 3") || !strings.Contains(err.Error(), "no such luck") {
		t.Fatalf("got %v", err)
	}
	if left, _ := os.ReadDir(temporary); len(left) > 0 {
		t.Fatalf("%s was left behind", left[0].Name())
	}
}
